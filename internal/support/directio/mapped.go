package directio

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sys/unix"
)

// This file handles the pages that Linux does not evict, because a process has mapped them.

// CanBeHiddenByCache reports whether IsHiddenByCache is true of a range of file while a process has mapped that.
func CanBeHiddenByCache(file, direct *os.File) bool {
	// The layers of an overlay may have no device either.
	if slices.Contains([]uint32{unix.BTRFS_SUPER_MAGIC, unix.TMPFS_MAGIC, unix.RAMFS_MAGIC, unix.OVERLAYFS_SUPER_MAGIC}, getFileSystemType(file)) {
		return false
	}
	return direct == nil || !bypassesPageCache(direct)
}

// IsHiddenByCache evicts a range, and reports whether ReadFromDevice would still return a part of it from memory, on a
// device without checksums. direct is the result of Open for file, or nil if the file system has refused that.
func IsHiddenByCache(file, direct *os.File, offset int64, size int) bool {
	if !CanBeHiddenByCache(file, direct) {
		return false
	}
	reopened, err := reopenFile(file)
	if err != nil {
		return true
	}
	defer reopened.Close()
	isCachedAfterEviction := func() bool {
		writeBackAndEvict(reopened, offset, size)
		pageFlags, _ := readResidency(reopened, offset, size) // It fails for a file that cannot be mapped.
		return slices.ContainsFunc(pageFlags, func(flags byte) bool { return flags&1 != 0 })
	}
	// The journal holds written pages until its commit.
	return isCachedAfterEviction() && (unix.Fdatasync(int(reopened.Fd())) != nil || isCachedAfterEviction())
}

// ReadBlockDevice fills data with a synced range of a file on ext4, from the file system's device. That usually needs root.
func ReadBlockDevice(file *os.File, data []byte, offset int64) error {
	var status unix.Statx_t
	if err := unix.Statx(int(file.Fd()), "", unix.AT_EMPTY_PATH, 0, &status); err != nil {
		return os.NewSyscallError("statx", err)
	}
	if getFileSystemType(file) != unix.EXT4_SUPER_MAGIC || status.Attributes&unix.STATX_ATTR_ENCRYPTED != 0 {
		return fmt.Errorf("%s is not an unencrypted file on ext4", file.Name())
	}
	device, err := openBlockDevice(status.Dev_major, status.Dev_minor)
	if err != nil {
		return err
	}
	defer device.Close()
	for _, extent := range ListExtents(file, uint64(offset), uint64(offset)+uint64(len(data))) {
		skippedBytes := offset - int64(extent.Logical)
		if skippedBytes < 0 || extent.flags&^(fiemapExtentLast|fiemapExtentMerged) != 0 {
			break
		}
		size := min(int64(len(data)), int64(extent.Length)-skippedBytes)
		if err := ReadAt(device, data[:size], int64(extent.Physical)+skippedBytes); err != nil {
			return err
		}
		data, offset = data[size:], offset+size
	}
	if len(data) > 0 {
		return fmt.Errorf("offset %d of %s has no written block", offset, file.Name())
	}
	return nil
}

func openBlockDevice(major, minor uint32) (*os.File, error) {
	target, err := os.Readlink(fmt.Sprintf("/sys/dev/block/%d:%d", major, minor))
	if err != nil {
		return nil, err
	}
	return Open(filepath.Join("/dev", filepath.Base(target)), 0)
}
