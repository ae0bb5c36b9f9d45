package exchange

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/swarm"
	"rackswarm/internal/core/swarm/swarmpb"
	"rackswarm/internal/format/topology"
)

func TestOnlyFetchesAcrossRacksUseARemoteLink(t *testing.T) {
	fleet, pieces := newTestFleet(t), generatePieces(2, smallPieceBytes, 0xff)
	source, sink := fleet.startNode("source"), fleet.startNode("sink")
	source.shareContent(pieces, true)
	sink.shareContent(pieces, false)
	require.Equal(t, swarm.OutcomeStored, sink.fetchPiece("source", 0, false).Outcome)
	require.Equal(t, 1, source.GetStatistics().DataConnections)
	require.Equal(t, swarm.OutcomeStored, sink.fetchPiece("source", 1, true).Outcome)
	require.Equal(t, 3, source.GetStatistics().DataConnections, "a remote link has a connection for messages and one for blocks")
}

func TestPeerThatDialledIsReachedAtItsOwnAddress(t *testing.T) {
	fleet, pieces := newTestFleet(t), generatePieces(1, 1<<10, 0xff)
	source, sink := fleet.startNode("source"), fleet.startNode("sink")
	source.shareContent(pieces, true)
	sink.shareContent(pieces, false)
	stale := slices.Clone(fleet.members)
	stale[slices.Index(stale, source.config.Self)].Address = sink.config.Self.Address
	sink.SetFleet(topology.NewFleet(stale, nil))
	require.Equal(t, swarm.OutcomeUnreachable, sink.fetchPiece("source", 0, false).Outcome)

	source.injectActions(swarm.SendMessage{Peer: "sink", Message: &swarmpb.Message{}})
	require.IsType(t, swarm.MessageReceived{}, receiveValue(t, sink.control))
	require.Equal(t, swarm.OutcomeStored, sink.fetchPiece("source", 0, false).Outcome)
}
