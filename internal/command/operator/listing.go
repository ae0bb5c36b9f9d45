package operator

import (
	"context"

	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/format/chunking"
	"rackswarm/internal/service/objectstore"
)

// listSource lists a directory, or a prefix in a bucket.
func listSource(ctx context.Context, source string, options chunking.ListOptions) (*chunking.Listing, error) {
	if !objectstore.IsURL(source) {
		return chunking.ListDirectory(ctx, source, options)
	}
	bucket, err := objectstore.OpenBucket(ctx, source)
	if err != nil {
		return nil, err
	}
	return chunking.ListBucket(ctx, bucket, options)
}

// reportListing prints where the release differs from the source directory.
func (o *Operator) reportListing(listing *chunking.Listing, options chunking.ListOptions) {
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
