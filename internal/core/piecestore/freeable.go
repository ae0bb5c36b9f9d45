package piecestore

import (
	"maps"
	"slices"

	"golang.org/x/sys/unix"

	"rackswarm/internal/core/retention"
)

// punchingFileSystems free each block of a hole. Btrfs frees an extent only with its last byte, and
// others may have no holes or larger units, so there only the deletion of a whole pack counts.
var punchingFileSystems = []uint32{unix.EXT4_SUPER_MAGIC, unix.XFS_SUPER_MAGIC, unix.TMPFS_MAGIC}

// packSpace attributes to releases only the space of a pack that their deletion is certain to free.
type packSpace struct {
	// holeBlockSize is the unit in which the removal of a piece frees space, or zero if it may free none.
	holeBlockSize int64
	// remainingBytes become free with the whole pack, beyond what attributePiece has returned.
	remainingBytes int64
	owners         map[int]struct{}
}

// measurePacks returns a packSpace for each pack whose space a deletion can free.
func (s *Store) measurePacks() map[*pack]*packSpace {
	spaces := map[*pack]*packSpace{}
	s.mutex.Lock()
	for _, measured := range s.packs {
		if !measured.hasTrimFailed {
			spaces[measured] = &packSpace{owners: map[int]struct{}{}}
			for piece := range s.iteratePieces(measured) {
				spaces[measured].remainingBytes += int64(recordHeaderSize) + int64(piece.size)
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
		freedBytes = max(0, endBlock-firstBlock) * p.holeBlockSize
	}
	if p != nil {
		p.remainingBytes -= freedBytes
		for _, owner := range owners {
			p.owners[owner] = struct{}{}
		}
	}
	return freedBytes
}

// getRemainder is called after attributePiece for every piece.
func (p *packSpace) getRemainder() retention.Allocation {
	if len(p.owners) == 0 {
		return retention.Allocation{} // Its pieces were removed after measurePacks.
	}
	return retention.Allocation{Owners: slices.Collect(maps.Keys(p.owners)), Stored: retention.Space{Bytes: max(0, p.remainingBytes)}}
}
