package operator

import (
	"math"
	"slices"

	"rackswarm/internal/core/deltacoder"
	"rackswarm/internal/format/manifest"
	"rackswarm/internal/service/delta"
)

// listSourcePieces returns the pieces of the layout that are read from the directory.
func (p *publisher) listSourcePieces() (pieces []int) {
	for index, piece := range p.source.Layout.Pieces {
		if piece.Hash == (manifest.Digest{}) {
			pieces = append(pieces, index)
		}
	}
	return pieces
}

// readSamples reads up to sampleCount ranges of pieces, which are indexes into the layout. Every byte
// is equally likely to be in one. It omits what it cannot read, which the upload reports.
func (p *publisher) readSamples(pieces []int, sampleCount, sampleSize int) (samples []delta.Sample) {
	layout, extents := p.source.Layout, deltacoder.ListFirstExtents(p.source.Layout)
	ends, totalBytes := make([]int64, len(pieces)), int64(0)
	for position, index := range pieces {
		totalBytes += int64(layout.Pieces[index].Size)
		ends[position] = totalBytes
	}
	var buffer []byte
	for stratum := range min(sampleCount, int(totalBytes)) {
		// The golden ratio keeps the samples out of step with the layers of a model.
		_, shift := math.Modf(float64(stratum+1) * math.Phi)
		target := int64((float64(stratum) + shift) / float64(sampleCount) * float64(totalBytes))
		position, _ := slices.BinarySearch(ends, target+1)
		piece, err := p.source.ReadPiece(pieces[position], buffer)
		if err != nil {
			continue
		}
		offset := min((len(piece)-int(ends[position]-target))/sampleSize*sampleSize, max(len(piece)-sampleSize, 0))
		start := extents[pieces[position]]
		start.Offset += int64(offset)
		samples, buffer = append(samples, delta.Sample{Extent: start, Data: slices.Clone(piece[offset:min(offset+sampleSize, len(piece))])}), piece
	}
	return samples
}
