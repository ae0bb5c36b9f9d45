// Package rendezvous lets the concurrent pulls of one release in one site find each other through the trackers.
//
// The lists are soft state: a pull is listed while its connection lasts. They are separate from the
// fleet's membership, so no node learns of a pull, and no status or wait counts one.
package rendezvous

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"rackswarm/internal/core/membership"
	"rackswarm/internal/format/credentials"
	"rackswarm/internal/format/topology"
	"rackswarm/internal/service/rendezvous/rendezvouspb"
	"rackswarm/internal/service/transport"
	"rackswarm/internal/support/wakeup"
)

const (
	protocol = "rackswarm-rendezvous/1"
	// maxPullCount bounds the pulls that one tracker lists. Further ones download alone.
	maxPullCount = 4096
	// maxPendingCount bounds the changes that wait for one pull. One that falls further behind is disconnected.
	maxPendingCount = 2 * maxPullCount
	maxJoinSize     = 2 << 10
	maxUpdateSize   = maxPendingCount * maxJoinSize
	// ioTimeout bounds a dial, the wait for Join, and unacknowledged TCP data.
	ioTimeout = 5 * time.Second
	// updateInterval batches the changes of a burst.
	updateInterval = 20 * time.Millisecond
)

type listKey struct{ manifestDigest, site string }

// An entry is a listed pull. Server.mutex guards pending.
type entry struct {
	peer       *rendezvouspb.Peer
	pending    []*rendezvouspb.Peer
	changed    wakeup.Signal
	disconnect context.CancelFunc
}

type server struct {
	mutex     sync.Mutex
	lists     map[listKey]map[string]*entry // by name
	pullCount int
}

// Register makes listener keep the lists, for clients with downloader or operator credentials.
func Register(listener *transport.Server) {
	s := &server{lists: map[listKey]map[string]*entry{}}
	listener.HandleStream(protocol, s.serveConnection)
	listener.AllowDownloaderStreams(protocol)
}

func decodePeer(site string, peer *rendezvouspb.Peer) topology.Member {
	return topology.Member{Location: topology.Location{Site: site, Rack: peer.GetRack()}, Name: peer.GetName(), Address: peer.GetAddress()}
}

func readJoin(conn *transport.Conn, identity credentials.Identity) (*rendezvouspb.Join, error) {
	join := new(rendezvouspb.Join)
	err := errors.Join(conn.SetUserTimeout(ioTimeout), conn.SetReadDeadline(time.Now().Add(ioTimeout)), conn.ReadMessage(join, maxJoinSize), conn.SetReadDeadline(time.Time{}))
	if err != nil {
		return nil, fmt.Errorf("read Join: %w", err)
	}
	return join, errors.Join(identity.CheckPullName(join.GetPeer().GetName()), membership.ValidateMember(decodePeer(join.GetSite(), join.GetPeer())))
}

func (s *server) serveConnection(ctx context.Context, conn *transport.Conn) {
	join, err := readJoin(conn, conn.GetPeer())
	if err != nil {
		return
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	key, joined := listKey{string(join.GetManifestDigest()), join.GetSite()}, &entry{peer: join.GetPeer(), changed: wakeup.NewSignal(), disconnect: cancel}
	if !s.addEntry(key, joined) {
		return
	}
	defer s.removeEntry(key, joined)
	var writer sync.WaitGroup
	defer writer.Wait()
	context.AfterFunc(ctx, func() { conn.Close() })
	writer.Go(func() {
		defer cancel()
		for joined.changed.Wait(ctx) && conn.WriteMessage(s.takeUpdate(joined)) == nil {
			wakeup.Sleep(ctx, updateInterval)
		}
	})
	_, _ = conn.ReadByte() // It returns when the connection ends.
	cancel()
}

// addEntry replaces an earlier connection of the same pull.
func (s *server) addEntry(key listKey, joined *entry) (isAdded bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.pullCount >= maxPullCount {
		return false
	}
	if s.pullCount++; s.lists[key] == nil {
		s.lists[key] = map[string]*entry{}
	}
	list, name := s.lists[key], joined.peer.GetName()
	if previous := list[name]; previous != nil {
		previous.disconnect()
		delete(list, name)
	}
	for _, otherName := range slices.Sorted(maps.Keys(list)) {
		joined.pending = append(joined.pending, list[otherName].peer)
		list[otherName].queueChange(joined.peer)
	}
	list[name] = joined
	joined.changed.Notify()
	return true
}

func (s *server) removeEntry(key listKey, left *entry) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	list, name := s.lists[key], left.peer.GetName()
	if s.pullCount--; list[name] != left {
		return
	}
	if delete(list, name); len(list) == 0 {
		delete(s.lists, key)
	}
	departure := &rendezvouspb.Peer{Name: name}
	for _, other := range list {
		other.queueChange(departure)
	}
}

func (e *entry) queueChange(peer *rendezvouspb.Peer) {
	if len(e.pending) >= maxPendingCount {
		e.disconnect()
		return
	}
	e.pending = append(e.pending, peer)
	e.changed.Notify()
}

func (s *server) takeUpdate(receiver *entry) *rendezvouspb.Update {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	update := &rendezvouspb.Update{Peers: receiver.pending}
	receiver.pending = nil
	return update
}
