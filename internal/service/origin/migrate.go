package origin

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"time"

	"rackswarm/internal/core/storage"
	"rackswarm/internal/format/manifest"
	"rackswarm/internal/support/wakeup"
)

const migrationRetryDelay = 5 * time.Second

// migrateTrees moves the release trees of an earlier version into the piece store.
// It retries until it succeeds, and returns false if ctx ends first.
func (o *Origin) migrateTrees(ctx context.Context) bool {
	for err := o.importTrees(ctx); err != nil; err = o.importTrees(ctx) {
		if ctx.Err() == nil {
			o.config.Logger.Warn("migration to the piece store failed; retrying", "error", err)
			o.setOpenReason(fmt.Sprintf("migration to the piece store failed: %v", err))
		}
		if !wakeup.Sleep(ctx, migrationRetryDelay) {
			return false
		}
	}
	return true
}

func (o *Origin) importTrees(ctx context.Context) error {
	trees := o.config.Store
	// The files of an agent's directory may be in use, and are not the origin's to consume.
	if len(trees.ListActive()) > 0 {
		return nil
	}
	digests, err := trees.ListReleases()
	if err != nil || len(digests) == 0 {
		return err
	}
	for index, digest := range digests {
		o.setOpenReason(fmt.Sprintf("migrating release %d of %d to the piece store", index+1, len(digests)))
		encoded, err := trees.LoadManifest(digest)
		if errors.Is(err, fs.ErrNotExist) {
			continue // Without its manifest, no piece of the tree can be verified.
		}
		var release *manifest.Manifest
		if err == nil {
			release, err = manifest.Parse(encoded)
		}
		if err == nil {
			err = o.pieces.ImportTree(ctx, trees.GetReleasePath(digest), release)
		}
		if err != nil {
			return fmt.Errorf("release %.12s: %w", digest, err)
		}
		o.config.Logger.Info("release migrated to the piece store", "release_digest", digest.String())
	}
	trees.SetRetention(storage.Retention{})
	return trees.Collect(ctx)
}

func (o *Origin) setOpenReason(reason string) {
	o.mutex.Lock()
	o.openReason = reason
	o.mutex.Unlock()
	o.config.OnChange()
}
