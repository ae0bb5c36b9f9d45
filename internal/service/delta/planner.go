package delta

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"rackswarm/internal/format/deltamap"
	"rackswarm/internal/format/manifest"
	"rackswarm/internal/format/record"
	"rackswarm/internal/service/delta/deltapb"
	"rackswarm/internal/service/transport"
)

const (
	// The search by content may take minSearchTimeout, and a second more per searchBytesPerSecond
	// of the release. That is 3% of its time on a 1 Gbit/s link.
	minSearchTimeout     = 10 * time.Second
	searchBytesPerSecond = 4e9

	// The comparison of candidates delays the announcement, so its samples are few. Short ones show
	// whether any part gains. Whole pieces, which alone gain from a low-rank term, rank the candidates.
	shortSampleCount    = 32
	shortSampleSize     = 4 << 10
	piecesPerTrialPiece = 256
	maxTrialPieceCount  = 12
)

// Origin is the origin that holds the bases. Dialer has operator credentials.
type Origin struct {
	Dialer  *transport.Dialer
	Address string
}

// Candidate is a release that may serve as a base.
type Candidate struct {
	// DeltaBase lacks the map if Err is set.
	record.DeltaBase

	Err error
	// HasGain is set if some sample is smaller as a delta against the candidate.
	HasGain bool
	// HasGainBeyondReuse is set if such a sample is in a piece that the candidate lacks.
	HasGainBeyondReuse bool

	encodedMap []byte
	// sampleBytes is the encoded size of the samples, which are the same for all candidates.
	sampleBytes int64
}

// Planner compares a new release with possible bases. It is not safe for concurrent use.
type Planner struct {
	// Origin may be replaced between calls.
	Origin Origin

	target *target
}

// NewPlanner returns a Planner for source.
func NewPlanner(origin Origin, source Source) *Planner {
	p := &Planner{Origin: origin}
	p.target = newTarget(&p.Origin, source)
	return p
}

func (o *Origin) fetchIndex(ctx context.Context, digest manifest.Digest) (*deltamap.Index, error) {
	var response deltapb.DataResponse
	err := o.Dialer.Call(ctx, o.Address, indexPath, &deltapb.IndexRequest{ManifestDigest: digest[:]}, &response, deltamap.MaxEncodedIndexSize+maxSmallMessageSize)
	if err != nil {
		return nil, err
	}
	return deltamap.ParseIndex(response.GetData())
}

// measureSamples returns, for each of bases, the encoding of each sample. Without bases, it returns the plain ones.
func (o *Origin) measureSamples(ctx context.Context, bases []*Candidate, samples []*deltapb.Sample) ([]*deltapb.Encoding, error) {
	request := &deltapb.MeasureRequest{Samples: samples}
	for _, base := range bases {
		request.Bases = append(request.Bases, &deltapb.Base{ManifestDigest: base.BaseDigest[:], Map: base.encodedMap})
	}
	var response deltapb.MeasureResponse
	if err := o.Dialer.Call(ctx, o.Address, measurePath, request, &response, maxSmallMessageSize); err != nil {
		return nil, err
	}
	if actual, expected := len(response.GetEncodings()), max(len(bases), 1)*len(samples); actual != expected {
		return nil, fmt.Errorf("origin at %s measured %d samples, expected %d", o.Address, actual, expected)
	}
	return response.GetEncodings(), nil
}

// GetSearchTimeout returns how long CompareCandidates searches by content, at most.
func (p *Planner) GetSearchTimeout() time.Duration {
	return minSearchTimeout + time.Duration(p.target.Layout.GetSizeBytes()/searchBytesPerSecond)*time.Second
}

// CompareCandidates maps the release to each of up to MaxCandidateCount others, and
// returns them closest first. Those that have failed come last.
func (p *Planner) CompareCandidates(ctx context.Context, digests []manifest.Digest) []*Candidate {
	var work sync.WaitGroup
	readShortSamples := sync.OnceValue(func() []*deltapb.Sample { return p.readTrialSamples(ctx, shortSampleCount, shortSampleSize) })
	readWholePieces := sync.OnceValue(func() []*deltapb.Sample {
		pieceCount := min(len(p.target.Layout.Pieces)/piecesPerTrialPiece, maxTrialPieceCount, p.target.getMaxSentPieceCount())
		return p.readTrialSamples(ctx, pieceCount, manifest.MaxPieceSize)
	})
	work.Go(func() { readShortSamples() })
	if len(digests) > 1 {
		work.Go(func() { readWholePieces() })
	}
	tables := p.target.fetchTables(ctx)
	candidates := make([]*Candidate, len(digests))
	for position, digest := range digests {
		candidate := &Candidate{DeltaBase: record.DeltaBase{BaseDigest: digest}}
		candidates[position] = candidate
		work.Go(func() {
			var index *deltamap.Index
			if index, candidate.Err = p.Origin.fetchIndex(ctx, digest); candidate.Err == nil {
				ctx, cancel := context.WithTimeout(ctx, p.GetSearchTimeout())
				defer cancel()
				deltaMap := deltamap.BuildMap(ctx, index, tables, p.target.readRange)
				// Servers start once they have the map, so the origin must offer it for no other coder.
				deltaMap.Scope = slices.Concat(digest[:], []byte(p.target.Name))
				candidate.encodedMap = deltaMap.Marshal()
				candidate.MapDigest, candidate.MapSize = manifest.ComputeDigest(candidate.encodedMap), int64(len(candidate.encodedMap))
			}
		})
	}
	work.Wait()

	mapped := slices.DeleteFunc(slices.Clone(candidates), func(c *Candidate) bool { return c.Err != nil })
	failed := slices.DeleteFunc(candidates, func(c *Candidate) bool { return c.Err == nil })
	switch {
	case len(mapped) > 1:
		p.rankCandidates(ctx, mapped, slices.Concat(readShortSamples(), readWholePieces()))
	case len(mapped) == 1: // It needs no rank, so whole pieces could only show a gain that short samples miss.
		if p.rankCandidates(ctx, mapped, readShortSamples()); mapped[0].Err == nil && !mapped[0].HasGainBeyondReuse {
			p.rankCandidates(ctx, mapped, readWholePieces())
		}
	}
	return append(mapped, failed...)
}

func (p *Planner) readTrialSamples(ctx context.Context, sampleCount, sampleSize int) []*deltapb.Sample {
	pieces := make([]int, len(p.target.Layout.Pieces))
	for index := range pieces {
		pieces[index] = index
	}
	return listMessages(p.target.loadSamples(ctx, p.target.selectSamples(pieces, sampleCount, sampleSize)))
}

// rankCandidates sorts candidates by the encoded size of samples.
func (p *Planner) rankCandidates(ctx context.Context, candidates []*Candidate, samples []*deltapb.Sample) {
	encodings, err := p.Origin.measureSamples(ctx, candidates, samples)
	for _, candidate := range candidates {
		candidate.Err = err
	}
	for index, encoding := range encodings {
		candidate := candidates[index/len(samples)]
		candidate.sampleBytes += int64(encoding.GetSize())
		candidate.HasGain = candidate.HasGain || encoding.GetIsDelta()
		candidate.HasGainBeyondReuse = candidate.HasGainBeyondReuse || encoding.GetIsDelta() && !encoding.GetIsReused()
	}
	slices.SortStableFunc(candidates, func(a, b *Candidate) int { return cmp.Compare(a.sampleBytes, b.sampleBytes) })
}

// StoreMaps lets the origin supply the maps of bases once a record names them.
func (p *Planner) StoreMaps(ctx context.Context, bases []*Candidate) error {
	request := new(deltapb.StoreRequest)
	for _, base := range bases {
		request.Maps = append(request.Maps, base.encodedMap)
	}
	return p.Origin.Dialer.Call(ctx, p.Origin.Address, storePath, request, new(deltapb.StoreResponse), maxSmallMessageSize)
}
