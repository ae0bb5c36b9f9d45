package delta

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"rackswarm/internal/format/manifest"
)

// maxStoredMapCount exceeds the maps that a node shares at once.
const maxStoredMapCount = 256

// fileCache holds the most recently saved files, named by digests. It syncs
// nothing, because readers check the content and can obtain it again.
type fileCache struct {
	directory    string
	maxFileCount int
}

func newMapStore(stateDirectory string) fileCache {
	return fileCache{filepath.Join(stateDirectory, "delta-maps"), maxStoredMapCount}
}

func (c fileCache) getPath(digest manifest.Digest) string {
	return filepath.Join(c.directory, digest.String())
}

// loadFile returns as much of the file as is readable.
func (c fileCache) loadFile(digest manifest.Digest) []byte {
	encoded, _ := os.ReadFile(c.getPath(digest))
	return encoded
}

// saveFile stores encoded or marks it as used, and removes the oldest files beyond maxFileCount.
func (c fileCache) saveFile(digest manifest.Digest, encoded []byte) error {
	if err := os.MkdirAll(c.directory, 0o700); err != nil {
		return err
	}
	// Without O_TRUNC, a concurrent reader of an intact file still finds it intact.
	file, err := os.OpenFile(c.getPath(digest), os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(encoded)
	return errors.Join(err, file.Truncate(int64(len(encoded))), file.Close(), c.removeOldest())
}

func (c fileCache) removeOldest() error {
	entries, err := os.ReadDir(c.directory)
	var files []fs.FileInfo
	for _, entry := range entries {
		if info, err := entry.Info(); err == nil {
			files = append(files, info)
		}
	}
	slices.SortFunc(files, func(a, b fs.FileInfo) int { return b.ModTime().Compare(a.ModTime()) })
	for _, file := range files[min(len(files), c.maxFileCount):] {
		err = errors.Join(err, os.RemoveAll(filepath.Join(c.directory, file.Name())))
	}
	return err
}
