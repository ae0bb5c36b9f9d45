package delta

import (
	"context"
	"errors"

	"rackswarm/internal/format/codec"
	"rackswarm/internal/format/manifest"
	"rackswarm/internal/service/delta/deltapb"
	"rackswarm/internal/support/parallel"
)

// plainSampleSize is enough for the plain codec, whose ratio hardly depends on the length.
const plainSampleSize = 32 << 10

// Estimate describes the encoding of some pieces, in shares of their size.
type Estimate struct {
	// DeltaShare travels as deltas. WireShare is the encoded size of all pieces.
	DeltaShare, WireShare float64
}

// SetUploaded reports that the origin holds the whole release under digest, so samples need not be sent.
func (p *Planner) SetUploaded(digest manifest.Digest) {
	p.target.storedDigest = digest
	for index := range p.target.Layout.Files {
		p.target.storedFiles[index] = index
	}
}

// EstimateDelta has the origin encode samples of pieces, which are indexes into the layout, against base.
func (p *Planner) EstimateDelta(ctx context.Context, pieces []int, base *Candidate) (Estimate, error) {
	sampleCount := maxSampleCount
	if len(p.target.storedFiles) < len(p.target.Layout.Files) {
		sampleCount = min(sampleCount, p.target.getMaxSentPieceCount())
	}
	samples := p.target.loadSamples(ctx, p.target.selectSamples(pieces, sampleCount, manifest.MaxPieceSize))
	encodings, err := p.Origin.measureSamples(ctx, []*Candidate{base}, listMessages(samples))
	if err != nil {
		return Estimate{}, err
	}
	return computeEstimate(samples, encodings)
}

// EstimatePlain encodes samples of pieces without a base.
func (p *Planner) EstimatePlain(ctx context.Context, pieces []int) (Estimate, error) {
	samples := p.target.selectSamples(pieces, maxSampleCount/2, plainSampleSize)
	encodings := make([]*deltapb.Encoding, len(samples))
	err := parallel.RunJobs(ctx, readWorkerCount, len(samples), func(_, index int) error {
		data := make([]byte, samples[index].size)
		err := p.target.readRange(ctx, int(samples[index].GetFileIndex()), int64(samples[index].GetOffset()), data)
		encoded, isSmaller := codec.Encode(nil, data)
		encodings[index] = describeEncoding(data, encoded, isSmaller)
		return err
	})
	if err != nil {
		return Estimate{}, err
	}
	return computeEstimate(samples, encodings)
}

func computeEstimate(samples []sample, encodings []*deltapb.Encoding) (Estimate, error) {
	if len(samples) == 0 {
		return Estimate{}, errors.New("no sample could be read")
	}
	var totalWeight, deltaWeight, wireWeight float64
	for index, current := range samples {
		totalWeight += current.weight
		wireWeight += current.weight * float64(encodings[index].GetSize()) / float64(current.size)
		if encodings[index].GetIsDelta() {
			deltaWeight += current.weight
		}
	}
	return Estimate{DeltaShare: deltaWeight / totalWeight, WireShare: wireWeight / totalWeight}, nil
}
