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

func TestRequestsSpreadOverStripesByRoundTrip(t *testing.T) {
	const pieceCount, pieceBytes = 12, 1 << 20
	for roundTrip, expectedStripeCount := range map[time.Duration]int{time.Millisecond: 1, 80 * time.Millisecond: 4} {
		t.Run(roundTrip.String(), func(t *testing.T) {
			fleet, pieces := newTestFleet(t), generatePieces(pieceCount+1, pieceBytes, 0xff)
			source, sink := fleet.startNode("source"), fleet.startNode("sink")
			source.shareContent(pieces, true)
			sink.shareContent(pieces, false)
			require.Equal(t, swarm.OutcomeStored, sink.fetchPiece("source", pieceCount, true).Outcome)
			sink.mutex.Lock()
			sink.downloaders[stripeKey{peer: "source"}].roundTrip = roundTrip
			sink.mutex.Unlock()

			var actions []swarm.Action
			for piece := range pieceCount {
				actions = append(actions, buildFetch("source", piece, true))
			}
			sink.injectActions(actions...)
			for range pieceCount {
				require.Equal(t, swarm.OutcomeStored, receiveValue(t, sink.fetches).Outcome)
			}
			require.Equal(t, expectedStripeCount, source.GetStatistics().DataConnections)
		})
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
