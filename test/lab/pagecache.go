package lab

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// dropCachedFiles removes the files of release and of every node from the page cache.
func (r *run) dropCachedFiles(release *Release) error {
	err := dropCachedTree(release.Directory)
	for _, node := range r.bed.Nodes {
		err = errors.Join(err, dropCachedTree(node.BackingDirectory))
	}
	return err
}

func dropCachedTree(directory string) error {
	return filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			err = dropCachedFile(path)
		}
		if errors.Is(err, fs.ErrNotExist) { // A node may be deleting files meanwhile.
			return nil
		}
		return err
	})
}

func dropCachedFile(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	// Dirty pages would stay.
	return errors.Join(file.Sync(), unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED))
}
