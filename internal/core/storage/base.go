package storage

import (
	"fmt"

	"github.com/bits-and-blooms/bitset"

	"rackswarm/internal/format/manifest"
)

// Base reads a local release, open or not, as the base of a delta. It holds no
// resource and does not protect the release: after a deletion, its reads fail.
type Base struct {
	store   *Store
	layout  *layout
	durable *bitset.BitSet
}

// OpenBase returns an error unless a piece of the release is durable. A read outside
// GetHeldPieces fails or returns arbitrary bytes.
func (s *Store) OpenBase(digest manifest.Digest) (*Base, error) {
	base := &Base{store: s}
	var err error
	if r := s.getOpenRelease(digest); r != nil {
		r.mutex.Lock()
		base.layout, base.durable = r.layout, r.durable.Clone()
		r.mutex.Unlock()
	} else if base.layout, err = s.loadLayout(digest); err == nil {
		base.durable, err = s.loadIndex(base.layout)
	}
	if err == nil && (base.layout.draft != nil || base.durable.None()) {
		err = ErrPieceNotHeld
	}
	if err != nil {
		return nil, fmt.Errorf("open base release %s: %w", digest, err)
	}
	return base, nil
}

// GetManifest returns the manifest of the release.
func (b *Base) GetManifest() *manifest.Manifest { return b.layout.manifest }

// GetHeldPieces returns the pieces that were durable at OpenBase.
func (b *Base) GetHeldPieces() *bitset.BitSet { return b.durable }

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
