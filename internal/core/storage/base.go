package storage

import (
	"fmt"
	"slices"

	"rackswarm/internal/format/manifest"
)

// Base reads a complete local release, open or not, as the base of a delta. It holds no
// resource and does not protect the release: after a deletion, its reads fail.
type Base struct {
	store  *Store
	layout *layout
}

// OpenBase returns an error unless every piece of the release is durable.
func (s *Store) OpenBase(digest manifest.Digest) (*Base, error) {
	l, err := s.loadLayout(digest)
	if err == nil && !slices.Contains(s.GetInventory().CompleteReleases, digest) {
		err = ErrPieceNotHeld
	}
	if err != nil {
		return nil, fmt.Errorf("open base release %s: %w", digest, err)
	}
	return &Base{store: s, layout: l}, nil
}

// GetManifest returns the manifest of the release.
func (b *Base) GetManifest() *manifest.Manifest { return b.layout.manifest }

// ReadRange fills data with unverified bytes of the file with the given index. It adds
// nothing to the page cache, and so has no readahead.
func (b *Base) ReadRange(file int, offset int64, data []byte) error {
	return b.store.handles.readFile(b.layout.getFilePath(file), data, offset)
}

// ReadPiece is Release.ReadPiece. If the release is open, it learns of any damage.
func (b *Base) ReadPiece(index int, buffer []byte) (manifest.VerifiedPiece, error) {
	if r := b.store.getOpenRelease(b.layout.digest); r != nil {
		return r.ReadPiece(index, buffer)
	}
	first := int(b.layout.pieceStarts[index])
	data := resizeBuffer(&buffer, b.layout.getExtentSize(first))
	if err := b.ReadRange(b.layout.getExtentFile(first), b.layout.extents[first].offset, data); err != nil {
		return manifest.VerifiedPiece{}, fmt.Errorf("read piece %d: %w", index, err)
	}
	return b.layout.manifest.VerifyPiece(index, data)
}
