package operator

import (
	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/format/chunking"
)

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
