package pieceset

import (
	"testing"

	"github.com/bits-and-blooms/bitset"
	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/swarm/swarmpb"
)

func applyEntries(inventory *Inventory, isSnapshot bool, entries ...*swarmpb.Holdings) {
	inventory.ApplyHave(&swarmpb.Have{IsSnapshot: isSnapshot, Holdings: entries})
}

func TestInventoryFollowsSnapshotsAndDeltas(t *testing.T) {
	var inventory Inventory
	expected := &Holding{Pieces: bitset.New(10).Set(1), EndPiece: 2, SizeBytes: 100, HasSeed: true, KnownCount: 4, OfferLimit: 3, IsDownloading: true, BaseRank: 2}
	applyEntries(&inventory, false, EncodeHolding(7, expected))
	require.Nil(t, inventory.FindHolding(7, 10), "a delta before the first snapshot")

	applyEntries(&inventory, true, EncodeHolding(7, expected))
	require.Equal(t, expected, inventory.FindHolding(7, 10))
	require.Nil(t, inventory.FindHolding(7, 11), "another piece count")

	expected.Pieces.Set(5).Clear(1)
	expected.KnownCount = 10
	delta := EncodeDelta(7, expected, []uint32{5, 1})
	delta.RemovedRuns = []uint32{1, 1}
	applyEntries(&inventory, false, delta)
	expected.EndPiece = 6
	require.Equal(t, expected, inventory.FindHolding(7, 10))

	applyEntries(&inventory, false, &swarmpb.Holdings{Content: 7, IsRemoved: true})
	require.Nil(t, inventory.FindHolding(7, 10))
}

func TestInventoryDropsInvalidContents(t *testing.T) {
	for name, entry := range map[string]*swarmpb.Holdings{
		"too many pieces":   {PieceCount: MaxPieceCount + 1},
		"runs past the end": {PieceCount: 10, Runs: []uint32{10, 1}},
	} {
		t.Run(name, func(t *testing.T) {
			var inventory Inventory
			applyEntries(&inventory, true, entry)
			require.Nil(t, inventory.FindHolding(0, uint(entry.GetPieceCount())))
		})
	}
}

func TestInventoryBoundsItsContents(t *testing.T) {
	for pieceCount, expectedCount := range map[uint32]int{1: MaxContentCount, MaxPieceCount: MaxTotalPieceCount / MaxPieceCount} {
		var inventory Inventory
		for id := range uint64(expectedCount + 1) {
			applyEntries(&inventory, id == 0, &swarmpb.Holdings{Content: id, PieceCount: pieceCount})
		}
		require.Len(t, inventory.holdings, expectedCount)
	}
}
