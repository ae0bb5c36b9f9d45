package piecestore

import (
	"fmt"
	"io"
	"slices"

	"github.com/bits-and-blooms/bitset"
)

// listPieceStarts returns, for each file, the offset of each piece and then the file's size.
func (v *View) listPieceStarts() [][]int64 {
	starts := make([][]int64, len(v.layout.Files))
	for fileIndex, file := range v.layout.Files {
		starts[fileIndex] = make([]int64, len(file.Pieces)+1)
		for position, index := range file.Pieces {
			starts[fileIndex][position+1] = starts[fileIndex][position] + int64(v.getPieceSize(int(index)))
		}
	}
	return starts
}

// ReadRange fills data with unverified bytes of the file at fileIndex, and reads no others.
func (v *View) ReadRange(fileIndex int, offset int64, data []byte) error {
	pieces, starts := v.layout.Files[fileIndex].Pieces, v.getPieceStarts()[fileIndex]
	if offset < 0 || offset > starts[len(pieces)]-int64(len(data)) {
		return io.ErrUnexpectedEOF
	}
	next, _ := slices.BinarySearch(starts, offset+1)
	for position := next - 1; len(data) > 0; position++ {
		_, where, err := v.findPiece(int(pieces[position]))
		size := min(int64(len(data)), starts[position+1]-offset)
		if err == nil && where.pack == nil {
			err = ErrPieceNotHeld
		} else if err == nil {
			err = readFileAt(where.pack.path, data[:size], where.offset+int64(recordHeaderSize)+offset-starts[position])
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
	v.store.mutex.Lock()
	defer v.store.mutex.Unlock()
	held := bitset.New(uint(v.pieceCount))
	for index := range v.entryIDs {
		held.SetTo(uint(index), v.getEntry(index).state != stateAbsent)
	}
	return held
}
