package storage

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"sort"

	"rackswarm/internal/core/volume"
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
	hash, offset, end := l.getExtentHash(index), uint64(l.extents[index].offset), uint64(l.getExtentEnd(index))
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
		r.activeClones.SetTo(uint(index), job.source.release.isActive && r.allowsSharingLocked())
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
			index.addPiece(shortenHash(r.getExtentHash(int(extent))))
			activeFile, isShared := index.fileByBlocks[key]
			if isShared {
				activeSeal := index.sealByFile[activeFile]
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

// addPiece indexes the files that contain the piece with shortHash.
func (i *activeIndex) addPiece(shortHash uint64) {
	l := i.release.committed.Load()
	if l == nil {
		return
	}
	if i.unindexedPieces == nil {
		i.unindexedPieces, i.isFileIndexed = make(map[uint64]int32, len(l.manifest.Pieces)), map[int]bool{}
		i.fileByBlocks, i.sealByFile = map[blocksKey]int{}, map[int]seal{}
		for piece, description := range l.manifest.Pieces {
			i.unindexedPieces[shortenHash(description.Hash)] = int32(piece)
		}
	}
	piece, isUnindexed := i.unindexedPieces[shortHash]
	if !isUnindexed {
		return
	}
	delete(i.unindexedPieces, shortHash)
	for extent := range l.listPieceExtents(int(piece)) {
		if file := l.getExtentFile(extent); !i.isFileIndexed[file] {
			i.isFileIndexed[file] = true
			i.addFile(l, file)
		}
	}
}

func (i *activeIndex) addFile(l *layout, file int) {
	before, _, _ := i.release.findSeal(file)
	ranges := listClonedRanges(l.getFinalPath(file))
	// A seal from a repair in between says nothing about ranges.
	if after, isTrusted := i.release.findTrustedSeal(file); !isTrusted || after.status != before.status {
		return
	}
	i.sealByFile[file] = before
	for extent := range l.listFileExtents(file) {
		if key, isCovered := l.computeBlocksKey(extent, ranges); isCovered {
			i.fileByBlocks[key] = file
		}
	}
}
