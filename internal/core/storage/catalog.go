package storage

import (
	"bytes"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"rackswarm/internal/format/manifest"
)

// directories locates the entries of a data directory. Its paths are absolute and free of
// symlinks: an operator may link a subdirectory to another disk.
type directories struct {
	directory                                               string
	releasesDirectory, manifestsDirectory, indexesDirectory string
}

func resolveDirectories(directory string) (d directories, err error) {
	d.directory = directory
	for name, path := range map[string]*string{releasesName: &d.releasesDirectory, manifestsName: &d.manifestsDirectory, indexesName: &d.indexesDirectory} {
		if *path, err = filepath.EvalSymlinks(filepath.Join(directory, name)); err != nil {
			return d, err
		}
	}
	return d, nil
}

// GetReleasePath returns the absolute path of the directory that holds a release's files.
func (d directories) GetReleasePath(id manifest.Digest) string {
	return filepath.Join(d.releasesDirectory, id.String())
}

func (d directories) getManifestPath(id manifest.Digest) string {
	return filepath.Join(d.manifestsDirectory, id.String())
}

func (d directories) getIndexPath(id manifest.Digest) string {
	return filepath.Join(d.indexesDirectory, id.String())
}

// getBindingPath returns the file that holds the manifest of a streamed release, after its digest.
func (d directories) getBindingPath(id manifest.Digest) string {
	return d.getManifestPath(id) + ".manifest"
}

func (d directories) getDocumentPath(l *layout) string {
	if l.wasStreamed() {
		return d.getBindingPath(l.id)
	}
	return d.getManifestPath(l.id)
}

// iterateDocument yields the content of the file at getDocumentPath. manifest.ChunkSize is a multiple of maxFolioSize.
func (l *layout) iterateDocument() iter.Seq[[]byte] {
	switch {
	case l.draft != nil:
		return slices.Values([][]byte{l.draft.Marshal()})
	case l.wasStreamed():
		return l.manifest.IterateEncoding(l.manifestDigest[:])
	}
	return l.manifest.IterateEncoding(nil)
}

// saveManifest durably stores the encoded manifest or draft of l.
func (s *Store) saveManifest(l *layout) error {
	path, chunks := s.getDocumentPath(l), l.iterateDocument()
	if !isOnDisk(path, chunks) {
		if err := s.disk.overwriteChunks(path, chunks); err != nil {
			return fmt.Errorf("save manifest: %w", newDiskError(err))
		}
	}
	// A file system that has turned read-only refuses the sync, and can still serve the release.
	if err := errors.Join(s.disk.syncPath(path), s.disk.syncPath(s.manifestsDirectory)); err != nil && !errors.Is(err, syscall.EROFS) {
		return fmt.Errorf("save manifest: %w", newDiskError(err))
	}
	return nil
}

// isOnDisk reports whether the file at path has the expected content, whatever is cached.
func isOnDisk(path string, expected iter.Seq[[]byte]) bool {
	h, err := openHandle(path)
	if err != nil {
		return false
	}
	defer h.release()
	var buffer []byte
	var offset int64
	for chunk := range expected {
		if actual := resizeBuffer(&buffer, int64(len(chunk))); h.readFromDisk(actual, offset) != nil || !bytes.Equal(actual, chunk) {
			return false
		}
		offset += int64(len(chunk))
	}
	return h.opened.size == offset
}

// LoadManifest returns the encoded manifest of the release with the given ID or, until it has
// one, its draft. The error matches fs.ErrNotExist if both are absent or damaged.
func (d directories) LoadManifest(id manifest.Digest) ([]byte, error) {
	encoded, err := loadBinding(d.getBindingPath(id))
	if encoded != nil {
		return encoded, nil
	}
	if err == nil || errors.Is(err, fs.ErrNotExist) {
		encoded, err = os.ReadFile(d.getManifestPath(id))
	}
	if err == nil && manifest.ComputeDigest(encoded) == id {
		return encoded, nil
	}
	if copied, _ := loadBinding(d.getManifestCopyPath(id)); copied != nil { // The first copy's error says more.
		return copied, nil
	}
	if err != nil {
		return nil, fmt.Errorf("load manifest: %w", err)
	}
	return nil, fmt.Errorf("load manifest %s: stored bytes do not match the digest, so an intact %w", id, fs.ErrNotExist)
}

// loadBinding returns the manifest that follows its digest in the file at path, or nil if they do not match.
func loadBinding(path string) ([]byte, error) {
	encoded, err := os.ReadFile(path)
	if len(encoded) >= hashSize && manifest.ComputeDigest(encoded[hashSize:]) == manifest.Digest(encoded) {
		return encoded[hashSize:], nil
	}
	return nil, err
}

// ListReleases returns the ID of every release on disk, complete or not.
func (d directories) ListReleases() ([]manifest.Digest, error) {
	return listDigests(d.releasesDirectory)
}

// listDigests returns the names in directory that are digests.
func listDigests(directory string) ([]manifest.Digest, error) {
	entries, err := os.ReadDir(directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	var digests []manifest.Digest
	for _, entry := range entries {
		if digest, isValid := parseDigest(entry.Name()); isValid {
			digests = append(digests, digest)
		}
	}
	return digests, nil
}

func parseDigest(name string) (manifest.Digest, bool) {
	decoded, err := hex.DecodeString(name)
	if err != nil || len(decoded) != len(manifest.Digest{}) {
		return manifest.Digest{}, false
	}
	return manifest.Digest(decoded), true
}
