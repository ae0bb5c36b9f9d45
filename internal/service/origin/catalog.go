package origin

import (
	"bytes"
	"context"
	"errors"
	"io/fs"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"rackswarm/internal/core/piecestore"
	"rackswarm/internal/format/manifest"
	"rackswarm/internal/support/durable"
	"rackswarm/internal/support/wakeup"
)

// checkInterval is how often the space and the stored manifests are checked while nothing else happens.
const checkInterval = 10 * time.Second

// catalog keeps a view of each retained release, which protects its pieces, and removes everything else.
type catalog struct {
	config      Config
	pieces      *piecestore.Store
	listUploads func() []*draftUpload
	onRemoval   func() // called after a manifest is removed
	wake        wakeup.Signal

	// changeMutex is held while views or documents are added or removed.
	changeMutex sync.Mutex
	checkCount  int               // of repairManifest
	swept       []manifest.Digest // the retained releases at the last removal of unreferenced pieces

	views          atomic.Pointer[map[manifest.Digest]*piecestore.View] // replaced, never modified
	availableBytes atomic.Int64
	evictionCount  atomic.Int64
	removalCount   atomic.Int64 // of manifests
}

func newCatalog(config Config, pieces *piecestore.Store, listUploads func() []*draftUpload, onRemoval func()) *catalog {
	c := &catalog{config: config, pieces: pieces, listUploads: listUploads, onRemoval: onRemoval, wake: wakeup.NewSignal()}
	c.views.Store(&map[manifest.Digest]*piecestore.View{})
	return c
}

func (c *catalog) getViews() map[manifest.Digest]*piecestore.View { return *c.views.Load() }

// run applies the retention from the time that the node has caught up until ctx ends.
func (c *catalog) run(ctx context.Context) {
	select {
	case <-c.config.CaughtUp:
	case <-ctx.Done():
	}
	for ctx.Err() == nil {
		changed := c.config.Ledger.WatchChanges()
		if err := c.applyRetention(); err != nil {
			c.config.Logger.Warn("collection of old releases failed", "error", err)
		}
		c.availableBytes.Store(c.measureAvailableBytes())
		c.config.OnChange()
		select {
		case <-changed:
		case <-c.wake:
		case <-time.After(checkInterval):
			c.repairManifest()
		case <-ctx.Done():
		}
	}
}

// repairManifest checks one stored manifest, and replaces it from memory if it is damaged.
// An idle origin thus checks each within minutes, at little cost.
func (c *catalog) repairManifest() {
	c.changeMutex.Lock()
	defer c.changeMutex.Unlock()
	digests := slices.SortedFunc(maps.Keys(c.getViews()), compareDigests)
	if len(digests) == 0 {
		return
	}
	c.checkCount++
	digest := digests[c.checkCount%len(digests)]
	if _, err := c.pieces.LoadDocument(digest); err != nil {
		c.config.Logger.Warn("stored manifest is damaged", "error", errors.Join(err, c.pieces.SaveDocument(c.getViews()[digest].GetLayout().Marshal())))
	}
}

func compareDigests(a, b manifest.Digest) int { return bytes.Compare(a[:], b[:]) }

// openRetained opens the retained releases whose manifests are stored.
func (c *catalog) openRetained() {
	c.changeMutex.Lock()
	defer c.changeMutex.Unlock()
	c.updateViews()
}

// updateViews is openRetained, and returns the retention that it has applied. It requires changeMutex.
func (c *catalog) updateViews() retention {
	current, views := computeRetention(c.config.Ledger.ListHistory(), c.config.RetainedReleaseCount), maps.Clone(c.getViews())
	for _, digest := range current.listReleases() {
		if views[digest] != nil {
			continue
		}
		encoded, err := c.pieces.LoadDocument(digest)
		var release *manifest.Manifest
		if err == nil {
			release, err = manifest.Parse(encoded)
		}
		if err == nil {
			views[digest] = c.pieces.OpenRelease(release, nil)
		} else if !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, manifest.ErrHashMismatch) {
			current.isUncertain = true
		}
	}
	c.views.Store(&views)
	return current
}

func (c *catalog) applyRetention() error {
	c.changeMutex.Lock()
	defer c.changeMutex.Unlock()
	current := c.updateViews()
	// A release whose manifest is still to come may share pieces with any other.
	if current.isUncertain || slices.ContainsFunc(current.named, func(digest manifest.Digest) bool { return c.getViews()[digest] == nil }) {
		return nil
	}
	retained := current.listReleases()
	for _, digest := range c.listDeletable() {
		if !slices.Contains(retained, digest) {
			if err := c.deleteRelease(digest, "it is no longer retained"); err != nil {
				return err
			}
		}
	}
	if current.isPublishing || slices.Equal(retained, c.swept) {
		return nil
	}
	documents, err := c.pieces.ListDocuments()
	// An upload that opens after this check has saved none of documents, or saves it again.
	if err != nil || len(c.listUploads()) > 0 {
		return err
	}
	for _, digest := range documents {
		if !slices.Contains(retained, digest) {
			err = errors.Join(err, c.removeDocument(digest))
		}
	}
	c.swept = retained
	c.pieces.RemoveUnreferenced()
	return err
}

// listDeletable omits a release whose content is being published again, since that upload may have saved its manifest.
func (c *catalog) listDeletable() []manifest.Digest {
	return slices.DeleteFunc(slices.Collect(maps.Keys(c.getViews())), func(digest manifest.Digest) bool { return findUpload(c.listUploads(), digest) != nil })
}

// deleteRelease requires changeMutex.
func (c *catalog) deleteRelease(digest manifest.Digest, reason string) error {
	views := maps.Clone(c.getViews())
	deleted := views[digest]
	delete(views, digest)
	c.views.Store(&views)
	c.config.Logger.Info("deleting release", "release_digest", digest.String(), "reason", reason)
	deleted.Delete()
	return c.removeDocument(digest)
}

// removeDocument requires changeMutex. A release that is being published again may
// have a replica, which must save the manifest again.
func (c *catalog) removeDocument(digest manifest.Digest) error {
	err := c.pieces.RemoveDocument(digest)
	c.removalCount.Add(1)
	c.onRemoval()
	return err
}

// saveDocument returns once encoded is durable.
func (c *catalog) saveDocument(encoded []byte) error {
	defer c.wake.Notify()
	return c.writeWithEviction(func() error {
		c.changeMutex.Lock()
		defer c.changeMutex.Unlock()
		return c.pieces.SaveDocument(encoded)
	})
}

// writeWithEviction repeats write while the disk is full and something can be evicted.
func (c *catalog) writeWithEviction(write func() error) error {
	for {
		evictionCount := c.evictionCount.Load()
		err := write()
		// What is removed already may suffice.
		if durable.IsOutOfSpace(err) && c.pieces.ReclaimSpace() == nil {
			if err = write(); durable.IsOutOfSpace(err) && c.evictOnce(evictionCount) {
				continue
			}
		}
		return err
	}
}

// evictOnce removes the pieces of no release or, if there are none, the oldest release that the
// record does not name. It reports whether anything was evicted since evictionCount was read.
func (c *catalog) evictOnce(evictionCount int64) bool {
	c.changeMutex.Lock()
	defer c.changeMutex.Unlock()
	if c.evictionCount.Load() != evictionCount {
		return true
	}
	current := c.updateViews()
	if current.isUncertain || !wakeup.IsClosed(c.config.CaughtUp) {
		return false
	}
	if c.pieces.RemoveUnreferenced() == 0 {
		digest, isFound := current.selectEviction(c.listDeletable())
		if !isFound {
			return false
		}
		if err := c.deleteRelease(digest, "a newer release needs its space"); err != nil {
			c.config.Logger.Warn("eviction failed", "error", err)
			return false
		}
	}
	c.evictionCount.Add(1)
	c.wake.Notify()
	return true
}

// measureAvailableBytes returns the free space, and that of every piece which is neither in
// a release that the record names nor in one of uploads.
func (c *catalog) measureAvailableBytes(uploads ...*piecestore.View) int64 {
	kept := uploads
	for _, digest := range listNamedDigests(c.config.Ledger.GetNewest().GetState()) {
		if view := c.getViews()[digest]; view != nil {
			kept = append(kept, view)
		}
	}
	freeBytes, _ := c.pieces.GetFreeBytes() // A write reports the error.
	keptBytes, _ := c.pieces.MeasureViews(kept...)
	return freeBytes + c.pieces.GetUsage().StoredBytes - keptBytes
}

// listHeldDigests returns the releases of which every piece is durable.
func (c *catalog) listHeldDigests() (digests []manifest.Digest) {
	for digest, view := range c.getViews() {
		if view.GetProgress().IsDurable() {
			digests = append(digests, digest)
		}
	}
	slices.SortFunc(digests, compareDigests)
	return digests
}
