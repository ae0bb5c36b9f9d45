package manifest

import "slices"

// offsetSampleInterval is the number of extents for which an OffsetTable stores one offset.
const offsetSampleInterval = 16

// OffsetTable converts between positions in File.Pieces and offsets in that file. It is immutable.
type OffsetTable struct {
	files        []File
	getPieceSize func(index int) int
	samples      [][]int64 // by file: the offsets at the positive multiples of offsetSampleInterval
}

// NewOffsetTable returns the table of files, whose piece indexes getPieceSize takes.
func NewOffsetTable(files []File, getPieceSize func(index int) int) *OffsetTable {
	t := &OffsetTable{files, getPieceSize, make([][]int64, len(files))}
	for fileIndex, file := range files {
		var offset int64
		for position, index := range file.Pieces {
			if position > 0 && position%offsetSampleInterval == 0 {
				t.samples[fileIndex] = append(t.samples[fileIndex], offset)
			}
			offset += int64(getPieceSize(int(index)))
		}
	}
	return t
}

// GetPieceSize returns the size in bytes of the piece at index.
func (m *Manifest) GetPieceSize(index int) int { return m.Pieces[index].Size }

// GetOffset returns where the piece at position starts in the file at fileIndex.
func (t *OffsetTable) GetOffset(fileIndex, position int) (offset int64) {
	if sampleCount := position / offsetSampleInterval; sampleCount > 0 {
		offset = t.samples[fileIndex][sampleCount-1]
	}
	for _, index := range t.files[fileIndex].Pieces[position-position%offsetSampleInterval : position] {
		offset += int64(t.getPieceSize(int(index)))
	}
	return offset
}

// FindPosition returns the position of the piece that contains offset, which is not negative, and where
// that piece starts. From the end of the file on, it returns the number of its pieces and its size.
func (t *OffsetTable) FindPosition(fileIndex int, offset int64) (position int, start int64) {
	sampleCount, isSample := slices.BinarySearch(t.samples[fileIndex], offset)
	if isSample {
		sampleCount++
	}
	position = sampleCount * offsetSampleInterval
	start = t.GetOffset(fileIndex, position)
	for _, index := range t.files[fileIndex].Pieces[position:] {
		end := start + int64(t.getPieceSize(int(index)))
		if end > offset {
			break
		}
		position, start = position+1, end
	}
	return position, start
}
