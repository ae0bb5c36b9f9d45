package durable

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"golang.org/x/sys/unix"
)

// minReserveSize lets the content of a small file grow while the disk is full.
const minReserveSize = 64 << 10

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
	if info, err := os.Stat(reservePath); err == nil && info.Size() >= int64(sizeBytes) {
		return nil
	}
	return WriteFile(reservePath, make([]byte, sizeBytes), 0o600)
}

func replaceFromReserve(path, reservePath string, content []byte, mode fs.FileMode) error {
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
