package storage

import (
	"golang.org/x/sys/unix"

	"rackswarm/internal/format/manifest"
)

// Retention says which closed releases are still of use. Every other one is garbage:
// Collect deletes it, and a release that is being filled may take over its files or delete
// it for space. Open releases and the active release of each channel are always kept.
type Retention struct {
	// Keep is never deleted or taken over.
	Keep []manifest.Digest
	// Evictable is ordered by falling value. A release that does not fit otherwise deletes
	// from its end as far as necessary, and only if that makes it fit.
	Evictable []manifest.Digest
	// Provisional names the releases that may not cause such an eviction.
	Provisional []manifest.Digest
}

// SetRetention replaces the retention. Until its first call, nothing is garbage.
func (s *Store) SetRetention(retention Retention) { s.retention.Store(&retention) }

// Deletion describes a release that the store has deleted.
type Deletion struct {
	Digest     manifest.Digest
	FreedBytes int64 // excludes files that another release links or has taken over
	IsForSpace bool  // false for a deletion by Collect
}

// Inventory describes the content of a data directory. It is at most a few seconds old.
type Inventory struct {
	// CompleteReleases are the releases of which every piece is durable, open or not.
	CompleteReleases []manifest.Digest
	// AvailableBytes is the free space, and ReclaimableBytes what the deletion of all
	// garbage and evictable releases would add to it.
	AvailableBytes, ReclaimableBytes int64
}

// GetInventory never waits for the disk.
func (s *Store) GetInventory() Inventory { return *s.inventory.Load() }

func (s *Store) refreshInventory() {
	var inventory Inventory
	var fileSystem unix.Statfs_t
	if unix.Statfs(s.directory, &fileSystem) == nil {
		inventory.AvailableBytes = int64(fileSystem.Bavail) * fileSystem.Frsize
	}
	digests, _ := s.ListReleases()
	for _, digest := range digests {
		if r := s.getOpenRelease(digest); r != nil {
			if r.GetDurableBytes() == r.manifest.GetSizeBytes() {
				inventory.CompleteReleases = append(inventory.CompleteReleases, digest)
			}
		} else if l, err := loadLayout(s.directory, digest); err == nil && s.loadIndex(l).All() {
			inventory.CompleteReleases = append(inventory.CompleteReleases, digest)
		}
	}
	s.inventory.Store(&inventory)
}
