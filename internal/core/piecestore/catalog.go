package piecestore

import (
	"bytes"
	"encoding/hex"
	"errors"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"rackswarm/internal/format/manifest"
)

// This file keeps the stored manifests. Each has a view of its own, which protects its pieces.

const (
	manifestExtension     = ".document"
	temporaryManifestName = "next-document"
	// spareSuffix follows the name of a manifest whose own file can be neither read nor replaced.
	spareSuffix = "-spare"
)

func (s *Store) getManifestPath(digest manifest.Digest) string {
	return filepath.Join(s.directory, digest.String()+manifestExtension)
}

// SaveManifest makes the view's content a stored release, which is not deleted while the view is open.
// It returns the digest of release once that is durable. If the disk is full, the error satisfies durable.IsOutOfSpace.
func (v *View) SaveManifest(release *manifest.Manifest) (manifest.Digest, error) {
	digest, size := release.MeasureEncoding()
	v.store.mutex.Lock()
	v.manifestDigest = digest
	v.store.mutex.Unlock()
	return digest, v.writeWithEviction(int64(size), int64(size), func() error { return v.store.addRelease(digest, release) })
}

func (s *Store) addRelease(digest manifest.Digest, release *manifest.Manifest) error {
	s.catalogMutex.Lock()
	defer s.catalogMutex.Unlock()
	// A file that is not in the catalog may be one whose sync has failed.
	if s.FindRelease(digest) == nil || s.loadRelease(digest) != nil {
		if err := s.writeManifest(digest, release); err != nil {
			return describeWriteError(err)
		}
	}
	s.registerRelease(digest, release)
	return nil
}

// writeManifest requires catalogMutex.
func (s *Store) writeManifest(digest manifest.Digest, release *manifest.Manifest) error {
	temporaryPath := filepath.Join(s.directory, temporaryManifestName)
	err := writeEncoding(temporaryPath, release)
	if err == nil {
		err = s.syncPath(temporaryPath)
	}
	if err == nil {
		path := s.getManifestPath(digest)
		if err = os.Rename(temporaryPath, path); isCorruptMetadata(err) {
			err = os.Rename(temporaryPath, path+spareSuffix)
		}
	}
	if err != nil {
		return errors.Join(err, removeFile(temporaryPath))
	}
	return s.syncPath(s.directory)
}

func writeEncoding(path string, release *manifest.Manifest) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, fileMode)
	if err != nil {
		return err
	}
	for chunk := range release.IterateEncoding(nil) {
		if _, err = file.Write(chunk); err != nil {
			break
		}
	}
	return errors.Join(err, file.Close())
}

// loadRelease checks a stored manifest, and adds it to the catalog if that lacks it. It requires catalogMutex.
func (s *Store) loadRelease(digest manifest.Digest) error {
	isParsed := s.FindRelease(digest) == nil
	release, err := readManifest(s.getManifestPath(digest), digest, isParsed)
	if err != nil && !errors.Is(err, manifest.ErrHashMismatch) {
		if spare, spareErr := readManifest(s.getManifestPath(digest)+spareSuffix, digest, isParsed); !errors.Is(spareErr, fs.ErrNotExist) {
			release, err = spare, spareErr
		}
	}
	if err = errors.Join(err, s.options.injectReadError()); err == nil && isParsed {
		s.registerRelease(digest, release)
	}
	return err
}

// readManifest only checks the digest of the file at path, and returns no manifest, unless isParsed is set.
func readManifest(path string, digest manifest.Digest, isParsed bool) (*manifest.Manifest, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	if !isParsed {
		return nil, digest.VerifyStream(file)
	}
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	return manifest.ParseVerified(file, int(info.Size()), digest)
}

// registerRelease requires catalogMutex.
func (s *Store) registerRelease(digest manifest.Digest, release *manifest.Manifest) {
	if s.FindRelease(digest) != nil {
		return
	}
	view := s.newStoredView(digest, release)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.releases[digest] = view
}

// loadReleases adds the stored manifests to the catalog.
func (s *Store) loadReleases() error {
	entries, err := os.ReadDir(s.directory)
	for _, found := range entries {
		name, isManifest := strings.CutSuffix(strings.TrimSuffix(found.Name(), spareSuffix), manifestExtension)
		if decoded, err := hex.DecodeString(name); isManifest && err == nil && len(decoded) == len(manifest.Digest{}) {
			s.releases[manifest.Digest(decoded)] = nil
		}
	}
	_ = s.checkManifests() // Run repeats it, and reports the error.
	return err
}

// checkManifests loads the manifests that were unreadable. It also checks one other, and replaces
// it from memory if it is damaged, so that an idle origin checks each at little cost.
func (s *Store) checkManifests() (err error) {
	s.catalogMutex.Lock()
	defer s.catalogMutex.Unlock()
	s.manifestCheckCount++
	digests := s.listReleases()
	for index, digest := range digests {
		view := s.FindRelease(digest)
		if view != nil && index*manifestCheckPeriod != s.manifestCheckCount%(len(digests)*manifestCheckPeriod) {
			continue
		}
		switch readErr := s.loadRelease(digest); {
		case readErr == nil:
		case view != nil:
			s.options.Logger.Warn("stored manifest is damaged", "error", readErr)
			err = errors.Join(err, s.writeManifest(digest, view.GetLayout()))
		case isLost(readErr) || isCorruptMetadata(readErr):
			s.options.Logger.Warn("stored manifest is damaged; its pieces stay as cache", "error", readErr)
			err = errors.Join(err, s.removeManifest(digest))
		default:
			err = errors.Join(err, readErr)
		}
	}
	return err
}

// removeManifest requires catalogMutex.
func (s *Store) removeManifest(digest manifest.Digest) error {
	for _, suffix := range []string{"", spareSuffix} {
		if err := removeFile(s.getManifestPath(digest) + suffix); err != nil && !isCorruptMetadata(err) {
			return err
		}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.releases, digest)
	return nil
}

func (s *Store) listReleases() []manifest.Digest {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.SortedFunc(maps.Keys(s.releases), func(a, b manifest.Digest) int { return bytes.Compare(a[:], b[:]) })
}

// hasUnreadableManifestLocked reports whether pieces of no view may belong to a stored release.
func (s *Store) hasUnreadableManifestLocked() bool {
	for _, view := range s.releases {
		if view == nil {
			return true
		}
	}
	return false
}

// FindRelease returns the stored release with the given manifest digest, or nil. Pieces of it
// may be missing. The caller does not close the view, whose reads fail after a deletion.
func (s *Store) FindRelease(digest manifest.Digest) *View {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.releases[digest]
}

// LoadManifest returns the encoded manifest of a stored release, or nil. It never waits for the disk.
func (s *Store) LoadManifest(digest manifest.Digest) []byte {
	if view := s.FindRelease(digest); view != nil {
		return view.GetLayout().Marshal()
	}
	return nil
}

// ListReleases returns the manifest digests of the stored releases, complete or not. It never fails.
func (s *Store) ListReleases() ([]manifest.Digest, error) { return s.listReleases(), nil }

// ListCompleteReleases returns, in ascending order, the stored releases of which every piece is durable.
func (s *Store) ListCompleteReleases() []manifest.Digest {
	return slices.DeleteFunc(s.listReleases(), func(digest manifest.Digest) bool {
		view := s.FindRelease(digest)
		return view == nil || !view.GetProgress().IsDurable()
	})
}
