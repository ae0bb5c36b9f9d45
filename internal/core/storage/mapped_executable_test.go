package storage

import (
	"bytes"
	"context"
	"debug/elf"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"rackswarm/internal/core/retention"
	"rackswarm/internal/format/record"
	"rackswarm/test/knownissue"
)

// denyDeviceAccess makes an open of the block device of directory fail with EACCES. It requires enterMountNamespace.
func denyDeviceAccess(t *testing.T, directory string) {
	t.Helper()
	var status unix.Statx_t
	require.NoError(t, unix.Statx(unix.AT_FDCWD, directory, 0, 0, &status))
	target, err := os.Readlink(fmt.Sprintf("/sys/dev/block/%d:%d", status.Dev_major, status.Dev_minor))
	require.NoError(t, err)
	path := filepath.Join("/dev", filepath.Base(target))
	require.NoError(t, unix.Mount(path, path, "", unix.MS_BIND, ""))
	t.Cleanup(func() { require.NoError(t, unix.Unmount(path, unix.MNT_DETACH)) })
	require.NoError(t, unix.MountSetattr(unix.AT_FDCWD, path, 0, &unix.MountAttr{Attr_set: unix.MOUNT_ATTR_NODEV}))
}

// replaceRunningRelease returns an open release that is no longer active, and whose executable is running on ext4 with data=journal.
func replaceRunningRelease(t *testing.T) (previous *download) {
	t.Helper()
	store := openStore(t, mountFileSystem(t, "-o", "loop,data=journal", createImage(t, "ext4")), Options{ReserveBytes: testReserveBytes})
	denyDeviceAccess(t, store.directory)
	previous = installRelease(t, store, newFixture(content{"cat.sh": readCatProgram(t)}))
	installRelease(t, store, newModelFixture(2))
	previous.startCatProgram(t)
	return previous
}

func readCatProgram(t *testing.T) []byte {
	t.Helper()
	program, err := os.ReadFile("/bin/cat")
	require.NoError(t, err)
	return program
}

// startCatProgram runs the file cat.sh of d until the test ends.
func (d *download) startCatProgram(t *testing.T) {
	t.Helper()
	command := exec.CommandContext(context.Background(), d.getPath("cat.sh"))
	command.Args = []string{"cat"}
	input, err := command.StdinPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	t.Cleanup(func() { require.NoError(t, errors.Join(input.Close(), command.Wait())) })
	// One page stays mapped, regardless of the progress of command and of memory pressure.
	require.NoError(t, unix.Mlock(mapFile(t, d.getPath("cat.sh"))[:1]))
}

// rereadUntilFault returns nil once d is sealed again.
func (d *download) rereadUntilFault() (fault error) {
	d.t.Helper()
	d.RequireRehash(time.Now().Add(time.Hour)) // A future time voids every existing seal.
	waitUntilTrue(d.t, func() bool {
		fault = d.GetFault()
		return fault != nil || d.IsSealed()
	})
	return fault
}

func TestUnprivilegedRollbackToARunningExecutableOnAFullJournaledDisk(t *testing.T) {
	if !enterMountNamespace(t) {
		return
	}
	previous := replaceRunningRelease(t)
	fillFileSystem(t, previous.store, testReserveBytes/2)
	mappedInode := mustStatFile(t, previous.getPath("cat.sh")).inode
	require.NoError(t, previous.rereadUntilFault())
	_, err := previous.store.Activate(record.DefaultChannel, previous.Release)
	require.NoError(t, err)
	require.NotEqual(t, mappedInode, mustStatFile(t, previous.getPath("cat.sh")).inode, "the blocks of the mapped file were never reread")
}

func TestRollbackToARunningExecutableNeedsNoBlockOfAJournaledDisk(t *testing.T) {
	if !enterMountNamespace(t) {
		return
	}
	previous := replaceRunningRelease(t)
	require.NoError(t, previous.Close())
	exhaustFileSystem(t, previous.store.directory)
	previous = openDownload(t, previous.store, previous.fixture)
	require.NoError(t, previous.rereadUntilFault())
	previous.activate()
}

func TestRunningExecutableIsRereadIfTheJournaledDiskFillsBeforeItsReleaseIsClosed(t *testing.T) {
	if !enterMountNamespace(t) {
		return
	}
	previous := replaceRunningRelease(t)
	exhaustFileSystem(t, previous.store.directory)
	mappedInode := mustStatFile(t, previous.getPath("cat.sh")).inode
	require.NoError(t, previous.rereadUntilFault())
	previous.activate()
	require.NotEqual(t, mappedInode, mustStatFile(t, previous.getPath("cat.sh")).inode, "the blocks of the mapped file were never reread")
}

func TestRunningExecutableIsRereadOnAFullJournaledDiskAfterADownloadHasTakenItsSpareFile(t *testing.T) {
	if !enterMountNamespace(t) {
		return
	}
	previous := replaceRunningRelease(t)
	require.NoError(t, previous.store.removeSpareFiles(t.Context(), previous.store.measureSpareFiles())) // as in TestSpareFileYieldsItsSpaceToARelease
	exhaustFileSystem(t, previous.store.directory)
	fault := previous.rereadUntilFault()
	if fault != nil {
		require.ErrorIs(t, fault, ErrDiskFull)
	}
	knownissue.ExpectFailure(t, "without root and a spare file, a switch to a running executable needs space for its copy on ext4 with data=journal", fault != nil)
}

func TestSpareFileYieldsItsSpaceToARelease(t *testing.T) {
	if !enterMountNamespace(t) {
		return
	}
	store := openStore(t, mountFileSystem(t, "-o", "loop,data=journal", createImage(t, "ext4")), Options{ReserveBytes: testReserveBytes})
	denyDeviceAccess(t, store.directory)
	const programSize = 8 * mebibyte
	active := installRelease(t, store, newFixture(content{"program.sh": append([]byte(elf.ELFMAG), make([]byte, programSize)...)}))
	require.True(t, active.hasSpareFile(0))
	fillFileSystem(t, store, testReserveBytes+mebibyte)
	installRelease(t, store, newFixture(content{"model": bytes.Repeat([]byte{1}, programSize/2)}))
	require.False(t, active.hasSpareFile(0))
}

func TestExecutableHasASpareFileOnlyIfItCannotBeRereadOtherwise(t *testing.T) {
	if !enterMountNamespace(t) {
		return
	}
	for _, options := range []string{"loop", "loop,data=journal"} {
		for _, isDeviceReadable := range []bool{false, true} {
			store := openStore(t, mountFileSystem(t, "-o", options, createImage(t, "ext4")), Options{ReserveBytes: testReserveBytes})
			if !isDeviceReadable {
				denyDeviceAccess(t, store.directory)
			}
			active := installRelease(t, store, newFixture(content{"a.sh": []byte("#!/bin/sh"), "b.sh": []byte(elf.ELFMAG)}))
			require.False(t, active.hasSpareFile(0))
			require.Equal(t, options != "loop" && !isDeviceReadable, active.hasSpareFile(1), "options %s, isDeviceReadable %t", options, isDeviceReadable)
			require.NoError(t, store.removeIndex(active.id))
			require.Zero(t, store.measureSpareFiles())
		}
	}
}

func TestSpareFileYieldsItsSpaceToTheCopyForARepair(t *testing.T) {
	if !enterMountNamespace(t) {
		return
	}
	store := openStore(t, mountFileSystem(t, "-o", "loop,data=journal", createImage(t, "ext4")), Options{ReserveBytes: testReserveBytes})
	denyDeviceAccess(t, store.directory)
	const programSize = 8 * mebibyte
	active := installRelease(t, store, newFixture(content{"program.sh": append([]byte(elf.ELFMAG), make([]byte, programSize)...)}))
	require.NoError(t, active.checkSpaceForCopy(0, false))
	require.True(t, active.hasSpareFile(0), "the copy fits beside it")
	fillFileSystem(t, store, programSize/2)
	require.ErrorIs(t, active.checkSpaceForCopy(0, true), unix.ENOSPC, "a reread uses the spare file itself")
	require.NoError(t, active.beginReplacement(0))
	require.False(t, active.hasSpareFile(0))
}

func TestSpareFileOfTheActiveReleaseYieldsItsSpaceToTheCopyOfARunningExecutable(t *testing.T) {
	if !enterMountNamespace(t) {
		return
	}
	const programSize = 8 * mebibyte
	for name, isClosed := range map[string]bool{"copy at the close": true, "copy at the reread": false} {
		t.Run(name, func(t *testing.T) {
			store := openStore(t, mountFileSystem(t, "-o", "loop,data=journal", createImage(t, "ext4")), Options{ReserveBytes: testReserveBytes})
			denyDeviceAccess(t, store.directory)
			previous := installRelease(t, store, newFixture(content{"cat.sh": append(readCatProgram(t), generateBytes(1, programSize)...)}))
			require.NoError(t, store.removeSpareFiles(t.Context(), store.measureSpareFiles())) // as in TestSpareFileYieldsItsSpaceToARelease
			active := installRelease(t, store, newFixture(content{"program.sh": append([]byte(elf.ELFMAG), generateBytes(2, testReserveBytes+programSize)...)}))
			require.True(t, active.hasSpareFile(0))
			store.SetPolicy(newPolicy(retention.ClassRollback, listDigestsOf(previous)...))
			previous.startCatProgram(t)
			fillFileSystem(t, store, programSize/2)

			mappedInode := mustStatFile(t, previous.getPath("cat.sh")).inode
			if isClosed {
				require.NoError(t, previous.Close())
				require.NotEqual(t, mappedInode, mustStatFile(t, previous.getPath("cat.sh")).inode, "Close has not copied the running executable")
				previous = openDownload(t, store, previous.fixture)
			}
			require.NoError(t, previous.rereadUntilFault())
			previous.activate()
			require.NotEqual(t, mappedInode, mustStatFile(t, previous.getPath("cat.sh")).inode, "the blocks of the mapped file were never reread")
		})
	}
}

func TestCopyAtTheCloseTakesNoSpareFileOfAnotherRunningExecutable(t *testing.T) {
	if !enterMountNamespace(t) {
		return
	}
	const programSize = 8 * mebibyte
	store := openStore(t, mountFileSystem(t, "-o", "loop,data=journal", createImage(t, "ext4")), Options{ReserveBytes: testReserveBytes})
	denyDeviceAccess(t, store.directory)
	programs := content{}
	for index, path := range []string{"a.sh", "b.sh"} {
		programs[path] = append([]byte(elf.ELFMAG), bytes.Repeat([]byte{byte(1 + index)}, programSize)...)
	}
	previous := installRelease(t, store, newFixture(programs))
	installRelease(t, store, newModelFixture(2))
	store.SetPolicy(newPolicy(retention.ClassRollback, listDigestsOf(previous)...))
	mappedInodes := map[string]uint64{}
	for path := range programs {
		require.NoError(t, unix.Mlock(mapFile(t, previous.getPath(path))[:1]))
		mappedInodes[path] = mustStatFile(t, previous.getPath(path)).inode
	}
	require.True(t, previous.hasSpareFile(0) && previous.hasSpareFile(1))
	fillFileSystem(t, store, testReserveBytes/2)
	require.NoError(t, previous.Close())
	for path, inode := range mappedInodes {
		require.NotEqual(t, inode, mustStatFile(t, previous.getPath(path)).inode, path)
	}
}

func TestCloseOnADiskWithSpaceLeavesASpareFileForTheRollback(t *testing.T) {
	if !enterMountNamespace(t) {
		return
	}
	previous := replaceRunningRelease(t)
	previous.store.SetPolicy(newPolicy(retention.ClassRollback, listDigestsOf(previous)...))
	require.NoError(t, previous.Close())
	previous.startCatProgram(t)
	exhaustFileSystem(t, previous.store.directory)
	previous = openDownload(t, previous.store, previous.fixture)
	require.NoError(t, previous.rereadUntilFault())
	previous.activate()
}

func TestSpareFileOfAClosedReleaseYieldsToThatOfTheActiveOne(t *testing.T) {
	if !enterMountNamespace(t) {
		return
	}
	const programSize = 8 * mebibyte
	store := openStore(t, mountFileSystem(t, "-o", "loop,data=journal", createImage(t, "ext4")), Options{ReserveBytes: testReserveBytes})
	denyDeviceAccess(t, store.directory)
	installProgram := func(seed byte) *download {
		return installRelease(t, store, newFixture(content{"a.sh": append([]byte(elf.ELFMAG), bytes.Repeat([]byte{seed}, programSize)...)}))
	}
	previous, active := installProgram(1), installProgram(2)
	store.SetPolicy(newPolicy(retention.ClassRollback, listDigestsOf(previous)...))
	require.NoError(t, os.Remove(active.getSpareFilePath(0)))
	fillFileSystem(t, store, testReserveBytes+programSize/2)
	active.createSpareFiles()
	require.True(t, previous.hasSpareFile(0), "the close of an open release may need it")
	require.False(t, active.hasSpareFile(0))

	require.NoError(t, previous.Close())
	active.createSpareFiles()
	require.True(t, active.hasSpareFile(0))
}
