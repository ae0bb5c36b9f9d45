package storage

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"runtime/debug"
	"slices"
	"strconv"
	"syscall"
	"testing"
	"unsafe"

	"rackswarm/internal/core/retention"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// childVariable is set in a test process that runChildTests started.
const childVariable = "STORAGE_TEST_CHILD"

func isChildProcess() bool { return os.Getenv(childVariable) != "" }

func requireRoot(t *testing.T) {
	t.Helper()
	if os.Geteuid() != 0 {
		t.Skip("needs root")
	}
}

// runChildTests runs the tests that match pattern in a new process with the given attributes.
func runChildTests(t *testing.T, pattern string, attributes *syscall.SysProcAttr, environment ...string) {
	t.Helper()
	command := exec.CommandContext(t.Context(), "/proc/self/exe", "-test.v", "-test.run", pattern)
	command.Dir, command.SysProcAttr = "/", attributes
	command.Env = append(append(os.Environ(), childVariable+"=1", "GORACE=atexit_sleep_ms=0"), environment...)
	output, err := command.CombinedOutput()
	if command.Process == nil {
		t.Skipf("cannot start the child process: %v", err)
	}
	require.NoError(t, err, string(output))
	if regexp.MustCompile(`(?m)^--- SKIP: ` + t.Name()).Match(output) {
		t.Skip(string(output))
	}
	require.Contains(t, string(output), "--- PASS")
}

// enterMountNamespace reruns the test in its own mount namespace, so that no mount
// outlives it. It reports whether the caller is that second run.
func enterMountNamespace(t *testing.T) bool {
	t.Helper()
	requireRoot(t)
	if !isChildProcess() {
		runChildTests(t, "^"+t.Name()+"$", &syscall.SysProcAttr{Unshareflags: syscall.CLONE_NEWNS})
	}
	return isChildProcess()
}

// mountFileSystem returns a new mount point.
func mountFileSystem(t *testing.T, arguments ...string) string {
	t.Helper()
	directory := t.TempDir()
	if output, err := exec.CommandContext(t.Context(), "mount", append(arguments, directory)...).CombinedOutput(); err != nil {
		t.Skipf("mount %v: %v: %s", arguments, err, output)
	}
	t.Cleanup(func() { require.NoError(t, unix.Unmount(directory, 0)) })
	return directory
}

func getAvailableBytes(t *testing.T, directory string) int64 {
	t.Helper()
	var status unix.Statfs_t
	require.NoError(t, unix.Statfs(directory, &status))
	return int64(status.Bavail) * status.Bsize
}

// Root ignores file modes, which would hide a repair that needs write permission.
func TestUnprivilegedUser(t *testing.T) {
	requireRoot(t)
	runChildTests(t, "Activate|Damage|Repair|Identical|Collect|Sealing|Resume|TakenOver",
		&syscall.SysProcAttr{Credential: &syscall.Credential{Uid: nobodyID, Gid: nobodyID}}, "TMPDIR=/tmp", "RAPID_CHECKS=20")
}

func TestFullFileSystem(t *testing.T) {
	if !enterMountNamespace(t) {
		return
	}
	directory := mountFileSystem(t, "-t", "tmpfs", "-o", "size=1m", "tmpfs")
	store := openStore(t, filepath.Join(directory, "data"), Options{})
	f := newFixture(content{"model.bin": generateBytes(1, 512<<10)})
	fillerPath := filepath.Join(directory, "filler")
	require.NoError(t, os.WriteFile(fillerPath, make([]byte, 800<<10), 0o600))
	_, err := store.OpenRelease(t.Context(), f.digest, f.manifest, nil)
	var spaceErr *retention.SpaceError
	require.ErrorAs(t, err, &spaceErr)
	require.Equal(t, retention.Space{Bytes: 512 << 10, Inodes: 2}, spaceErr.Needed)
	require.Equal(t, getAvailableBytes(t, directory)-1<<20/20, spaceErr.Available.Bytes)

	// tmpfs reserves nothing, so the download waits for space that others have taken.
	require.NoError(t, os.Remove(fillerPath))
	d := openDownload(t, store, f)
	d.writePieces(0, 1)
	require.ErrorIs(t, os.WriteFile(fillerPath, make([]byte, 1<<20), 0o600), syscall.ENOSPC)
	require.ErrorIs(t, d.attemptPiece(1), ErrDiskFull)
	waitUntilTrue(t, func() bool { return errors.As(d.GetFault(), &spaceErr) })
	require.Equal(t, int64(512<<10), spaceErr.Needed.Bytes)
	require.NoError(t, os.Remove(fillerPath))
	waitUntilTrue(t, func() bool { return d.GetFault() == nil })
	d.activate()
}

func TestReadOnlyFileSystem(t *testing.T) {
	if !enterMountNamespace(t) {
		return
	}
	directory := mountFileSystem(t, "-t", "tmpfs", "tmpfs")
	store := openStore(t, directory, Options{})
	active := installRelease(t, store, newMixedFixture())
	next := newFixture(content{"model.bin": generateBytes(9, 3*testPieceSize)})
	require.NoError(t, store.saveManifest(store.newManifestLayout(next.digest, next.manifest)))
	require.NoError(t, unix.Mount("", directory, "", unix.MS_REMOUNT|unix.MS_RDONLY, ""))

	d := openDownload(t, store, next)
	require.ErrorIs(t, d.attemptPiece(0), ErrDiskReadOnly)
	_, err := active.ReadPiece(0, nil)
	require.NoError(t, err)
	require.NoError(t, unix.Mount("", directory, "", unix.MS_REMOUNT, ""))
	waitUntilTrue(t, func() bool { return d.GetFault() == nil })
	d.activate()
}

// createImage returns a file that contains an empty file system.
func createImage(t *testing.T, fileSystemName string, options ...string) string {
	t.Helper()
	program, imagePath := "mkfs."+fileSystemName, filepath.Join(t.TempDir(), "image")
	if _, err := exec.LookPath(program); err != nil {
		t.Skipf("needs %s", program)
	}
	runCommand(t, "truncate", "--size=320M", imagePath)
	runCommand(t, program, append(options, imagePath)...)
	return imagePath
}

func mountImage(t *testing.T, imagePath string) string {
	t.Helper()
	return mountFileSystem(t, "-o", "loop", imagePath)
}

func TestPreallocatedReleaseCompletesOnAFullDisk(t *testing.T) {
	if !enterMountNamespace(t) {
		return
	}
	directory := mountImage(t, createImage(t, "xfs"))
	d := openDownload(t, openStore(t, directory, Options{}), newFixture(content{"model.bin": generateBytes(1, 8<<20)}))
	d.writePieces(0, 1)
	filler, err := os.Create(filepath.Join(directory, "filler"))
	require.NoError(t, err)
	require.NoError(t, unix.Fallocate(int(filler.Fd()), 0, 0, getAvailableBytes(t, directory)-1<<20))
	require.NoError(t, filler.Close())
	d.activate()
}

// createMemoryCgroup returns the cgroup.procs file of a new child of this process's
// memory cgroup.
func createMemoryCgroup(t *testing.T, limitBytes int) string {
	t.Helper()
	membership, err := os.ReadFile("/proc/self/cgroup")
	require.NoError(t, err)
	root, limitName, pattern := "/sys/fs/cgroup/memory", "memory.limit_in_bytes", `(?m)^\d+:memory:(.*)$`
	if _, err := os.Stat(root); err != nil {
		root, limitName, pattern = "/sys/fs/cgroup", "memory.max", `(?m)^0::(.*)$`
	}
	match := regexp.MustCompile(pattern).FindSubmatch(membership)
	if match == nil {
		t.Skip("needs a memory cgroup")
	}
	directory := filepath.Join(root, string(match[1]), "rackswarm-test-"+strconv.Itoa(os.Getpid()))
	if err = os.Mkdir(directory, 0o700); err == nil {
		t.Cleanup(func() { require.NoError(t, os.Remove(directory)) })
		err = os.WriteFile(filepath.Join(directory, limitName), []byte(strconv.Itoa(limitBytes)), 0o600)
	}
	if err != nil {
		t.Skipf("needs a memory cgroup: %v", err)
	}
	return filepath.Join(directory, "cgroup.procs")
}

// mapFile maps a file without touching its pages.
func mapFile(tb testing.TB, path string) []byte {
	tb.Helper()
	file, err := os.Open(path)
	require.NoError(tb, err)
	data, err := unix.Mmap(int(file.Fd()), 0, int(mustStatFile(tb, path).size), unix.PROT_READ, unix.MAP_SHARED)
	require.NoError(tb, err)
	require.NoError(tb, file.Close())
	tb.Cleanup(func() { require.NoError(tb, unix.Munmap(data)) })
	return data
}

func countResidentBytes(tb testing.TB, mapping []byte) int {
	tb.Helper()
	residency := make([]byte, (len(mapping)+os.Getpagesize()-1)/os.Getpagesize())
	_, _, errno := unix.Syscall(unix.SYS_MINCORE, uintptr(unsafe.Pointer(&mapping[0])), uintptr(len(mapping)), uintptr(unsafe.Pointer(&residency[0])))
	require.Zero(tb, errno)
	residentBytes := 0
	for _, flags := range residency {
		residentBytes += int(flags&1) * os.Getpagesize()
	}
	return residentBytes
}

func TestDownloadLargerThanMemoryLeavesTheModelResident(t *testing.T) {
	const limitBytes, modelBytes, downloadBytes, cgroupVariable = 768 << 20, 256 << 20, 1 << 30, "STORAGE_TEST_CGROUP"
	requireRoot(t)
	if testing.Short() {
		t.Skip("writes 1.25 GiB")
	}
	if !isChildProcess() {
		// The race detector's shadow memory counts against the limit, and grows with the workers.
		threadCount := runtime.GOMAXPROCS(0)
		if info, _ := debug.ReadBuildInfo(); slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"}) {
			threadCount = min(threadCount, 8)
		}
		runChildTests(t, "^"+t.Name()+"$", nil, cgroupVariable+"="+createMemoryCgroup(t, limitBytes), "GOMAXPROCS="+strconv.Itoa(threadCount))
		return
	}
	require.NoError(t, os.WriteFile(os.Getenv(cgroupVariable), []byte("0"), 0o600))
	// Without a watch, sealing reads the whole download back as well.
	store := openStore(t, t.TempDir(), Options{isWatchDisabled: true})
	var fileSystem unix.Statfs_t
	if require.NoError(t, unix.Statfs(store.directory, &fileSystem)); fileSystem.Type == unix.TMPFS_MAGIC {
		t.Skip("needs a temporary directory on a disk")
	}
	live := newGeneratedRelease(1, 1, modelBytes>>20, 1<<20).install(t, store)
	model := mapFile(t, live.getFilePath(0))
	require.NoError(t, unix.Madvise(model, unix.MADV_POPULATE_READ))

	next := newGeneratedRelease(2, 1, downloadBytes>>20, 1<<20).download(t, store)
	require.NoError(t, next.WaitSealed(t.Context()))
	for _, r := range []*Release{live, next} {
		buffer := make([]byte, 1<<20)
		for index := range r.manifest.Pieces {
			_, err := r.ReadPiece(index, buffer)
			require.NoError(t, err)
		}
	}
	require.Equal(t, modelBytes, countResidentBytes(t, model))
	require.LessOrEqual(t, countResidentBytes(t, mapFile(t, next.getFilePath(0))), maxCachedBytes+maxCommitBytes)
}

func TestReleasesShareOneBoundOfThePageCache(t *testing.T) {
	const releaseBytes = maxCachedBytes / 2
	store := openStore(t, t.TempDir(), Options{})
	var fileSystem unix.Statfs_t
	if require.NoError(t, unix.Statfs(store.directory, &fileSystem)); fileSystem.Type == unix.TMPFS_MAGIC {
		t.Skip("needs a temporary directory on a disk")
	}
	var paths []string
	for seed := range 3 {
		r := newGeneratedRelease(uint64(seed), 1, releaseBytes>>20, 1<<20).download(t, store)
		require.NoError(t, r.WaitSealed(t.Context()))
		paths = append(paths, r.getFilePath(0))
		require.NoError(t, r.Close())
	}
	require.Zero(t, countResidentBytes(t, mapFile(t, paths[0])))
}

func TestCurrentSurvivesAPowerLossWithoutAJournal(t *testing.T) {
	if !enterMountNamespace(t) {
		return
	}
	imagePath, copyPath := createImage(t, "ext4", "-b", "4096", "-O", "^has_journal"), filepath.Join(t.TempDir(), "copy")
	store := openStore(t, mountImage(t, imagePath), Options{})
	for seed := range byte(2) {
		expected := newFixture(content{"model.bin": generateBytes(seed, testPieceSize)})
		installRelease(t, store, expected)
		runCommand(t, "cp", "--sparse=always", imagePath, copyPath+expected.digest.String())
		_ = exec.Command("e2fsck", "-y", copyPath+expected.digest.String()).Run() // Its exit code reports the repairs.
		actual, err := os.ReadFile(filepath.Join(mountImage(t, copyPath+expected.digest.String()), "current", "model.bin"))
		require.NoError(t, err)
		require.Equal(t, generateBytes(seed, testPieceSize), actual)
	}
}
