package storage

import (
	"flag"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"rackswarm/internal/core/retention"
	"rackswarm/internal/format/record"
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

func (m *storeMachine) drawKnownFixture(t *rapid.T) *fixture {
	return m.fixtures[rapid.IntRange(0, len(m.fixtures)-1).Draw(t, "release")]
}

func (m *storeMachine) drawDownload(t *rapid.T) *download {
	f := m.drawKnownFixture(t)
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
	// A file may be absent, or read-only for this user.
	switch rapid.SampledFrom([]string{"overwrite", "truncate", "delete"}).Draw(t, "damage") {
	case "overwrite":
		_ = overwriteBytes(path, offset, []byte("damage"))
	case "truncate":
		_ = exec.CommandContext(t.Context(), "truncate", "--no-create", fmt.Sprint("--size=", offset), path).Run()
	case "delete":
		_ = os.Remove(path)
	}
}

func (m *storeMachine) activateRelease(t *rapid.T) {
	d := m.drawDownload(t)
	// Another release may repair a shared inode between the two calls.
	for err := ErrNotSealed; err != nil; {
		require.ErrorIs(t, err, ErrNotSealed)
		d.complete()
		_, err = m.store.Activate(record.DefaultChannel, d.Release)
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

// supersedeRelease leaves a release as garbage for the next one to take over.
func (m *storeMachine) supersedeRelease(t *rapid.T) {
	d := m.drawDownload(t)
	require.NoError(t, d.Close())
	delete(m.downloads, d.fixture)
	m.store.SetPolicy(newPolicy(retention.ClassPinned))
}

// streamDraft leaves a part of a draft as garbage.
func (m *storeMachine) streamDraft(t *rapid.T) {
	m.store.SetPolicy(newPolicy(retention.ClassPinned))
	d := openDraftDownload(m.t, m.store, m.drawKnownFixture(t), rapid.ByteMax(1).Draw(t, "key"))
	d.learnHashes(rapid.IntRange(0, len(d.fixture.pieces)).Draw(t, "knownCount"))
	d.streamPieces(rapid.IntRange(0, len(d.fixture.pieces)).Draw(t, "streamedCount"))
	require.NoError(t, d.Close())
}

func (m *storeMachine) restartStore(t *rapid.T) {
	require.NoError(t, m.store.Close())
	if rapid.Bool().Draw(t, "isIndexLost") {
		require.NoError(t, os.RemoveAll(m.store.indexesDirectory))
	}
	m.store = openStore(m.t, m.store.directory, Options{intercept: skipSyncs})
	clear(m.downloads)
}

func (m *storeMachine) checkCounters(t *rapid.T) {
	for _, d := range m.downloads {
		var durableBytes, missingBytes int64
		d.mutex.Lock()
		for index := range d.getExtentCount() {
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
			"collect": m.closeAndCollect, "supersede": m.supersedeRelease, "draft": m.streamDraft,
			"restart": m.restartStore, "": m.checkCounters,
		})
	})
}
