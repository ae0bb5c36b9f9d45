package storage

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"rackswarm/internal/core/retention"

	"github.com/stretchr/testify/require"
)

// largePieceSize makes the bytes of a few pieces stand out from those of manifests and indexes.
const largePieceSize = 64 << 10

func newLargeFixture(files content) *fixture { return newFixtureWithPieceSize(largePieceSize, files) }

func replaceLargePiece(data []byte, index int) []byte {
	changed := slices.Clone(data)
	changed[index*largePieceSize] ^= 1
	return changed
}

// leaveGarbage downloads the first pieceCount pieces of f, and closes it as garbage.
func leaveGarbage(t *testing.T, store *Store, f *fixture, pieceCount int) *download {
	t.Helper()
	d := openDownload(t, store, f)
	if d.writePieces(0, pieceCount); pieceCount == len(f.pieces) {
		d.complete()
	}
	require.NoError(t, d.Close())
	store.SetPolicy(newPolicy(retention.ClassPinned))
	return d
}

func TestSupersededDownloadIsTakenOverWithItsVerification(t *testing.T) {
	requireWatches(t)
	first, second := generateBytes(1, 25*largePieceSize), generateBytes(2, 25*largePieceSize)
	superseded := newLargeFixture(content{"a.bin": first, "b.bin": second})
	fix := newLargeFixture(content{"renamed/a.bin": replaceLargePiece(first, 3), "b.bin": append(slices.Clone(second), 1)})
	for _, isRestarted := range []bool{false, true} {
		store := openTemporaryStore(t)
		old := leaveGarbage(t, store, superseded, 40)
		expectedInodes := []uint64{mustStatFile(t, old.getPath("a.bin")).inode, mustStatFile(t, old.getPath("b.bin")).inode}
		if isRestarted {
			store = reopenStore(t, store)
			store.SetPolicy(newPolicy(retention.ClassPinned))
		}

		var d *download
		readBytes, writtenBytes := measureIO(t, func() {
			d = openDownload(t, store, fix)
			d.complete()
		})
		require.Equal(t, 1+10+1, d.writtenCount)
		require.Less(t, readBytes, 2*largePieceSize)
		require.Less(t, writtenBytes, 12*largePieceSize)
		require.Equal(t, expectedInodes, []uint64{mustStatFile(t, d.getPath("renamed/a.bin")).inode, mustStatFile(t, d.getPath("b.bin")).inode})
		d.activate()
		require.Zero(t, d.GetDamagedPieceCount())
	}
}

func TestDamageToGarbageIsNeverActivated(t *testing.T) {
	weights := generateBytes(1, watchedFileSize)
	superseded, fix := newFixture(content{watchedPath: weights}), newFixture(content{watchedPath: replacePiece(weights, 5)})
	for name, damage := range damageCases {
		t.Run(name, func(t *testing.T) {
			store := openTemporaryStore(t)
			damage.apply(t, leaveGarbage(t, store, superseded, 10).getPath(watchedPath))
			installRelease(t, store, fix)
		})
	}
}

func TestFileThatOthersUseIsNotTakenOver(t *testing.T) {
	weights := generateBytes(1, 20*testPieceSize)
	superseded, fix := newFixture(content{"model.bin": weights}), newFixture(content{"model.bin": replacePiece(weights, 7)})
	for name, useFile := range map[string]func(t *testing.T, store *Store, old *download){
		"kept": func(_ *testing.T, store *Store, old *download) {
			store.SetPolicy(newPolicy(retention.ClassPinned, listDigestsOf(old)...))
		},
		"evictable": func(_ *testing.T, store *Store, old *download) {
			store.SetPolicy(newPolicy(retention.ClassRollback, listDigestsOf(old)...))
		},
		"no retention yet": func(_ *testing.T, store *Store, _ *download) { store.policy = nil },
		"hard-linked": func(t *testing.T, store *Store, old *download) {
			t.Helper()
			require.NoError(t, os.Link(old.getPath("model.bin"), filepath.Join(store.directory, "linked.bin")))
		},
		"mapped by a service": func(t *testing.T, _ *Store, old *download) {
			t.Helper()
			mapFile(t, old.getPath("model.bin"))
		},
	} {
		t.Run(name, func(t *testing.T) {
			store := openTemporaryStore(t)
			old := leaveGarbage(t, store, superseded, 20)
			useFile(t, store, old)
			require.Equal(t, 1, installRelease(t, store, fix).writtenCount)
			requireTree(t, old.directory, superseded)
		})
	}
}

func TestFileWithMovedPiecesIsCopiedInsteadOfTakenOver(t *testing.T) {
	weights, store := generateBytes(1, 20*testPieceSize), openTemporaryStore(t)
	leaveGarbage(t, store, newFixture(content{"model.bin": weights}), 20)
	inserted := slices.Insert(slices.Clone(weights), 10*testPieceSize, generateBytes(2, testPieceSize)...)
	require.Equal(t, 1, installRelease(t, store, newFixture(content{"model.bin": inserted})).writtenCount)
}

func TestReleaseCanBeResumedAfterItsFilesWereTakenOver(t *testing.T) {
	weights, store := generateBytes(1, 20*testPieceSize), openTemporaryStore(t)
	old := leaveGarbage(t, store, newFixture(content{"model.bin": weights}), 20)
	fix := installRelease(t, store, newFixture(content{"model.bin": replacePiece(weights, 7)}))
	require.Equal(t, listDigestsOf(fix), store.GetInventory().CompleteReleases)
	require.Equal(t, 1, installRelease(t, store, old.fixture).writtenCount)
	requireTree(t, fix.directory, fix.fixture)
}

func TestCacheIsTakenOverOnlyByItsOwnChannel(t *testing.T) {
	weights := generateBytes(1, 20*testPieceSize)
	interrupted := newFixture(content{"model.bin": weights})
	fineTune := newFixture(content{"model.bin": slices.Concat(weights[:testPieceSize], generateBytes(2, 19*testPieceSize))})
	for name, testCase := range map[string]struct {
		class       retention.Class
		channels    []string
		isTakenOver bool
	}{
		"same channel":           {retention.ClassCache, []string{"a"}, true},
		"another channel":        {retention.ClassCache, []string{"b"}, false},
		"both channels":          {retention.ClassCache, []string{"a", "b"}, false},
		"expired, other channel": {retention.ClassExpired, []string{"b"}, true},
	} {
		t.Run(name, func(t *testing.T) {
			store := openTemporaryStore(t)
			old := leaveGarbage(t, store, interrupted, 15)
			draft := openDraftDownload(t, store, fineTune, 1)
			require.NoError(t, draft.Close())
			policy := retention.Policy{Entries: []retention.Entry{{ID: draft.id, Class: retention.ClassUpload, Channel: "a"}}}
			for _, channel := range testCase.channels {
				policy.Entries = append(policy.Entries, retention.Entry{ID: old.id, Class: testCase.class, Channel: channel})
			}
			store.SetPolicy(policy)
			draft = openDraftDownload(t, store, fineTune, 1)
			draft.streamPieces(20)
			require.Equal(t, 19, draft.writtenCount)
			if testCase.isTakenOver {
				require.NoFileExists(t, old.getPath("model.bin"))
			} else {
				require.Equal(t, 5, installRelease(t, store, interrupted).writtenCount)
			}
		})
	}
}
