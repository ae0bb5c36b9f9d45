package storage

import (
	"errors"
	"flag"
	"io/fs"
	"maps"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

// drawFixture draws from few paths and pieces, so that releases overlap in every way.
func drawFixture(t *rapid.T) *fixture {
	files := make(content)
	paths := rapid.SampledFrom([]string{"a", "b.sh", "c/d", "c/e.sh"})
	for path, seeds := range rapid.MapOfN(paths, rapid.SliceOfN(rapid.ByteMax(3), 0, 3), 1, 4).Draw(t, "files") {
		files[path] = nil
		for _, seed := range seeds {
			files[path] = append(files[path], generateBytes(seed, testPieceSize)...)
		}
	}
	return newFixture(files)
}

// storeMachine applies random operations and damage to one data directory.
type storeMachine struct {
	t         *rapid.T
	store     *Store
	fixtures  []*fixture
	downloads map[*fixture]*download
}

func (m *storeMachine) drawDownload(t *rapid.T) *download {
	f := m.fixtures[rapid.IntRange(0, len(m.fixtures)-1).Draw(t, "release")]
	if m.downloads[f] == nil {
		m.downloads[f] = openDownload(m.t, m.store, f)
	}
	return m.downloads[f]
}

func drawPiece(t *rapid.T, d *download) int {
	if len(d.fixture.pieces) == 0 {
		t.Skip("the release has no pieces")
	}
	return rapid.IntRange(0, len(d.fixture.pieces)-1).Draw(t, "piece")
}

func (m *storeMachine) writePiece(t *rapid.T) {
	d := m.drawDownload(t)
	require.NoError(t, d.attemptPiece(drawPiece(t, d)))
}

func (m *storeMachine) readPiece(t *rapid.T) {
	d := m.drawDownload(t)
	index := drawPiece(t, d)
	if piece, err := d.ReadPiece(index, nil); err != nil {
		require.ErrorIs(t, err, ErrPieceNotHeld)
	} else {
		require.Equal(t, d.fixture.pieces[index], piece.GetBytes())
	}
}

func (m *storeMachine) damageFile(t *rapid.T) {
	d := m.drawDownload(t)
	path := d.getPath(rapid.SampledFrom(slices.Sorted(maps.Keys(d.fixture.content))).Draw(t, "path"))
	offset := rapid.Int64Range(0, 3*testPieceSize).Draw(t, "offset")
	var err error
	switch rapid.SampledFrom([]string{"overwrite", "truncate", "delete"}).Draw(t, "damage") {
	case "overwrite":
		var file *os.File
		if file, err = os.OpenFile(path, os.O_WRONLY, 0); err == nil {
			_, err = file.WriteAt([]byte("damage"), offset)
			err = errors.Join(err, file.Close())
		}
	case "truncate":
		err = os.Truncate(path, offset)
	case "delete":
		err = os.Remove(path)
	}
	if !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, fs.ErrPermission) {
		require.NoError(t, err)
	}
}

func (m *storeMachine) activateRelease(t *rapid.T) {
	d := m.drawDownload(t)
	// Another release may repair a shared inode between the two calls.
	for err := ErrNotSealed; err != nil; {
		require.ErrorIs(t, err, ErrNotSealed)
		d.complete()
		_, err = m.store.Activate(DefaultChannel, d.Release)
	}
	for _, other := range m.downloads {
		other.commitNow()
	}
	requireCurrent(t, m.store.directory, d.fixture)
}

func (m *storeMachine) closeAndCollect(t *rapid.T) {
	d := m.drawDownload(t)
	require.NoError(t, d.Close())
	delete(m.downloads, d.fixture)
	require.NoError(t, collectAllBut(m.store))
}

func (m *storeMachine) restartStore(t *rapid.T) {
	require.NoError(t, m.store.Close())
	if rapid.Bool().Draw(t, "isIndexLost") {
		require.NoError(t, os.RemoveAll(m.store.getPath(indexesName)))
	}
	m.store = openStore(m.t, m.store.directory, Options{intercept: skipSyncs})
	clear(m.downloads)
}

func (m *storeMachine) checkCounters(t *rapid.T) {
	for _, d := range m.downloads {
		var durableBytes, missingBytes int64
		d.mutex.Lock()
		for index := range d.extents {
			if d.durable.Test(uint(index)) {
				durableBytes += d.getExtentSize(index)
			} else if !d.written.Test(uint(index)) {
				missingBytes += d.getExtentSize(index)
			}
		}
		actual := []any{d.durableBytes, d.missingBytes, d.written.IsSuperSet(d.durable), d.fault}
		d.mutex.Unlock()
		require.Equal(t, []any{durableBytes, missingBytes, true, nil}, actual)
	}
}

func TestRandomOperationsNeverServeOrActivateWrongBytes(t *testing.T) {
	if flag.Lookup("rapid.seed").Value.String() == "0" {
		require.NoError(t, flag.Set("rapid.seed", "1"))
	}
	rapid.Check(t, func(rapidT *rapid.T) {
		m := &storeMachine{
			t:         rapidT,
			store:     openStore(rapidT, t.TempDir(), Options{intercept: skipSyncs}),
			fixtures:  rapid.SliceOfNDistinct(rapid.Custom(drawFixture), 1, 3, func(f *fixture) [32]byte { return f.digest }).Draw(rapidT, "releases"),
			downloads: make(map[*fixture]*download),
		}
		rapidT.Repeat(map[string]func(*rapid.T){
			"write": m.writePiece, "read": m.readPiece, "damage": m.damageFile, "activate": m.activateRelease,
			"collect": m.closeAndCollect, "restart": m.restartStore, "": m.checkCounters,
		})
	})
}
