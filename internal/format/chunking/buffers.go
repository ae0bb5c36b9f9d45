package chunking

import (
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"
)

// slabSize bytes are allocated at once, so that most buffers lie in whole huge pages.
const slabSize = 32 << 20

// blockBuffers is shared, since the sources of a release's variants are read in turn, and so need the memory of one.
var blockBuffers bufferPool

// bufferPool supplies memory that is aligned for direct reads. Filling a window of small pages would take 65,536 page faults.
type bufferPool struct {
	idle sync.Pool // of *[]byte

	mutex sync.Mutex
	slab  []byte // the part that no buffer has yet
}

// getBuffer may return an idle buffer of another size.
func (p *bufferPool) getBuffer(size int) []byte {
	if pooled, isPooled := p.idle.Get().(*[]byte); isPooled {
		return *pooled
	}
	size += -size & (directAlignment - 1)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.slab) < size {
		memory := make([]byte, max(slabSize/size, 1)*size+directAlignment)
		p.slab = memory[-uintptr(unsafe.Pointer(&memory[0]))%directAlignment:]
		_ = unix.Madvise(p.slab, unix.MADV_HUGEPAGE) // Small pages are only slower.
	}
	buffer := p.slab[:size:size]
	p.slab = p.slab[size:]
	return buffer
}

// takeBuffer returns memory for read and its aligned margins, or nil if it is too small to be worth a pooled buffer.
func (s *Source) takeBuffer(read *block) []byte {
	fullSize := max(s.getBlockSize(s.locations[read.start].fileIndex), s.PieceSize)
	if read.size < fullSize/2 {
		return nil
	}
	return blockBuffers.getBuffer(fullSize + 2*(ReadMargin+directAlignment))
}

// returnBuffer ends the segment's use of the memory of read. It may be repeated.
func (s *Source) returnBuffer(read *block) {
	if read.data != nil {
		read.data = nil
		s.releaseBuffer(read)
	}
}

// releaseBuffer recycles the buffer of read once its segment and all borrowers have called it.
func (s *Source) releaseBuffer(read *block) {
	if read.borrowCount.Add(-1) >= 0 {
		return
	}
	if cap(read.buffer) >= s.getBlockSize(s.locations[read.start].fileIndex) {
		blockBuffers.idle.Put(new(read.buffer))
	}
	read.buffer = nil
}
