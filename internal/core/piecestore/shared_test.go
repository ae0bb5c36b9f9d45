package piecestore

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/retention"
)

func TestLargeReleaseOmitsOnlyVerifiedPiecesOfAnotherCommittedRelease(t *testing.T) {
	directory, options := t.TempDir(), Options{SharingThreshold: 3 * testPieceSize}
	base, abandoned, fix, small := newTestRelease(1, 2), newTestRelease(3), newTestRelease(1, 3, 4), newTestRelease(1)
	store, policy := openStore(t, directory, options), retention.Policy{}
	for index, release := range []testRelease{abandoned, base, fix} {
		require.NoError(t, storeRelease(t, store, release).SaveManifest(release.Marshal()))
		class := []retention.Class{retention.ClassCache, retention.ClassRollback, retention.ClassPinned}[index]
		policy.Entries = append(policy.Entries, retention.Entry{ID: release.getDigest(), ManifestDigest: release.getDigest(), Class: class})
	}
	store.SetPolicy(policy)
	require.Equal(t, []int{1, 2}, store.openTestView(fix.Manifest).OmitSharedPieces([]int{0, 1, 2}))
	require.Equal(t, []int{0}, store.openTestView(small.Manifest).OmitSharedPieces([]int{0}))

	store = openStore(t, directory, options)
	store.SetPolicy(policy)
	view := store.openTestView(fix.Manifest)
	require.Equal(t, []int{0}, view.OmitSharedPieces([]int{0}), "after a restart")
	for _, scrubbed := range store.listSyncedPacks() {
		require.NoError(t, store.verifyPack(scrubbed))
	}
	require.Empty(t, view.OmitSharedPieces([]int{0}), "after the scrub")
}
