package agent

import (
	"context"
	"log/slog"
	"slices"
	"sync/atomic"

	"rackswarm/internal/core/storage"
	"rackswarm/internal/format/manifest"
	"rackswarm/internal/format/record"
	"rackswarm/internal/support/wakeup"
)

// collector deletes the releases that the node no longer needs. Deleting takes
// long, so it has its own goroutine. The store itself protects the active
// release, open releases, and releases that an open one still copies from.
type collector struct {
	store *storage.Store
	// listRetained returns the releases that the role keeps beyond those in the record.
	listRetained func() []manifest.Digest
	logger       *slog.Logger

	wake wakeup.Signal
	// isDeferred is set while a release is about to open, and may reuse pieces of a superseded one.
	isDeferred atomic.Bool
}

// setRetention names the releases that have replicas, and requests a collection unless isDeferred.
func (c *collector) setRetention(digests []manifest.Digest, isDeferred bool) {
	if len(digests) == 0 {
		return
	}
	c.store.SetRetention(storage.Retention{Keep: slices.Concat(digests, c.listRetained())})
	c.isDeferred.Store(isDeferred)
	if !isDeferred {
		c.wake.Notify()
	}
}

func (c *collector) run(ctx context.Context) {
	var lastError error
	for c.wake.Wait(ctx) {
		if c.isDeferred.Load() {
			continue
		}
		err := c.store.Collect(ctx)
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
		releases = append(releases, stored.State.GetChannel(record.DefaultChannel).Recent...)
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
