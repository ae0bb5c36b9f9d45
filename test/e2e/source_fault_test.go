package e2e

import (
	"archive/tar"
	"bytes"
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// remoteFileSystem has the traits of a mount of another machine's files.
type remoteFileSystem struct {
	fuse.RawFileSystem

	// generation is added to each inode number, as sshfs renumbers an inode that the kernel has evicted.
	generation atomic.Uint64
	// hungOffset, unless it is zero, is an offset whose reads block until unblocked is closed.
	hungOffset uint64
	unblocked  chan struct{}
	isHung     atomic.Bool
	// lacksChangeTime reports the modification time as the change time, as rclone does.
	lacksChangeTime bool
	// isMetadataHung blocks attribute requests until unblocked is closed.
	isMetadataHung atomic.Bool
	// ignoresModes accepts a chmod without effect, as rclone does.
	ignoresModes bool
}

func (f *remoteFileSystem) SetAttr(cancel <-chan struct{}, in *fuse.SetAttrIn, out *fuse.AttrOut) fuse.Status {
	if f.ignoresModes {
		in.Valid &^= fuse.FATTR_MODE
	}
	return f.RawFileSystem.SetAttr(cancel, in, out)
}

func (f *remoteFileSystem) Statx(<-chan struct{}, *fuse.StatxIn, *fuse.StatxOut) fuse.Status {
	return fuse.ENOSYS
}

func (f *remoteFileSystem) GetAttr(cancel <-chan struct{}, in *fuse.GetAttrIn, out *fuse.AttrOut) fuse.Status {
	if f.isMetadataHung.Load() {
		<-f.unblocked
	}
	status := f.RawFileSystem.GetAttr(cancel, in, out)
	if f.lacksChangeTime {
		out.Ctime, out.Ctimensec = out.Mtime, out.Mtimensec
	}
	out.Ino += f.generation.Load() << 32
	return status
}

func (f *remoteFileSystem) Read(cancel <-chan struct{}, in *fuse.ReadIn, buffer []byte) (fuse.ReadResult, fuse.Status) {
	if f.hungOffset != 0 && in.Offset <= f.hungOffset && f.hungOffset < in.Offset+uint64(in.Size) {
		f.isHung.Store(true)
		<-f.unblocked
	}
	return f.RawFileSystem.Read(cancel, in, buffer)
}

// Flush is part of closing a file, and the kernel waits for it even in a process that exits.
func (f *remoteFileSystem) Flush(cancel <-chan struct{}, in *fuse.FlushIn) fuse.Status {
	if f.isHung.Load() {
		<-f.unblocked
	}
	return f.RawFileSystem.Flush(cancel, in)
}

// mountDirectory returns a mount of directory through remote, or skips the test.
func mountDirectory(t *testing.T, directory string, remote *remoteFileSystem) string {
	t.Helper()
	root, err := fs.NewLoopbackRoot(directory)
	require.NoError(t, err)
	options := &fs.Options{MountOptions: fuse.MountOptions{DisabledCapabilities: fuse.CAP_PASSTHROUGH}}
	remote.RawFileSystem, remote.unblocked = fs.NewNodeFS(root, options), make(chan struct{})
	mountPoint := t.TempDir()
	// The descriptor that go-fuse would open is inherited by child processes, which then keep a hung mount alive.
	device, err := unix.Open("/dev/fuse", unix.O_RDWR|unix.O_CLOEXEC, 0)
	if err == nil {
		err = unix.Mount("remote", mountPoint, "fuse", 0, fmt.Sprintf("fd=%d,rootmode=40000,user_id=%d,group_id=%d", device, os.Getuid(), os.Getgid()))
	}
	if err != nil {
		t.Skipf("mounting a FUSE file system needs root: %v", err)
	}
	server, err := fuse.NewServer(remote, fmt.Sprint("/dev/fd/", device), &options.MountOptions)
	require.NoError(t, err)
	go server.Serve()
	require.NoError(t, server.WaitMount())
	t.Cleanup(func() {
		close(remote.unblocked)
		require.NoError(t, unix.Unmount(mountPoint, unix.MNT_DETACH))
		server.Wait()
	})
	return mountPoint
}

func TestTimeoutHoldsWhileASourceReadBlocks(t *testing.T) {
	t.Parallel()
	for name, hungOffset := range map[string]uint64{"header": 1, "weights": largeSize / 2} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			source := mountDirectory(t, WriteRelease(t, 1, largeSize), &remoteFileSystem{hungOffset: hungOffset})
			fleet := StartFleet(t, 1)
			fleet.Run("publish", source, "--name", "blocked", "--timeout", "15s").RequireFailure(t, 3, "--timeout of 15s expired", "has not answered")
			requireAbsentFromStatus(t, fleet, "blocked")
		})
	}
}

func TestSignalEndsAPublicationWhoseSourceBlocks(t *testing.T) {
	t.Parallel()
	remote := &remoteFileSystem{hungOffset: largeSize / 2}
	source := mountDirectory(t, WriteRelease(t, 1, largeSize), remote)
	fleet := StartFleet(t, 1)
	publish := fleet.StartCommand("publish", source, "--name", "blocked", "--json")
	WaitUntil(t, "a read blocks", remote.isHung.Load)
	publish.SendSignal(unix.SIGTERM)
	result := publish.Wait()
	result.RequireFailure(t, 130)
	require.True(t, json.Valid([]byte(result.Stdout)), result.Stdout)
	requireAbsentFromStatus(t, fleet, "blocked")
}

func TestUnchangedSourceIsNotCalledModified(t *testing.T) {
	t.Parallel()
	for name, prepare := range map[string]func(t *testing.T, directory string) (source string, changeMetadata func() error){
		"renumbered inode": func(t *testing.T, directory string) (string, func() error) {
			t.Helper()
			remote := &remoteFileSystem{}
			return mountDirectory(t, directory, remote), func() error { remote.generation.Add(1); return nil }
		},
		"new hard link": func(t *testing.T, directory string) (string, func() error) {
			t.Helper()
			return directory, func() error {
				return os.Link(filepath.Join(directory, "model.bin"), filepath.Join(t.TempDir(), "backup"))
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			directory := WriteRelease(t, 1, largeSize)
			source, changeMetadata := prepare(t, directory)
			fleet, openGate := startGatedFleet(t)
			publish := startGatedPublish(fleet, source, "v1")
			require.NoError(t, changeMetadata())
			openGate()
			publish.Wait().RequireSuccess(t)
			fleet.RequireActive(directory)
		})
	}
}

func TestWriteThroughDirtyMappingIsRefused(t *testing.T) {
	t.Parallel()
	fleet, openGate := startGatedFleet(t)
	source := WriteRelease(t, 1, largeSize)
	file, err := os.OpenFile(filepath.Join(source, "model.bin"), os.O_RDWR, 0)
	require.NoError(t, err)
	mapped, err := unix.Mmap(int(file.Fd()), 0, largeSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	require.NoError(t, err)
	defer func() { require.NoError(t, unix.Munmap(mapped)) }()
	require.NoError(t, file.Close())

	mapped[0], mapped[largeSize-1] = 1, 1
	publish := startGatedPublish(fleet, source, "v1")
	mapped[0], mapped[largeSize-1] = 2, 2
	openGate()
	publish.Wait().RequireFailure(t, 1, `"model.bin" changed during publication`)
}

func TestPublishRefusesSecrets(t *testing.T) {
	t.Parallel()
	fleet := StartFleet(t, 1)
	authorityKey, err := os.ReadFile(filepath.Join(fleet.OperatorCredentials, "authority.key"))
	require.NoError(t, err)
	var archive bytes.Buffer
	compressor, err := gzip.NewWriterLevel(&archive, gzip.BestSpeed)
	require.NoError(t, err)
	members := tar.NewWriter(compressor)
	require.NoError(t, members.AddFS(os.DirFS(WriteFiles(t, map[string][]byte{"a": GenerateBytes(1, 17<<20), "b": make([]byte, 1<<20), "z": authorityKey}))))
	require.NoError(t, members.Close())
	require.NoError(t, compressor.Close())
	backup := WriteFiles(t, map[string][]byte{"backup.tgz": archive.Bytes()})
	fleet.Run("publish", backup, "--name", "v1", "--allow-secret", "*").RequireFailure(t, 1, `"backup.tgz"`, "private key of this fleet")

	withSecret, linked := WriteFiles(t, map[string][]byte{"app/.env": []byte("API_TOKEN=4f9c2b7e1d8a6035\n")}), WriteRelease(t, 2, smallSize)
	require.NoError(t, os.Symlink(filepath.Join(withSecret, "app", ".env"), filepath.Join(linked, "settings")))
	fleet.Run("publish", withSecret, "--name", "v1", "--allow-secret", "other").RequireFailure(t, 1, `"app/.env"`, "--allow-secret")
	fleet.Run("publish", linked, "--name", "v1").RequireFailure(t, 1, `"settings"`, "--allow-secret")
	require.Empty(t, fleet.GetStatus().TargetRelease)

	fleet.MustRun("publish", linked, "--name", "v1", "--allow-secret", "settings")
	fleet.MustRun("publish", withSecret, "--name", "v2", "--allow-secret", "app/", "--wait")
	fleet.RequireActive(withSecret)
}

func TestTimeoutHoldsForALinkIntoAHungMount(t *testing.T) {
	t.Parallel()
	remote, directory := &remoteFileSystem{}, t.TempDir()
	require.NoError(t, os.Symlink(mountDirectory(t, t.TempDir(), remote), filepath.Join(directory, "latest")))
	remote.isMetadataHung.Store(true)
	fleet := StartFleet(t, 1)
	for _, source := range []string{directory, filepath.Join(directory, "latest")} {
		fleet.Run("publish", source, "--name", "blocked", "--timeout", "2s").RequireFailure(t, 3, "--timeout of 2s expired")
	}
}

func TestRestoredModificationTimeOnAMountIsAChange(t *testing.T) {
	t.Parallel()
	directory := WriteRelease(t, 1, largeSize)
	source := mountDirectory(t, directory, &remoteFileSystem{lacksChangeTime: true})
	fleet, openGate := startGatedFleet(t)
	publish := startGatedPublish(fleet, source, "v1")
	publish.WaitForStderr("Hashed")
	model, err := os.OpenFile(filepath.Join(directory, "model.bin"), os.O_WRONLY, 0)
	require.NoError(t, err)
	info, statErr := model.Stat()
	_, writeErr := model.WriteString("changed")
	require.NoError(t, errors.Join(statErr, writeErr, model.Close(), os.Chtimes(model.Name(), time.Time{}, info.ModTime())))
	openGate()
	publish.Wait().RequireFailure(t, 1, `"model.bin" changed during publication`)
}

func TestWorkerReceivesThePipedConfiguration(t *testing.T) {
	t.Parallel()
	source := mountDirectory(t, WriteRelease(t, 1, smallSize), &remoteFileSystem{})
	fleet := StartFleet(t, 1)
	config := filepath.Join(WriteFiles(t, map[string][]byte{"config": []byte("[publish]\ndry-run = true")}), "config")
	args := []string{"-c", `exec "$@" <"$0"`, config, GetBinaryPath(t), "publish", source, "--name", "v1", "--config", "/dev/stdin", "--credentials", fleet.OperatorCredentials}
	result := StartWith(t, StartOptions{BinaryPath: "sh"}, append(args, fleet.listTrackerArgs()...)...).Wait()
	require.Contains(t, result.RequireSuccess(t).Stdout, "nothing is changed")
}

func TestKilledWorkerLeavesTheOutcomeUnknown(t *testing.T) {
	t.Parallel()
	source := mountDirectory(t, WriteRelease(t, 1, smallSize), &remoteFileSystem{})
	fleet := StartFleet(t, 1)
	fleet.MustRun("pause")
	publish := fleet.StartCommand("publish", source, "--name", "v1", "--wait")
	WaitUntil(t, "the release is committed", func() bool { return strings.Contains(publish.stdout.String(), "Published release") })
	childLists, err := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/children", publish.command.Process.Pid))
	require.NoError(t, err)
	for _, path := range childLists {
		text, _ := os.ReadFile(path) // The thread may have ended.
		if workerID, err := strconv.Atoi(strings.TrimSpace(string(text))); err == nil {
			require.NoError(t, unix.Kill(workerID, unix.SIGKILL))
		}
	}
	publish.Wait().RequireFailure(t, 1, "the outcome is unknown")
}
