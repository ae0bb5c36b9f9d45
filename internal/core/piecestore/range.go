package piecestore

import (
	"fmt"
	"io"

	"github.com/bits-and-blooms/bitset"
)

// ReadRange fills data with unverified bytes of the file at fileIndex, and reads no others.
func (v *View) ReadRange(fileIndex int, offset int64, data []byte) error {
	pieces := v.layout.Files[fileIndex].Pieces
	if offset < 0 || offset > v.layout.Files[fileIndex].Size-int64(len(data)) {
		return io.ErrUnexpectedEOF
	}
	for len(data) > 0 {
		position, start := v.getOffsets().FindPosition(fileIndex, offset)
		_, where, err := v.findPiece(int(pieces[position]))
		size := min(int64(len(data)), start+int64(v.getPieceSize(int(pieces[position])))-offset)
		if err == nil && where.pack == nil {
			err = ErrPieceNotHeld
		} else if err == nil {
			err = readFileAt(where.pack.path, data[:size], where.offset+int64(recordHeaderSize)+offset-start)
		}
		if err != nil {
			return fmt.Errorf("read piece %d: %w", pieces[position], err)
		}
		data, offset = data[size:], offset+size
	}
	return nil
}

// GetHeldPieces returns the pieces that are readable.
func (v *View) GetHeldPieces() *bitset.BitSet {
	v.store.mutex.RLock()
	defer v.store.mutex.RUnlock()
	held := bitset.New(uint(v.pieceCount))
	held.InPlaceUnion(&v.held)
	return held
}
