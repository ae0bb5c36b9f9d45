package agent

import (
	"context"
	"log/slog"
	"slices"
	"sync/atomic"

	"rackswarm/internal/manifest"
	"rackswarm/internal/record"
	"rackswarm/internal/storage"
)

// collector deletes the releases that the node no longer needs. Deleting takes
// long, so it has its own goroutine. The store itself protects the active
// release, open releases, and releases that an open one still copies from.
type collector struct {
	store *storage.Store
	// listRetained returns the releases that the role keeps beyond those in the record.
	listRetained func() []manifest.Digest
	logger       *slog.Logger

	wake    signal
	planned atomic.Pointer[[]manifest.Digest] // nil while collection must wait
}

// reconcile requests a collection, unless a release is about to open and may
// reuse pieces of a superseded one. A release that does not fit has had its
// attempt, so the space is then freed for it.
func (c *collector) reconcile(current *plan) {
	var planned []manifest.Digest
	for _, item := range current.items {
		if item.replica.getStatus().mode != modeDeferred && !isClosed(item.replica.openAttempted) {
			c.planned.Store(nil)
			return
		}
		planned = append(planned, item.release.ManifestDigest)
	}
	if len(planned) > 0 {
		c.planned.Store(&planned)
		c.wake.notify()
	}
}

func (c *collector) run(ctx context.Context) {
	var lastError error
	for c.wake.wait(ctx) {
		planned := c.planned.Load()
		if planned == nil {
			continue
		}
		err := c.store.Collect(slices.Concat(*planned, c.listRetained()))
		if err != nil && lastError == nil {
			c.logger.Warn("collection of old releases failed", "error", err)
		}
		lastError = err
	}
}

// listNewestDigests returns the content of the last count releases that were
// active or staged in history, which is ordered oldest first.
func listNewestDigests(history []*record.Record, count int) []manifest.Digest {
	var releases []record.Release
	for _, stored := range history {
		releases = append(releases, stored.State.Recent...)
	}
	slices.SortFunc(releases, func(a, b record.Release) int { return b.Position.Compare(a.Position) })
	var digests []manifest.Digest
	for _, release := range releases {
		if len(digests) < count && !slices.Contains(digests, release.ManifestDigest) {
			digests = append(digests, release.ManifestDigest)
		}
	}
	return digests
}
