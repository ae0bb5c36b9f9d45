package origin

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"time"

	"rackswarm/internal/core/piecestore"
	"rackswarm/internal/core/retention"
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
	var imported []piecestore.Tree
	for _, digest := range digests {
		encoded, err := trees.LoadManifest(digest)
		if errors.Is(err, fs.ErrNotExist) {
			continue // Without its manifest, no piece of the tree can be verified.
		}
		if err != nil {
			return err
		}
		// A document that is no manifest is a draft, which only an agent stores.
		if release, err := manifest.Parse(encoded); err == nil {
			imported = append(imported, piecestore.Tree{Directory: trees.GetReleasePath(digest), Manifest: release})
		}
	}
	o.config.Logger.Info("migrating release trees to the piece store", "release_count", len(imported))
	o.setOpenReason(fmt.Sprintf("migrating %d release trees to the piece store", len(imported)))
	if err := o.engine.ImportTrees(ctx, imported); err != nil {
		return err
	}
	var policy retention.Policy
	for _, digest := range digests {
		policy.Entries = append(policy.Entries, retention.Entry{ID: digest, Class: retention.ClassExpired})
	}
	trees.SetPolicy(policy)
	return trees.Collect(ctx)
}

func (o *Origin) setOpenReason(reason string) {
	o.openReason.Store(&reason)
	o.config.OnChange()
}
