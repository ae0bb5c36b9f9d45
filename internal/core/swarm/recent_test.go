package swarm

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/swarm/pieceset"
	"rackswarm/internal/core/swarm/swarmpb"
)

func TestRecentPiecesOfFastNeighborAreFetchedFirst(t *testing.T) {
	const pieceCount, piecesPerTick, tickCount = 1000, 4, 50
	for pieceBytes, isRecentExpected := range map[uint64]bool{1 << 20: true, 256 << 10: false} {
		n := startDownload("a1-x")
		n.deliverEvent(ContentAdded{Content: testContent, PieceCount: pieceCount, SizeBytes: int64(pieceCount * pieceBytes), IsDownloading: true})
		for first := 0; first < tickCount*piecesPerTick; first += piecesPerTick {
			holdings := &swarmpb.Holdings{Content: uint64(testContent), Runs: pieceset.Encode(slices.Values([]int{first, first + 1, first + 2, first + 3}))}
			if first == 0 {
				holdings.PieceCount, holdings.SizeBytes = pieceCount, pieceCount*pieceBytes
			}
			have := &swarmpb.Have{IsSnapshot: first == 0, Holdings: []*swarmpb.Holdings{holdings}}
			n.deliverEvent(MessageReceived{Peer: "a1-x", Message: &swarmpb.Message{Kind: &swarmpb.Message_Have{Have: have}}})
			n.advanceTime(tickInterval, "a1-x")
			n.finishFetch(n.node.fetches[0].Transfer, OutcomeStored)
		}
		fetches, firstRecentPiece := n.takeFetches(), (tickCount-int(RecentPieceAge/tickInterval))*piecesPerTick
		require.Equal(t, isRecentExpected, fetches[len(fetches)-1].Piece >= firstRecentPiece, "pieces of %d bytes: %v", pieceBytes, fetches)
	}
}
