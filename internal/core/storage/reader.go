package storage

import (
	"cmp"
	"errors"
	"fmt"
	"syscall"

	"github.com/bits-and-blooms/bitset"

	"rackswarm/internal/format/manifest"
)

// Reader reads a local release, open or not, as the base of a delta. It holds no
// resource and does not protect the release: after a deletion, its reads fail.
type Reader struct {
	store          *Store
	layout         *layout
	durable        *bitset.BitSet // extents
	distinctPieces []int32        // nil unless the piece indexes differ from those of layout
}

// OpenReader opens the release with the given ID or manifest digest. It returns an error unless a
// piece of the release is durable. A read outside GetHeldPieces fails or returns arbitrary bytes.
func (s *Store) OpenReader(digest manifest.Digest) (*Reader, error) {
	reader, id := &Reader{store: s}, digest
	for candidate, state := range s.listReleaseStates() {
		if state.manifestDigest == digest {
			if id = candidate; state.isComplete {
				break
			}
		}
	}
	var err error
	if r := s.getOpenRelease(id); r != nil {
		r.mutex.Lock()
		reader.layout, reader.durable = cmp.Or(r.committed.Load(), r.layout), r.durable.Clone()
		r.mutex.Unlock()
	} else if reader.layout, err = s.loadLayout(id); err == nil {
		if reader.durable, err = s.loadIndex(reader.layout); err != nil && s.getClosedState(id).isComplete {
			reader.durable, err = reader.layout.newExtentSet().SetAll(), nil
		}
	}
	if err == nil && (reader.layout.draft != nil || reader.durable.None()) {
		err = ErrPieceNotHeld
	}
	if err != nil {
		return nil, fmt.Errorf("open base release %s: %w", digest, err)
	}
	return reader, nil
}

// DeduplicatePieces returns a reader whose GetHeldPieces and ReadPiece have the piece indexes of the encoded manifest.
func (reader *Reader) DeduplicatePieces() *Reader {
	return &Reader{reader.store, reader.layout, reader.durable, reader.layout.manifest.ListDistinctPieces()}
}

// getLayoutPiece returns the index in GetManifest of the piece at index.
func (reader *Reader) getLayoutPiece(index int) int {
	if reader.distinctPieces == nil {
		return index
	}
	return int(reader.distinctPieces[index])
}

// GetManifest returns the manifest of the release, which may have the piece indexes of its draft.
func (reader *Reader) GetManifest() *manifest.Manifest { return reader.layout.manifest }

// GetHeldPieces returns the pieces whose first extents were durable at OpenReader.
func (reader *Reader) GetHeldPieces() *bitset.BitSet {
	pieceCount := cmp.Or(len(reader.distinctPieces), len(reader.layout.manifest.Pieces))
	held := bitset.New(uint(pieceCount))
	for piece := range pieceCount {
		held.SetTo(uint(piece), reader.durable.Test(uint(reader.layout.getFirstExtent(reader.getLayoutPiece(piece)))))
	}
	return held
}

// ReadRange fills data with unverified bytes of the file with the given index. It adds
// nothing to the page cache, and so has no readahead.
func (reader *Reader) ReadRange(file int, offset int64, data []byte) error {
	return reader.store.handles.readFile(reader.layout.getFilePath(file), data, offset)
}

// ReadPiece is Release.ReadPiece, except that the result may have the index of another numbering.
// If the release is open, it learns of any damage.
func (reader *Reader) ReadPiece(index int, buffer []byte) (manifest.VerifiedPiece, error) {
	index = reader.getLayoutPiece(index)
	first := reader.layout.getFirstExtent(index)
	if r := reader.store.getOpenRelease(reader.layout.id); r != nil {
		if piece, err := r.readExtent(first, reader.layout.getExtentHash(first), buffer); !errors.Is(err, ErrClosed) {
			return piece, err
		}
	}
	data := resizeBuffer(&buffer, reader.layout.getExtentSize(first))
	var piece manifest.VerifiedPiece
	err := reader.ReadRange(reader.layout.getExtentFile(first), reader.layout.getExtentOffset(first), data)
	if err == nil {
		piece, err = reader.layout.manifest.VerifyPiece(index, data)
	}
	if errors.Is(err, manifest.ErrHashMismatch) || errors.Is(err, syscall.EIO) {
		reader.store.recheckPiece(reader.layout.getExtentHash(first), nil) // An open release may share the blocks or the inode.
	}
	if err != nil {
		return piece, fmt.Errorf("read piece %d: %w", index, err)
	}
	return piece, nil
}
