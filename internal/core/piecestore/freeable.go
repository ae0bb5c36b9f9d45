package piecestore

import (
	"maps"
	"slices"

	"golang.org/x/sys/unix"

	"rackswarm/internal/core/retention"
)

// punchingFileSystems free each block of a hole. Btrfs frees an extent only with its last byte, so
// it needs compactPack for that. Others may have no holes or larger units, so there only the deletion of a whole pack counts.
var punchingFileSystems = []uint32{unix.EXT4_SUPER_MAGIC, unix.XFS_SUPER_MAGIC, unix.TMPFS_MAGIC}

// packSpace attributes to releases only the space of a pack that their deletion is certain to free.
type packSpace struct {
	// holeBlockSize is the unit in which the removal of a piece frees space, or zero if it may free none.
	holeBlockSize int64
	// remainingBytes become free with the whole pack, beyond what attributePiece has returned.
	remainingBytes int64
	owners         map[int]struct{}
	// minRemovedBytes of records must go before compactPack has room for the rest. It is positive only on Btrfs.
	minRemovedBytes int64
	// groups has the pieces of rollback releases, if minRemovedBytes is positive.
	groups []pieceGroup
}

// pieceGroup is the pieces of one pack that have the same owners.
type pieceGroup struct {
	owners []int
	// holeBytes are the whole blocks within recordBytes.
	recordBytes, holeBytes int64
}

// measurePacks returns a packSpace for each pack whose space a deletion can free. isReserveWritable permits it to count on compactPack.
func (s *Store) measurePacks(isReserveWritable bool) map[*pack]*packSpace {
	spaces, withdrawnBytes := map[*pack]*packSpace{}, map[*pack]int64{}
	s.mutex.Lock()
	for _, measured := range s.packs {
		if !measured.hasTrimFailed {
			spaces[measured] = &packSpace{owners: map[int]struct{}{}}
			for piece := range s.iteratePieces(measured) {
				spaces[measured].remainingBytes += int64(recordHeaderSize) + int64(piece.size)
			}
			for _, record := range measured.withdrawn {
				withdrawnBytes[measured] += record.getEnd() - record.Offset
			}
		}
	}
	s.mutex.Unlock()
	status := s.volume.ReadStatus()
	for measured, space := range spaces {
		if exclusiveBytes := s.measureExclusiveBytes(measured); exclusiveBytes < space.remainingBytes {
			space.remainingBytes = exclusiveBytes
		} else if slices.Contains(punchingFileSystems, status.Type) {
			space.holeBlockSize = status.BlockSize
		} else if status.Type == unix.BTRFS_SUPER_MAGIC && isReserveWritable {
			// Only the reserve is free at the write that evicts.
			space.holeBlockSize = status.BlockSize
			space.minRemovedBytes = max(0, space.remainingBytes+withdrawnBytes[measured]-min(status.Free.Bytes, status.Reserve.Bytes))
		}
	}
	return spaces
}

// measureExclusiveBytes omits the blocks that a snapshot or a hard link shares.
func (s *Store) measureExclusiveBytes(measured *pack) (exclusiveBytes int64) {
	meter := s.volume.NewMeter()
	meter.AddFile(measured.path, []int{0}, nil)
	for _, allocation := range meter.ListAllocations() {
		exclusiveBytes += allocation.Stored.Bytes
	}
	return exclusiveBytes
}

// attributePiece returns what the removal of the piece at where frees by itself. The estimate
// for a piece of no rollback release is its size, since an error then costs only a transfer.
func (p *packSpace) attributePiece(where location, owners []int, isRetained bool) (freedBytes int64) {
	switch {
	case !isRetained:
		freedBytes = int64(where.size)
	case p != nil && p.holeBlockSize > 0:
		firstBlock, endBlock := (where.offset+p.holeBlockSize-1)/p.holeBlockSize, (where.offset+int64(recordHeaderSize+where.size))/p.holeBlockSize
		if freedBytes = max(0, endBlock-firstBlock) * p.holeBlockSize; p.minRemovedBytes > 0 {
			p.addToGroup(owners, int64(recordHeaderSize+where.size), freedBytes)
			freedBytes = 0
		}
	}
	if p != nil {
		p.remainingBytes -= freedBytes
		for _, owner := range owners {
			p.owners[owner] = struct{}{}
		}
	}
	return freedBytes
}

func (p *packSpace) addToGroup(owners []int, recordBytes, holeBytes int64) {
	owners = slices.Sorted(slices.Values(owners))
	index := slices.IndexFunc(p.groups, func(group pieceGroup) bool { return slices.Equal(group.owners, owners) })
	if index < 0 {
		index, p.groups = len(p.groups), append(p.groups, pieceGroup{owners: owners})
	}
	p.groups[index].recordBytes += recordBytes
	p.groups[index].holeBytes += holeBytes
}

// takeGroupAllocations returns the space of the groups whose removal lets compactPack run. It is called once, after attributePiece for every piece.
func (p *packSpace) takeGroupAllocations() (allocations []retention.Allocation) {
	for _, group := range p.groups {
		if group.recordBytes >= p.minRemovedBytes {
			p.remainingBytes -= group.holeBytes
			allocations = append(allocations, retention.Allocation{Owners: group.owners, Stored: retention.Space{Bytes: group.holeBytes}})
		}
	}
	return allocations
}

// getRemainder is called after takeGroupAllocations.
func (p *packSpace) getRemainder() retention.Allocation {
	if len(p.owners) == 0 {
		return retention.Allocation{} // Its pieces were removed after measurePacks.
	}
	return retention.Allocation{Owners: slices.Collect(maps.Keys(p.owners)), Stored: retention.Space{Bytes: max(0, p.remainingBytes)}}
}
