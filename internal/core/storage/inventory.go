package storage

import (
	"context"
	"maps"
	"slices"

	"rackswarm/internal/core/retention"
	"rackswarm/internal/format/manifest"
)

// Inventory describes the content of a data directory.
type Inventory struct {
	// CompleteReleases are the manifest digests of the releases of which every piece is durable,
	// open or not, in ascending order.
	CompleteReleases []manifest.Digest
	// AvailableBytes is the free space beyond the reserve, and ReclaimableBytes what evictions
	// could add to it for a committed release. Both are a few seconds old at most.
	AvailableBytes, ReclaimableBytes int64
}

// spaceReport caches the parts of an Inventory that need the disk.
type spaceReport struct {
	availableBytes, reclaimableBytes int64
	// evictableBytes was measured when the store had changeCount. The reserve may take a part of it.
	evictableBytes int64
	changeCount    uint64
}

// GetInventory never waits for the disk.
func (s *Store) GetInventory() Inventory {
	var digests []manifest.Digest
	for _, state := range s.listReleaseStates() {
		if state.isComplete {
			digests = append(digests, state.manifestDigest)
		}
	}
	slices.SortFunc(digests, compareDigests)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return Inventory{CompleteReleases: slices.Compact(digests), AvailableBytes: s.space.availableBytes, ReclaimableBytes: s.space.reclaimableBytes}
}

// ListUnchecked returns the manifest digests of the releases that may prove complete once they are opened or hashed. It never waits for the disk.
func (s *Store) ListUnchecked() (manifestDigests []manifest.Digest) {
	for _, state := range s.listReleaseStates() {
		if state.isUnchecked {
			manifestDigests = append(manifestDigests, state.manifestDigest)
		}
	}
	return manifestDigests
}

// listReleaseStates describes every release by its ID, open or not.
func (s *Store) listReleaseStates() map[manifest.Digest]closedState {
	s.mutex.Lock()
	states := maps.Clone(s.closed)
	s.mutex.Unlock()
	for _, r := range s.listOpenReleases() {
		states[r.id] = closedState{manifestDigest: r.getManifestDigest(), isUnchecked: !r.isLoaded.Load(), isComplete: r.isComplete()}
	}
	return states
}

func compareDigests(a, b manifest.Digest) int { return slices.Compare(a[:], b[:]) }

// loadInventory finds the complete releases when the store is opened.
func (s *Store) loadInventory() error {
	digests, err := s.ListReleases()
	for _, digest := range digests {
		if l, err := s.loadLayout(digest); err == nil && l.draft == nil {
			indexed, _ := s.loadIndex(l) // Without an index, a release counts once it has been opened or hashed.
			s.closed[digest] = closedState{manifestDigest: l.manifestDigest, isComplete: indexed.All(), isUnchecked: !indexed.All()}
			s.createSpareSymlinks(digest)
		}
	}
	s.refreshSpaceReport(context.Background())
	return err
}

func (s *Store) refreshSpaceReport(ctx context.Context) {
	s.mutex.Lock()
	report, changeCount := s.space, s.changeCount
	s.mutex.Unlock()
	if changeCount != report.changeCount {
		if usage, err := s.measureUsage(ctx); err == nil { // The next refresh tries again.
			report.evictableBytes, report.changeCount = usage.ComputeReclaimable(retention.ClassPinned).Bytes, changeCount
		}
	}
	status := s.volume.ReadStatus()
	report.availableBytes = status.GetAvailable().Bytes
	status.Free.Bytes += report.evictableBytes
	report.reclaimableBytes = status.GetAvailable().Bytes - report.availableBytes
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.space = report
}
