package agent

import (
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"

	"rackswarm/internal/format/topology"
	"rackswarm/internal/format/trackerpb"
	"rackswarm/internal/service/agent/agentpb"
	"rackswarm/internal/support/wakeup"
)

const (
	// sampleSize is the number of random rack peers, and of peers in other
	// racks, that a node offers a record to.
	sampleSize = 3
	// rackOfferCount is the mean number of offers of one record that a rack makes to other racks.
	rackOfferCount = 24
	// rackExchangeCount is the mean number of periodic exchanges per interval that a rack makes with other racks.
	rackExchangeCount = 3
)

// peerDirectory holds the current membership and selects gossip peers. Each
// rack makes a bounded number of calls to other racks, whatever its size.
type peerDirectory struct {
	selfName string
	onFleet  func(*topology.Fleet)
	loaded   chan struct{} // closed by the first setFleet, which brings the persisted peer list
	search   peerSearch

	mutex     sync.Mutex // serializes writers
	fleet     atomic.Pointer[topology.Fleet]
	isAdopted bool // fleet is from adoptMembers
	// peerMembersDigest is that of the list of the latest extendSwarmMembers since fleet was set, or zero.
	peerMembersDigest uint64
}

func newPeerDirectory(self topology.Member, onFleet func(*topology.Fleet)) *peerDirectory {
	directory := &peerDirectory{selfName: self.Name, onFleet: onFleet, loaded: make(chan struct{})}
	directory.fleet.Store(topology.NewFleet([]topology.Member{self}, nil))
	directory.search.peers = directory
	return directory
}

// setFleet replaces the membership with fleet, which contains this node.
func (d *peerDirectory) setFleet(fleet *topology.Fleet) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.isAdopted = d.isAdopted && len(fleet.ListMembers()) == 1; d.isAdopted { // Only this node's address has changed.
		adopted := d.getFleet()
		fleet = topology.NewFleet(append(slices.DeleteFunc(slices.Clone(adopted.ListMembers()), d.isSelf), fleet.ListMembers()...), adopted.ListSiteLinks())
	}
	d.fleet.Store(fleet)
	d.peerMembersDigest = 0
	// A node that has yet to hear of its peers would elect itself scheduler, and
	// then dial its whole site (journal/record-gossip.md).
	if !d.isAlone() {
		d.onFleet(fleet)
	}
	if !wakeup.IsClosed(d.loaded) {
		close(d.loaded)
	}
}

func (d *peerDirectory) getFleet() *topology.Fleet { return d.fleet.Load() }

func (d *peerDirectory) getSelf() topology.Member {
	self, _ := d.getFleet().FindMember(d.selfName)
	return self
}

// isAlone reports whether the node knows no peer, as with an empty disk and no tracker.
func (d *peerDirectory) isAlone() bool { return len(d.getFleet().ListMembers()) == 1 }

func (d *peerDirectory) encodeMembers(response *agentpb.GossipResponse) {
	fleet := d.getFleet()
	for _, member := range fleet.ListMembers() {
		response.Members = append(response.Members, trackerpb.NewMember(member))
	}
	response.Topology = trackerpb.NewTopology(fleet.ListSiteLinks())
}

// adoptMembers uses a peer's member list, in memory, until a tracker supplies one.
func (d *peerDirectory) adoptMembers(response *agentpb.GossipResponse) error {
	received, err := decodeMembers(response)
	if err != nil {
		return err
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.isAlone() {
		fleet := topology.NewFleet(append(slices.DeleteFunc(slices.Clone(received.ListMembers()), d.isSelf), d.getSelf()), received.ListSiteLinks())
		d.isAdopted = true
		d.fleet.Store(fleet)
		d.onFleet(fleet)
	}
	return nil
}

// selectOfferTargets returns the peers to offer a new record to. The successor
// by name completes the coverage that random rack peers only make likely.
func (d *peerDirectory) selectOfferTargets() []topology.Member {
	rackPeers, remotePeers := d.listPeers()
	var targets []topology.Member
	if len(rackPeers) > 0 {
		successor := max(0, slices.IndexFunc(rackPeers, func(peer topology.Member) bool { return peer.Name > d.selfName }))
		targets = append(targets, rackPeers[successor])
		rackPeers = slices.Delete(rackPeers, successor, successor+1)
	}
	remoteCount := divideRandomly(rackOfferCount, len(rackPeers)+len(targets)+1)
	return slices.Concat(targets, samplePeers(rackPeers, sampleSize), samplePeers(remotePeers, remoteCount))
}

// selectPeriodicTargets returns one rack peer, and this node's share of the rack's remote exchanges.
func (d *peerDirectory) selectPeriodicTargets() []topology.Member {
	rackPeers, remotePeers := d.listPeers()
	return slices.Concat(samplePeers(rackPeers, 1), samplePeers(remotePeers, divideRandomly(rackExchangeCount, len(rackPeers)+1)))
}

// listPeers returns the other members of this rack, ordered by name, and the members of other racks.
func (d *peerDirectory) listPeers() (rackPeers, remotePeers []topology.Member) {
	location := d.getSelf().Location
	for _, member := range d.getFleet().ListMembers() {
		if member.Location != location {
			remotePeers = append(remotePeers, member)
		} else if !d.isSelf(member) {
			rackPeers = append(rackPeers, member)
		}
	}
	return rackPeers, remotePeers
}

func (d *peerDirectory) isSelf(member topology.Member) bool { return member.Name == d.selfName }

// samplePeers reorders peers and returns up to count random ones.
func samplePeers(peers []topology.Member, count int) []topology.Member {
	rand.Shuffle(len(peers), func(i, j int) { peers[i], peers[j] = peers[j], peers[i] })
	return peers[:min(count, len(peers))]
}

// divideRandomly returns an integer whose mean is dividend / divisor.
func divideRandomly(dividend, divisor int) int { return (dividend + rand.N(divisor)) / divisor }
