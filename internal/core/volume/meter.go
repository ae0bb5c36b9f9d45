package volume

import (
	"cmp"
	"math"
	"os"
	"slices"
	"unsafe"

	"golang.org/x/sys/unix"

	"rackswarm/internal/core/retention"
)

// Meter attributes the space of files to their owners. Space that files share, as hard links or
// clones, belongs to the owners of all of them. Space that a file outside the meter shares, such
// as that of a snapshot, belongs to nobody, since no deletion frees it.
type Meter struct {
	hasClones   bool
	allocations retention.AllocationSet
	links       map[uint64]*linkedFile // by inode
	ranges      []sharedRange
}

type linkedFile struct {
	owners    []int
	linkCount uint64 // of the links that were added
}

// sharedRange is a range of the device to which several files refer.
type sharedRange struct {
	start, end uint64
	owners     []int
}

// NewMeter returns a Meter for files on v.
func (v *Volume) NewMeter() *Meter {
	kind := v.ReadStatus().Type
	return &Meter{hasClones: kind == unix.XFS_SUPER_MAGIC || kind == unix.BTRFS_SUPER_MAGIC, links: make(map[uint64]*linkedFile)}
}

// AddFile ignores a file whose status cannot be read, since it cannot be deleted either.
func (m *Meter) AddFile(path string, owners []int) {
	var stat unix.Stat_t
	if unix.Lstat(path, &stat) != nil {
		return
	}
	isRegular := stat.Mode&unix.S_IFMT == unix.S_IFREG
	if isRegular && stat.Nlink > 1 {
		linked := cmp.Or(m.links[stat.Ino], &linkedFile{})
		m.links[stat.Ino], linked.owners = linked, append(linked.owners, owners...)
		if linked.linkCount++; linked.linkCount < uint64(stat.Nlink) { //nolint:unconvert // Nlink has 32 bits on arm64.
			return
		}
		owners = linked.owners
	}
	exclusiveBytes := stat.Blocks * minBlockSize
	if isRegular && m.hasClones {
		for _, extent := range listSharedExtents(path) {
			m.ranges = append(m.ranges, sharedRange{extent.physical, extent.physical + extent.length, owners})
			exclusiveBytes -= int64(extent.length)
		}
	}
	m.allocations.Add(retention.Allocation{Owners: owners, Stored: retention.Space{Bytes: max(0, exclusiveBytes), Inodes: 1}})
}

// ListAllocations ends the measurement. Ranges that overlap count as one, since Btrfs frees an
// extent only with the last reference to any part of it.
func (m *Meter) ListAllocations() []retention.Allocation {
	slices.SortFunc(m.ranges, func(a, b sharedRange) int { return cmp.Compare(a.start, b.start) })
	for ranges := m.ranges; len(ranges) > 0; {
		merged, count := sharedRange{start: ranges[0].start, end: ranges[0].end}, 0
		for ; count < len(ranges) && (count == 0 || ranges[count].start < merged.end); count++ {
			merged.end, merged.owners = max(merged.end, ranges[count].end), append(merged.owners, ranges[count].owners...)
		}
		if ranges = ranges[count:]; count > 1 {
			m.allocations.Add(retention.Allocation{Owners: merged.owners, Stored: retention.Space{Bytes: int64(merged.end - merged.start)}})
		}
	}
	return m.allocations.List()
}

// Definitions of linux/fiemap.h, which x/sys lacks.
const (
	fiemapRequest      = 0xC020660B
	fiemapExtentShared = 0x2000
)

type fiemapExtent struct {
	logical, physical, length uint64
	_                         [2]uint64
	flags                     uint32
	_                         [3]uint32
}

type fiemap struct {
	start, length                  uint64
	_, mappedCount, extentCount, _ uint32
	extents                        [64]fiemapExtent
}

// listSharedExtents returns what it has found before any error.
func listSharedExtents(path string) (shared []fiemapExtent) {
	file, err := os.OpenFile(path, os.O_RDONLY|unix.O_NOFOLLOW|unix.O_NONBLOCK, 0)
	if err != nil {
		return nil
	}
	defer file.Close()
	var query fiemap
	for {
		query.length, query.extentCount = math.MaxUint64, uint32(len(query.extents))
		if _, _, errno := unix.Syscall(unix.SYS_IOCTL, file.Fd(), fiemapRequest, uintptr(unsafe.Pointer(&query))); errno != 0 {
			return shared
		}
		for _, extent := range query.extents[:query.mappedCount] {
			if query.start = extent.logical + extent.length; extent.flags&fiemapExtentShared != 0 {
				shared = append(shared, extent)
			}
		}
		if query.mappedCount < query.extentCount {
			return shared
		}
	}
}
