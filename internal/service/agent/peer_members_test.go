package agent

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/format/topology"
)

func TestSwarmWithoutATrackerLearnsNewMembersFromAConnectedPeer(t *testing.T) {
	network := newTestNetwork(t, 1, 3, fakeSession{})
	caller, peer := network.nodes["r0:0"], network.nodes["r0:1"]
	var swarmFleets []*topology.Fleet
	caller.peers.onFleet = func(fleet *topology.Fleet) { swarmFleets = append(swarmFleets, fleet) }
	exchangeWithPeer := func() { require.NotNil(t, caller.exchangeRecords(t.Context(), peer.peers.getSelf())) }
	known := caller.peers.getFleet().ListMembers()
	joined := topology.Member{Location: topology.Location{Site: "fra", Rack: "r0"}, Name: "joined", Address: "joined:1"}
	peer.peers.setFleet(topology.NewFleet(append(slices.Clone(known[:2]), joined), nil))

	exchangeWithPeer()
	require.Empty(t, swarmFleets, "the list of a peer without a tracker may be older")

	peer.session = fakeSession{isConnected: true}
	exchangeWithPeer()
	require.Len(t, swarmFleets, 1)
	require.ElementsMatch(t, append(slices.Clone(known), joined), swarmFleets[0].ListMembers())
	require.Equal(t, known, caller.peers.getFleet().ListMembers(), "the members that a catch-up counts")

	exchangeWithPeer()
	require.Len(t, swarmFleets, 1, "an unchanged list is not sent again")
}
