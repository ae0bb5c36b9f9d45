package storage

import (
	"maps"
	"slices"

	"github.com/bits-and-blooms/bitset"

	"rackswarm/internal/format/manifest"
	"rackswarm/internal/support/directio"
)

// This file exempts from RequireRehash the inodes and blocks that a large release shares with an active one. The switch
// leaves those under the symlink, so it exposes no byte that was not exposed before. See journal/shared-files.md.

// exemption records that a file was sealed without a reread of the data that it shares. The zero value stands for none.
type exemption struct {
	activeID manifest.Digest
	// grantedAt is the bootClock reading since which each extent was hashed, or was found to be shared.
	grantedAt int64
	// activeFiles has the status, at that time, of each file of the active release that shares the data. It is by file index.
	activeFiles map[int]fileStatus
}

func (e exemption) isGranted() bool { return len(e.activeFiles) > 0 }

// activeIndex finds the inodes and blocks of an active release. It is filled on demand, during one seal pass.
type activeIndex struct {
	release *Release

	unindexedFiles map[contentKey][]int
	fileByInode    map[uint64]int

	pieces      *manifest.OccurrenceIndex
	clonedFiles map[int]clonedFile
	// fileByBlocks has the extents of indexedRepeats, which are pieces with several.
	fileByBlocks   map[blocksKey]int
	indexedRepeats bitset.BitSet
}

// allowsSharingLocked is false while it costs little to copy and reread all that the release reuses.
func (r *Release) allowsSharingLocked() bool {
	return r.store.options.SharingThreshold.AllowsSharing(r.reusedBytes)
}

// HasUnreadPieces reports whether a file was sealed under an exemption. It assumes so for a large
// release that was active when it was opened, since an earlier process may have granted one.
func (r *Release) HasUnreadPieces() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.exemptedSince != 0 || r.acceptsOldSeals.Load() && r.store.options.SharingThreshold.AllowsSharing(r.sizeBytes)
}

// updateReusedBytesLocked follows the search for local copies of the known pieces from firstPiece on.
func (r *Release) updateReusedBytesLocked(firstPiece int) {
	searched := run{0, r.getExtentCount()}
	if r.draft != nil {
		searched = run{firstPiece, r.knownCount} // A draft has one piece for each extent.
	}
	if searched.first == 0 {
		r.reusedBytes = 0
	}
	for index := range searched.listExtents() {
		if r.isHeldLocked(r.getExtentPiece(index)) {
			r.reusedBytes += r.getExtentSize(index)
		}
	}
}

// listActiveIndexes returns an index for each active release whose data r need not reread.
func (r *Release) listActiveIndexes(minVerifiedAt int64) (indexes []*activeIndex) {
	activated := r.store.listActivated()
	r.mutex.Lock()
	exemptingIDs := slices.DeleteFunc(slices.SortedFunc(maps.Values(activated), compareDigests), func(id manifest.Digest) bool {
		return id == r.id || !r.isReplacedByEverySwitchLocked(id, activated)
	})
	allowsSharing := r.allowsSharingLocked()
	r.mutex.Unlock()
	if minVerifiedAt == 0 || !allowsSharing {
		return nil
	}
	for _, id := range slices.Compact(exemptingIDs) {
		if active := r.store.getUnsuspectedRelease(id); active != nil {
			indexes = append(indexes, &activeIndex{release: active})
		}
	}
	return indexes
}

// findActiveExtents returns the extents of l that are in a trusted inode or in trusted blocks of an active release,
// or none if they do not reach the SharingThreshold. Damage in them would affect that release equally.
func (s *Store) findActiveExtents(l *layout) *bitset.BitSet {
	shared, activated := l.newExtentSet(), slices.SortedFunc(maps.Values(s.listActivated()), compareDigests)
	if !s.options.SharingThreshold.IsEnabled() || slices.Contains(activated, l.id) {
		return shared
	}
	for _, id := range slices.Compact(activated) {
		if active := s.getUnsuspectedRelease(id); active != nil {
			index := &activeIndex{release: active}
			for file := range l.manifest.Files {
				index.markSharedExtents(l, file, shared)
			}
		}
	}
	var sharedBytes int64
	for extent := range shared.EachSet() {
		sharedBytes += l.getExtentSize(int(extent))
	}
	if !s.options.SharingThreshold.AllowsSharing(sharedBytes) {
		shared.ClearAll()
	}
	return shared
}

// markSharedExtents adds to shared the extents of a file of l that are linked to, or cloned from, the release of i.
func (i *activeIndex) markSharedExtents(l *layout, file int, shared *bitset.BitSet) {
	store, path := i.release.store, l.getFilePath(file)
	fileSeal, isIntact := store.seals.findIntact(path, l.computeContentKey(file, nil))
	if !isIntact {
		return
	}
	_, isLinked := i.findLinkedFile(fileSeal)
	var ranges []directio.Extent
	if !isLinked {
		ranges = listClonedRanges(path)
	}
	for extent := range l.listFileExtents(file) {
		isShared := isLinked
		if key, isCovered := l.computeBlocksKey(extent, ranges); isCovered {
			_, isShared = i.findClonedFile(l.getExtentHash(extent), key)
		}
		if isShared {
			shared.Set(uint(extent))
		}
	}
}

// isReplacedByEverySwitchLocked reports whether activeID is the release of each of switchChannels that has yet to switch to r.
func (r *Release) isReplacedByEverySwitchLocked(activeID manifest.Digest, activated map[string]manifest.Digest) bool {
	return !slices.ContainsFunc(r.switchChannels, func(channel string) bool { return activated[channel] != activeID && activated[channel] != r.id })
}

func (r *Release) addSwitchChannelLocked(channel string) {
	if !slices.Contains(r.switchChannels, channel) {
		r.switchChannels = append(r.switchChannels, channel)
	}
}

// PrepareSwitch is IsSealed for a switch of channel. It first hands each file that only
// another channel's release exempts back to the sealer, so that Activate need not. It does no I/O.
func (r *Release) PrepareSwitch(channel string) (isSealed bool) {
	activated := r.store.listActivated()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if activated[channel] != r.id {
		r.addSwitchChannelLocked(channel)
		for file := 0; r.exemptedSince != 0 && r.minVerifiedAt > 0 && file < len(r.files); file++ {
			if state := &r.files[file]; state.isSealed && state.exemption.isGranted() && !r.isReplacedByEverySwitchLocked(state.exemption.activeID, activated) {
				r.unsealFileLocked(file)
				r.queueSealLocked(file)
			}
		}
	}
	return r.isSealedLocked()
}

// getUnsuspectedRelease returns nil unless the release is open and none of its failed reads awaits a retry. Such a read voids no seal yet.
func (s *Store) getUnsuspectedRelease(id manifest.Digest) *Release {
	r := s.getOpenRelease(id)
	if r == nil {
		return nil
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.readFault != nil {
		return nil
	}
	return r
}

// findTrustedSeal returns the seal of a file for which there is no evidence of a change or of damage.
func (r *Release) findTrustedSeal(file int) (s seal, isTrusted bool) {
	if r.hasSuspectPiece(file) || probeWriters(r.getFilePath(file)) != nil {
		return s, false
	}
	s, _, isIntact := r.findSeal(file)
	return s, isIntact && r.store.seals.isFresh(s)
}

// probeWriters is directio.ProbeReadLease for the file at path.
func probeWriters(path string) error {
	file, err := openReadOnly(path)
	if err != nil {
		return err
	}
	defer file.Close()
	return directio.ProbeReadLease(file)
}

// exemptLinkedFile returns the exemption of the file that has the intact seal s, if it is a hard link to an active file.
func (r *Release) exemptLinkedFile(s seal, indexes []*activeIndex) exemption {
	for _, index := range indexes {
		if file, isLinked := index.findLinkedFile(s); isLinked {
			return exemption{index.release.id, r.store.seals.getReading(), map[int]fileStatus{file: s.status}}
		}
	}
	return exemption{}
}

func (i *activeIndex) findLinkedFile(s seal) (linkedFile int, isLinked bool) {
	if s.status.linkCount < 2 {
		return 0, false
	}
	active := i.release
	if i.fileByInode == nil {
		i.fileByInode, i.unindexedFiles = map[uint64]int{}, map[contentKey][]int{}
		active.mutex.Lock()
		for file := range active.files {
			content := active.files[file].content
			i.unindexedFiles[content] = append(i.unindexedFiles[content], file)
		}
		active.mutex.Unlock()
	}
	for _, file := range i.unindexedFiles[s.content] {
		if found, isTrusted := active.findTrustedSeal(file); isTrusted {
			i.fileByInode[found.status.inode] = file
		}
	}
	delete(i.unindexedFiles, s.content)
	linkedFile, isLinked = i.fileByInode[s.status.inode]
	return linkedFile, isLinked
}

// checkExemptions reports whether every exemption is valid for a switch of channel away from activeID.
// It hands each other file back to the sealer.
func (r *Release) checkExemptions(channel string, activeID manifest.Digest) bool {
	exemptions := map[int]exemption{}
	r.mutex.Lock()
	r.addSwitchChannelLocked(channel)
	for file := range r.files {
		if granted := r.files[file].exemption; r.minVerifiedAt > 0 && granted.isGranted() {
			exemptions[file] = granted
		}
	}
	r.mutex.Unlock()
	active, areAllValid := r.store.getUnsuspectedRelease(activeID), true
	for file, granted := range exemptions {
		if active == nil || granted.activeID != activeID || !active.isStillShared(granted, r.getFilePath(file)) {
			areAllValid = false
			r.mutex.Lock()
			r.unsealFileLocked(file)
			r.queueSealLocked(file)
			r.mutex.Unlock()
		}
	}
	return areAllValid
}

// isStillShared reports whether granted.activeFiles, which are files of r, are trusted and still have the data of the file at exemptedPath.
// A hard link needs only the same inode, since each further link changes its status.
func (r *Release) isStillShared(granted exemption, exemptedPath string) bool {
	for file, grantedStatus := range granted.activeFiles {
		current, isTrusted := r.findTrustedSeal(file)
		if !isTrusted {
			return false
		}
		if current.status != grantedStatus {
			if exempted, _ := statFile(exemptedPath); exempted.inode != current.status.inode {
				return false
			}
		}
	}
	return true
}
