package piecestore

import (
	"context"
	"encoding/hex"
	"errors"
	"os"
	"strings"

	"rackswarm/internal/format/manifest"
)

// OpenDraft is superseded by OpenView.
func (s *Store) OpenDraft(layout *manifest.Manifest, onChange func()) *View {
	return s.OpenView(manifest.Digest{1}, layout, onChange)
}

// OpenRelease is superseded by OpenManifestView.
func (s *Store) OpenRelease(m *manifest.Manifest, onChange func()) *View {
	s.mutex.Lock()
	releases := s.releases
	s.releases = map[manifest.Digest]*View{}
	s.mutex.Unlock()
	for _, view := range releases {
		if view != nil {
			view.Close()
		}
	}
	return s.OpenManifestView(manifest.Digest{1}, m, onChange)
}

// SaveDocument is superseded by View.SaveManifest.
func (s *Store) SaveDocument(encoded []byte) error {
	s.catalogMutex.Lock()
	defer s.catalogMutex.Unlock()
	return describeWriteError(s.writeManifest(encoded))
}

// LoadDocument is superseded by LoadManifest.
func (s *Store) LoadDocument(digest manifest.Digest) ([]byte, error) { return s.readManifest(digest) }

// RemoveDocument is superseded by Collect.
func (s *Store) RemoveDocument(digest manifest.Digest) error { return s.removeManifest(digest) }

// ListDocuments is superseded by Collect.
func (s *Store) ListDocuments() (digests []manifest.Digest, err error) {
	entries, err := os.ReadDir(s.directory)
	for _, found := range entries {
		name, isDocument := strings.CutSuffix(found.Name(), manifestExtension)
		if decoded, err := hex.DecodeString(name); isDocument && err == nil && len(decoded) == len(manifest.Digest{}) {
			digests = append(digests, manifest.Digest(decoded))
		}
	}
	return digests, err
}

// GetFreeBytes is superseded by MeasureSpace.
func (s *Store) GetFreeBytes() (int64, error) { return s.volume.ReadStatus().GetAvailable().Bytes, nil }

// ReclaimSpace is superseded by the evictions of View.WritePiece.
func (s *Store) ReclaimSpace() error {
	return errors.Join(s.Sync(), s.reclaimSpace(context.Background()))
}

// Delete is superseded by Collect.
func (v *View) Delete() {
	entries := v.entries
	v.Close()
	v.store.mutex.Lock()
	defer v.store.mutex.Unlock()
	for _, piece := range entries {
		if len(piece.references) == 0 && piece.state != stateAbsent {
			v.store.removePiece(piece)
		}
	}
}

// MeasureViews returns the sizes of the distinct pieces of views that are stored, and of those that are absent.
func (s *Store) MeasureViews(views ...*View) (storedBytes, missingBytes int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	isCounted := map[*entry]bool{}
	for _, view := range views {
		for index, measured := range view.entries {
			if isCounted[measured] {
				continue
			}
			isCounted[measured] = true
			if size := int64(view.layout.Pieces[index].Size); measured.state == stateAbsent {
				missingBytes += size
			} else {
				storedBytes += size
			}
		}
	}
	return storedBytes, missingBytes
}

// RemoveUnreferenced removes every piece that no view refers to.
func (s *Store) RemoveUnreferenced() (removedCount int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, candidate := range s.entries {
		if len(candidate.references) == 0 {
			s.removePiece(candidate)
			removedCount++
		}
	}
	return removedCount
}
