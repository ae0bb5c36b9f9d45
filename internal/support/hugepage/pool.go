// Package hugepage pools large buffers in transparent huge pages outside the Go heap.
//
// The pages of a Pool never hold anything but its buffers. So a socket that still references
// a released buffer can disclose only what another buffer of that Pool contains.
package hugepage

import (
	"math/bits"
	"slices"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"

	"rackswarm/internal/support/memorylimit"
)

const (
	pageBytes = 2 << 20
	// The capacities of buffers are the powers of two with these exponents.
	minCapacityShift, maxCapacityShift = 18, 24
)

// Pool is safe for concurrent use. The zero value is ready for use.
type Pool struct {
	mutex sync.Mutex
	free  [maxCapacityShift + 1][]*Buffer // by the exponent of the capacity; the most recently released is last
	slabs []*slab
}

// slab is one mapping, which is divided into buffers of equal capacity.
type slab struct {
	pool          *Pool
	mapping       []byte // exceeds the buffers by pageBytes, for their alignment
	capacityShift int
	usedCount     int
	isIdle        bool // no buffer has been in use since the last ReleaseIdleMemory
}

// Buffer is memory of a Pool.
type Buffer struct {
	Bytes []byte
	// IsReferenced makes Release replace the pages, so that a socket that references them keeps their content.
	IsReferenced bool

	slab *slab
}

// Allocate returns a buffer of sizeBytes with undefined content. It returns nil if more
// than a fifth of the capacity would be unused, or if the kernel refuses the memory.
func (p *Pool) Allocate(sizeBytes int) *Buffer {
	shift := bits.Len(uint(sizeBytes - 1))
	if shift < minCapacityShift || shift > maxCapacityShift || 5*sizeBytes < 4<<shift {
		return nil
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.free[shift]) == 0 && p.addSlab(shift) != nil {
		return nil
	}
	lastIndex := len(p.free[shift]) - 1
	buffer := p.free[shift][lastIndex]
	p.free[shift], buffer.Bytes, buffer.slab.isIdle = p.free[shift][:lastIndex], buffer.Bytes[:sizeBytes], false
	buffer.slab.usedCount++
	return buffer
}

func (p *Pool) addSlab(capacityShift int) error {
	sizeBytes := max(pageBytes, 1<<capacityShift)
	mapping, err := unix.Mmap(-1, 0, sizeBytes+pageBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	if err != nil {
		return err
	}
	aligned := mapping[-uintptr(unsafe.Pointer(&mapping[0]))%pageBytes:][:sizeBytes]
	_ = unix.Madvise(aligned, unix.MADV_HUGEPAGE) // Small pages are only slower.
	added := &slab{pool: p, mapping: mapping, capacityShift: capacityShift}
	for memory := range slices.Chunk(aligned, 1<<capacityShift) {
		p.free[capacityShift] = append(p.free[capacityShift], &Buffer{Bytes: memory, slab: added})
	}
	p.slabs = append(p.slabs, added)
	memorylimit.AddExternalBytes(sizeBytes)
	return nil
}

// Release returns b to its Pool. A later access to b.Bytes may fault.
func (b *Buffer) Release() {
	if b.IsReferenced {
		b.IsReferenced = false
		_ = unix.Madvise(b.Bytes[:cap(b.Bytes)], unix.MADV_DONTNEED) // It fails only for locked memory.
	}
	p := b.slab.pool
	p.mutex.Lock()
	defer p.mutex.Unlock()
	b.slab.usedCount--
	p.free[b.slab.capacityShift] = append(p.free[b.slab.capacityShift], b)
}

// ReleaseIdleMemory unmaps the memory that has been unused since the previous call, and returns how many bytes remain.
func (p *Pool) ReleaseIdleMemory() (remainingBytes int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for shift, free := range p.free {
		p.free[shift] = slices.DeleteFunc(free, func(buffer *Buffer) bool { return buffer.slab.isIdle })
	}
	p.slabs = slices.DeleteFunc(p.slabs, func(s *slab) bool {
		sizeBytes := len(s.mapping) - pageBytes
		if s.isIdle {
			memorylimit.AddExternalBytes(-sizeBytes)
			_ = unix.Munmap(s.mapping) // It fails only for invalid arguments.
			return true
		}
		s.isIdle, remainingBytes = s.usedCount == 0, remainingBytes+sizeBytes
		return false
	})
	return remainingBytes
}
