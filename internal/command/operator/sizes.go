package operator

import (
	"context"
	"fmt"

	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/format/codec"
	"rackswarm/internal/format/manifest"
	"rackswarm/internal/format/record"
	"rackswarm/internal/service/delta"
)

// Samples cover one byte in sampleSpacing of the new pieces, within limits.
const (
	sampleSpacing  = 200
	minSampleCount = 8
)

// SizeReport divides a release by how it reaches a server that holds the channel's active and staged releases.
type SizeReport struct {
	// SizeBytes is the sum of the next three.
	SizeBytes int64 `json:"size_bytes"`
	// ReusedBytes are in pieces that the server has, or that the release repeats.
	ReusedBytes int64 `json:"reused_bytes"`
	DeltaBytes  int64 `json:"delta_bytes"`
	PlainBytes  int64 `json:"plain_bytes"`
	// WireBytes is what crosses each uplink after encoding. Like the division
	// into DeltaBytes and PlainBytes, it is estimated from samples.
	WireBytes int64 `json:"wire_bytes"`
	// DeltaBase names the release that the deltas refer to.
	DeltaBase string `json:"delta_base,omitempty"`
}

// String returns, for example, "60 GB: 0 B reused, 59 GB as deltas against v41, 1.2 GB plain; about 18 GB crosses each uplink".
func (r SizeReport) String() string {
	var base string
	if r.DeltaBase != "" {
		base = " against " + r.DeltaBase
	}
	return fmt.Sprintf("%s: %s reused, %s as deltas%s, %s plain; about %s crosses each uplink", fleetstatus.FormatSize(r.SizeBytes),
		fleetstatus.FormatSize(r.ReusedBytes), fleetstatus.FormatSize(r.DeltaBytes), base, fleetstatus.FormatSize(r.PlainBytes), fleetstatus.FormatSize(r.WireBytes))
}

// measureSizes encodes samples of the new pieces, as deltas at the origin and otherwise here.
func (p *publisher) measureSizes(ctx context.Context) SizeReport {
	held := p.listServerManifests()
	newBytes := measureNewPieces(p.manifest, held)
	report := SizeReport{SizeBytes: p.release.SizeBytes, ReusedBytes: p.release.SizeBytes - newBytes, PlainBytes: newBytes, WireBytes: newBytes}
	sampleCount := min(max(int(newBytes/(sampleSpacing*delta.MaxSampleSize)), minSampleCount), delta.MaxSampleCount)
	samples := p.readSamples(ctx, p.listNewPieces(held), sampleCount, delta.MaxSampleSize)
	if len(samples) == 0 {
		return report
	}
	deltaSizes := make([]int, len(samples))
	if plan := p.getDeltaPlan(); p.release.Delta != (record.Delta{}) {
		if match, err := p.requestMatch(ctx, plan, samples, false); err == nil {
			deltaSizes, report.DeltaBase = match.DeltaSizes, plan.baseName
		}
	}
	// Each sample stands for an equal share of the new bytes.
	deltaCount, ratioSum := 0, 0.0
	for index, sample := range samples {
		size := len(sample.Data)
		if deltaSizes[index] > 0 {
			size = deltaSizes[index]
			deltaCount++
		} else if encoded, isSmaller := codec.Encode(nil, sample.Data); isSmaller {
			size = len(encoded)
		}
		ratioSum += float64(size) / float64(len(sample.Data))
	}
	report.DeltaBytes = newBytes * int64(deltaCount) / int64(len(samples))
	report.PlainBytes, report.WireBytes = newBytes-report.DeltaBytes, int64(float64(newBytes)*ratioSum/float64(len(samples)))
	return report
}

// listNewPieces returns the first extent of each piece that none of held has, as indexes into the layout.
func (p *publisher) listNewPieces(held []*manifest.Manifest) (pieces []int) {
	isCounted := indexPieces(held)
	for fileIndex, file := range p.manifest.Files {
		for position, index := range file.Pieces {
			if hash := p.manifest.Pieces[index].Hash; !isCounted[hash] {
				isCounted[hash] = true
				pieces = append(pieces, int(p.source.Layout.Files[fileIndex].Pieces[position]))
			}
		}
	}
	return pieces
}

// listServerManifests returns the releases that the channel's servers hold.
func (p *publisher) listServerManifests() (held []*manifest.Manifest) {
	channel := p.start.GetChannel(p.operator.channel)
	for _, release := range []*record.Release{channel.Active, channel.Staged} {
		if release != nil && p.inventory.Manifests[release.ManifestDigest] != nil {
			held = append(held, p.inventory.Manifests[release.ManifestDigest])
		}
	}
	return held
}

func indexPieces(releases []*manifest.Manifest) map[manifest.Digest]bool {
	isHeld := map[manifest.Digest]bool{}
	for _, release := range releases {
		for _, piece := range release.Pieces {
			isHeld[piece.Hash] = true
		}
	}
	return isHeld
}

// measureNewPieces returns the size of the distinct pieces of release that none of held has.
func measureNewPieces(release *manifest.Manifest, held []*manifest.Manifest) (sizeBytes int64) {
	isHeld := indexPieces(held)
	for _, piece := range release.Pieces {
		if !isHeld[piece.Hash] {
			sizeBytes += int64(piece.Size)
		}
	}
	return sizeBytes
}

// measureNewFiles returns the size of the files of release that are identical to none of held.
// A server without reflinks needs that much space.
func measureNewFiles(release *manifest.Manifest, held []*manifest.Manifest) (sizeBytes int64) {
	isHeld := map[manifest.Digest]bool{}
	for _, other := range held {
		for _, file := range other.Files {
			isHeld[other.ComputeFileDigest(file)] = true
		}
	}
	for _, file := range release.Files {
		if !isHeld[release.ComputeFileDigest(file)] {
			sizeBytes += file.Size
		}
	}
	return sizeBytes
}
