package storage

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/format/manifest"
	"rackswarm/internal/format/record"
)

// refuseClones makes a test copy files on any file system.
func refuseClones(op operation, path string, execute func() error) error {
	if op == operationClone {
		return syscall.EOPNOTSUPP
	}
	return skipSyncs(op, path, execute)
}

func replacePiece(data []byte, index int) []byte {
	changed := slices.Clone(data)
	copy(changed[index*testPieceSize:], generateBytes(byte(100+index), testPieceSize))
	return changed
}

func TestOnlyChangedPiecesAreDownloaded(t *testing.T) {
	weights := generateBytes(1, 20*testPieceSize)
	parent := newFixture(content{"model.bin": weights})
	fix := newFixture(content{"renamed/model.bin": replacePiece(weights, 7)})
	for name, prepareStore := range map[string]func(t *testing.T, store *Store) *Store{
		"open source release": func(_ *testing.T, store *Store) *Store { return store },
		"source release without index after a restart": func(t *testing.T, store *Store) *Store {
			t.Helper()
			require.NoError(t, store.Close())
			require.NoError(t, os.Remove(store.getIndexPath(parent.digest)))
			return openStore(t, store.directory, Options{intercept: skipSyncs})
		},
	} {
		t.Run(name, func(t *testing.T) {
			store := openTemporaryStore(t)
			installRelease(t, store, parent)
			d := installRelease(t, prepareStore(t, store), fix)
			require.Equal(t, 1, d.writtenCount)
			requireTree(t, store.GetReleasePath(parent.digest), parent)
		})
	}
}

func TestUnfinishedReleaseSuppliesPieces(t *testing.T) {
	weights, store := generateBytes(1, 20*testPieceSize), openTemporaryStore(t)
	parent := openDownload(t, store, newFixture(content{"model.bin": weights}))
	parent.writePieces(0, 10)
	fix := openDownload(t, store, newFixture(content{"model.bin": replacePiece(weights, 7)}))
	require.Equal(t, uint(9), fix.GetHeldPieces().Count())

	parent.writePieces(10, 12)
	fix.FindReusablePieces(t.Context())
	adopted, _ := fix.TakeChanges()
	require.Equal(t, []int{10, 11}, adopted)
	fix.activate()
	require.Equal(t, 9, fix.writtenCount)
}

func TestDamagedDonorOnlyCostsADownload(t *testing.T) {
	weights, store := generateBytes(1, 20*testPieceSize), openTemporaryStore(t)
	parent := installRelease(t, store, newFixture(content{"model.bin": weights}))
	flipByte(t, parent.getPath("model.bin"), 0)
	fix := installRelease(t, store, newFixture(content{"model.bin": replacePiece(weights, 7)}))
	require.Equal(t, 2, fix.writtenCount)
}

func TestIdenticalFilesShareNoInode(t *testing.T) {
	weights, store := generateBytes(1, 20*testPieceSize), openTemporaryStore(t)
	first := installRelease(t, store, newFixture(content{"a.bin": weights, "twin.bin": weights}))
	second := installRelease(t, store, newFixture(content{"a.bin": weights, "tool.sh": weights}))
	require.Zero(t, second.writtenCount)
	for _, d := range []*download{first, second} {
		for path := range d.fixture.content {
			require.Equal(t, uint64(1), mustStatFile(t, d.getPath(path)).linkCount)
		}
	}
	flipByte(t, second.getPath("a.bin"), 0)
	_, err := store.Activate(record.DefaultChannel, first.Release)
	require.NoError(t, err)
	requireCurrent(t, store.directory, first.fixture)
}

func TestExpiredSealSparesNoHashing(t *testing.T) {
	weights, store := generateBytes(1, 5*testPieceSize), openTemporaryStore(t)
	first := installRelease(t, store, newFixture(content{"a.bin": weights}))
	expired := rotByte(t, store, first.getPath("a.bin"), 0)
	expired.verifiedAt = store.seals.getReading() - int64(maxSealAge)
	store.seals.add(expired)
	require.NoError(t, first.Close())
	installRelease(t, store, newMixedFixture())
	require.Equal(t, 1, installRelease(t, store, first.fixture).writtenCount)
}

func TestRepairOfALinkedFileLeavesBothReleasesIntact(t *testing.T) {
	weights := generateBytes(1, 20*testPieceSize)
	store := openStore(t, t.TempDir(), Options{intercept: refuseClones})
	first := installRelease(t, store, newFixture(content{"a.bin": weights}))
	second := installRelease(t, store, newFixture(content{"b.bin": weights}))
	require.NoError(t, errors.Join(os.Remove(second.getPath("b.bin")), os.Link(first.getPath("a.bin"), second.getPath("b.bin"))))
	flipByte(t, first.getPath("a.bin"), 3*testPieceSize)
	second.activate()
	require.Equal(t, 1, second.writtenCount)
	require.Equal(t, uint64(1), mustStatFile(t, second.getPath("b.bin")).linkCount)
	first.activate()
	require.Equal(t, 20, first.writtenCount)
	requireTree(t, second.directory, second.fixture)
}

func TestRollbackAfterRestartDownloadsNothing(t *testing.T) {
	store, previous := openTemporaryStore(t), newMixedFixture()
	installRelease(t, store, previous)
	installRelease(t, store, newFixture(content{"other.bin": generateBytes(7, 100)}))
	require.NoError(t, store.Close())
	store = openStore(t, store.directory, Options{intercept: skipSyncs})
	require.Zero(t, installRelease(t, store, previous).writtenCount)
}

func TestCollectSparesWhatIsInUse(t *testing.T) {
	var isCopyBlocked atomic.Bool
	copyGate := make(chan struct{})
	store := openStore(t, t.TempDir(), Options{intercept: func(op operation, path string, execute func() error) error {
		if op == operationWrite && filepath.Base(path) == "model.bin" && isCopyBlocked.Load() {
			<-copyGate
		}
		return skipSyncs(op, path, execute)
	}})
	var closed []*download
	for seed := range byte(4) {
		closed = append(closed, installRelease(t, store, newFixture(content{"model.bin": generateBytes(seed, 3*testPieceSize)})))
		require.NoError(t, closed[seed].Close())
	}
	unused, kept, sourceRelease, active := closed[0], closed[1], closed[2], closed[3]
	isCopyBlocked.Store(true)
	open := openDownload(t, store, newFixture(content{"model.bin": replacePiece(sourceRelease.fixture.content["model.bin"], 2)}))

	collectErr := collectAllBut(store, kept.id)
	piece, readErr := open.ReadPiece(0, nil)
	close(copyGate)
	require.NoError(t, collectErr)
	require.NoError(t, readErr)
	require.Equal(t, sourceRelease.fixture.pieces[0], piece.GetBytes(), "a piece is served from its source release before it is copied")
	require.NoDirExists(t, unused.directory)
	require.NoFileExists(t, store.getManifestPath(unused.id))
	require.NoFileExists(t, store.getIndexPath(unused.id))
	for _, d := range []*download{kept, sourceRelease, active} {
		requireTree(t, d.directory, d.fixture)
	}

	open.complete()
	require.NoError(t, collectAllBut(store))
	actual, err := store.ListReleases()
	require.NoError(t, err)
	require.ElementsMatch(t, []manifest.Digest{active.id, open.id}, actual)
}

func TestReaderReadsAReleaseWhileItCloses(t *testing.T) {
	f := newMixedFixture()
	d := installRelease(t, openTemporaryStore(t), f)
	reader, err := d.store.OpenReader(f.digest)
	require.NoError(t, err)
	d.cancel() // Close begins with this, and unregisters the release only after its last sync.
	piece, err := reader.ReadPiece(1, nil)
	require.NoError(t, err)
	require.Equal(t, f.pieces[1], piece.GetBytes())
}
