package storage

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"sort"

	"rackswarm/internal/core/volume"
	"rackswarm/internal/format/manifest"
	"rackswarm/internal/support/directio"
)

// This file finds the extents that a clone shares with an active release, by their addresses on the device.

// blocksKey is equal for extents that have the same hash and occupy the same bytes of the device.
type blocksKey [sha256.Size]byte

// listClonedRanges returns the shared ranges of the file at path whose addresses on the device are exact.
func listClonedRanges(path string) []directio.Extent {
	return slices.DeleteFunc(volume.ListSharedExtents(path), func(mapped directio.Extent) bool { return !mapped.IsPlain() })
}

// computeBlocksKey reports false unless ranges, which are from listClonedRanges, cover the extent.
func (l *layout) computeBlocksKey(index int, ranges []directio.Extent) (key blocksKey, isCovered bool) {
	hash, offset, end := l.getExtentHash(index), uint64(l.getExtentOffset(index)), uint64(l.getExtentEnd(index))
	encoded, nextAddress := hash[:], uint64(0)
	first := sort.Search(len(ranges), func(position int) bool { return ranges[position].Logical+ranges[position].Length > offset })
	for _, mapped := range ranges[first:] {
		if mapped.Logical > offset {
			break
		}
		// Two files may divide the same blocks into different ranges, so only a discontinuity is encoded.
		if address := mapped.Physical + offset - mapped.Logical; address != nextAddress {
			encoded = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(encoded, end-offset), address)
		}
		if offset, nextAddress = mapped.Logical+mapped.Length, mapped.Physical+mapped.Length; offset >= end {
			return sha256.Sum256(encoded), true
		}
	}
	return key, false
}

// markActiveClones defers the hashing of the extents of job to the sealing of their file, if exemptClonedExtents may then omit them.
func (r *Release) markActiveClones(job copyJob) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for index := range job.extents.listExtents() {
		isOfActive := job.source.release.isActive || job.source.release == r.self && r.activeClones.Test(uint(job.source.index))
		r.activeClones.SetTo(uint(index), isOfActive && r.allowsSharingLocked())
	}
}

// exemptClonedExtents returns unchecked, which are extents of attempt, without those that an active release shares.
func (r *Release) exemptClonedExtents(attempt *sealAttempt, unchecked []int32, indexes []*activeIndex) []int32 {
	path := r.getFilePath(attempt.file)
	// Reading one extent costs less than the sync. Without that, a block that was overwritten in the page cache would still appear shared.
	if len(indexes) == 0 || len(unchecked) <= 1 || len(listClonedRanges(path)) == 0 || r.store.disk.syncPath(path) != nil {
		return unchecked
	}
	ranges, grantedAt := listClonedRanges(path), attempt.seal.verifiedAt
	for _, index := range indexes {
		granted := exemption{index.release.id, grantedAt, map[int]fileStatus{}}
		unchecked = slices.DeleteFunc(unchecked, func(extent int32) bool {
			key, isCovered := r.computeBlocksKey(int(extent), ranges)
			if !isCovered {
				return false
			}
			activeFile, isShared := index.findClonedFile(r.getExtentHash(int(extent)), key)
			if isShared {
				activeSeal := index.clonedFiles[activeFile].seal
				granted.activeFiles[activeFile], attempt.seal.verifiedAt = activeSeal.status, min(attempt.seal.verifiedAt, activeSeal.verifiedAt)
			}
			return isShared
		})
		if granted.isGranted() {
			attempt.exemption = granted
			break
		}
	}
	return unchecked
}

// findClonedFile returns the file that has the piece with hash in the blocks that key identifies.
func (i *activeIndex) findClonedFile(hash manifest.Digest, key blocksKey) (file int, isFound bool) {
	active := i.release
	if active.committed.Load() == nil {
		return 0, false
	}
	if i.pieces == nil {
		i.pieces, i.fileByBlocks, i.clonedFiles = active.manifest.IndexPieces(), map[blocksKey]int{}, map[int]clonedFile{}
	}
	piece, isListed := i.pieces.FindOccurrence(hash)
	if !isListed {
		return 0, false
	}
	if first := active.getFirstExtent(piece); active.getNextExtent(first) == noExtent {
		activeKey, isCovered := i.computeActiveKey(first)
		return active.getExtentFile(first), isCovered && activeKey == key
	}
	if !i.indexedRepeats.Test(uint(piece)) {
		i.indexedRepeats.Set(uint(piece))
		for extent := range active.listPieceExtents(piece) {
			if activeKey, isCovered := i.computeActiveKey(extent); isCovered {
				i.fileByBlocks[activeKey] = active.getExtentFile(extent)
			}
		}
	}
	file, isFound = i.fileByBlocks[key]
	return file, isFound
}

// computeActiveKey is computeBlocksKey for an extent of the active release.
func (i *activeIndex) computeActiveKey(extent int) (key blocksKey, isCovered bool) {
	file := i.release.getExtentFile(extent)
	if _, isRead := i.clonedFiles[file]; !isRead {
		i.clonedFiles[file] = i.release.readClonedFile(file)
	}
	return i.release.computeBlocksKey(extent, i.clonedFiles[file].ranges)
}

// clonedFile is the result of listClonedRanges, with the seal that the file had meanwhile.
type clonedFile struct {
	seal   seal
	ranges []directio.Extent
}

// readClonedFile returns the zero value unless the file has a trusted seal.
func (r *Release) readClonedFile(file int) clonedFile {
	before, _, _ := r.findSeal(file)
	ranges := listClonedRanges(r.getFinalPath(file))
	// A seal from a repair in between says nothing about ranges.
	if after, isTrusted := r.findTrustedSeal(file); !isTrusted || after.status != before.status {
		return clonedFile{}
	}
	return clonedFile{before, ranges}
}
