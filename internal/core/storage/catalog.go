package storage

import (
	"encoding/hex"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"rackswarm/internal/format/manifest"
)

// saveManifest stores an encoded manifest under its digest. It becomes durable with
// the first commit of the release.
func (s *Store) saveManifest(encoded []byte) error {
	digest := manifest.ComputeDigest(encoded)
	if _, err := s.LoadManifest(digest); err == nil {
		return nil
	}
	if err := s.disk.overwriteFile(s.getManifestPath(digest), encoded); err != nil {
		return fmt.Errorf("save manifest %s: %w", digest, newDiskError(err))
	}
	return nil
}

// LoadManifest returns the encoded manifest with the given digest. The error matches
// fs.ErrNotExist if the manifest is absent or damaged.
func (s *Store) LoadManifest(digest manifest.Digest) ([]byte, error) {
	return loadManifest(s.directory, digest)
}

func loadManifest(directory string, digest manifest.Digest) ([]byte, error) {
	encoded, err := os.ReadFile(filepath.Join(directory, manifestsName, digest.String()))
	if err != nil {
		return nil, fmt.Errorf("load manifest: %w", err)
	}
	if manifest.ComputeDigest(encoded) != digest {
		return nil, fmt.Errorf("load manifest %s: stored bytes do not match the digest, so an intact %w", digest, fs.ErrNotExist)
	}
	return encoded, nil
}

// ListReleases returns the digest of every release on disk, complete or not.
func (s *Store) ListReleases() ([]manifest.Digest, error) {
	return s.listDigests(releasesName)
}

func (s *Store) listDigests(directoryName string) ([]manifest.Digest, error) {
	entries, err := os.ReadDir(s.getPath(directoryName))
	if err != nil {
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
