package operator

import (
	"context"
	"maps"
	"slices"

	"rackswarm/internal/core/deltacoder"
	"rackswarm/internal/format/chunking"
	"rackswarm/internal/format/manifest"
	"rackswarm/internal/format/record"
	"rackswarm/internal/service/remotesource"
	"rackswarm/internal/service/upload"
)

// describeSource returns the record.Release.Source of the publication.
func (p *publisher) describeSource() string {
	if p.request.BaseName != "" || record.ValidateSource(p.source.Location) != nil {
		return ""
	}
	return p.source.Location
}

// findUploadBase lets the upload use deltas against the closest base whose source can still be read, as a staged
// checkpoint usually can. It looks only in storage of the same kind as the source, for which this host has access.
func (p *publisher) findUploadBase(ctx context.Context) {
	for _, candidate := range p.getDeltaPlan().bases {
		release, baseManifest := findManifest(p.start, candidate.BaseDigest), p.inventory.Manifests[candidate.BaseDigest]
		if release == nil || baseManifest == nil || release.Source == "" || release.Source == p.source.Location ||
			!remotesource.IsSameStorage(release.Source, p.request.Source) {
			continue
		}
		listing, err := listSource(ctx, release.Source, remotesource.Options{}, chunking.ListOptions{Excludes: p.request.Listing.Excludes})
		if err == nil && release.HasVariants() { // The record does not name its directory, which is usually the same.
			listing, err = listing.SelectVariant(p.request.VariantDirectories[p.variantName], slices.Collect(maps.Values(p.request.VariantDirectories)))
		}
		if err != nil {
			continue
		}
		if base, err := upload.NewDeltaBase(candidate.BaseDigest, openListedBase(ctx, listing, baseManifest), candidate.GetEncodedMap(), p.source.Layout); err == nil {
			p.transfer.DeltaBase.Store(base)
			return
		}
	}
}

// openListedBase returns the release with baseManifest, as far as the files of listing still match it.
func openListedBase(ctx context.Context, listing *chunking.Listing, baseManifest *manifest.Manifest) deltacoder.Base {
	extents, readRange := deltacoder.ListFirstExtents(baseManifest), listing.NewRangeReader(ctx)
	return deltacoder.Base{Manifest: baseManifest, ReadPiece: func(index int, buffer []byte) ([]byte, error) {
		size := baseManifest.Pieces[index].Size
		piece := slices.Grow(buffer[:0], size)[:size]
		if err := readRange(baseManifest.Files[extents[index].FileIndex].Path, extents[index].Offset, piece); err != nil {
			return nil, err
		}
		_, err := baseManifest.VerifyPiece(index, piece)
		return piece, err
	}}
}
