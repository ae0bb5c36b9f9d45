package piecestore

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/format/manifest"
)

func (r testRelease) writeOrCachePieces(t *testing.T, view *View, start, end int) {
	t.Helper()
	for index := start; index < end; index++ {
		piece, err := r.VerifyPiece(index, r.pieces[index])
		require.NoError(t, err)
		require.NoError(t, view.WriteOrCachePiece(piece))
	}
}

func TestCachedPieceIsHeldOnceItsHashIsLearned(t *testing.T) {
	store, release := openStore(t, t.TempDir(), Options{}), newTestRelease(1, 2, 3)
	view := store.OpenView(manifest.Digest{1}, release.Manifest, nil)
	view.LearnHashes(1)
	release.writeOrCachePieces(t, view, 2, 3)
	require.Equal(t, []int{0, 1}, view.ListAbsentPieces(0, 3))
	require.Zero(t, view.GetProgress().HeldBytes)

	view.LearnHashes(3)
	acquired, _ := view.TakeChanges()
	require.Equal(t, []int{2}, acquired)
	release.writeOrCachePieces(t, view, 0, 2)
	require.NoError(t, store.Sync())
	require.True(t, view.GetProgress().IsDurable())
}

func TestCachedPiecesEvictNothingAndLeaveTheReservation(t *testing.T) {
	const knownCount, pieceCount = 15, 40
	o, next := newFullOrigin(t), newSizedRelease(100, pieceCount)
	view := o.openUpload(next, knownCount)
	require.False(t, view.HasSpaceForAllPieces())
	next.writeOrCachePieces(t, view, knownCount, pieceCount)
	dropped := view.ListAbsentPieces(knownCount, pieceCount)
	require.NotEmpty(t, dropped)
	require.NotContains(t, dropped, knownCount)

	next.writeOrCachePieces(t, view, 0, knownCount)
	require.Equal(t, dropped, view.ListAbsentPieces(0, pieceCount))
	o.requireComplete(o.active, o.newer, o.oldest)
}
