package storage

import (
	"crypto/rand"
	"errors"
	"io/fs"
	"iter"
	"os"
	"path/filepath"
	"slices"
	"time"

	"rackswarm/internal/core/volume"

	"golang.org/x/sys/unix"
)

// operation names a system call that changes the disk.
type operation string

const (
	operationCreate   operation = "create"
	operationAllocate operation = "allocate"
	operationWrite    operation = "write"
	operationSync     operation = "sync"
	operationChmod    operation = "chmod"
	operationLink     operation = "link"
	operationClone    operation = "clone"
	operationRename   operation = "rename"
	operationRemove   operation = "remove"
)

// interceptor wraps each operation. Tests use it to inject faults and model crashes.
type interceptor func(op operation, path string, execute func() error) error

// disk performs every change to the data directory.
type disk struct {
	intercept interceptor
}

// safeOpenFlags keep a symlink or FIFO, found where a regular file belongs, from
// redirecting or blocking an open.
const safeOpenFlags = unix.O_NOFOLLOW | unix.O_NONBLOCK

// maxLeaseWait bounds the wait for a lease on a file. The store holds its own for two system calls.
const maxLeaseWait = time.Second

// openAfterLease repeats an open that a lease refuses because of O_NONBLOCK.
func openAfterLease(open func() (*os.File, error)) (*os.File, error) {
	for start := time.Now(); ; time.Sleep(time.Millisecond) {
		if file, err := open(); !errors.Is(err, unix.EWOULDBLOCK) || time.Since(start) > maxLeaseWait {
			return file, err
		}
	}
}

func openWithFlags(path string, flags int) (*os.File, error) {
	return openAfterLease(func() (*os.File, error) { return os.OpenFile(path, flags|safeOpenFlags, privateFileMode) })
}

func openReadOnly(path string) (*os.File, error) { return openWithFlags(path, os.O_RDONLY) }

// openStatusOnly needs no permission for the file, and raises no fanotify event.
func openStatusOnly(path string) (*os.File, error) {
	return os.OpenFile(path, unix.O_PATH|unix.O_NOFOLLOW, 0)
}

func (d disk) execute(op operation, path string, call func() error) error {
	if d.intercept != nil {
		return d.intercept(op, path, call)
	}
	return call()
}

// makeDirectories creates path and its missing parents with exactly the given mode,
// whatever the umask.
func (d disk) makeDirectories(path string, mode fs.FileMode) error {
	if info, err := os.Stat(path); err == nil && info.IsDir() {
		return nil
	}
	if err := d.makeDirectories(filepath.Dir(path), publicDirectoryMode); err != nil {
		return err
	}
	return d.execute(operationCreate, path, func() error {
		if err := os.MkdirAll(path, mode); err != nil {
			return err
		}
		return os.Chmod(path, mode)
	})
}

// openWritable opens path for reading and writing, and creates it if it is absent.
func (d disk) openWritable(path string) (file *os.File, err error) {
	err = d.execute(operationCreate, path, func() error {
		file, err = openWithFlags(path, os.O_RDWR|os.O_CREATE)
		return err
	})
	return file, err
}

// allocate sets the size of file. Where the file system can, it first reserves the blocks from start up to
// each of the ascending endOffsets, with one call for each. XFS needs free space for a whole range, even if it is allocated.
func (d disk) allocate(file *os.File, start, size int64, endOffsets []int64) error {
	return d.execute(operationAllocate, file.Name(), func() error {
		for _, end := range endOffsets {
			if end <= start {
				continue
			}
			err := retryInterrupted(func() error { return unix.Fallocate(int(file.Fd()), 0, start, end-start) })
			if err != nil && !errors.Is(err, errors.ErrUnsupported) {
				return &fs.PathError{Op: "fallocate", Path: file.Name(), Err: err}
			}
			start = end
		}
		return file.Truncate(size)
	})
}

// punchHole frees a range of the file at path, which keeps its size.
func (d disk) punchHole(path string, offset, size int64) error {
	return d.execute(operationAllocate, path, func() error {
		file, err := openWithFlags(path, os.O_WRONLY)
		if err != nil {
			return err
		}
		return errors.Join(unix.Fallocate(int(file.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, offset, size), file.Close())
	})
}

func (d disk) writeAt(file *os.File, data []byte, offset int64) error {
	return d.execute(operationWrite, file.Name(), func() error {
		_, err := file.WriteAt(data, offset)
		return err
	})
}

// writeToHandle is writeAt for a file with concurrent writers.
func (d disk) writeToHandle(h *handle, data []byte, offset int64) error {
	return d.execute(operationWrite, h.file.Name(), func() error {
		h.writeMutex.Lock()
		defer h.writeMutex.Unlock()
		_, err := h.file.WriteAt(data, offset)
		if h.isOnBtrfs {
			// Starting the writeback keeps Btrfs from joining this write and the next in one of
			// its extents; see listAllocationEnds. The commit's fsync reports any error.
			_ = unix.SyncFileRange(int(h.file.Fd()), offset, int64(len(data)), unix.SYNC_FILE_RANGE_WRITE)
		}
		return err
	})
}

// overwriteFile replaces the content of path in place, without syncing. A crash may
// tear the file, so its reader must validate it.
func (d disk) overwriteFile(path string, data []byte) error {
	return d.overwriteChunks(path, slices.Values([][]byte{data}))
}

// overwriteChunks is overwriteFile for chunks, each of which starts at a multiple of maxFolioSize.
func (d disk) overwriteChunks(path string, chunks iter.Seq[[]byte]) error {
	file, err := d.openWritable(path)
	if err != nil {
		return err
	}
	var offset int64
	for data := range chunks {
		// A write to a part of an unreadable block fails until that block is freed.
		if err = d.writeAt(file, data, offset); errors.Is(err, unix.EIO) && file.Truncate(offset+roundDown(int64(len(data)), maxFolioSize)) == nil {
			err = d.writeAt(file, data, offset)
		}
		if offset += int64(len(data)); err != nil {
			return errors.Join(err, file.Close())
		}
	}
	return errors.Join(file.Truncate(offset), file.Close())
}

// appendFile appends data to path, or replaces its content if isTruncated, without syncing.
func (d disk) appendFile(path string, data []byte, isTruncated bool) error {
	flags := os.O_WRONLY | os.O_APPEND
	if isTruncated {
		flags |= os.O_CREATE | os.O_TRUNC
	}
	return d.execute(operationWrite, path, func() error {
		file, err := openWithFlags(path, flags)
		if err != nil {
			return err
		}
		_, err = file.Write(data)
		return errors.Join(err, file.Close())
	})
}

func (d disk) sync(file *os.File) error {
	return d.execute(operationSync, file.Name(), file.Sync)
}

// syncPath syncs the file or directory at path.
func (d disk) syncPath(path string) error {
	file, err := openReadOnly(path)
	if err != nil {
		return err
	}
	return errors.Join(d.sync(file), file.Close())
}

func (d disk) chmod(path string, mode fs.FileMode) error {
	return d.execute(operationChmod, path, func() error { return os.Chmod(path, mode) })
}

func (d disk) link(sourcePath, path string) error {
	return d.execute(operationLink, path, func() error { return os.Link(sourcePath, path) })
}

// cloneRange makes a range of file share the blocks of source. The offsets and the size
// are multiples of the file system's block size.
func (d disk) cloneRange(source *os.File, sourceOffset int64, file *os.File, offset, size int64) error {
	return d.execute(operationClone, file.Name(), func() error {
		return os.NewSyscallError("ioctl FICLONERANGE", unix.IoctlFileCloneRange(int(file.Fd()), &unix.FileCloneRange{
			Src_fd: int64(source.Fd()), Src_offset: uint64(sourceOffset), Src_length: uint64(size), Dest_offset: uint64(offset),
		}))
	})
}

// canClone reports whether files in directory can share blocks.
func (d disk) canClone(directory string) bool {
	file, err := os.OpenFile(directory, os.O_RDWR|unix.O_TMPFILE, privateFileMode)
	if err != nil {
		return false
	}
	defer file.Close()
	return d.cloneRange(file, 0, file, 0, 0) == nil
}

func (d disk) symlink(target, path string) error {
	return d.execute(operationCreate, path, func() error { return os.Symlink(target, path) })
}

func (d disk) rename(oldPath, path string) error {
	return d.execute(operationRename, path, func() error { return os.Rename(oldPath, path) })
}

// exchange swaps two paths atomically.
func (d disk) exchange(otherPath, path string) error {
	return d.execute(operationRename, path, func() error {
		return os.NewSyscallError("renameat2", unix.Renameat2(unix.AT_FDCWD, otherPath, unix.AT_FDCWD, path, unix.RENAME_EXCHANGE))
	})
}

// getTrashPath returns an unused name in the directory of path.
func getTrashPath(path string) string {
	return filepath.Join(filepath.Dir(path), trashPrefix+rand.Text())
}

// removeOrRenamePath makes path available. Another user's directory can be neither emptied nor moved
// to another parent, but it can be renamed.
func (d disk) removeOrRenamePath(path string) error {
	err := d.removeAll(path)
	if errors.Is(err, fs.ErrPermission) && d.rename(path, getTrashPath(path)) == nil {
		return nil
	}
	return err
}

func (d disk) removeAll(path string) error {
	return d.execute(operationRemove, path, func() error { return removeUnlessMounted(path) })
}

// isLocalFileSystem reports whether path is on a file system that is known to raise a
// fanotify event for every access, and to keep its inode numbers. Network, FUSE and overlay
// file systems need not.
func isLocalFileSystem(path string) bool {
	localTypes := []uint32{unix.EXT4_SUPER_MAGIC, unix.XFS_SUPER_MAGIC, unix.BTRFS_SUPER_MAGIC, unix.TMPFS_MAGIC}
	return slices.Contains(localTypes, getFileSystemType(path))
}

// getFileSystemType returns the magic number of path's file system, or 0 if it is unknown.
func getFileSystemType(path string) uint32 {
	return (&volume.Volume{Directory: path}).ReadStatus().Type
}

func retryInterrupted(call func() error) error {
	for {
		if err := call(); !errors.Is(err, unix.EINTR) {
			return err
		}
	}
}
