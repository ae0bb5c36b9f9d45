package storage

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"rackswarm/internal/core/retention"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// These tests check that nothing blocks a rollback, and that space goes to what is most useful.

const nobodyID = 65534

// modelSize is that of the releases on a small disk.
const modelSize = 100 * testPieceSize

func newModelFixture(seed byte) *fixture {
	return newFixture(content{"a.bin": generateBytes(seed, modelSize/2), "b.bin": generateBytes(seed+100, modelSize/2)})
}

// installClosed leaves f active or, after the next activation, retained.
func installClosed(t *testing.T, store *Store, f *fixture) *download {
	t.Helper()
	d := installRelease(t, store, f)
	require.NoError(t, d.Close())
	return d
}

// exhaustFileSystem takes every free block and inode. A journal releases freed blocks only at its commit, so it repeats after a sync.
func exhaustFileSystem(t *testing.T, directory string) {
	t.Helper()
	opened, err := os.Open(directory)
	require.NoError(t, err)
	defer opened.Close()
	for index := 0; err == nil; index++ {
		for _, size := range []int{1 << 20, 64 << 10, 4 << 10, 1, 0} {
			for os.WriteFile(filepath.Join(directory, fmt.Sprint("filler", index)), make([]byte, size), 0o600) == nil {
				index++
			}
			index++ // Truncating the incomplete file would free its blocks.
		}
		require.NoError(t, unix.Syncfs(int(opened.Fd())))
		err = os.Symlink(strings.Repeat("x", 80), filepath.Join(directory, fmt.Sprint("link", index)))
	}
	require.ErrorIs(t, err, syscall.ENOSPC)
}

func TestRollbackNeedsNoBlockOrInode(t *testing.T) {
	if !enterMountNamespace(t) {
		return
	}
	for name, mountDisk := range map[string]func(t *testing.T) string{
		"tmpfs": func(t *testing.T) string {
			t.Helper()
			return mountFileSystem(t, "-t", "tmpfs", "-o", "size=4m,nr_inodes=200", "tmpfs")
		},
		"ext4": func(t *testing.T) string {
			t.Helper()
			imagePath := filepath.Join(t.TempDir(), "image")
			runCommand(t, "mkfs.ext4", "-N", "200", imagePath, "16M")
			return mountImage(t, imagePath)
		},
	} {
		t.Run(name, func(t *testing.T) {
			directory := mountDisk(t)
			store := openStore(t, filepath.Join(directory, "data"), Options{})
			previous, staged := installClosed(t, store, newModelFixture(1)), openDownload(t, store, newMixedFixture())
			staged.complete()
			_, err := store.Activate("speech", staged.Release)
			require.NoError(t, err)
			installRelease(t, store, newModelFixture(2))
			exhaustFileSystem(t, directory)

			store = reopenStore(t, store)
			d := installRelease(t, store, previous.fixture)
			_, err = store.Activate("speech", d.Release)
			require.NoError(t, err)
			requireCurrent(t, filepath.Join(store.directory, channelsName, "speech"), previous.fixture)
		})
	}
}

func TestRollbackSucceedsBesideADownloadWithFewDescriptors(t *testing.T) {
	if !isChildProcess() {
		runChildTests(t, "^"+t.Name()+"$", nil)
		return
	}
	require.NoError(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: 64, Max: 64}))
	store := openTemporaryStore(t)
	previous := installClosed(t, store, newMixedFixture())
	installRelease(t, store, newModelFixture(1))
	files := make(content)
	for index := range 300 {
		files[fmt.Sprint(index)] = fmt.Append(nil, index)
	}
	next := openDownload(t, store, newFixture(files))
	next.writePieces(0, 250)
	installRelease(t, store, previous.fixture)
	next.activate()
}

// runAsRoot calls action with the privileges that the test has given up.
func runAsRoot(t *testing.T, action func()) {
	t.Helper()
	require.NoError(t, syscall.Seteuid(0))
	action()
	require.NoError(t, syscall.Seteuid(nobodyID))
}

func TestEntriesOfAnotherUserBlockNothing(t *testing.T) {
	requireRoot(t)
	if !isChildProcess() {
		runChildTests(t, "^"+t.Name()+"$", nil, "TMPDIR=/tmp")
		return
	}
	createCache := func(t *testing.T, path string) {
		t.Helper()
		require.NoError(t, os.Mkdir(path, 0o755))
		require.NoError(t, os.WriteFile(filepath.Join(path, "model.pyc"), nil, 0o644))
	}
	for name, addEntries := range map[string]func(t *testing.T, d *download){
		"directory": func(t *testing.T, d *download) {
			t.Helper()
			createCache(t, d.getPath("nested/__pycache__"))
			require.NoError(t, os.Mkdir(d.getPath("private"), 0o700))
		},
		"listed file replaced": func(t *testing.T, d *download) {
			t.Helper()
			require.NoError(t, os.Remove(d.getPath("run.sh")))
			require.NoError(t, os.WriteFile(d.getPath("run.sh"), d.fixture.content["run.sh"], 0o644))
			require.NoError(t, os.Remove(d.getPath("model.bin")))
			createCache(t, d.getPath("model.bin"))
		},
		"listed directory taken": func(t *testing.T, d *download) {
			t.Helper()
			require.NoError(t, os.Chown(d.getPath("nested"), 0, 0))
			require.NoError(t, os.WriteFile(d.getPath("nested/log"), nil, 0o644))
		},
	} {
		t.Run(name, func(t *testing.T) {
			require.NoError(t, syscall.Seteuid(nobodyID))
			store := openTemporaryStore(t)
			t.Cleanup(func() { require.NoError(t, syscall.Seteuid(0)) })
			previous := installClosed(t, store, newMixedFixture())
			runAsRoot(t, func() { addEntries(t, previous) })
			active := installClosed(t, store, newModelFixture(1))

			previous = installClosed(t, store, previous.fixture)
			runAsRoot(t, func() { createCache(t, active.getPath("__pycache__")) })
			require.NoError(t, collectAllBut(store))
			require.NoDirExists(t, active.directory)
			remaining, err := filepath.Glob(filepath.Join(store.releasesDirectory, "*", "*.bin"))
			require.NoError(t, err)
			require.Len(t, slices.DeleteFunc(remaining, func(path string) bool { return mustStatFile(t, path).mode.IsDir() }), 2)
			requireCurrent(t, store.directory, previous.fixture)
			installRelease(t, store, active.fixture)
		})
	}
}

func TestSlowDeletionDoesNotDelayARollback(t *testing.T) {
	var isBlocking atomic.Bool
	blocked, gate := make(chan struct{}), make(chan struct{})
	store := openStore(t, t.TempDir(), Options{intercept: func(op operation, path string, execute func() error) error {
		if op == operationRemove && filepath.Base(path) == "a.bin" && isBlocking.CompareAndSwap(true, false) {
			close(blocked)
			<-gate
		}
		return skipSyncs(op, path, execute)
	}})
	garbage, previous := installClosed(t, store, newModelFixture(1)), installClosed(t, store, newMixedFixture())
	installRelease(t, store, newWatchedFixture())
	isBlocking.Store(true)
	store.SetPolicy(newPolicy(retention.ClassRollback, listDigestsOf(previous)...))
	ctx, cancel := context.WithCancel(t.Context())
	var collector sync.WaitGroup
	var collectErr error
	collector.Go(func() { collectErr = store.Collect(ctx) })
	<-blocked

	openGate := sync.OnceFunc(func() { close(gate) })
	timeout := time.AfterFunc(testTimeout, openGate)
	installRelease(t, store, previous.fixture)
	require.True(t, timeout.Stop(), "the rollback waited for the deletion")
	cancel()
	openGate()
	collector.Wait()
	require.ErrorIs(t, collectErr, context.Canceled)
	require.NoError(t, store.Collect(t.Context()))
	entries, err := os.ReadDir(store.releasesDirectory)
	require.NoError(t, err)
	require.Len(t, entries, 2)
	require.NoDirExists(t, garbage.directory)
}

// smallDisk holds an evictable release and an active one.
type smallDisk struct {
	*Store

	evictable *download
	deletions []retention.Deletion
}

func newSmallDisk(t *testing.T, releaseCount float64) *smallDisk {
	t.Helper()
	return newSmallDiskWithThreshold(t, releaseCount, 0)
}

func newSmallDiskWithThreshold(t *testing.T, releaseCount float64, threshold retention.SharingThreshold) *smallDisk {
	t.Helper()
	disk := &smallDisk{}
	directory := mountFileSystem(t, "-t", "tmpfs", "-o", fmt.Sprint("size=", int(releaseCount*modelSize)), "tmpfs")
	disk.Store = openStore(t, directory, Options{SharingThreshold: threshold, OnDeletion: func(deletion retention.Deletion) { disk.deletions = append(disk.deletions, deletion) }})
	disk.evictable = installClosed(t, disk.Store, newModelFixture(1))
	installRelease(t, disk.Store, newModelFixture(2))
	return disk
}

func (d *smallDisk) setEntries(entries ...retention.Entry) {
	d.SetPolicy(retention.Policy{Entries: append(entries, retention.Entry{ID: d.evictable.id, Class: retention.ClassRollback})})
}

func TestSpaceGoesToWhatIsMostUseful(t *testing.T) {
	if !enterMountNamespace(t) {
		return
	}
	superseded := newModelFixture(3)
	first, second := superseded.content["a.bin"], superseded.content["b.bin"]
	prefix := generateBytes(9, testPieceSize)
	for name, testCase := range map[string]struct {
		next                 *fixture
		expectedWrittenCount int
		isGarbageGone        bool
	}{
		"a fix takes over":          {newFixture(content{"a.bin": replacePiece(first, 20), "b.bin": second}), 21, false},
		"unused garbage goes first": {newModelFixture(4), 100, true},
		"moved pieces yield to an evictable release": {
			newFixture(content{"a.bin": slices.Concat(prefix, first), "b.bin": slices.Concat(prefix, second)}), 101, true,
		},
	} {
		t.Run(name, func(t *testing.T) {
			disk := newSmallDisk(t, 3.5)
			garbage := leaveGarbage(t, disk.Store, superseded, 80)
			disk.setEntries(retention.Entry{ID: testCase.next.digest, Class: retention.ClassPinned})
			require.Equal(t, testCase.expectedWrittenCount, installRelease(t, disk.Store, testCase.next).writtenCount)
			var expected []retention.Deletion
			if testCase.isGarbageGone {
				expected = append(expected, retention.Deletion{ID: garbage.id, Reason: retention.ReasonSpace, FreedBytes: 80 * testPieceSize})
			}
			require.Equal(t, expected, disk.deletions)
		})
	}
}

func TestEvictionNeedsACommittedReleaseThatThenFits(t *testing.T) {
	if !enterMountNamespace(t) {
		return
	}
	disk, next := newSmallDisk(t, 2.5), newModelFixture(3)
	huge := newFixture(content{"model.bin": generateBytes(4, 2*modelSize)})
	disk.setEntries(retention.Entry{ID: huge.digest, Class: retention.ClassPinned}, retention.Entry{ID: next.digest, Class: retention.ClassUpload, IsProvisional: true})
	require.NoError(t, disk.Collect(t.Context()))
	require.InDelta(t, modelSize, disk.GetInventory().ReclaimableBytes, testPieceSize)
	for _, f := range []*fixture{huge, next} {
		_, err := disk.OpenRelease(t.Context(), f.digest, f.manifest, nil)
		require.ErrorIs(t, err, ErrDiskFull)
	}
	draft := openDraftDownload(t, disk.Store, next, 1)
	draft.learnHashes(100)
	require.ErrorIs(t, draft.GetFault(), ErrDiskFull)
	require.NoError(t, draft.Close())
	require.Empty(t, disk.deletions)

	disk.setEntries(retention.Entry{ID: next.digest, Class: retention.ClassPinned})
	installRelease(t, disk.Store, next)
	require.NotContains(t, disk.GetInventory().CompleteReleases, disk.evictable.id)
}

// A search through the repetitions of a piece for each of them would take minutes.
func TestRepeatedPiecesTakeLinearTime(t *testing.T) {
	const pieceSize, repetitionCount = 8, 1 << 18
	f := newFixtureWithPieceSize(pieceSize, content{"zeros.bin": make([]byte, pieceSize*repetitionCount)})
	d := openDownload(t, openTemporaryStore(t), f)
	waitUntilTrue(t, func() bool { return getStoredSize(d.getPath("zeros.bin")) > 0 })
	d.commitNow() // By now the copier has looked at every missing extent.
	d.activate()
	truncateFile(t, d.getPath("zeros.bin"), pieceSize)
	d.activate()
	require.Equal(t, 1, d.writtenCount)
}
