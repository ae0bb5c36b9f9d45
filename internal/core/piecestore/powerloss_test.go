package piecestore

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const sectorSize = 512

type fileImage struct {
	content          []byte
	modificationTime time.Time
	inode            uint64
}

// crashPoint is the state of a directory just before or after a sync.
type crashPoint struct {
	live         map[string]fileImage
	synced       map[string]fileImage // as of each file's last sync
	syncedNames  []string             // as of the directory's last sync
	confirmation int                  // the number of steps of the test that have returned
}

// diskRecorder promises no more than fsync(2): a file's sync covers its content and times,
// a directory's sync covers its entries, and nothing else is ordered.
type diskRecorder struct {
	directory string
	mutex     sync.Mutex
	current   crashPoint
	points    []crashPoint
}

func (r *diskRecorder) syncFile(file *os.File) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.current.live = map[string]fileImage{}
	entries, err := os.ReadDir(r.directory)
	for _, found := range entries {
		info, statErr := found.Info()
		if content, readErr := os.ReadFile(filepath.Join(r.directory, found.Name())); statErr == nil && readErr == nil {
			r.current.live[found.Name()] = fileImage{content, info.ModTime(), info.Sys().(*syscall.Stat_t).Ino}
		}
	}
	r.followRenames()
	r.points = append(r.points, r.current)
	r.current.synced = maps.Clone(r.current.synced)
	if name := filepath.Base(file.Name()); file.Name() == r.directory {
		r.current.syncedNames = slices.Collect(maps.Keys(r.current.live))
		for name := range r.current.live {
			if filepath.Ext(name) == indexExtension {
				r.current.synced[name] = r.current.live[name] // the worst case is an old index that returns intact
			}
		}
	} else {
		r.current.synced[name] = r.current.live[name]
	}
	return err
}

// followRenames gives a manifest the content that was synced under its temporary name.
func (r *diskRecorder) followRenames() {
	temporary := r.current.synced[temporaryManifestName]
	r.current.synced = maps.Clone(r.current.synced)
	for name, live := range r.current.live {
		if live.inode == temporary.inode && filepath.Ext(name) == manifestExtension {
			r.current.synced[name] = temporary
		}
	}
}

// confirmStep records that a call has returned.
func (r *diskRecorder) confirmStep() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.current.confirmation++
	r.points = append(r.points, r.current)
}

// restoreAfterCrash keeps each unsynced entry, size, time and sector with survivalProbability.
func (p crashPoint) restoreAfterCrash(t *testing.T, survivalProbability float64, seed uint64) string {
	t.Helper()
	directory, random := t.TempDir(), rand.New(rand.NewPCG(seed, 0))
	names := slices.AppendSeq(slices.Clone(p.syncedNames), maps.Keys(p.live))
	slices.Sort(names)
	for _, name := range slices.Compact(names) {
		_, isLive := p.live[name]
		if isNew := random.Float64() < survivalProbability; isNew && !isLive || !isNew && !slices.Contains(p.syncedNames, name) {
			continue
		}
		chooseImage := func() fileImage {
			if isLive && random.Float64() < survivalProbability {
				return p.live[name]
			}
			return p.synced[name]
		}
		content := make([]byte, len(chooseImage().content))
		for offset := 0; offset < len(content); offset += sectorSize {
			source := chooseImage().content
			copy(content[offset:min(len(content), offset+sectorSize)], source[min(len(source), offset):])
		}
		path := filepath.Join(directory, name)
		require.NoError(t, os.WriteFile(path, content, fileMode))
		require.NoError(t, os.Chtimes(path, time.Time{}, chooseImage().modificationTime))
	}
	return directory
}

func TestPowerLossKeepsConfirmedPiecesAndClaimsNoOthers(t *testing.T) {
	recorder := &diskRecorder{directory: t.TempDir(), current: crashPoint{synced: map[string]fileImage{}}}
	store := openStore(t, recorder.directory, Options{packSize: 3 * testPieceSize, syncFile: recorder.syncFile})
	first, second := newTestRelease(1, 2, 3, 4, 5), newTestRelease(1, 6, 3, 7, 8, 9)
	firstView := storeRelease(t, store, first)
	recorder.confirmStep()
	saveManifest(t, storeRelease(t, store, second), second)
	recorder.confirmStep()
	firstView.Close()
	deleteCache(t, store)
	recorder.confirmStep()

	for index, point := range recorder.points {
		for seed, survivalProbability := range []float64{0, 0.3, 0.5, 0.9, 0.99, 1} {
			t.Run(fmt.Sprintf("point %d, survival %g", index, survivalProbability), func(t *testing.T) {
				directory := point.restoreAfterCrash(t, survivalProbability, uint64(index*10+seed))
				restored := openStore(t, directory, Options{syncFile: func(*os.File) error { return nil }})
				if point.confirmation >= 2 {
					require.Equal(t, second.Marshal(), restored.LoadManifest(second.getDigest()))
				}
				for step, release := range []testRelease{first, second} {
					view := restored.openTestView(release.Manifest)
					requireReadable(t, view, release)
					if isConfirmed := min(point.confirmation, 2) == step+1; isConfirmed {
						require.True(t, view.GetProgress().IsDurable(), "release %d", step)
					}
				}
			})
		}
	}
}
