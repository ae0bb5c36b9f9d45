package operator

import (
	"crypto/sha256"
	"fmt"

	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/format/manifest"
	"rackswarm/internal/format/record"
)

// SizeReport divides a release by how it reaches a server that holds the channel's active and staged releases.
type SizeReport struct {
	// SizeBytes is the sum of the next three.
	SizeBytes int64 `json:"size_bytes"`
	// ReusedBytes are in pieces that the server has, or that the release repeats.
	ReusedBytes int64 `json:"reused_bytes"`
	DeltaBytes  int64 `json:"delta_bytes"`
	PlainBytes  int64 `json:"plain_bytes"`
	// WireBytes is what crosses each uplink.
	WireBytes int64 `json:"wire_bytes"`
}

// String returns, for example, "60 GB: 59 GB reused, 0 B as deltas, 1.2 GB plain; 1.2 GB crosses each uplink".
func (r SizeReport) String() string {
	return fmt.Sprintf("%s: %s reused, %s as deltas, %s plain; %s crosses each uplink", fleetstatus.FormatSize(r.SizeBytes),
		fleetstatus.FormatSize(r.ReusedBytes), fleetstatus.FormatSize(r.DeltaBytes), fleetstatus.FormatSize(r.PlainBytes), fleetstatus.FormatSize(r.WireBytes))
}

func (p *publisher) measureSizes() SizeReport {
	newBytes := measureNewPieces(p.manifest, p.listServerManifests())
	return SizeReport{SizeBytes: p.release.SizeBytes, ReusedBytes: p.release.SizeBytes - newBytes, PlainBytes: newBytes, WireBytes: newBytes}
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

// measureNewPieces returns the size of the distinct pieces of release that none of held has.
func measureNewPieces(release *manifest.Manifest, held []*manifest.Manifest) (sizeBytes int64) {
	isHeld := map[manifest.Digest]bool{}
	for _, other := range held {
		for _, piece := range other.Pieces {
			isHeld[piece.Hash] = true
		}
	}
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
			isHeld[computeFileKey(other, file)] = true
		}
	}
	for _, file := range release.Files {
		if !isHeld[computeFileKey(release, file)] {
			sizeBytes += file.Size
		}
	}
	return sizeBytes
}

func computeFileKey(release *manifest.Manifest, file manifest.File) manifest.Digest {
	hasher := sha256.New()
	fmt.Fprint(hasher, file.IsExecutable)
	for _, index := range file.Pieces {
		hasher.Write(release.Pieces[index].Hash[:])
	}
	return manifest.Digest(hasher.Sum(nil))
}
