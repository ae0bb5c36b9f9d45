package rendezvous

import (
	"context"
	"errors"
	"maps"
	"net"
	"slices"
	"sync"
	"time"

	"rackswarm/internal/format/manifest"
	"rackswarm/internal/format/topology"
	"rackswarm/internal/service/rendezvous/rendezvouspb"
	"rackswarm/internal/service/transport"
	"rackswarm/internal/support/wakeup"
)

const reconnectDelay = time.Second

// Config describes one pull.
type Config struct {
	Dialer         *transport.Dialer
	Trackers       []string
	ManifestDigest manifest.Digest
	// Self.Address is that of the listener. Without a host, it gets the local address of the first tracker connection.
	Self topology.Member
	// OnChange receives the other pulls after each update, in no order. Calls are serialized.
	OnChange func(peers []topology.Member)
}

type client struct {
	Config

	mutex sync.Mutex
	// lists has the peers by tracker and name. That of a lost tracker stays in force.
	lists map[string]map[string]topology.Member
}

// WatchPeers lists the pull at every tracker until ctx ends.
func WatchPeers(ctx context.Context, config Config) {
	c := &client{Config: config, lists: map[string]map[string]topology.Member{}}
	var connections sync.WaitGroup
	for _, address := range config.Trackers {
		connections.Go(func() {
			for isRunning := true; isRunning; isRunning = wakeup.Sleep(ctx, reconnectDelay) {
				_ = c.followTracker(ctx, address) // The pull reports a tracker that it cannot reach.
			}
		})
	}
	connections.Wait()
}

func (c *client) followTracker(ctx context.Context, address string) error {
	dialCtx, cancel := context.WithTimeout(ctx, ioTimeout)
	defer cancel()
	conn, err := c.Dialer.DialStream(dialCtx, address, protocol)
	if err != nil {
		return err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	self := &rendezvouspb.Peer{Name: c.Self.Name, Rack: c.Self.Rack, Address: c.selectAddress(conn.LocalAddr())}
	err = errors.Join(conn.SetUserTimeout(ioTimeout), conn.WriteMessage(&rendezvouspb.Join{ManifestDigest: c.ManifestDigest[:], Site: c.Self.Site, Peer: self}))
	for list := map[string]topology.Member{}; err == nil; {
		var update rendezvouspb.Update
		if err = conn.ReadMessage(&update, maxUpdateSize); err == nil {
			c.applyUpdate(address, list, &update)
		}
	}
	return err
}

func (c *client) selectAddress(localAddress net.Addr) string {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.Self.HasHost() {
		host, _, _ := net.SplitHostPort(localAddress.String())
		_, port, _ := net.SplitHostPort(c.Self.Address)
		return net.JoinHostPort(host, port)
	}
	return c.Self.Address
}

// applyUpdate changes list, which replaces the earlier one of tracker.
func (c *client) applyUpdate(tracker string, list map[string]topology.Member, update *rendezvouspb.Update) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.lists[tracker] = list
	for _, peer := range update.GetPeers() {
		if peer.GetAddress() != "" && len(list) < maxPullCount {
			list[peer.GetName()] = decodePeer(c.Self.Site, peer)
			continue
		}
		for _, anyList := range c.lists { // A lost tracker reports no departure.
			delete(anyList, peer.GetName())
		}
	}
	peers := map[string]topology.Member{}
	for _, address := range slices.Sorted(maps.Keys(c.lists)) {
		maps.Copy(peers, c.lists[address])
	}
	delete(peers, c.Self.Name)
	c.OnChange(slices.Collect(maps.Values(peers)))
}
