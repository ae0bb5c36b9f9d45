package storage

import (
	"math"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"

	"rackswarm/internal/core/retention"
	"rackswarm/internal/format/manifest"
	"rackswarm/internal/format/record"

	"github.com/stretchr/testify/require"
)

// unreachedThreshold enables sharing, but only for the releases whose policy entries allow hard links.
const unreachedThreshold = math.MaxInt64

func allowHardLinks(store *Store, id manifest.Digest) {
	store.SetPolicy(retention.Policy{Entries: []retention.Entry{{ID: id, Class: retention.ClassPinned, AllowsHardLinks: true}}})
}

func TestAllowedHardLinksSpareONNXModels(t *testing.T) {
	weights := generateBytes(1, 20*testPieceSize)
	for graphNames, expectedLinkCount := range map[[2]string]uint64{{"a.pt", "b.pt"}: 2, {"a.onnx", "b.pt"}: 1, {"a.pt", "b.ONNX"}: 1} {
		store := openStore(t, t.TempDir(), Options{SharingThreshold: unreachedThreshold, intercept: refuseClones})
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
	store := openStore(t, t.TempDir(), Options{SharingThreshold: unreachedThreshold, intercept: refuseClones})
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

func TestFileIsCopiedWhereLinksFail(t *testing.T) {
	var attemptCount atomic.Int32
	store := openStore(t, t.TempDir(), Options{SharingThreshold: unreachedThreshold, intercept: func(op operation, path string, execute func() error) error {
		if op == operationLink && filepath.Base(path) == "b.bin" {
			attemptCount.Add(1)
			return syscall.EMLINK
		}
		return refuseClones(op, path, execute)
	}})
	weights := generateBytes(1, 20*testPieceSize)
	installRelease(t, store, newFixture(content{"a.bin": weights}))
	renamed := newFixture(content{"b.bin": weights})
	allowHardLinks(store, renamed.digest)
	require.Zero(t, installRelease(t, store, renamed).writtenCount)
	require.Positive(t, attemptCount.Load())
}

func TestLinkedFilesShareAModeAndASeal(t *testing.T) {
	weights, script := generateBytes(1, 20*testPieceSize), generateBytes(2, 50)
	store := openStore(t, t.TempDir(), Options{SharingThreshold: unreachedThreshold, intercept: refuseClones})
	first := installRelease(t, store, newFixture(content{"a.bin": weights, "tool": script}))
	original, isSealed := store.seals.findByStatus(mustStatFile(t, first.getPath("a.bin")))
	require.True(t, isSealed)
	renamed := newFixture(content{"b.bin": weights, "twin.bin": weights, "tool.sh": script})
	allowHardLinks(store, renamed.digest)
	second := installRelease(t, store, renamed)

	require.Zero(t, second.writtenCount)
	require.Equal(t, uint64(3), mustStatFile(t, second.getPath("b.bin")).linkCount)
	require.Equal(t, uint64(1), mustStatFile(t, second.getPath("tool.sh")).linkCount, "the executable bit differs")
	requireTree(t, first.directory, first.fixture)

	// Neither the links nor their removal may force a rollback to hash again.
	_, err := store.Activate(record.DefaultChannel, first.Release)
	require.NoError(t, err)
	require.NoError(t, second.Close())
	require.NoError(t, collectAllBut(store))
	require.NoDirExists(t, second.directory)
	_, err = store.Activate(record.DefaultChannel, first.Release)
	require.NoError(t, err)
	actual, _ := store.seals.findByStatus(mustStatFile(t, first.getPath("a.bin")))
	require.Equal(t, original.verifiedAt, actual.verifiedAt)
}

func TestDraftLinksTheFilesBeforeItsThresholdOnlyIfItReachesThat(t *testing.T) {
	base, _ := newSharingFixtures()
	fix := newLargeFixture(content{"a.bin": base.content["a.bin"], "b.bin": base.content["b.bin"], "c.bin": generateBytes(3, largePieceSize)})
	for thresholdPieceCount, expectedLinkCount := range map[int]uint64{2 * sharedPieceCount: 2, 2*sharedPieceCount + 1: 1} {
		store := openStore(t, t.TempDir(), Options{SharingThreshold: retention.SharingThreshold(thresholdPieceCount * largePieceSize), intercept: refuseClones})
		installRelease(t, store, base)
		draft := openDraftDownload(t, store, fix, 1)
		draft.streamPieces(len(draft.fixture.pieces))
		require.NoError(t, draft.SetManifest(fix.manifest))
		draft.activate()
		require.Equal(t, 1, draft.writtenCount)
		for _, name := range []string{"a.bin", "b.bin"} {
			require.Equal(t, expectedLinkCount, mustStatFile(t, draft.getPath(name)).linkCount, name)
		}
	}
}
