package storage

import (
	"fmt"
	"slices"

	"rackswarm/internal/format/manifest"
)

// ReadPiece reads a piece into buffer, which it replaces if the capacity is too small,
// and hashes it. A damaged copy is withdrawn; if no other local copy is intact, the
// error matches ErrPieceNotHeld and TakeLostPieces follows.
func (r *Release) ReadPiece(index int, buffer []byte) (manifest.VerifiedPiece, error) {
	if index < 0 || index >= len(r.manifest.Pieces) {
		return manifest.VerifiedPiece{}, fmt.Errorf("read piece %d: the release has %d pieces", index, len(r.manifest.Pieces))
	}
	for r.ctx.Err() == nil {
		r.mutex.Lock()
		location := r.locatePieceLocked(index)
		r.mutex.Unlock()
		if location.layout == nil {
			return manifest.VerifiedPiece{}, fmt.Errorf("read piece %d: %w", index, ErrPieceNotHeld)
		}
		data, err := r.store.readBytes(location.layout, location.index, buffer)
		if err == nil {
			var piece manifest.VerifiedPiece
			if piece, err = r.manifest.VerifyPiece(index, data); err == nil {
				return piece, nil
			}
		}
		switch {
		case isTransientReadError(err):
			return manifest.VerifiedPiece{}, fmt.Errorf("read piece %d: %w", index, err)
		case location.layout == r.layout:
			r.reportDamagedExtent(location.index, err)
		default:
			r.withdrawSource(index, location, err)
		}
	}
	return manifest.VerifiedPiece{}, ErrClosed
}

// checkExtent returns nil if the bytes stored at an extent match the manifest.
func (s *Store) checkExtent(l *layout, index int, buffer []byte) error {
	data, err := s.readBytes(l, index, buffer)
	if err == nil {
		_, err = l.manifest.VerifyPiece(int(l.extents[index].piece), data)
	}
	return err
}

// readBytes returns the unverified bytes of an extent.
func (s *Store) readBytes(l *layout, index int, buffer []byte) ([]byte, error) {
	h, err := s.handles.acquire(l.getFilePath(int(l.extents[index].file)))
	if err != nil {
		return nil, err
	}
	defer h.release()
	return s.readBytesFrom(h, l, index, buffer)
}

func (s *Store) readBytesFrom(h *handle, l *layout, index int, buffer []byte) ([]byte, error) {
	size := int(l.getExtentSize(index))
	data := slices.Grow(buffer[:0], size)[:size]
	if err := s.pages.readAt(h, data, l.extents[index].offset); err != nil {
		return nil, fmt.Errorf("read %d bytes at offset %d: %w", size, l.extents[index].offset, err)
	}
	return data, nil
}
