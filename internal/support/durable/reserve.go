package durable

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"github.com/google/renameio/v2"
	"golang.org/x/sys/unix"
)

// minReserveSize lets the content of a small file grow while the disk is full.
const minReserveSize = 64 << 10

// secondSpareSuffix names another spare on Btrfs, where the ordinary file that the first one replaces cannot become a spare.
const secondSpareSuffix = ".second"

// noCopyOnWriteFlag is FS_NOCOW_FL, which only an empty file accepts.
const noCopyOnWriteFlag = 0x00800000

// IsOutOfSpace reports whether err is a lack of blocks, inodes or quota.
func IsOutOfSpace(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}

// WriteFileWithReserve is WriteFile for state that must be stored on a full disk too. It
// keeps a spare file at reservePath, on the same file system, whose inode and blocks it
// uses if no others are free. The replaced file then becomes the spare; if path was new,
// no spare remains until space is free again. Calls with one reservePath must not overlap.
func WriteFileWithReserve(path, reservePath string, content []byte, mode fs.FileMode) error {
	err := WriteFile(path, content, mode)
	if IsOutOfSpace(err) && replaceFromReserve(path, reservePath, content, mode) == nil {
		return nil
	}
	if err == nil {
		_ = CreateReserve(reservePath, 2*len(content)) // The next write tries again.
	}
	return err
}

// CreateReserve makes the spare file of WriteFileWithReserve, with room for at least sizeBytes.
func CreateReserve(reservePath string, sizeBytes int) error {
	sizeBytes = max(sizeBytes, minReserveSize)
	if err := createSpare(reservePath, sizeBytes); err != nil || !isBtrfs(reservePath) {
		return err
	}
	return createSpare(reservePath+secondSpareSuffix, sizeBytes)
}

func createSpare(reservePath string, sizeBytes int) error {
	if info, err := os.Stat(reservePath); err == nil && info.Size() >= int64(sizeBytes) && !isCopyOnWrite(reservePath) {
		return nil
	}
	file, err := renameio.NewPendingFile(reservePath, renameio.WithTempDir(filepath.Dir(reservePath)), renameio.WithStaticPermissions(0o600))
	if err != nil {
		return err
	}
	defer file.Cleanup()
	if isCopyOnWrite(file.Name()) {
		_ = unix.IoctlSetPointerInt(int(file.Fd()), unix.FS_IOC_SETFLAGS, noCopyOnWriteFlag) // The reserve still has an inode without it.
	}
	if _, err := file.Write(make([]byte, sizeBytes)); err != nil {
		return err
	}
	return errors.Join(file.CloseAtomicallyReplace(), SyncDirectory(filepath.Dir(reservePath)))
}

func isBtrfs(path string) bool {
	var volume unix.Statfs_t
	return unix.Statfs(path, &volume) == nil && volume.Type == unix.BTRFS_SUPER_MAGIC
}

// isCopyOnWrite reports whether path is a Btrfs file that needs free blocks to be overwritten.
func isCopyOnWrite(path string) bool {
	if !isBtrfs(path) {
		return false
	}
	file, err := os.Open(path)
	if err != nil {
		return false
	}
	defer file.Close()
	flags, err := unix.IoctlGetUint32(int(file.Fd()), unix.FS_IOC_GETFLAGS)
	return err == nil && flags&noCopyOnWriteFlag == 0
}

func replaceFromReserve(path, reservePath string, content []byte, mode fs.FileMode) error {
	if isCopyOnWrite(reservePath) {
		_ = os.Rename(reservePath+secondSpareSuffix, reservePath) // The write reports a failure.
	}
	file, err := os.OpenFile(reservePath, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	_, err = file.Write(content)
	if err := errors.Join(err, file.Truncate(int64(len(content))), file.Chmod(mode), file.Sync(), file.Close()); err != nil {
		return err
	}
	if unix.Renameat2(unix.AT_FDCWD, reservePath, unix.AT_FDCWD, path, unix.RENAME_EXCHANGE) != nil {
		if err := os.Rename(reservePath, path); err != nil {
			return err
		}
	}
	return errors.Join(SyncDirectory(filepath.Dir(path)), SyncDirectory(filepath.Dir(reservePath)))
}
