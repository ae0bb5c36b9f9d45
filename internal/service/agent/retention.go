package agent

import (
	"context"
	"log/slog"
	"slices"
	"sync/atomic"

	"rackswarm/internal/core/storage"
	"rackswarm/internal/format/manifest"
	"rackswarm/internal/support/wakeup"
)

// computeRetention ranks the releases of a server by their use:
//
//  1. Those that the record names, or that the service may be running, are kept.
//  2. The rest of each channel's retained activations serve a
//     rollback, and yield their space to a committed release that does not fit.
//  3. Any other is garbage, such as a superseded download, which its successor takes over.
func (p *plan) computeRetention() storage.Retention {
	var retention storage.Retention
	var committed []manifest.Digest
	for _, channel := range p.channels {
		retention.Keep = append(retention.Keep, channel.listRunningDigests()...)
		for _, release := range channel.releases {
			retention.Keep = append(retention.Keep, release.ManifestDigest)
			if release == channel.uploading || p.state.Limits.IsReleasePaused(release) {
				retention.Provisional = append(retention.Provisional, release.ManifestDigest)
			} else {
				committed = append(committed, release.ManifestDigest)
			}
		}
	}
	retention.Provisional = slices.DeleteFunc(retention.Provisional, func(digest manifest.Digest) bool { return slices.Contains(committed, digest) })
	ranks := map[manifest.Digest]int{}
	for _, channel := range p.channels {
		for rank, digest := range channel.activation.RetainedDigests {
			if _, isListed := ranks[digest]; !isListed && !slices.Contains(retention.Keep, digest) {
				ranks[digest], retention.Evictable = rank, append(retention.Evictable, digest)
			}
		}
	}
	slices.SortStableFunc(retention.Evictable, func(a, b manifest.Digest) int { return ranks[a] - ranks[b] })
	return retention
}

// collector deletes garbage. Deleting takes long, so it has its own goroutine.
// Only the reconciler calls suspend and resume.
type collector struct {
	store  *storage.Store
	logger *slog.Logger

	wake wakeup.Signal
	// permit is the context of collections, which suspend cancels.
	permit atomic.Pointer[context.Context]
	cancel context.CancelFunc // nil while suspended
}

// suspend does not wait. A collection in progress deletes no release that becomes garbage later.
func (c *collector) suspend() {
	if c.cancel != nil {
		c.cancel()
		c.cancel = nil
	}
}

// resume requests a collection, which ends with ctx.
func (c *collector) resume(ctx context.Context) {
	if c.cancel == nil {
		ctx, c.cancel = context.WithCancel(ctx)
		c.permit.Store(&ctx)
	}
	c.wake.Notify()
}

func (c *collector) run(ctx context.Context) {
	hasFailed := false
	for c.wake.Wait(ctx) {
		permit := *c.permit.Load()
		err := c.store.Collect(permit)
		if permit.Err() != nil {
			continue
		}
		if err != nil && !hasFailed {
			c.logger.Warn("collection of old releases failed", "error", err)
		}
		hasFailed = err != nil
	}
}
