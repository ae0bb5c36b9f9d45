package storage

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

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
		file, err = os.OpenFile(path, os.O_RDWR|os.O_CREATE|safeOpenFlags, privateFileMode)
		return err
	})
	return file, err
}

// allocate sets the size of file, and reserves its blocks where the file system can.
// On tmpfs a reservation zeroes every page, which would delay the first write by
// seconds; see journal/preallocation.md.
func (d disk) allocate(file *os.File, size int64) error {
	return d.execute(operationAllocate, file.Name(), func() error {
		if size > 0 && getFileSystemType(file.Name()) != unix.TMPFS_MAGIC {
			err := retryInterrupted(func() error { return unix.Fallocate(int(file.Fd()), 0, 0, size) })
			if err != nil && !errors.Is(err, errors.ErrUnsupported) {
				return &fs.PathError{Op: "fallocate", Path: file.Name(), Err: err}
			}
		}
		return file.Truncate(size)
	})
}

func (d disk) writeAt(file *os.File, data []byte, offset int64) error {
	return d.execute(operationWrite, file.Name(), func() error {
		_, err := file.WriteAt(data, offset)
		return err
	})
}

// overwriteFile replaces the content of path in place, without syncing. A crash may
// tear the file, so its reader must validate it.
func (d disk) overwriteFile(path string, data []byte) error {
	file, err := d.openWritable(path)
	if err != nil {
		return err
	}
	if err = d.writeAt(file, data, 0); err == nil {
		err = file.Truncate(int64(len(data)))
	}
	return errors.Join(err, file.Close())
}

func (d disk) sync(file *os.File) error {
	return d.execute(operationSync, file.Name(), file.Sync)
}

// syncPath syncs the file or directory at path.
func (d disk) syncPath(path string) error {
	file, err := os.OpenFile(path, os.O_RDONLY|safeOpenFlags, 0)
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

// clone creates path as a reflink of source. It leaves no file behind on failure.
func (d disk) clone(source *handle, path string, mode fs.FileMode) error {
	return d.execute(operationClone, path, func() error {
		file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, privateFileMode)
		if err != nil {
			return err
		}
		if err = unix.IoctlFileClone(int(file.Fd()), int(source.file.Fd())); err == nil {
			// With the source's mtime, a write shows even within this timestamp tick.
			err = errors.Join(os.Chtimes(path, time.Time{}, time.Unix(0, source.opened.mtime)), file.Chmod(mode))
		}
		if err = errors.Join(err, file.Close()); err != nil {
			return errors.Join(err, os.Remove(path))
		}
		return nil
	})
}

// replaceSymlink points path at target by one atomic rename, without syncing.
func (d disk) replaceSymlink(target, path string) error {
	temporaryPath := path + ".next"
	if err := d.removeAll(temporaryPath); err != nil {
		return err
	}
	err := d.execute(operationCreate, temporaryPath, func() error { return os.Symlink(target, temporaryPath) })
	if err != nil {
		return err
	}
	return d.execute(operationRename, path, func() error { return os.Rename(temporaryPath, path) })
}

func (d disk) removeAll(path string) error {
	return d.execute(operationRemove, path, func() error { return os.RemoveAll(path) })
}

// isLocalFileSystem reports whether path is on a file system that is known to raise a
// fanotify event for every access. Network, FUSE and overlay file systems need not.
func isLocalFileSystem(path string) bool {
	localTypes := []uint32{unix.EXT4_SUPER_MAGIC, unix.XFS_SUPER_MAGIC, unix.BTRFS_SUPER_MAGIC, unix.TMPFS_MAGIC}
	return slices.Contains(localTypes, getFileSystemType(path))
}

// getFileSystemType returns the magic number of path's file system, or 0 if it is unknown.
func getFileSystemType(path string) uint32 {
	var fileSystem unix.Statfs_t
	if unix.Statfs(path, &fileSystem) != nil {
		return 0
	}
	return uint32(fileSystem.Type)
}

func retryInterrupted(call func() error) error {
	for {
		if err := call(); !errors.Is(err, unix.EINTR) {
			return err
		}
	}
}
