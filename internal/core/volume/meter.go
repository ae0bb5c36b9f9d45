package volume

import (
	"cmp"
	"maps"
	"math"
	"os"
	"slices"

	"golang.org/x/sys/unix"

	"rackswarm/internal/core/retention"
	"rackswarm/internal/support/directio"
)

// Meter attributes the space of files to their owners. Space that files share, as hard links or
// clones, belongs to the owners of all of them. Space that a file outside the meter shares, such
// as that of a snapshot, belongs to nobody, since no deletion frees it.
type Meter struct {
	hasClones bool
	// freesBlocks is set if the file system frees each block of an extent with the last reference to that block.
	freesBlocks bool
	allocations retention.AllocationSet
	links       map[uint64]*linkedFile // by inode
	ranges      []sharedRange
}

// PendingClone is a range of a file whose blocks Owner is about to share.
type PendingClone struct {
	Offset, Size int64
	Owner        int
}

type linkedFile struct {
	owners    []int
	clones    []PendingClone
	linkCount uint64 // of the links that were added
}

// sharedRange is a range of the device to which several files refer.
type sharedRange struct {
	start, end uint64
	owners     []int
	// clones have offsets from start.
	clones []PendingClone
}

// NewMeter returns a Meter for files on v.
func (v *Volume) NewMeter() *Meter {
	kind := v.ReadStatus().Type
	return &Meter{hasClones: kind == unix.XFS_SUPER_MAGIC || kind == unix.BTRFS_SUPER_MAGIC, freesBlocks: kind == unix.XFS_SUPER_MAGIC, links: make(map[uint64]*linkedFile)}
}

// AddFile ignores a file whose status cannot be read, since it cannot be deleted either.
func (m *Meter) AddFile(path string, owners []int, clones []PendingClone) {
	var stat unix.Stat_t
	if unix.Lstat(path, &stat) != nil {
		return
	}
	isRegular := stat.Mode&unix.S_IFMT == unix.S_IFREG
	if isRegular && stat.Nlink > 1 {
		linked := cmp.Or(m.links[stat.Ino], &linkedFile{})
		m.links[stat.Ino], linked.owners, linked.clones = linked, append(linked.owners, owners...), append(linked.clones, clones...)
		if linked.linkCount++; linked.linkCount < uint64(stat.Nlink) { //nolint:unconvert // Nlink has 32 bits on arm64.
			return
		}
		owners, clones = linked.owners, linked.clones
	}
	exclusiveBytes := stat.Blocks * minBlockSize
	if isRegular && m.hasClones {
		extents := ListSharedExtents(path)
		var clonesByExtent [][]PendingClone
		clonesByExtent, clones = splitClones(clones, extents)
		for index, extent := range extents {
			m.ranges = append(m.ranges, sharedRange{extent.Physical, extent.Physical + extent.Length, owners, clonesByExtent[index]})
			exclusiveBytes -= int64(extent.Length)
		}
	}
	m.addAllocation(owners, retention.Space{Bytes: max(0, exclusiveBytes), Inodes: 1}, clones)
}

// splitClones returns the parts of clones within each of extents, with offsets from its start,
// and the parts outside all of them. extents are sorted by logical offset.
func splitClones(clones []PendingClone, extents []directio.Extent) (byExtent [][]PendingClone, outside []PendingClone) {
	var bounds []int64 // Extent i starts at bounds[2*i] and ends at bounds[2*i+1].
	for _, extent := range extents {
		bounds = append(bounds, int64(extent.Logical), int64(extent.Logical+extent.Length))
	}
	bounds, byExtent = append(bounds, math.MaxInt64), make([][]PendingClone, len(extents))
	for _, clone := range clones {
		for offset, endOffset := clone.Offset, clone.Offset+clone.Size; offset < endOffset; {
			nextBoundIndex, _ := slices.BinarySearch(bounds, offset+1)
			part := PendingClone{offset, min(endOffset, bounds[nextBoundIndex]) - offset, clone.Owner}
			if offset += part.Size; nextBoundIndex%2 == 1 {
				part.Offset -= bounds[nextBoundIndex-1]
				byExtent[nextBoundIndex/2] = append(byExtent[nextBoundIndex/2], part)
			} else {
				outside = append(outside, part)
			}
		}
	}
	return byExtent, outside
}

// addAllocation attributes stored to owners, and the size of each of clones to its Owner too.
func (m *Meter) addAllocation(owners []int, stored retention.Space, clones []PendingClone) {
	for _, clone := range clones {
		cloned := retention.Space{Bytes: min(clone.Size, stored.Bytes)}
		m.allocations.Add(retention.Allocation{Owners: append([]int{clone.Owner}, owners...), Stored: cloned})
		stored = stored.Subtract(cloned)
	}
	m.allocations.Add(retention.Allocation{Owners: owners, Stored: stored})
}

// ListAllocations ends the measurement.
func (m *Meter) ListAllocations() []retention.Allocation {
	if m.freesBlocks {
		m.addSharedBlocks()
	} else {
		m.addSharedExtents()
	}
	return m.allocations.List()
}

// addSharedBlocks attributes each shared block to the owners of exactly the ranges that contain it.
func (m *Meter) addSharedBlocks() {
	type bound struct {
		address uint64
		owners  []int
		// ownerChange is 1 at the start of a range and -1 at its end. referenceChange is the same, or 0 for a pending clone.
		ownerChange, referenceChange int
	}
	var bounds []bound
	for _, shared := range m.ranges {
		bounds = append(bounds, bound{shared.start, shared.owners, 1, 1}, bound{shared.end, shared.owners, -1, -1})
		for _, clone := range shared.clones {
			start, owners := shared.start+uint64(clone.Offset), []int{clone.Owner}
			bounds = append(bounds, bound{start, owners, 1, 0}, bound{start + uint64(clone.Size), owners, -1, 0})
		}
	}
	slices.SortFunc(bounds, func(a, b bound) int { return cmp.Compare(a.address, b.address) })
	rangeCounts, referenceCount := map[int]int{}, 0 // The former is by owner.
	for index, current := range bounds {
		// With one reference, the other is outside the meter.
		if index > 0 && current.address > bounds[index-1].address && referenceCount > 1 {
			m.addAllocation(slices.Collect(maps.Keys(rangeCounts)), retention.Space{Bytes: int64(current.address - bounds[index-1].address)}, nil)
		}
		referenceCount += current.referenceChange
		for _, owner := range current.owners {
			if rangeCounts[owner] += current.ownerChange; rangeCounts[owner] == 0 {
				delete(rangeCounts, owner)
			}
		}
	}
}

// addSharedExtents counts ranges that overlap as one, since Btrfs frees an extent only with the last reference to any part of it.
func (m *Meter) addSharedExtents() {
	slices.SortFunc(m.ranges, func(a, b sharedRange) int { return cmp.Compare(a.start, b.start) })
	for ranges := m.ranges; len(ranges) > 0; {
		merged, count := sharedRange{start: ranges[0].start, end: ranges[0].end}, 0
		for ; count < len(ranges) && (count == 0 || ranges[count].start < merged.end); count++ {
			merged.end, merged.owners = max(merged.end, ranges[count].end), append(merged.owners, ranges[count].owners...)
			merged.clones = append(merged.clones, ranges[count].clones...)
		}
		if ranges = ranges[count:]; count > 1 {
			slices.Sort(merged.owners)
			m.addAllocation(slices.Compact(merged.owners), retention.Space{Bytes: int64(merged.end - merged.start)}, merged.clones)
		}
	}
}

// ListSharedExtents returns the extents of the file at path that another file shares. After an error, it omits some.
func ListSharedExtents(path string) (shared []directio.Extent) {
	file, err := os.OpenFile(path, os.O_RDONLY|unix.O_NOFOLLOW|unix.O_NONBLOCK, 0)
	if err != nil {
		return nil
	}
	defer file.Close()
	return slices.DeleteFunc(directio.ListExtents(file, 0, math.MaxUint64), func(extent directio.Extent) bool { return !extent.IsShared() })
}
