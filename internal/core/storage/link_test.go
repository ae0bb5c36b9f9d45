package storage

import (
	"testing"

	"rackswarm/internal/core/retention"
	"rackswarm/internal/format/manifest"

	"github.com/stretchr/testify/require"
)

func allowHardLinks(store *Store, id manifest.Digest) {
	store.SetPolicy(retention.Policy{Entries: []retention.Entry{{ID: id, Class: retention.ClassPinned, AllowsHardLinks: true}}})
}

func TestAllowedHardLinksSpareONNXModels(t *testing.T) {
	weights := generateBytes(1, 20*testPieceSize)
	for graphNames, expectedLinkCount := range map[[2]string]uint64{{"a.pt", "b.pt"}: 2, {"a.onnx", "b.pt"}: 1, {"a.pt", "b.ONNX"}: 1} {
		store := openStore(t, t.TempDir(), Options{intercept: refuseClones})
		active := installRelease(t, store, newFixture(content{graphNames[0]: {1}, "weights": weights}))
		fix := newFixture(content{graphNames[1]: {2}, "weights": weights})
		allowHardLinks(store, fix.digest)
		openDownload(t, store, fix).complete()
		require.Equal(t, expectedLinkCount, mustStatFile(t, active.getPath("weights")).linkCount)
		require.True(t, active.checkSeals(0, 2), "a link must not force a rehash")
	}
}

func TestDraftLinksOnlyTheFilesThatTurnOutUnchanged(t *testing.T) {
	unchanged, changed := generateBytes(1, 5*testPieceSize), generateBytes(2, 5*testPieceSize)
	store := openStore(t, t.TempDir(), Options{intercept: refuseClones})
	active := installRelease(t, store, newFixture(content{"a.bin": unchanged, "b.bin": changed}))
	fix := newFixture(content{"a.bin": unchanged, "b.bin": replacePiece(changed, 4)})
	draft := openDraftDownload(t, store, fix, 1)
	require.NoError(t, draft.Close())
	allowHardLinks(store, draft.id)
	draft = openDraftDownload(t, store, fix, 1)
	draft.streamPieces(10)
	require.NoError(t, draft.SetManifest(fix.manifest))
	draft.activate()
	require.Equal(t, 1, draft.writtenCount)
	require.Equal(t, mustStatFile(t, active.getPath("a.bin")), mustStatFile(t, draft.getPath("a.bin")))
	requireTree(t, active.directory, active.fixture)
}
