package delta

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"rackswarm/internal/format/manifest"
)

// maxStoredMapCount exceeds the releases that a node shares at once.
const maxStoredMapCount = 64

// mapStore is a cache of the most recently used delta maps, in files named by their digests.
// It syncs nothing, because a reader checks the digest and the swarm has other copies.
type mapStore struct{ directory string }

func newMapStore(stateDirectory string) mapStore {
	return mapStore{filepath.Join(stateDirectory, "delta-maps")}
}

// loadMap returns nil unless the map is stored intact.
func (s mapStore) loadMap(digest manifest.Digest) []byte {
	encoded, err := os.ReadFile(filepath.Join(s.directory, digest.String()))
	if err != nil || manifest.ComputeDigest(encoded) != digest {
		return nil
	}
	return encoded
}

// saveMap stores encoded or marks it as used, and removes the oldest maps beyond maxStoredMapCount.
func (s mapStore) saveMap(encoded []byte) error {
	if err := os.MkdirAll(s.directory, 0o700); err != nil {
		return err
	}
	// Without O_TRUNC, a concurrent reader of an intact file still finds it intact.
	file, err := os.OpenFile(filepath.Join(s.directory, manifest.ComputeDigest(encoded).String()), os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(encoded)
	return errors.Join(err, file.Truncate(int64(len(encoded))), file.Close(), s.removeOldest())
}

func (s mapStore) removeOldest() error {
	entries, err := os.ReadDir(s.directory)
	var files []fs.FileInfo
	for _, entry := range entries {
		if info, err := entry.Info(); err == nil {
			files = append(files, info)
		}
	}
	slices.SortFunc(files, func(a, b fs.FileInfo) int { return b.ModTime().Compare(a.ModTime()) })
	for _, file := range files[min(len(files), maxStoredMapCount):] {
		err = errors.Join(err, os.RemoveAll(filepath.Join(s.directory, file.Name())))
	}
	return err
}
