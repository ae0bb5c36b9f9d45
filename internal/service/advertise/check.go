package advertise

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"rackswarm/internal/format/topology"
	"rackswarm/internal/support/wakeup"
)

const (
	// recheckInterval follows a confirmation, and retryInterval any other result.
	recheckInterval = 2 * time.Minute
	retryInterval   = 4 * time.Second
	// minFailedCallCount is the number of silent peers that one dead server cannot explain.
	minFailedCallCount = 2
)

// scope is a group of peers that one of them stands for: the name of a site, or rackScope.
type scope string

// rackScope is the node's own rack. No site has an empty name.
const rackScope scope = ""

type checkResult struct {
	isConfirmed bool
	failure     string // why a peer cannot dial the address
	dueAt       time.Time
}

// GetProblem returns why peers cannot exchange pieces with this node, or "".
// isUnreachable is set if no peer at all is known to reach it, and the address is not one of this machine's
// network addresses. Otherwise a firewall or NAT is the cause, which peers overcome by asking this node to dial.
func (a *Advertiser) GetProblem() (problem string, isUnreachable bool) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	isConfirmed := false
	for _, key := range slices.Sorted(maps.Keys(a.checkResults)) {
		if isConfirmed = isConfirmed || a.checkResults[key].isConfirmed; problem == "" {
			problem = a.checkResults[key].failure
		}
	}
	if problem == "" && len(a.failedCalls) >= minFailedCallCount {
		name := slices.Min(slices.Collect(maps.Keys(a.failedCalls)))
		return fmt.Sprintf("no peer answers at its advertised address; for example %q: %v", name, a.failedCalls[name]), false
	}
	host := parseHost(a.address)
	return problem, problem != "" && !isConfirmed && (host.IsLoopback() || !a.isLocal(host))
}

// runChecks asks one random peer of each scope whose check is due. The
// servers of a rack together make one check across their uplink per tick.
func (a *Advertiser) runChecks(ctx context.Context) {
	var previousBytes int64
	for wakeup.Sleep(ctx, tickInterval/2+rand.N(tickInterval)) {
		fleet, self, downloadedBytes := a.config.GetFleet(), a.config.Self, a.config.GetDownloadedBytes()
		isIdle := downloadedBytes == previousBytes
		hasTurn := self.IsOrigin || isIdle && rand.N(max(1, len(fleet.ListRackMembers(self.Location)))) == 0
		previousBytes = downloadedBytes
		peers := a.selectDuePeers(fleet, hasTurn)
		for key, peer := range peers {
			if key == rackScope || hasTurn {
				a.checkAddress(ctx, key, peer)
				hasTurn = hasTurn && (self.IsOrigin || key == rackScope)
			}
		}
	}
}

// selectDuePeers also forgets the check results of sites that have no member left.
func (a *Advertiser) selectDuePeers(fleet *topology.Fleet, includesOtherRacks bool) map[scope]topology.Member {
	self, now := a.config.Self, time.Now()
	members := fleet.ListRackMembers(self.Location)
	if includesOtherRacks {
		members = fleet.ListMembers()
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	peers, counts := map[scope]topology.Member{}, map[scope]int{}
	for _, member := range members {
		key := scope(member.Site)
		if member.Location == self.Location {
			key = rackScope
		}
		if member.Name == self.Name {
			continue
		}
		if counts[key]++; !now.Before(a.checkResults[key].dueAt) && rand.N(counts[key]) == 0 {
			peers[key] = member
		}
	}
	if includesOtherRacks {
		maps.DeleteFunc(a.checkResults, func(key scope, _ checkResult) bool { return counts[key] == 0 })
	}
	return peers
}

// checkAddress updates the check result of key, or switches to a candidate that peer can dial.
func (a *Advertiser) checkAddress(ctx context.Context, key scope, peer topology.Member) {
	address := a.GetAddress()
	if !(topology.Member{Address: address}).HasHost() {
		return
	}
	failure, err := a.requestDialBack(ctx, peer, address)
	if failure != "" { // One failure may be a lost packet or a stall of this process.
		failure, err = a.requestDialBack(ctx, peer, address)
	}
	if failure != "" && a.switchToReachableHost(ctx, peer, address) {
		return
	}

	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.address != address || ctx.Err() != nil {
		return
	}
	previous, failedCallCount := a.checkResults[key], len(a.failedCalls)
	next := checkResult{dueAt: time.Now().Add(retryInterval)}
	switch {
	case err != nil:
		next.isConfirmed, next.failure = previous.isConfirmed, previous.failure
	case failure == "":
		next = checkResult{isConfirmed: true, dueAt: time.Now().Add(recheckInterval)}
	default:
		next.failure = fmt.Sprintf("peer %q cannot reach the advertised address %s: %s; check --advertise and the firewall", peer.Name, address, failure)
	}
	if a.hasPeerAnswered = a.hasPeerAnswered || err == nil; a.hasPeerAnswered {
		clear(a.failedCalls)
	} else if failedCallCount < minFailedCallCount {
		a.failedCalls[peer.Name] = err
	}
	if a.checkResults[key] = next; next.failure != "" && previous.failure == "" {
		a.config.Logger.Warn("peer cannot reach the advertised address", "address", address, "peer", peer.Name, "error", failure)
	}
	if next.failure != previous.failure || len(a.failedCalls) != failedCallCount {
		a.changed.Notify()
	}
}

// switchToReachableHost never returns to a host that it has left, so two peers that
// each reach only one host cannot make the address alternate.
func (a *Advertiser) switchToReachableHost(ctx context.Context, peer topology.Member, address string) (isSwitched bool) {
	fleet := a.config.GetFleet()
	a.mutex.Lock()
	rejected := append(slices.Clone(a.rejectedHosts), parseHost(address))
	candidates := slices.DeleteFunc(a.listCandidates(fleet), func(host netip.Addr) bool { return slices.Contains(rejected, host) })
	a.mutex.Unlock()
	for _, host := range candidates {
		if failure, err := a.requestDialBack(ctx, peer, a.joinPort(host)); failure == "" && err == nil {
			a.mutex.Lock()
			a.confirmedHost, a.rejectedHosts = host, rejected
			a.mutex.Unlock()
			a.updateAddress(netip.Addr{})
			return true
		}
	}
	return false
}
