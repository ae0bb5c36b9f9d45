package piecestore

import (
	"crypto/ed25519"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/format/manifest"
)

func TestReaderSharesTheManifestOfADraftWithRepeatedPieces(t *testing.T) {
	store, release := openStore(t, t.TempDir(), Options{}), newTestRelease(1, 1, 2, 3)
	draft, err := manifest.ParseDraft(manifest.MarshalDraft(release.Manifest, []int{4}, make([]byte, ed25519.PublicKeySize)))
	require.NoError(t, err)
	require.NoError(t, draft.AdoptManifest(release.Manifest))
	built, err := draft.GetManifest()
	require.NoError(t, err)
	view := store.OpenManifestView(draft.GetDigest(), draft.Layout, nil)
	require.NoError(t, release.writePiece(view, 0))
	require.NoError(t, release.writePiece(view, 3))
	digest, err := view.SaveManifest(built)
	require.NoError(t, err)

	reader := store.FindRelease(digest).OpenReader()
	require.Same(t, built, reader.Manifest)
	require.Equal(t, []uint{0, 1, 3}, slices.Collect(reader.HeldPieces.EachSet()))
	for index := range reader.HeldPieces.EachSet() {
		data, err := reader.ReadPiece(int(index), nil)
		require.NoError(t, err)
		require.True(t, built.Pieces[index].Hash.MatchesPiece(data))
	}
}
