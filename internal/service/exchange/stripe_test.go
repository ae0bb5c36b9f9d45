package exchange

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/swarm"
	"rackswarm/internal/core/swarm/swarmpb"
	"rackswarm/internal/format/topology"
)

func TestRequestsShareOneConnectionUntilItIsMeasuredAsTheLimit(t *testing.T) {
	const pieceCount = 12
	fleet, pieces := newTestFleet(t), generatePieces(pieceCount, largePieceBytes, 0xff)
	source, sink := fleet.startNode("source"), fleet.startNode("sink")
	source.shareContent(pieces, true)
	sink.shareContent(pieces, false)

	var actions []swarm.Action
	for piece := range pieceCount {
		actions = append(actions, buildLeasedFetch("source", piece))
	}
	sink.injectActions(actions...)
	for range pieceCount {
		require.Equal(t, swarm.OutcomeStored, receiveValue(t, sink.fetches).Outcome)
	}
	require.Equal(t, 1, source.GetStatistics().DataConnections)
}

// A source that takes 5 ms per piece on each connection is what a policer looks like to its receiver.
func TestRequestsSpreadOverStripesWhileOneConnectionIsTheLimit(t *testing.T) {
	const pieceCount, requestCount, expectedStripeCount = 2 * maxCachedPieces, 32, 4
	fleet, pieces := newTestFleet(t), generatePieces(pieceCount, smallPieceBytes, 0xff)
	source, sink := fleet.startNode("source"), fleet.startNode("sink")
	source.shareContent(pieces, true).beforeRead = func(int) error {
		time.Sleep(5 * time.Millisecond)
		return nil
	}
	sink.shareContent(pieces, false)

	deadline := time.Now().Add(testTimeout)
	for index := 0; source.GetStatistics().DataConnections < expectedStripeCount; index++ {
		require.True(t, time.Now().Before(deadline), "fewer than %d stripes", expectedStripeCount)
		sink.injectActions(buildLeasedFetch("source", index%pieceCount))
		if index >= requestCount {
			require.Equal(t, swarm.OutcomeStored, receiveValue(t, sink.fetches).Outcome)
		}
	}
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
