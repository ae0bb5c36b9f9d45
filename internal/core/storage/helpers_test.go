package storage

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"

	"rackswarm/internal/core/retention"
	"rackswarm/internal/format/manifest"
	"rackswarm/internal/format/record"
	"rackswarm/internal/support/wakeup"
)

const (
	testPieceSize   = 4 << 10
	watchedFileSize = 256 << 10
	testTimeout     = 30 * time.Second
)

func TestMain(m *testing.M) {
	if path := os.Getenv(mappedPathVariable); path == "" {
		goleak.VerifyTestMain(m)
	} else if err := runMappedWriter(path); err != nil {
		panic(err)
	}
}

// testingT is the part of testing.TB that rapid.T has too.
type testingT interface {
	require.TestingT
	Helper()
	Cleanup(func())
	Context() context.Context
}

// content maps paths to bytes. A file is executable if its name ends in ".sh".
type content map[string][]byte

// fixture is a release and the bytes of its pieces.
type fixture struct {
	content  content
	manifest *manifest.Manifest
	digest   manifest.Digest
	pieces   [][]byte
}

func generateBytes(seed byte, size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(data)
	return data
}

func newFixture(files content, emptyDirectories ...string) *fixture {
	return newFixtureWithPieceSize(testPieceSize, files, emptyDirectories...)
}

func newFixtureWithPieceSize(pieceSize int, files content, emptyDirectories ...string) *fixture {
	f := &fixture{content: files, manifest: &manifest.Manifest{EmptyDirectories: emptyDirectories}}
	indexes := make(map[manifest.Digest]int32)
	for _, path := range slices.Sorted(maps.Keys(files)) {
		file := manifest.File{Path: path, Size: int64(len(files[path])), IsExecutable: strings.HasSuffix(path, ".sh")}
		for data := range slices.Chunk(files[path], pieceSize) {
			hash := manifest.BLAKE3.HashPiece(data)
			if _, isKnown := indexes[hash]; !isKnown {
				indexes[hash] = int32(len(f.pieces))
				f.pieces = append(f.pieces, data)
				f.manifest.Pieces = append(f.manifest.Pieces, manifest.Piece{Hash: hash, Size: len(data)})
			}
			file.Pieces = append(file.Pieces, indexes[hash])
		}
		f.manifest.Files = append(f.manifest.Files, file)
	}
	f.digest = manifest.ComputeDigest(f.manifest.Marshal())
	return f
}

// newMixedFixture has nested, empty, executable and duplicate files, and repeated pieces.
func newMixedFixture() *fixture {
	return newFixture(content{
		"model.bin":               generateBytes(1, 5*testPieceSize+17),
		"nested/deep/é a.json":    generateBytes(2, 100),
		"nested/duplicate é.json": generateBytes(2, 100),
		"nested/empty":            {},
		"run.sh":                  []byte("#!/bin/sh\nexit 0\n"),
		"zeros.bin":               make([]byte, 3*testPieceSize),
	}, "logs/empty")
}

// skipSyncs keeps tests that do not depend on durability fast on a busy disk.
func skipSyncs(op operation, _ string, execute func() error) error {
	if op == operationSync {
		return nil
	}
	return execute()
}

func openStore(t testingT, directory string, options Options) *Store {
	t.Helper()
	store, err := Open(directory, options)
	require.NoError(t, err)
	t.Cleanup(func() { _ = store.Close() })
	waitForWatchGroup(store.watcher)
	return store
}

// waitForWatchGroup waits while the agents of other packages' tests hold all of the
// user's fanotify groups. A store without one rereads its files, which tests of I/O count.
func waitForWatchGroup(w *watcher) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for deadline := time.Now().Add(time.Minute); errors.Is(w.ensureGroupLocked(), syscall.EMFILE) && time.Now().Before(deadline); {
		time.Sleep(20 * time.Millisecond)
	}
}

func openTemporaryStore(tb testing.TB) *Store {
	tb.Helper()
	return openStore(tb, tb.TempDir(), Options{intercept: skipSyncs})
}

// download stands in for the swarm: it supplies pieces and counts them.
type download struct {
	*Release
	t            testingT
	fixture      *fixture
	lossSignal   wakeup.Signal
	writtenCount int
	lostPieces   []int
}

func newDownload(t testingT, f *fixture) *download {
	return &download{t: t, fixture: f, lossSignal: wakeup.NewSignal()}
}

func openDownload(t testingT, store *Store, f *fixture) *download {
	t.Helper()
	d := newDownload(t, f)
	var err error
	d.Release, err = store.OpenRelease(t.Context(), f.digest, f.manifest, d.lossSignal.Notify)
	require.NoError(t, err)
	return d
}

func (d *download) attemptPiece(index int) error {
	piece, err := d.fixture.manifest.VerifyPiece(index, d.fixture.pieces[index])
	require.NoError(d.t, err)
	d.writtenCount++
	return d.WritePiece(piece)
}

func (d *download) writePieces(first, end int) {
	d.t.Helper()
	for index := first; index < end; index++ {
		require.NoError(d.t, d.attemptPiece(index))
	}
}

// complete writes the missing pieces, and those lost later, until the release is sealed.
func (d *download) complete() {
	d.t.Helper()
	ctx, cancel := context.WithTimeout(d.t.Context(), testTimeout)
	defer cancel()
	result := make(chan error, 1)
	go func() { result <- d.WaitSealed(ctx) }()
	for {
		held := d.GetHeldPieces()
		for index := range d.fixture.pieces {
			if !held.Test(uint(index)) {
				d.writePieces(index, index+1)
			}
		}
		select {
		case err := <-result:
			require.NoError(d.t, err)
			return
		case <-d.lossSignal:
		}
	}
}

func (d *download) activate() {
	d.t.Helper()
	d.complete()
	path, err := d.store.Activate(record.DefaultChannel, d.Release)
	require.NoError(d.t, err)
	require.Equal(d.t, d.store.GetReleasePath(d.id), path)
	requireCurrent(d.t, d.store.directory, d.fixture)
}

func (d *download) getPath(path string) string { return filepath.Join(d.directory, path) }

func (d *download) waitForLoss(piece int) {
	d.t.Helper()
	waitUntilTrue(d.t, func() bool {
		_, lost := d.TakeChanges()
		d.lostPieces = append(d.lostPieces, lost...)
		return slices.Contains(d.lostPieces, piece)
	})
}

// commitNow returns once everything written so far is durable.
func (d *download) commitNow() {
	d.t.Helper()
	waitUntilTrue(d.t, func() bool {
		d.urgentSignal.Notify()
		d.mutex.Lock()
		defer d.mutex.Unlock()
		return d.pending.isEmpty() && !d.isCommitting
	})
}

func installRelease(t testingT, store *Store, f *fixture) *download {
	t.Helper()
	d := openDownload(t, store, f)
	d.activate()
	return d
}

func waitUntilTrue(t testingT, condition func() bool) {
	t.Helper()
	require.Eventually(t, condition, testTimeout, time.Millisecond)
}

func requireCurrent(t testingT, dataDirectory string, f *fixture) {
	t.Helper()
	directory, err := filepath.EvalSymlinks(filepath.Join(dataDirectory, currentName))
	require.NoError(t, err)
	requireTree(t, directory, f)
}

// requireTree checks that directory holds exactly the fixture, readable by every user.
func requireTree(t testingT, directory string, f *fixture) {
	t.Helper()
	fileCount := 0
	require.NoError(t, fs.WalkDir(os.DirFS(directory), ".", func(path string, entry fs.DirEntry, err error) error {
		require.NoError(t, err)
		info, err := entry.Info()
		require.NoError(t, err)
		expectedMode := fs.FileMode(0o444)
		if entry.IsDir() {
			expectedMode = fs.ModeDir | 0o755
		} else if strings.HasSuffix(path, ".sh") {
			expectedMode = 0o555
		}
		require.Equal(t, expectedMode, info.Mode(), path)
		if !entry.IsDir() {
			fileCount++
			require.Contains(t, f.content, path)
			actual, err := os.ReadFile(filepath.Join(directory, path))
			require.NoError(t, err)
			require.True(t, slices.Equal(f.content[path], actual), "content of %s differs", path)
		}
		return nil
	}))
	require.Equal(t, len(f.content), fileCount)
	for _, path := range f.manifest.EmptyDirectories {
		require.DirExists(t, filepath.Join(directory, path))
	}
}

// modifyFile calls modify with the file writable, and restores its mode and mtime. The store
// trusts its own process, so modify starts another.
func modifyFile(t testingT, path string, modify func()) {
	t.Helper()
	info, err := os.Stat(path)
	require.NoError(t, err)
	if info.Mode()&0o200 == 0 {
		require.NoError(t, os.Chmod(path, 0o644))
		defer func() { require.NoError(t, os.Chmod(path, info.Mode())) }()
	}
	modify()
	require.NoError(t, os.Chtimes(path, time.Time{}, info.ModTime()))
}

func runCommand(t testingT, name string, arguments ...string) {
	t.Helper()
	output, err := exec.CommandContext(context.Background(), name, arguments...).CombinedOutput()
	require.NoError(t, err, string(output))
}

// overwriteBytes writes to an existing file from another process.
func overwriteBytes(path string, offset int64, data []byte) error {
	command := exec.CommandContext(context.Background(), "dd", "of="+path, "conv=notrunc,nocreat", "oflag=seek_bytes", fmt.Sprint("seek=", offset))
	command.Stdin = bytes.NewReader(data)
	return command.Run()
}

func flipByte(t testingT, path string, offset int64) {
	t.Helper()
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	modifyFile(t, path, func() { require.NoError(t, overwriteBytes(path, offset, []byte{^data[offset]})) })
}

func truncateFile(t testingT, path string, size int64) {
	t.Helper()
	modifyFile(t, path, func() { runCommand(t, "truncate", fmt.Sprint("--size=", size), path) })
}

// rotByte models bit rot, which changes no timestamp, by moving the file's seal along.
func rotByte(t testingT, store *Store, path string, offset int64) seal {
	t.Helper()
	s, isSealed := store.seals.findByStatus(mustStatFile(t, path))
	require.True(t, isSealed)
	flipByte(t, path, offset)
	s.status = mustStatFile(t, path)
	store.seals.add(s)
	store.seals.writeLog()
	return s
}

func mustStatFile(t testingT, path string) fileStatus {
	t.Helper()
	status, err := statFile(path)
	require.NoError(t, err)
	return status
}

// newPolicy gives class to ids, and lets every other release expire.
func newPolicy(class retention.Class, ids ...manifest.Digest) retention.Policy {
	policy := retention.Policy{CacheDeadline: time.Now().AddDate(100, 0, 0)}
	for _, id := range ids {
		policy.Entries = append(policy.Entries, retention.Entry{ID: id, Class: class})
	}
	return policy
}

func collectAllBut(store *Store, keep ...manifest.Digest) error {
	store.SetPolicy(newPolicy(retention.ClassPinned, keep...))
	return store.Collect(context.Background())
}

// measureIO returns how many bytes the process reads and writes during action, cached or not.
func measureIO(t testingT, action func()) (readBytes, writtenBytes int) {
	t.Helper()
	readCounters := func() (readBytes, writtenBytes int) {
		counters, err := os.ReadFile("/proc/self/io")
		require.NoError(t, err)
		_, err = fmt.Sscanf(string(counters), "rchar: %d\nwchar: %d", &readBytes, &writtenBytes)
		require.NoError(t, err)
		return readBytes, writtenBytes
	}
	initialRead, initialWritten := readCounters()
	action()
	readBytes, writtenBytes = readCounters()
	return readBytes - initialRead, writtenBytes - initialWritten
}

func reopenStore(t testingT, store *Store) *Store {
	t.Helper()
	require.NoError(t, store.Close())
	return openStore(t, store.directory, store.options)
}

func listDigestsOf(downloads ...*download) []manifest.Digest {
	var digests []manifest.Digest
	for _, d := range downloads {
		digests = append(digests, d.id)
	}
	return digests
}
