package chunking

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sys/unix"

	"rackswarm/internal/format/chunking/layout"
	"rackswarm/internal/support/directio"
	"rackswarm/internal/support/parallel"
)

// This file detects the writers of a local file that timestamps do not reveal: one whose write(2)
// began before the listing, and one that set the final size and then stopped.

const (
	// minHoleSize exceeds the padding between tensors, and the small tensors that are often zero.
	minHoleSize = 1 << 20
	// maxHoleAlignment is the largest unit in which a file system is expected to store zeros as a hole.
	maxHoleAlignment = 128 << 10
)

type byteRange struct{ start, end int64 }

// probeFiles is probeFile before the first read of the files at fileIndexes. It sets their elements of holes.
func (l *Listing) probeFiles(ctx context.Context, fileIndexes []int, holes [][]byteRange) (err error) {
	for _, index := range fileIndexes {
		if holes[index], err = l.probeFile(ctx, &l.files[index], false); err != nil {
			return err
		}
	}
	return nil
}

// probeFile returns the holes of listed, once the buffered write(2) in progress, if any, has ended.
// Unless waitsForWriter is set, it only sets hasWriter for a file that a process has open for writing.
func (l *Listing) probeFile(ctx context.Context, listed *sourceFile, waitsForWriter bool) ([]byteRange, error) {
	if listed.version.size == 0 || listed.storage == storageBucket {
		return nil, nil
	}
	var holes []byteRange
	var hasWriter bool
	err := callBlocking(ctx, func(func()) error {
		handle, err := l.tree.openFile(ctx, listed)
		if err != nil {
			return err
		}
		if local, isLocal := handle.(localFile); isLocal {
			// A network file system refuses leases for other reasons too.
			hasWriter = !waitsForWriter && listed.storage != storageMount && errors.Is(local.probeReadLease(), unix.EAGAIN)
			if !hasWriter {
				holes = local.listHoles()
			}
			if waitsForWriter && listed.storage == storageMount {
				_ = unix.Fadvise(int(local.file.Fd()), 0, 0, unix.FADV_DONTNEED) // The second read must not come from the page cache.
			}
		}
		return handle.Close()
	})
	if err != nil {
		return nil, listed.explainError(err)
	}
	if hasWriter {
		listed.hasWriter = true
	}
	return holes, nil
}

// waitForWriters prepares the second read of the files that may have been written without a change of their timestamps.
func (s *Source) waitForWriters(ctx context.Context) error {
	tablesByPath := make(map[string]*layout.Table, len(s.Tables))
	for index := range s.Tables {
		tablesByPath[s.Layout.Files[index].Path] = &s.Tables[index]
	}
	return parallel.RunJobs(ctx, s.listing.getWorkerCount(), len(s.listing.files), func(_, index int) error {
		listed := &s.listing.files[index]
		if !listed.hasWriter && !listed.isTimeAmbiguous {
			return nil
		}
		holes, err := s.listing.probeFile(ctx, listed, true)
		if defect := findUnwrittenRange(tablesByPath[listed.path], holes); defect != "" && !s.listing.options.AllowsIncomplete {
			return fmt.Errorf("%w: %q %s", ErrIncomplete, listed.path, defect)
		}
		return err
	})
}

// probeReadLease returns nil if no process has the file open or mapped for writing, and EAGAIN if one has.
func (f localFile) probeReadLease() error { return directio.ProbeReadLease(f.file) }

// listHoles returns the holes of at least minHoleSize. On ext4, Btrfs and tmpfs, SEEK_HOLE takes the
// inode's lock, which a buffered write(2) holds until it returns. On XFS, every read takes it.
func (f localFile) listHoles() (holes []byteRange) {
	descriptor, size := int(f.file.Fd()), f.listed.version.size
	// A preallocated range counts as data while it is cached.
	for _, extent := range directio.ListExtents(f.file, 0, uint64(size)) {
		if extent.IsUnwritten() {
			_ = unix.Fadvise(descriptor, int64(extent.Logical), int64(extent.Length), unix.FADV_DONTNEED)
		}
	}
	for offset := int64(0); offset < size; {
		start, err := unix.Seek(descriptor, offset, unix.SEEK_HOLE)
		if err != nil || start >= size {
			break
		}
		end, err := unix.Seek(descriptor, start, unix.SEEK_DATA)
		if errors.Is(err, unix.ENXIO) {
			end = size
		} else if err != nil || end <= offset {
			break
		}
		if offset = end; end-start >= minHoleSize {
			holes = append(holes, byteRange{start, end})
		}
	}
	return holes
}

// findUnwrittenRange returns the defect of a model file with a hole, or "". A sparse copy
// of a valid model has holes too, so one is accepted if it matches whole tensors and data follows it.
func findUnwrittenRange(table *layout.Table, holes []byteRange) string {
	isNearTensorStart := func(offset int64) bool {
		index, _ := slices.BinarySearchFunc(table.Tensors, offset-maxHoleAlignment, func(tensor layout.Tensor, start int64) int { return cmp.Compare(tensor.Offset, start) })
		return index < len(table.Tensors) && table.Tensors[index].Offset <= offset+maxHoleAlignment
	}
	for _, hole := range holes {
		if (len(table.Tensors) > 0 || hasModelHeader(getFinalPath(table.Path))) && (hole.end >= table.Size || !isNearTensorStart(hole.start) || !isNearTensorStart(hole.end)) {
			return fmt.Sprintf("has a hole of %d bytes at offset %d, as a partly written file has", hole.end-hole.start, hole.start)
		}
	}
	return ""
}
