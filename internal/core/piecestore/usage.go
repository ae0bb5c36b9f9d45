package piecestore

import (
	"os"
	"slices"
	"time"

	"rackswarm/internal/core/retention"
	"rackswarm/internal/format/manifest"
)

// The pieces of no view are two items of a diskUsage: those that were written before the cache
// deadline, and the others.
const (
	oldCacheIndex = iota
	newCacheIndex
	cacheItemCount
)

// deletable is a stored release, the open views with one ID, or pieces of no view.
type deletable struct {
	id       manifest.Digest
	isStored bool
}

// diskUsage describes a store to the retention planner.
type diskUsage struct {
	retention.State

	store         *Store
	policy        *retention.Policy
	packSpaces    map[*pack]*packSpace // nil if every piece counts with its size
	cacheDeadline time.Time
	items         []deletable   // by index in State.Releases
	owners        map[*View]int // indexes in State.Releases
	deleted       []int
}

// getRecordSpace includes the piece's header and its line in the pack's index.
func getRecordSpace(pieceSize int) retention.Space {
	return retention.Space{Bytes: int64(pieceSize + 2*recordHeaderSize)}
}

// measureUsage visits every piece. neededBytes is the size of the request to be planned, if any.
// It assumes that the removal of a piece frees its size.
func (s *Store) measureUsage(neededBytes int64) *diskUsage { return s.buildUsage(neededBytes, nil) }

// measureGuaranteedUsage is measureUsage with a lower bound of what the deletion of rollback releases frees.
// isReserveWritable is false once the file system has refused a write for which it shows space.
func (s *Store) measureGuaranteedUsage(neededBytes int64, isReserveWritable bool) *diskUsage {
	return s.buildUsage(neededBytes, s.measurePacks(isReserveWritable))
}

func (s *Store) buildUsage(neededBytes int64, packSpaces map[*pack]*packSpace) *diskUsage {
	u := &diskUsage{store: s, packSpaces: packSpaces, items: make([]deletable, cacheItemCount), owners: map[*View]int{}}
	// A write between this reading and the next lines counts as free space, never as needed twice.
	status := s.volume.ReadStatusForRequest(neededBytes)
	u.Free, u.Reserve = status.Free, status.Reserve
	s.mutex.Lock()
	u.listReleasesLocked()
	u.listAllocationsLocked()
	s.evictableBytes = u.ComputeReclaimable(retention.ClassUpload).Bytes
	s.availableBytes = max(0, u.Free.Bytes+s.evictableBytes-u.Reserve.Bytes)
	s.mutex.Unlock()
	for index, item := range u.items {
		if info, err := os.Stat(s.getManifestPath(item.id)); err == nil {
			u.Releases[index].WriteTime = info.ModTime()
		}
	}
	return u
}

func (u *diskUsage) listReleasesLocked() {
	s, policy, now := u.store, u.store.policy, time.Now()
	for digest, view := range s.releases {
		if view == nil && policy.GetManifestPriority(digest).Class > retention.ClassCache {
			policy = nil // Any piece may belong to a manifest that is unreadable for now.
		}
	}
	cache := retention.Priority{Class: retention.ClassPinned}
	if policy != nil {
		cache = retention.Priority{Class: retention.ClassCache, Rank: len(policy.Entries)}
	}
	u.policy, u.cacheDeadline = policy, policy.GetCacheDeadline()
	u.Releases = []retention.Release{oldCacheIndex: {Priority: cache}, newCacheIndex: {Priority: cache, WriteTime: u.cacheDeadline}}
	itemIndexes, isOpen := make(map[deletable]int, len(s.releases)), make(map[manifest.Digest]bool, len(s.openViews))
	for index, item := range slices.Backward(u.items) {
		itemIndexes[item] = index
	}
	for _, view := range s.openViews {
		isOpen[view.manifestDigest] = true
	}
	addView := func(item deletable, view *View) *retention.Release {
		if _, isListed := itemIndexes[item]; !isListed {
			itemIndexes[item], u.items = len(u.items), append(u.items, item)
			u.Releases = append(u.Releases, retention.Release{Priority: policy.GetManifestPriority(item.id), WriteTime: now})
		}
		u.owners[view] = itemIndexes[item]
		return &u.Releases[u.owners[view]]
	}
	for digest, view := range s.releases {
		stored := addView(deletable{digest, true}, view)
		stored.IsLastCopy = stored.IsListed
		// The publisher of a finished upload may be committing it.
		if stored.IsOpen = isOpen[digest]; stored.Class == retention.ClassUpload && view.progress.IsDurable() && !slices.Contains(s.unfinishedDigests, digest) {
			stored.Class = retention.ClassPinned
		}
	}
	for _, view := range s.openViews {
		addView(deletable{id: view.id}, view).IsOpen = true
	}
}

func (s *Store) isOpenLocked(manifestDigest manifest.Digest) bool {
	return slices.ContainsFunc(s.openViews, func(view *View) bool { return view.manifestDigest == manifestDigest })
}

func (u *diskUsage) listAllocationsLocked() {
	var allocations retention.AllocationSet
	var owners []int
	retainedFlags := make([]bool, len(u.items))
	for index := range u.items {
		retainedFlags[index] = u.packSpaces != nil && u.Releases[index].IsListed
	}
	isRetained := func(owner int) bool { return owner >= cacheItemCount && retainedFlags[owner] }
	for _, piece := range u.store.entries.iterateEntries() {
		var allocation retention.Allocation
		owners = owners[:0]
		for view, index := range u.store.iterateUsers(piece) {
			if owners = append(owners, u.owners[view]); piece.state == stateAbsent && index < view.reservedCount {
				allocation.Reserved = getRecordSpace(view.getPieceSize(index))
			}
		}
		if piece.state != stateAbsent {
			if allocation.Stored.Bytes = int64(piece.size); len(owners) == 0 {
				owners = append(owners, u.getCacheIndex(piece))
			}
			if u.packSpaces != nil {
				where := u.store.getLocation(piece)
				allocation.Stored.Bytes = u.packSpaces[where.pack].attributePiece(where, owners, slices.ContainsFunc(owners, isRetained))
			}
		}
		allocation.Owners = owners
		allocations.Add(allocation)
	}
	for _, space := range u.packSpaces {
		for _, allocation := range space.takeGroupAllocations() {
			allocations.Add(allocation)
		}
		allocations.Add(space.getRemainder())
	}
	for _, view := range u.store.openViews {
		if view.reservedCount > 0 {
			unknown := retention.Allocation{Owners: []int{u.owners[view]}}
			for index := view.reservedCount; index < view.pieceCount; index++ {
				unknown.Unknown = unknown.Unknown.Add(getRecordSpace(view.getPieceSize(index)))
			}
			allocations.Add(unknown)
		}
	}
	u.Allocations = allocations.List()
}

func (u *diskUsage) getCacheIndex(piece *entry) int {
	if u.store.getLocation(piece).pack.writeTime.Before(u.cacheDeadline) {
		return oldCacheIndex
	}
	return newCacheIndex
}

// deleteItem executes a decision of the planner, unless the release has gained in priority since.
// An upload stays open, and loses the pieces that no other release has. The caller holds deletionMutex.
func (u *diskUsage) deleteItem(index int, reason retention.Reason) error {
	s, item := u.store, u.items[index]
	s.catalogMutex.Lock()
	defer s.catalogMutex.Unlock()
	s.mutex.Lock()
	stored := s.releases[item.id]
	hasGained := index >= cacheItemCount && s.policy.GetManifestPriority(item.id).Class > u.Releases[index].Class
	isOpen := item.isStored && s.isOpenLocked(item.id)
	s.mutex.Unlock()
	if hasGained || isOpen && u.Releases[index].Class != retention.ClassUpload {
		return nil
	}
	if item.isStored = item.isStored && !isOpen; item.isStored {
		if err := s.removeManifest(item.id); err != nil {
			return err
		}
	}
	deletion := retention.Deletion{ID: item.id, Reason: reason, FreedBytes: u.removePieces(index)}
	if item.isStored && stored != nil {
		stored.Close()
	}
	if (item.isStored || deletion.FreedBytes > 0) && s.options.OnDeletion != nil {
		s.options.OnDeletion(deletion)
	}
	return nil
}

// removePieces removes the pieces that belong only to the items deleted so far, of which index is the last.
func (u *diskUsage) removePieces(index int) (freedBytes int64) {
	s := u.store
	s.mutex.Lock()
	defer s.mutex.Unlock()
	u.deleted = append(u.deleted, index)
	isKept := func(piece *entry) bool {
		for view := range s.iterateUsers(piece) {
			if owner, isMeasured := u.owners[view]; !isMeasured || !slices.Contains(u.deleted, owner) {
				return true
			}
		}
		return !piece.hasUsers() && u.getCacheIndex(piece) != index
	}
	for _, piece := range s.entries.iterateEntries() {
		if piece.state == stateAbsent || isKept(piece) {
			continue
		}
		for view := range s.iterateUsers(piece) {
			view.isEvicted, view.reservedCount = view.isUpload, 0
		}
		freedBytes += int64(piece.size)
		s.removePiece(piece)
	}
	s.removedBytes += freedBytes
	return freedBytes
}
