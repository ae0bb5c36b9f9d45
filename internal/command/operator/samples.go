package operator

import (
	"context"
	"math"
	"slices"

	"rackswarm/internal/core/deltacoder"
	"rackswarm/internal/format/manifest"
	"rackswarm/internal/service/delta"
	"rackswarm/internal/support/parallel"
)

// sampleWorkerCount is the number of samples that are read at a time.
const sampleWorkerCount = 16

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
func (p *publisher) readSamples(ctx context.Context, pieces []int, sampleCount, sampleSize int) []delta.Sample {
	layout, extents := p.source.Layout, deltacoder.ListFirstExtents(p.source.Layout)
	ends, totalBytes := make([]int64, len(pieces)), int64(0)
	for position, index := range pieces {
		totalBytes += int64(layout.Pieces[index].Size)
		ends[position] = totalBytes
	}
	samples := make([]delta.Sample, min(sampleCount, int(totalBytes)))
	_ = parallel.RunJobs(ctx, sampleWorkerCount, len(samples), func(_, stratum int) error { // fails only when ctx ends
		// The golden ratio keeps the samples out of step with the layers of a model.
		_, shift := math.Modf(float64(stratum+1) * math.Phi)
		target := int64((float64(stratum) + shift) / float64(sampleCount) * float64(totalBytes))
		position, _ := slices.BinarySearch(ends, target+1)
		index := pieces[position]
		pieceSize := layout.Pieces[index].Size
		offset := min((pieceSize-int(ends[position]-target))/sampleSize*sampleSize, max(pieceSize-sampleSize, 0))
		sample := delta.Sample{Extent: extents[index], Data: make([]byte, min(sampleSize, pieceSize))}
		sample.Offset += int64(offset)
		if p.source.ReadPiecePart(index, offset, sample.Data) == nil {
			samples[stratum] = sample
		}
		return nil
	})
	return slices.DeleteFunc(samples, func(sample delta.Sample) bool { return sample.Data == nil })
}
