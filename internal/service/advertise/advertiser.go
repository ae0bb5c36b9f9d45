// Package advertise keeps the address that a node gives to its peers usable.
//
// Without an explicit address, a node advertises one of its own, and replaces it
// when it is removed or when peers cannot dial it. Either way the node asks some
// peers to dial it back, and reports the failures that no other address cures.
//
// An Advertiser is safe for concurrent use. It calls no callback under its mutex.
package advertise

import (
	"cmp"
	"context"
	"log/slog"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"rackswarm/internal/format/topology"
	"rackswarm/internal/service/transport"
	"rackswarm/internal/support/wakeup"
)

// tickInterval is the time between inspections of the local addresses, and between checks.
const tickInterval = 2 * time.Second

// Config holds the dependencies of an Advertiser.
type Config struct {
	// Self.Address is advertised as it is if it has a host, and otherwise supplies the port.
	Self     topology.Member
	Dialer   *transport.Dialer
	GetFleet func() *topology.Fleet
	// GetDownloadedBytes tells whether a download is progressing, which checks across uplinks would slow.
	GetDownloadedBytes func() int64
	// OnChange is called after the result of GetAddress or GetProblem has changed. Calls are serialized.
	OnChange func()
	Logger   *slog.Logger
}

// Advertiser selects and checks the address of one node.
type Advertiser struct {
	config       Config
	fleetChanged wakeup.Signal
	changed      wakeup.Signal

	mutex       sync.Mutex
	address     string
	localHosts  []netip.Addr // of every interface, at the last inspection
	trackerHost netip.Addr   // the local end of a tracker connection
	// confirmedHost is the host that a peer could dial after it had failed to dial rejectedHosts.
	confirmedHost netip.Addr
	rejectedHosts []netip.Addr
	checkResults  map[scope]checkResult // about address
	// failedCalls holds the error of each peer that was asked, until any peer has answered.
	failedCalls     map[string]error
	hasPeerAnswered bool
}

// New returns an Advertiser. Call Register, then Run.
func New(config Config) *Advertiser {
	return &Advertiser{
		config: config, fleetChanged: wakeup.NewSignal(), changed: wakeup.NewSignal(),
		address: config.Self.Address, checkResults: map[scope]checkResult{}, failedCalls: map[string]error{},
	}
}

// Run follows the local addresses and checks the advertised one until ctx ends.
func (a *Advertiser) Run(ctx context.Context) {
	var checks sync.WaitGroup
	defer checks.Wait()
	checks.Go(func() { a.runChecks(ctx) })
	ticker := time.NewTicker(tickInterval)
	defer ticker.Stop()
	for {
		a.updateAddress(netip.Addr{})
		select {
		case <-ticker.C:
		case <-a.fleetChanged:
		case <-a.changed:
			a.config.OnChange()
		case <-ctx.Done():
			return
		}
	}
}

// GetAddress returns the HOST:PORT to advertise. It has no host until a tracker or a peer is known.
func (a *Advertiser) GetAddress() string {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.address
}

// SelectAddress is GetAddress after a connection to a tracker was made from localAddress.
func (a *Advertiser) SelectAddress(localAddress net.Addr) string {
	a.updateAddress(parseHost(localAddress.String()))
	return a.GetAddress()
}

// NotifyFleetChanged does not block.
func (a *Advertiser) NotifyFleetChanged() {
	// A new member can only supply a missing host, or rule out a loopback one.
	if host := parseHost(a.GetAddress()); !host.IsValid() || host.IsUnspecified() || host.IsLoopback() {
		a.fleetChanged.Notify()
	}
}

// updateAddress advertises the first candidate. trackerHost is invalid unless a tracker has just connected.
func (a *Advertiser) updateAddress(trackerHost netip.Addr) {
	localHosts, fleet := listLocalHosts(), a.config.GetFleet()
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if !slices.Equal(localHosts, a.localHosts) {
		a.localHosts, a.rejectedHosts = localHosts, nil
		for key, known := range a.checkResults {
			known.dueAt = time.Time{}
			a.checkResults[key] = known
		}
	}
	// Trackers on different networks must not make the address alternate.
	if !a.isLocal(a.trackerHost) {
		a.trackerHost = cmp.Or(trackerHost, a.trackerHost)
	}
	if candidates := a.listCandidates(fleet); len(candidates) > 0 && a.joinPort(candidates[0]) != a.address {
		a.address = a.joinPort(candidates[0])
		clear(a.checkResults)
		a.config.Logger.Info("advertising address", "address", a.address)
		a.changed.Notify()
	}
}

// listCandidates returns the hosts that the node may advertise, best first. It requires a.mutex.
func (a *Advertiser) listCandidates(fleet *topology.Fleet) []netip.Addr {
	if a.config.Self.HasHost() {
		return nil
	}
	peer, isRemote := findFarthestPeer(fleet, a.config.Self.Name)
	hosts := []netip.Addr{a.confirmedHost, a.trackerHost, findSourceHost(parseHost(peer.Address))}
	if isRemote {
		hosts = append(hosts, a.localHosts...)
	}
	var candidates []netip.Addr
	for _, host := range hosts {
		if a.isLocal(host) && (!isRemote || host.IsGlobalUnicast()) && !slices.Contains(candidates, host) {
			candidates = append(candidates, host)
		}
	}
	if len(candidates) == 0 && a.isLocal(a.trackerHost) {
		return []netip.Addr{a.trackerHost} // The checks report that peers cannot dial it.
	}
	return candidates
}

// isLocal reports whether host is this machine's, or the machine's addresses are unknown. It requires a.mutex.
func (a *Advertiser) isLocal(host netip.Addr) bool {
	return host.IsValid() && (host.IsLoopback() || a.localHosts == nil || slices.Contains(a.localHosts, host.WithZone("")))
}

func (a *Advertiser) joinPort(host netip.Addr) string {
	_, port, _ := net.SplitHostPort(a.config.Self.Address)
	return net.JoinHostPort(host.String(), port)
}
