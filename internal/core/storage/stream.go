package storage

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"

	"rackswarm/internal/support/directio"
)

// A run of minStreamBytes to maxStreamBytes is copied with direct writes. A shorter one would spend
// its time on the partial pages at its ends. See journal/local-reuse.md.
const (
	minStreamBytes = 8 << 20
	maxStreamBytes = 64 << 20
)

// streamRun is copyRun for a long run. It writes only verified bytes, and stops at the first damage.
func (r *Release) streamRun(job copyJob, buffer *directio.Buffer) error {
	return r.executeWrite(runWrite{extents: job.extents, store: func(h *handle) (int64, error) {
		direct, err := openWithFlags(h.file.Name(), os.O_WRONLY|unix.O_DIRECT)
		if err != nil {
			return 0, err
		}
		defer direct.Close()
		if status, err := statOpenFile(direct); err != nil || status.inode != h.opened.inode {
			return 0, errors.Join(errFileReplaced, err)
		}
		return r.store.seals.getReading(), r.copyPages(job, buffer, h, direct)
	}})
}

// copyPages writes the whole pages of job through direct, and the partial ones at its ends through h.
func (r *Release) copyPages(job copyJob, buffer *directio.Buffer, h *handle, direct *os.File) error {
	disk, pageSize := r.store.disk, int64(os.Getpagesize())
	pages := buffer.Resize(max(maxRunBytes, r.largestPieceSize) + int(pageSize))
	// pages begins at the page that contains start, the first byte that is not written yet.
	start := r.getRunOffset(job.extents)
	shift := job.source.getOffset() - start
	var extents []int32
	for index := range job.extents.listExtents() {
		extents = append(extents, int32(index))
	}
	for _, part := range r.groupRuns(extents, maxRunBytes, nil) {
		base, offset, end := roundDown(start, pageSize), r.getRunOffset(part), r.getExtentEnd(part.end-1)
		if err := errors.Join(r.ctx.Err(), r.readVerifiedRun(part, job.source.getPath(), offset+shift, pages[offset-base:end-base])); err != nil {
			return err
		}
		alignedStart, alignedEnd := roundUp(start, pageSize), roundDown(end, pageSize)
		if alignedStart > alignedEnd {
			continue
		}
		err := errors.Join(disk.writeAt(h.file, pages[start-base:alignedStart-base], start), disk.writeAt(direct, pages[alignedStart-base:alignedEnd-base], alignedStart))
		if err != nil {
			return err
		}
		copy(pages, pages[alignedEnd-base:end-base])
		start = alignedEnd
	}
	return disk.writeAt(h.file, pages[start%pageSize:][:r.getExtentEnd(job.extents.end-1)-start], start)
}
