package agent

import (
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"

	"rackswarm/internal/core/membership"
	"rackswarm/internal/format/topology"
	"rackswarm/internal/service/agent/agentpb"
)

// decodeMembers validates the member list of a peer's response.
func decodeMembers(response *agentpb.GossipResponse) (*topology.Fleet, error) {
	var table membership.Table
	for _, member := range response.GetMembers() {
		if err := table.Add(member.ToTopologyMember()); err != nil {
			return nil, fmt.Errorf("member list of peer: %w", err)
		}
	}
	return topology.NewFleet(table.ListMembers(), response.GetTopology().ToSiteLinks()), nil
}

// computeMembersDigest covers what the swarm uses of fleet, in any order.
func computeMembersDigest(fleet *topology.Fleet) (digest uint64) {
	for _, member := range fleet.ListMembers() {
		digest += xxhash.Sum64(fmt.Appendf(nil, "%q %q %q %q %t %q", member.Name, member.Site, member.Rack, member.Address, member.IsOrigin, member.Measured))
	}
	for _, link := range fleet.ListSiteLinks() {
		digest += xxhash.Sum64(fmt.Appendf(nil, "%q %q", link.A, link.B))
	}
	return digest
}

// getMembersDigest returns the digest of the newest member list that the swarm has received.
func (d *peerDirectory) getMembersDigest() uint64 {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.peerMembersDigest != 0 {
		return d.peerMembersDigest
	}
	return computeMembersDigest(d.getFleet())
}

// extendSwarmMembers gives the swarm the members of a peer's list too, until the next setFleet. A node without
// a tracker would otherwise ignore every node that has joined since.
func (d *peerDirectory) extendSwarmMembers(response *agentpb.GossipResponse) error {
	received, err := decodeMembers(response)
	if err != nil {
		return err
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	members := slices.DeleteFunc(slices.Clone(received.ListMembers()), d.isSelf)
	for _, member := range d.getFleet().ListMembers() {
		if _, isReceived := received.FindMember(member.Name); !isReceived || d.isSelf(member) {
			members = append(members, member)
		}
	}
	d.peerMembersDigest = computeMembersDigest(received)
	d.onFleet(topology.NewFleet(members, received.ListSiteLinks()))
	return nil
}
