package storage

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
)

// acquireWritable returns a writable handle of the file, which it creates or resizes
// as necessary.
func (r *Release) acquireWritable(file int) (*handle, error) {
	path := r.getFilePath(file)
	r.files[file].openMutex.Lock()
	defer r.files[file].openMutex.Unlock()
	if h := r.store.handles.getCached(path); h != nil {
		if h.isWritable {
			return h, nil
		}
		h.release()
	}
	opened, err := r.openFile(path)
	if err != nil {
		return nil, err
	}
	r.mutex.Lock()
	r.markEntryDirtyLocked(file)
	r.mutex.Unlock()
	if size, storedSize := r.getFileSize(file), getStoredSize(path); storedSize != size {
		if err := r.store.disk.allocate(opened, size); err != nil {
			// A failed fallocate keeps the blocks that it got, and would leave the disk full.
			return nil, errors.Join(err, opened.Truncate(storedSize), opened.Close())
		}
	}
	h, err := newHandle(opened, true)
	if err != nil {
		return nil, err
	}
	r.store.handles.insert(path, h)
	return h, nil
}

// openFile opens path for writing, whatever is there now.
func (r *Release) openFile(path string) (*os.File, error) {
	disk := r.store.disk
	status, err := statFile(path)
	switch {
	case err != nil:
		if err := r.makeParentDirectories(path); err != nil {
			return nil, err
		}
	case status.mode.IsRegular():
		file, err := r.openExistingFile(path, status.mode)
		if !errors.Is(err, syscall.ETXTBSY) {
			return file, err
		}
		fallthrough // A running executable can only be replaced.
	default:
		if err := disk.removeAll(path); err != nil {
			return nil, err
		}
	}
	return disk.openWritable(path)
}

// openExistingFile leaves a sealed file read-only: permissions apply only to the open.
func (r *Release) openExistingFile(path string, mode fs.FileMode) (*os.File, error) {
	disk := r.store.disk
	file, err := disk.openWritable(path)
	if !errors.Is(err, syscall.EACCES) {
		return file, err
	}
	if err := disk.chmod(path, mode|privateFileMode); err != nil {
		return nil, err
	}
	if file, err = disk.openWritable(path); err != nil {
		return nil, errors.Join(err, disk.chmod(path, mode))
	}
	if err := disk.chmod(path, mode); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

// makeParentDirectories creates the directories above a file of the release, and
// removes any other kind of entry that has the name of one.
func (r *Release) makeParentDirectories(path string) error {
	if path == r.directory {
		return nil
	}
	parent := filepath.Dir(path)
	status, err := statFile(parent)
	switch {
	case err != nil:
		err = r.makeParentDirectories(parent)
	case status.mode.IsDir():
		return nil
	default:
		err = r.store.disk.removeAll(parent)
	}
	if err != nil {
		return err
	}
	return r.store.disk.makeDirectories(parent, publicDirectoryMode)
}
