package swarm

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFailedNeighborIsReplacedByItsOwnNeighbor(t *testing.T) {
	var names []string
	for index := range 20 {
		names = append(names, fmt.Sprintf("a1-%02d", index))
	}
	n := startNode("a1-00", buildFleet(names...), testEpoch)
	n.addContent()
	require.Equal(t, []string{"a1-01", "a1-02", "a1-04", "a1-09"}, n.node.chooseNeighbors())
	n.deliverEvent(PeerDisconnected{Peer: "a1-09"})
	require.Equal(t, []string{"a1-01", "a1-02", "a1-04", "a1-09", "a1-18"}, n.node.chooseNeighbors())
}

func TestUnlistedNodeHasNoNeighbors(t *testing.T) {
	n := startNode("a1-self", buildFleet("a2-x"), testEpoch)
	n.addContent()
	require.Empty(t, n.node.chooseNeighbors())
}
