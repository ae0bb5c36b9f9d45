package storage

import (
	"io/fs"
	"maps"
	"path/filepath"
	"slices"

	"rackswarm/internal/format/manifest"
)

// Inventory describes the content of a data directory.
type Inventory struct {
	// CompleteReleases are the releases of which every piece is durable, open or not, in
	// ascending order.
	CompleteReleases []manifest.Digest
	// AvailableBytes is the free space, and ReclaimableBytes what the deletion of all garbage
	// and evictable releases would add to it. Both are a few seconds old at most.
	AvailableBytes, ReclaimableBytes int64
}

// spaceReport caches the parts of an Inventory that need the disk.
type spaceReport struct {
	availableBytes, reclaimableBytes int64
	// deletable and changeCount are the inputs of reclaimableBytes.
	deletable   []manifest.Digest
	changeCount uint64
}

// GetInventory never waits for the disk.
func (s *Store) GetInventory() Inventory {
	isComplete := make(map[manifest.Digest]bool)
	s.mutex.Lock()
	inventory := Inventory{AvailableBytes: s.space.availableBytes, ReclaimableBytes: s.space.reclaimableBytes}
	for digest, state := range s.closed {
		isComplete[digest] = state.isComplete
	}
	s.mutex.Unlock()
	for _, r := range s.listOpenReleases() {
		isComplete[r.digest] = r.isComplete()
	}
	maps.DeleteFunc(isComplete, func(_ manifest.Digest, isComplete bool) bool { return !isComplete })
	inventory.CompleteReleases = slices.SortedFunc(maps.Keys(isComplete), compareDigests)
	return inventory
}

func compareDigests(a, b manifest.Digest) int { return slices.Compare(a[:], b[:]) }

// loadInventory finds the complete releases when the store is opened.
func (s *Store) loadInventory() error {
	digests, err := s.ListReleases()
	for _, digest := range digests {
		if l, err := s.loadLayout(digest); err == nil && l.draft == nil {
			indexed, _ := s.loadIndex(l) // Without an index, a release counts once it has been opened.
			s.closed[digest] = closedState{isComplete: indexed.All()}
			s.createSpareSymlinks(digest)
		}
	}
	s.refreshSpaceReport()
	return err
}

func (s *Store) refreshSpaceReport() {
	digests, _ := s.ListReleases() // The next refresh tries again.
	deletable := append(s.selectByClass(digests, classGarbage), s.selectByClass(digests, classEvictable)...)
	s.mutex.Lock()
	report, changeCount := s.space, s.changeCount
	s.mutex.Unlock()
	if changeCount != report.changeCount || !slices.Equal(deletable, report.deletable) {
		report = spaceReport{reclaimableBytes: s.measureReclaimable(deletable).Bytes, deletable: deletable, changeCount: changeCount}
	}
	report.availableBytes = s.readFileSystem().available.Bytes
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.space = report
}

// measureReclaimable returns the space that only the given releases occupy. It cannot tell
// which blocks a clone shares.
func (s *Store) measureReclaimable(digests []manifest.Digest) Space {
	var total Space
	linkCounts := make(map[uint64]uint64)
	for _, digest := range digests {
		_ = filepath.WalkDir(s.GetReleasePath(digest), func(_ string, entry fs.DirEntry, err error) error {
			var info fs.FileInfo
			if err == nil {
				info, err = entry.Info()
			}
			if err == nil { // What cannot be read cannot be deleted either.
				status := newFileStatus(info)
				if linkCounts[status.inode]++; entry.IsDir() || linkCounts[status.inode] == status.linkCount {
					total = total.add(Space{getAllocatedBytes(info), 1})
				}
			}
			return nil
		})
	}
	return total
}
