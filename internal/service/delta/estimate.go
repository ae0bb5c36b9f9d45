package delta

import (
	"context"
	"errors"

	"rackswarm/internal/format/manifest"
)

// plainSampleSize is enough for the plain codec, whose ratio hardly depends on the length.
const plainSampleSize = 32 << 10

// Delta samples are whole pieces, whose encoding competes with the rollout for the origin's cores.
const (
	piecesPerDeltaSample = 128
	minDeltaSampleCount  = 64
)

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

// EstimateSize has the origin encode samples of pieces, which are indexes into the layout, against base, which may be nil.
func (p *Planner) EstimateSize(ctx context.Context, pieces []int, base *Candidate) (Estimate, error) {
	var bases []*Candidate
	sampleCount, sampleSize := maxSampleCount, plainSampleSize
	if base != nil {
		bases, sampleSize = append(bases, base), manifest.MaxPieceSize
		sampleCount = min(max(len(pieces)/piecesPerDeltaSample, minDeltaSampleCount), maxSampleCount)
		if len(p.target.storedFiles) < len(p.target.Layout.Files) {
			sampleCount = min(sampleCount, p.target.getMaxSentPieceCount())
		}
	}
	samples := p.target.loadSamples(ctx, p.target.selectSamples(pieces, sampleCount, sampleSize))
	if len(samples) == 0 {
		return Estimate{}, errors.New("no sample could be read")
	}
	encodings, err := p.Origin.measureSamples(ctx, bases, listMessages(samples))
	if err != nil {
		return Estimate{}, err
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
