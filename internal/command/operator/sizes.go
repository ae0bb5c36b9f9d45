package operator

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/core/retention"
	"rackswarm/internal/format/manifest"
	"rackswarm/internal/format/record"
	"rackswarm/internal/service/delta"
	"rackswarm/internal/service/upload"
)

// SizeReport divides a release by how it reaches a server that holds what most servers of the channel hold.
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
	// NoDeltaReason says why PlainBytes get no delta, and what would give them one. It is empty if they are few.
	NoDeltaReason string `json:"no_delta_reason,omitempty"`
}

// String returns, for example, "60 GB: 0 B reused, 59 GB as deltas against v41, 1.2 GB plain; about 18 GB crosses each uplink".
func (r SizeReport) String() string {
	var base, reason string
	if r.NoDeltaReason != "" {
		reason = fmt.Sprintf(".\nNo delta for %s: %s", fleetstatus.FormatSize(r.PlainBytes), r.NoDeltaReason)
	}
	if r.DeltaBase != "" {
		base = " against " + r.DeltaBase
	}
	return fmt.Sprintf("%s: %s reused, %s as deltas%s, %s plain; about %s crosses each uplink%s", fleetstatus.FormatSize(r.SizeBytes),
		fleetstatus.FormatSize(r.ReusedBytes), fleetstatus.FormatSize(r.DeltaBytes), base, fleetstatus.FormatSize(r.PlainBytes), fleetstatus.FormatSize(r.WireBytes), reason)
}

// measureSizes encodes samples of the new pieces, as deltas at the origin and otherwise here.
func (p *publisher) measureSizes(ctx context.Context) SizeReport {
	plan := p.getDeltaPlan()
	omitted, err := p.fetchOmittedManifests(ctx, plan.selector.isHeldByMost)
	if err != nil {
		p.operator.progress.warnf("servers may reuse more than is reported: %v", err)
	}
	held := append(p.listServerManifests(), omitted...)
	newBytes, pieces := measureNewPieces(p.manifest, held), p.listNewPieces(held)
	report := SizeReport{SizeBytes: p.release.SizeBytes, ReusedBytes: p.release.SizeBytes - newBytes, PlainBytes: newBytes, WireBytes: newBytes}
	if newBytes == 0 {
		return report
	}
	ctx, cancel := context.WithTimeout(ctx, deltaCallTimeout)
	defer cancel()
	plan.omitEvictedBase(p.start.GetChannel(p.operator.channel).Staged, report.SizeBytes, newBytes)
	base := plan.findCommonBase()
	if base != nil {
		report.DeltaBase = plan.selector.formatName(base.BaseDigest)
	}
	if plan.planner.Origin.Address = p.connector.address; p.reservation != nil {
		plan.planner.SetUploaded(p.release.ManifestDigest)
	}
	estimate, err := plan.planner.EstimateSize(ctx, pieces, base)
	if err != nil {
		p.operator.progress.printLinef("Reporting sizes before encoding, since sampling failed: %v", err)
		return report
	}
	report.DeltaBytes, report.WireBytes = int64(estimate.DeltaShare*float64(newBytes)), int64(estimate.WireShare*float64(newBytes))
	report.PlainBytes -= report.DeltaBytes
	if report.PlainBytes >= max(minDeltaReleaseBytes, newBytes/10) {
		report.NoDeltaReason = cmp.Or(p.explainCompression(pieces), plan.explainPlainBytes())
	}
	return report
}

// omitEvictedBase removes staged, which may be nil, from the bases if most servers must delete it to store a release
// of sizeBytes, of which they lack newBytes. Their free space includes all that they evict before it.
func (d *deltaPlan) omitEvictedBase(staged *record.Release, sizeBytes, newBytes int64) {
	isStaged := func(base *delta.Candidate) bool { return staged != nil && base.BaseDigest == staged.ManifestDigest }
	if !slices.ContainsFunc(d.bases, isStaged) {
		return
	}
	evictingCount := 0
	for _, server := range d.selector.servers {
		fits := sizeBytes <= server.Report.FreeBytes || server.Report.CanClone && newBytes <= server.Report.FreeBytes
		isRunning := slices.ContainsFunc(server.Report.Channels, func(channel fleetstatus.ChannelReport) bool { return channel.ActiveDigest == staged.ManifestDigest })
		if !fits && !isRunning {
			evictingCount++
		}
	}
	if 2*evictingCount > len(d.selector.servers) {
		d.bases = slices.DeleteFunc(slices.Clone(d.bases), isStaged)
		d.reason = fmt.Sprintf("most servers lack the space to keep %s beside this release", staged.Name)
	}
}

// findCommonBase returns the closest base that most servers hold, or nil. Without any server's report, it returns the closest.
func (d *deltaPlan) findCommonBase() *delta.Candidate {
	for _, base := range d.bases {
		if len(d.selector.servers) == 0 || d.selector.isHeldByMost(base.BaseDigest) {
			return base
		}
	}
	return nil
}

// explainPlainBytes says why bytes of uncompressed files get no delta.
func (d *deltaPlan) explainPlainBytes() string {
	switch base := d.findCommonBase(); {
	case base != nil:
		return describeUnrelatedWeights(d.selector.formatName(base.BaseDigest))
	case len(d.bases) > 0:
		return fmt.Sprintf("most servers lack a part of %s, and get deltas only against what they hold; wait until it is complete", d.selector.formatName(d.bases[0].BaseDigest))
	}
	return d.reason
}

// explainCompression describes the largest compressed file with one of newPieces, which are
// ascending. It returns an empty string if there is none of a size that matters.
func (p *publisher) explainCompression(newPieces []int) string {
	isNew := func(index int32) bool {
		_, isFound := slices.BinarySearch(newPieces, int(index))
		return isFound
	}
	for fileIndex, table := range p.source.Tables {
		if table.Compression != "" && table.Size >= minDeltaReleaseBytes && slices.ContainsFunc(p.source.Layout.Files[fileIndex].Pieces, isNew) {
			return fmt.Sprintf("%q is compressed with %s, which hides its weights; publish it uncompressed, in this release and the next, and a fine-tune takes half of the bytes or fewer",
				table.Path, table.Compression)
		}
	}
	return ""
}

// listNewPieces returns the first extent of each piece that none of held has, as indexes into the layout.
func (p *publisher) listNewPieces(held []*manifest.Manifest) (pieces []int) {
	heldPieces, isCounted := manifest.NewPieceSet(held), make([]bool, len(p.manifest.Pieces))
	for fileIndex, file := range p.manifest.Files {
		for position, index := range file.Pieces {
			if !isCounted[index] && !heldPieces.HasPiece(p.manifest.Pieces[index].Hash) {
				isCounted[index] = true
				pieces = append(pieces, int(p.source.Layout.Files[fileIndex].Pieces[position]))
			}
		}
	}
	return pieces
}

// listServerManifests returns the releases that most servers of the channel hold. Without any
// server's report, it returns those that they are expected to hold.
func (p *publisher) listServerManifests() (held []*manifest.Manifest) {
	selector := p.getDeltaPlan().selector
	var expected []*manifest.Manifest
	for digest, release := range p.inventory.Manifests {
		if selector.isHeldByMost(digest) {
			held = append(held, release)
		} else if selector.isExpected(digest) {
			expected = append(expected, release)
		}
	}
	if len(selector.servers) == 0 {
		return expected
	}
	return held
}

// fetchOmittedManifests returns the origin's manifests of the record's releases that isNeeded selects and listHistory omits.
func (p *publisher) fetchOmittedManifests(ctx context.Context, isNeeded func(manifest.Digest) bool) ([]*manifest.Manifest, error) {
	history := p.listHistory(p.baseRelease)
	omitted := slices.DeleteFunc(listRecordedManifests(p.start), func(digest manifest.Digest) bool { return slices.Contains(history, digest) || !isNeeded(digest) })
	if len(omitted) == 0 {
		return nil, nil
	}
	client, err := p.operator.dialOrigin(ctx, p.connector.address)
	if err != nil {
		return nil, err
	}
	defer client.Close()
	return fetchManifests(ctx, client, omitted)
}

// fetchManifests returns those of digests that the origin retains. After an error, it returns the earlier ones too.
func fetchManifests(ctx context.Context, client *upload.Client, digests []manifest.Digest) (releases []*manifest.Manifest, _ error) {
	for _, digest := range digests {
		inventory, err := client.GetInventory(ctx, []manifest.Digest{digest}, "")
		if err != nil {
			return releases, err
		}
		releases = slices.AppendSeq(releases, maps.Values(inventory.Manifests))
	}
	return releases, nil
}

// measureNewPieces returns the size of the distinct pieces of release that none of held has.
func measureNewPieces(release *manifest.Manifest, held []*manifest.Manifest) (sizeBytes int64) {
	heldPieces := manifest.NewPieceSet(held)
	for _, piece := range release.Pieces {
		if !heldPieces.HasPiece(piece.Hash) {
			sizeBytes += int64(piece.Size)
		}
	}
	return sizeBytes
}

// measureNewFiles returns the size of the files of release that are identical to none of held.
// A server that clones or links the others needs that much space, and without clones unlinkableBytes more.
func measureNewFiles(release *manifest.Manifest, held []*manifest.Manifest) (sizeBytes, unlinkableBytes int64) {
	isHeld := map[manifest.Digest]bool{}
	for _, other := range held {
		for _, file := range other.Files {
			isHeld[other.ComputeFileDigest(file)] = true
		}
	}
	for index, isLinkable := range retention.FindLinkableFiles(release) {
		if file := release.Files[index]; !isHeld[release.ComputeFileDigest(file)] {
			sizeBytes += file.Size
		} else if !isLinkable {
			unlinkableBytes += file.Size
		}
	}
	return sizeBytes, unlinkableBytes
}

// listRecordedManifests returns the distinct manifest digests of releases, and of the active, staged, recent and retained releases of each channel.
func listRecordedManifests(state record.State, releases ...*record.Release) (digests []manifest.Digest) {
	for _, name := range state.ListChannelNames() {
		channel := state.GetChannel(name)
		releases = append(releases, channel.Active, channel.Staged)
		for _, release := range slices.Concat(channel.Recent, channel.Retained) {
			releases = append(releases, &release)
		}
	}
	for _, release := range record.ListContents(releases...) {
		if release != nil && !slices.Contains(digests, release.ManifestDigest) {
			digests = append(digests, release.ManifestDigest)
		}
	}
	return digests
}
