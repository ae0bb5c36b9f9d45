package storage

import (
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/retention"
	"rackswarm/internal/format/manifest"
	"rackswarm/internal/format/record"
)

// crashPoint is the disk after one operation, and what the store had promised by then.
type crashPoint struct {
	name          string
	image         diskImage
	download      *fixture   // the release being downloaded
	durablePieces []uint     // its pieces that counted in GetDurableBytes
	allowedActive []*fixture // nil stands for no active release
	// durableHashes are the pieces that were ever durable in any release.
	durableHashes map[manifest.Digest]bool
}

// crashRecorder serializes the store's operations and captures a crashPoint after each.
type crashRecorder struct {
	mutex         sync.Mutex
	model         *diskModel
	download      *download
	allowedActive []*fixture
	durableHashes map[manifest.Digest]bool
	points        []crashPoint
}

func (c *crashRecorder) intercept(op operation, path string, execute func() error) error {
	c.mutex.Lock()
	d := c.download
	c.mutex.Unlock()
	// A mode change that follows the sync of the file's data needs a sync of its own.
	if op == operationChmod && d != nil && filepath.Base(path) == "vocabulary" {
		d.commitNow()
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	err := skipSyncs(op, path, execute)
	if c.model != nil {
		c.model.recordOperation(op, path)
		c.capturePoint(fmt.Sprintf("%s %.12s", op, filepath.Base(path)))
	}
	return err
}

func (c *crashRecorder) capturePoint(name string) {
	point := crashPoint{name: name, image: c.model.captureImage(), allowedActive: c.allowedActive}
	if d := c.download; d != nil {
		d.mutex.Lock()
		defer d.mutex.Unlock()
		point.download = d.fixture
		for index := range d.durable.EachSet() {
			point.durablePieces = append(point.durablePieces, uint(d.getExtentPiece(int(index))))
			c.durableHashes[d.getExtentHash(int(index))] = true
		}
	}
	point.durableHashes = maps.Clone(c.durableHashes)
	c.points = append(c.points, point)
}

func (c *crashRecorder) setPromises(d *download, allowedActive ...*fixture) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.download, c.allowedActive = d, allowedActive
	c.capturePoint("promise")
}

func openRecordedStore(t *testing.T, directory string) (*Store, *crashRecorder) {
	t.Helper()
	recorder := &crashRecorder{allowedActive: []*fixture{nil}, durableHashes: make(map[manifest.Digest]bool)}
	store := openStore(t, directory, Options{intercept: recorder.intercept})
	recorder.model = newDiskModel(t, store.directory)
	return store, recorder
}

// recordCrashPoints runs a first rollout, a fix that links and copies, a rollback and a
// collection.
func recordCrashPoints(t *testing.T, directory string) []crashPoint {
	t.Helper()
	weights, vocabulary := generateBytes(1, 4*testPieceSize+9), generateBytes(2, 700)
	first := newFixture(content{"model/weights.bin": weights, "model/vocabulary": vocabulary, "empty": {}}, "logs")
	second := newFixture(content{"weights.bin": replacePiece(weights, 1), "text/vocabulary": vocabulary, "run.sh": {1}})
	store, recorder := openRecordedStore(t, directory)

	var active *fixture
	for _, f := range []*fixture{first, second, first} {
		d := openDownload(t, store, f)
		recorder.setPromises(d, active)
		d.writePieces(0, 3)
		d.commitNow()
		recorder.setPromises(d, active)
		d.complete()
		recorder.setPromises(d, active, f)
		d.activate()
		active = f
		recorder.setPromises(d, active)
		require.NoError(t, d.Close())
	}
	require.NoError(t, collectAllBut(store))
	return recorder.points
}

// forEachCrash calls check with each point, and with each data directory that a crash there can leave.
func forEachCrash(t *testing.T, points []crashPoint, check func(t *testing.T, point crashPoint, directory string)) {
	t.Helper()
	require.Greater(t, len(points), 70)
	for index, point := range points {
		t.Run(fmt.Sprint(index, " ", point.name), func(t *testing.T) {
			t.Parallel()
			// A probability of 1 is a SIGKILL, which loses nothing that was written.
			for _, survivalProbability := range []float64{0, 0.5, 1} {
				t.Logf("survival probability %v, seed %d", survivalProbability, index)
				check(t, point, point.image.restoreAfterCrash(t, survivalProbability, uint64(index)))
			}
		})
	}
}

func TestPowerLossAfterEveryOperation(t *testing.T) {
	forEachCrash(t, recordCrashPoints(t, t.TempDir()), checkRecovery)
}

func TestPowerLossWhileCloning(t *testing.T) {
	if !enterMountNamespace(t) {
		return
	}
	points := recordCrashPoints(t, mountImage(t, createImage(t, "xfs")))
	isClone := func(point crashPoint) bool { return point.name == "clone weights.bin" }
	require.True(t, slices.ContainsFunc(points, isClone))
	forEachCrash(t, points, checkRecovery)
}

func TestPowerLossDuringTakeovers(t *testing.T) {
	first, second := generateBytes(1, 6*testPieceSize), generateBytes(2, 6*testPieceSize)
	superseded := newFixture(content{"a.bin": first, "b/b.bin": second})
	fix := newFixture(content{"a.bin": replacePiece(first, 4), "b/b.bin": replacePiece(replacePiece(second, 2), 3)})
	store, recorder := openRecordedStore(t, t.TempDir())
	store.SetPolicy(newPolicy(retention.ClassPinned))
	old := openDownload(t, store, superseded)
	recorder.setPromises(old, nil)
	old.writePieces(0, 10)
	require.NoError(t, old.Close())
	recorder.setPromises(old, nil)

	draft := openDraftDownload(t, store, fix, 1)
	recorder.setPromises(draft.download, nil)
	for _, end := range []int{2, 7, 9, 10} {
		draft.streamPieces(end)
		draft.commitNow()
	}
	require.NoError(t, draft.Close())
	recorder.setPromises(draft.download, nil)
	final := openDownload(t, store, fix)
	recorder.setPromises(final, nil)
	final.complete()
	require.NoError(t, store.Collect(t.Context()))
	require.Equal(t, 3+2, draft.writtenCount+final.writtenCount)

	forEachCrash(t, recorder.points, func(t *testing.T, point crashPoint, directory string) {
		t.Helper()
		store := openStore(t, directory, Options{intercept: skipSyncs})
		store.SetPolicy(newPolicy(retention.ClassPinned))
		d := openDownload(t, store, fix)
		for index, piece := range fix.manifest.Pieces {
			if _, err := d.ReadPiece(index, nil); point.durableHashes[piece.Hash] {
				require.NoError(t, err, "a durable piece was lost")
			}
		}
		d.activate()
		require.Zero(t, d.GetDamagedPieceCount(), "an index named a piece that was not stored")
		// The superseded release must not share an inode that the fix has changed.
		store.SetPolicy(newPolicy(retention.ClassPinned, listDigestsOf(d)...))
		installRelease(t, store, superseded)
		requireTree(t, d.directory, fix)
	})
}

func checkRecovery(t *testing.T, point crashPoint, directory string) {
	t.Helper()
	store := openStore(t, directory, Options{intercept: skipSyncs})
	digest, isActive := store.GetActive(record.DefaultChannel)
	position := slices.IndexFunc(point.allowedActive, func(f *fixture) bool {
		return f == nil && !isActive || f != nil && f.digest == digest
	})
	require.NotEqual(t, -1, position, "release %s must not be active", digest)
	if isActive {
		requireCurrent(t, directory, point.allowedActive[position])
		_, err := store.LoadManifest(digest)
		require.NoError(t, err)
	}
	if point.download == nil {
		return
	}
	// A source release's copy must not hide the loss of a piece that this release reported.
	written, _, err := store.scanRelease(t.Context(), store.newManifestLayout(point.download.digest, point.download.manifest))
	require.NoError(t, err)
	d := openDownload(t, store, point.download)
	for _, piece := range point.durablePieces {
		require.True(t, written.Test(uint(d.getFirstExtent(int(piece)))), "durable piece %d was lost", piece)
		_, err := d.ReadPiece(int(piece), nil)
		require.NoError(t, err)
	}
	d.activate()
	require.Zero(t, d.GetDamagedPieceCount(), "the index named a piece that was not durable")
	require.NoError(t, collectAllBut(store))
	remaining, err := store.ListReleases()
	require.NoError(t, err)
	require.Equal(t, []manifest.Digest{d.id}, remaining)
}
