package operator

import (
	"context"
	"slices"

	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/format/chunking"
	"rackswarm/internal/service/remotesource"
)

// maxReportedPathCount limits each list of reportBaseChanges.
const maxReportedPathCount = 20

// listSource lists a local path or a URL.
func listSource(ctx context.Context, source string, remote remotesource.Options, options chunking.ListOptions) (*chunking.Listing, error) {
	if !remotesource.IsURL(source) {
		return chunking.ListDirectory(ctx, source, options)
	}
	bucket, err := remotesource.OpenBucket(ctx, source, remote)
	if err != nil {
		return nil, err
	}
	return chunking.ListBucket(ctx, bucket, options)
}

// reportListing prints the revision of a remote source, and where the release differs from the source.
func (o *Operator) reportListing(listing *chunking.Listing, options chunking.ListOptions) {
	if remotesource.IsURL(listing.Location) {
		o.progress.printLinef("Source: %s", listing.Location)
	}
	for _, path := range listing.FollowedSymlinks {
		o.progress.printLinef("Followed symlink %s", path)
	}
	for _, path := range listing.SkippedPaths {
		o.progress.printLinef("Skipped %s", path)
	}
	for index, pattern := range options.Excludes {
		o.progress.printLinef("Excluded %s matching %s", fleetstatus.FormatCount(listing.ExcludedCounts[index], "path"), pattern)
	}
}

// reportBaseChanges prints the paths that the source adds to the base release, and those that it replaces. It compares no content.
func (p *publisher) reportBaseChanges() {
	isInBase := map[string]bool{}
	for _, file := range p.getBaseManifest().Files {
		isInBase[file.Path] = true
	}
	var addedPaths, replacedPaths []string
	for _, file := range p.source.Layout.Files {
		if !isInBase[file.Path] {
			addedPaths = append(addedPaths, file.Path)
		} else if !p.source.IsBasePath[file.Path] {
			replacedPaths = append(replacedPaths, file.Path)
		}
	}
	printPaths := func(change string, paths []string) {
		if slices.Sort(paths); len(paths) > 0 {
			p.operator.progress.printLinef("%s base %s: %s", change, p.request.BaseName, fleetstatus.JoinNames(paths, maxReportedPathCount))
		}
	}
	printPaths("Adds to", addedPaths)
	printPaths("Replaces in", replacedPaths)
}
