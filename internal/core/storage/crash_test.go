package storage

import (
	"fmt"
	"path/filepath"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/format/manifest"
)

// crashPoint is the disk after one operation, and what the store had promised by then.
type crashPoint struct {
	name          string
	image         diskImage
	download      *fixture   // the release being downloaded
	durablePieces []uint     // its pieces that counted in GetDurableBytes
	allowedActive []*fixture // nil stands for no active release
}

// crashRecorder serializes the store's operations and captures a crashPoint after each.
type crashRecorder struct {
	mutex         sync.Mutex
	model         *diskModel
	download      *download
	allowedActive []*fixture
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
	err := refuseClones(op, path, execute)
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
			point.durablePieces = append(point.durablePieces, uint(d.extents[index].piece))
		}
	}
	c.points = append(c.points, point)
}

func (c *crashRecorder) setPromises(d *download, allowedActive ...*fixture) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.download, c.allowedActive = d, allowedActive
	c.capturePoint("promise")
}

// recordCrashPoints runs a first rollout, a fix that links and copies, a rollback and a
// collection.
func recordCrashPoints(t *testing.T) []crashPoint {
	t.Helper()
	weights, vocabulary := generateBytes(1, 4*testPieceSize+9), generateBytes(2, 700)
	first := newFixture(content{"model/weights.bin": weights, "model/vocabulary": vocabulary, "empty": {}}, "logs")
	second := newFixture(content{"weights.bin": replacePiece(weights, 1), "text/vocabulary": vocabulary, "run.sh": {1}})
	recorder := &crashRecorder{}
	store := openStore(t, t.TempDir(), Options{intercept: recorder.intercept})
	recorder.model, recorder.allowedActive = newDiskModel(t, store.directory), []*fixture{nil}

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

func TestPowerLossAfterEveryOperation(t *testing.T) {
	points := recordCrashPoints(t)
	require.Greater(t, len(points), 70)
	for index, point := range points {
		t.Run(fmt.Sprint(index, " ", point.name), func(t *testing.T) {
			t.Parallel()
			// A probability of 1 is a SIGKILL, which loses nothing that was written.
			for _, survivalProbability := range []float64{0, 0.5, 1} {
				t.Logf("survival probability %v, seed %d", survivalProbability, index)
				checkRecovery(t, point, point.image.restoreAfterCrash(t, survivalProbability, uint64(index)))
			}
		})
	}
}

func checkRecovery(t *testing.T, point crashPoint, directory string) {
	t.Helper()
	store := openStore(t, directory, Options{intercept: skipSyncs})
	digest, isActive := store.GetActive(DefaultChannel)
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
	// A donor's copy must not hide the loss of a piece that this release reported.
	written, _, err := store.scanRelease(t.Context(), newLayout(store.GetReleasePath(point.download.digest), point.download.digest, point.download.manifest))
	require.NoError(t, err)
	d := openDownload(t, store, point.download)
	for _, piece := range point.durablePieces {
		require.True(t, written.Test(uint(d.pieceStarts[piece])), "durable piece %d was lost", piece)
		_, err := d.ReadPiece(int(piece), nil)
		require.NoError(t, err)
	}
	d.activate()
	require.Zero(t, d.GetDamagedPieceCount(), "the index named a piece that was not durable")
	require.NoError(t, collectAllBut(store))
	remaining, err := store.ListReleases()
	require.NoError(t, err)
	require.Equal(t, []manifest.Digest{d.digest}, remaining)
}
