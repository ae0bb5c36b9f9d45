package chunking

import (
	"sync"
	"sync/atomic"
	"time"

	"rackswarm/internal/format/manifest"
)

const (
	// WindowSize is the amount of a source that a Reader keeps in memory. At a round trip of
	// 80 ms, over which the origin says which pieces it lacks, it allows about 2 GB/s.
	WindowSize = 256 << 20

	// pieceOverheadBytes is the measured memory of a publication for each piece, beside its content.
	pieceOverheadBytes = 320

	// A piece leaves only once its segment is hashed, so a source has targetSegmentCount segments, within limits.
	targetSegmentCount = 64
	minSegmentSize     = 8 << 20
	maxSegmentSize     = WindowSize / 8

	// A block is one read. It is small enough to spread a file of 100 MB over dozens of cores.
	blockSize = 2 << 20
	// bucketBlockSize takes about as long to arrive from an object store as its first byte.
	bucketBlockSize = 4 << 20
)

// computeWindowSize returns WindowSize less the memory for pieceCount pieces, in whole segments, and at least two segments.
func computeWindowSize(pieceCount int) int {
	return max(WindowSize-pieceCount*pieceOverheadBytes/maxSegmentSize*maxSegmentSize, 2*maxSegmentSize)
}

// FitsInWindow reports whether a Reader can hash the whole source before any segment is released.
func (s *Source) FitsInWindow() bool { return s.ListedBytes <= int64(s.windowSize) }

// block is a range of consecutive pieces of one file.
type block struct {
	start, end int
	size       int
	segment    *segment
	digestStep *digestStep // may be nil
	// data is the pieces, within buffer. It is nil unless the segment holds them.
	data, buffer []byte
	// borrowCount is the number of borrowed pieces, less one once the segment has returned the buffer.
	borrowCount atomic.Int32
}

// segment is a range of pieces that consists of whole blocks, and of pieces that are not read.
type segment struct {
	start, end int
	size       int // of blocks
	blocks     []*block
	// predecessor must be released before the segment fits in the window. It may be nil.
	predecessor *segment

	remainingBlockCount atomic.Int64
	hashed, released    chan struct{}
	mutex               sync.RWMutex // guards the memory of blocks
}

// planSegments divides the pieces into segments, and the pieces that isRead selects into blocks.
func (s *Source) planSegments(isRead func(index int) bool, windowSize int) (segments []*segment) {
	// The first segments are short, so that the first pieces leave at once.
	sizeLimit, fullSize := blockSize/2, int(min(max(s.ListedBytes/targetSegmentCount, minSegmentSize), maxSegmentSize))
	var current *segment
	var last *block
	for index, location := range s.locations {
		size, isInBlock := s.Layout.Pieces[index].Size, location.fileIndex != baseFileIndex && isRead(index)
		extendsBlock := isInBlock && last != nil && last.end == index && location.offset > 0 && last.size+size <= s.getBlockSize(location.fileIndex)
		if current == nil || index-current.start == manifest.MaxSegmentPieceCount || current.size >= sizeLimit && !extendsBlock {
			current = &segment{start: index, hashed: make(chan struct{}), released: make(chan struct{})}
			segments, sizeLimit, extendsBlock = append(segments, current), min(2*sizeLimit, fullSize), false
		}
		if current.end = index + 1; !isInBlock {
			continue
		}
		if !extendsBlock {
			last = &block{start: index, segment: current}
			current.blocks = append(current.blocks, last)
		}
		last.end, last.size, current.size = index+1, last.size+size, current.size+size
	}
	firstInWindow, windowBytes := 0, 0
	for index, planned := range segments {
		for windowBytes += planned.size; windowBytes > windowSize && firstInWindow < index; firstInWindow++ {
			windowBytes -= segments[firstInWindow].size
		}
		if firstInWindow > 0 {
			planned.predecessor = segments[firstInWindow-1]
		}
		if planned.remainingBlockCount.Add(int64(len(planned.blocks))) == 0 {
			close(planned.hashed)
		}
	}
	return segments
}

func (s *Source) getBlockSize(fileIndex int) int {
	if s.listing.files[fileIndex].storage == storageBucket {
		return bucketBlockSize
	}
	return blockSize
}

// planRuns groups the blocks of segments into runs, each of which is read in order through one handle.
// A run is a whole file on a mount, and otherwise one block.
func (s *Source) planRuns(segments []*segment) (runs [][]*block) {
	previousFileIndex := baseFileIndex
	for _, planned := range segments {
		for _, next := range planned.blocks {
			fileIndex := s.locations[next.start].fileIndex
			if fileIndex != previousFileIndex || s.listing.files[fileIndex].storage != storageMount {
				runs = append(runs, nil)
			}
			runs[len(runs)-1], previousFileIndex = append(runs[len(runs)-1], next), fileIndex
		}
	}
	return runs
}

func (s *Source) getRunFileIndex(run []*block) int { return s.locations[run[0].start].fileIndex }

const (
	minReadCount = 4
	// maxReadCount blocks of a bucket fill three quarters of the window.
	maxReadCount = 48
	// A read that takes less than fastReadDuration shows that the source has capacity to spare.
	fastReadDuration = 300 * time.Millisecond
)

// readLimit adapts the number of concurrent reads. Where each read has its own limit, as on an object store,
// more of them add bandwidth. Where they share one, more of them only delay the first.
type readLimit struct {
	count, maxCount int
	minDuration     time.Duration // of a read of a full block
}

// addSample adjusts count to a read of size bytes that took duration.
func (l *readLimit) addSample(size int, duration time.Duration) {
	if size > blockSize/2 && (l.minDuration == 0 || duration < l.minDuration) {
		l.minDuration = duration
	}
	switch target := max(fastReadDuration, l.minDuration*3/2); {
	case duration < target:
		l.count = min(l.count+1, l.maxCount)
	case duration > target*3/2:
		l.count = max(l.count-1, minReadCount)
	}
}
