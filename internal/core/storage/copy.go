package storage

import (
	"errors"
	"slices"
	"syscall"

	"golang.org/x/sys/unix"

	"rackswarm/internal/support/directio"
	"rackswarm/internal/support/parallel"
)

const (
	// maxCopyWorkers is below maxHashWorkers because writers to one file spin on its inode
	// lock. See journal/local-reuse.md.
	maxCopyWorkers = 8
	// creationBatchSize keeps workers in different directories, whose locks serialize the creation of files.
	creationBatchSize = 1024
	// maxCloneBytes bounds the time for which one clone keeps both files locked.
	maxCloneBytes = 256 << 20
)

// copyQueue is the copier's work. An entry may be repeated, or no longer needed.
type copyQueue struct {
	files   []int // to link or preallocate
	extents []int32
}

func (r *Release) queueCreationLocked(file int) {
	r.copyQueue.files = append(r.copyQueue.files, file)
	r.copySignal.Notify()
}

// queueCopyLocked hands an extent to the copier, if it is missing and its piece is held.
func (r *Release) queueCopyLocked(index int) {
	if r.isCopyNeededLocked(index) {
		r.copyQueue.extents = append(r.copyQueue.extents, int32(index))
		r.copySignal.Notify()
	}
}

func (r *Release) isCopyNeededLocked(index int) bool {
	return !r.written.Test(uint(index)) && r.files[r.getExtentFile(index)].isPlanned && r.getLocationLocked(r.getExtentPiece(index)).isValid()
}

// canCloneLocked reports whether a missing extent can share the blocks of its piece's location.
// A repair copies instead, which hashes the source first.
func (r *Release) canCloneLocked(index int) bool {
	piece := r.getExtentPiece(index)
	source := r.getLocationLocked(piece)
	if r.written.Test(uint(index)) || r.damagedPieces.Test(uint(piece)) || source.release == r.self && !r.clonableRepeats.Test(uint(piece)) {
		return false
	}
	return r.canClone(index, source)
}

func (r *Release) canClone(index int, source location) bool {
	if !source.isValid() || source.release.cloneBlockSize == 0 {
		return false
	}
	return (source.getOffset()-r.getExtentOffset(index))%source.release.cloneBlockSize == 0
}

// runCopier fills in whatever needs no download: it preallocates files,
// and clones or copies each missing extent whose piece is held.
func (r *Release) runCopier() {
	for r.copySignal.Wait(r.ctx) {
		r.planMutex.Lock() // Planning queues its work before it checks the space.
		r.mutex.Lock()
		work := r.copyQueue
		r.copyQueue = copyQueue{}
		r.mutex.Unlock()
		r.planMutex.Unlock()
		if err := r.executeCopyQueue(work); err != nil {
			r.mutex.Lock()
			r.copyQueue.files = append(r.copyQueue.files, work.files...)
			r.copyQueue.extents = append(r.copyQueue.extents, work.extents...)
			r.mutex.Unlock()
			r.waitForRecovery(err)
			r.copySignal.Notify()
		}
	}
}

// executeCopyQueue may be repeated after an error.
func (r *Release) executeCopyQueue(work copyQueue) error {
	// Creating all files first lets one commit sync their directories.
	batches := slices.Collect(slices.Chunk(work.files, creationBatchSize))
	err := parallel.RunJobs(r.ctx, min(maxCopyWorkers, r.store.handles.limit), len(batches), func(_, job int) error {
		for _, file := range batches[job] {
			if r.linkFile(file) {
				r.planMutex.Lock()
				r.extendReservation(r.ctx, []int{file})
				r.planMutex.Unlock()
			}
			if err := r.allocateIncompleteFile(file); err != nil {
				return err
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	return r.copyExtents(work.extents)
}

// allocateIncompleteFile counts as a write, so that it cannot reopen a file that has been sealed meanwhile.
func (r *Release) allocateIncompleteFile(file int) error {
	state := &r.files[file]
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if state.missingCount == 0 {
		return r.ctx.Err()
	}
	state.writeCount++
	r.mutex.Unlock()
	err := r.allocateFile(file)
	r.mutex.Lock()
	state.writeCount--
	r.queueSealLocked(file)
	return err
}

// checkWritable returns an error if the release is closed or has a fault.
func (r *Release) checkWritable() error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return errors.Join(r.ctx.Err(), r.fault)
}

// allocateFile creates a file, or corrects its size.
func (r *Release) allocateFile(file int) error {
	if err := r.checkWritable(); err != nil {
		return err
	}
	h, err := r.acquireWritable(file, false)
	h.release()
	return err
}

// copyJob is a run whose pieces are consecutive in one source file too, or that repeats one piece.
type copyJob struct {
	extents    run
	source     location // of the first extent
	isRepeated bool
}

// getSingleJob returns the job for one of j's extents.
func (j copyJob) getSingleJob(index int) copyJob {
	if !j.isRepeated {
		j.source.index += index - j.extents.first
	}
	return copyJob{extents: newSingleRun(index), source: j.source}
}

// copyExtents clones what it can, and copies the rest.
func (r *Release) copyExtents(extents []int32) error {
	slices.Sort(extents)
	extents = slices.Compact(slices.Clone(extents))
	for _, job := range r.planCopyJobs(extents, true) {
		if err := r.cloneRun(job); isDiskError(err) || r.ctx.Err() != nil {
			return errors.Join(err, r.ctx.Err())
		} else if err != nil {
			r.logger.Debug("range is copied instead of cloned", "path", job.source.getPath(), "error", err)
		}
	}
	jobs := r.planCopyJobs(extents, false)
	return r.runBufferedJobs(r.ctx, min(maxCopyWorkers, r.store.handles.limit), len(jobs), func(job int, buffer *directio.Buffer) error {
		return r.copyRun(jobs[job], buffer)
	})
}

// planCopyJobs groups those of extents that are still needed, or only those that can be cloned.
func (r *Release) planCopyJobs(extents []int32, isClone bool) []copyJob {
	var needed []int32
	var sources []location
	r.mutex.Lock()
	for _, index := range extents {
		if r.isCopyNeededLocked(int(index)) && (!isClone || r.canCloneLocked(int(index))) {
			needed, sources = append(needed, index), append(sources, r.getLocationLocked(r.getExtentPiece(int(index))))
		}
	}
	r.mutex.Unlock()
	maxBytes := int64(maxRunBytes)
	if isClone {
		maxBytes = maxCloneBytes
	}
	isConsecutive := func(position int) bool {
		return position > 0 && sources[position].getOffset() > 0 &&
			sources[position] == location{sources[position-1].release, sources[position-1].index + 1}
	}
	isRepeated := func(position int) bool { return position > 0 && !isClone && sources[position] == sources[position-1] }
	runs := r.groupRuns(needed, maxBytes, func(position int) bool {
		return isConsecutive(position) && !isRepeated(position-1) || isRepeated(position) && !isConsecutive(position-1)
	})
	jobs, position := make([]copyJob, len(runs)), 0
	for index, extents := range runs {
		jobs[index] = copyJob{extents, sources[position], extents.getLength() > 1 && isRepeated(position+1)}
		position += extents.getLength()
	}
	return jobs
}

// copyRun reads, hashes and writes the pieces of job. It withdraws those that are damaged.
func (r *Release) copyRun(job copyJob, buffer *directio.Buffer) error {
	data, distinct := buffer.Resize(int(r.getRunSize(job.extents))), job.extents
	if job.isRepeated {
		distinct = newSingleRun(job.extents.first)
	}
	distinctSize := r.getRunSize(distinct)
	err := r.store.handles.readFile(job.source.getPath(), data[:distinctSize], job.source.getOffset())
	for index := distinct.first; index < distinct.end && err == nil; index++ {
		err = r.verifyExtent(index, r.sliceExtent(distinct, index, data))
	}
	for size := distinctSize; size < int64(len(data)); size *= 2 {
		copy(data[size:], data[:size])
	}
	switch {
	case err == nil:
		return r.writeData(job.extents, data)
	case isTransientReadError(err):
		return err
	case job.extents.getLength() == 1 && errors.Is(err, syscall.EIO) && !r.wasDamaged(job.extents.first):
		r.queueRecheck(r.getExtentPiece(job.extents.first)) // That queues the copy again.
		return nil
	case job.extents.getLength() == 1:
		r.withdrawLocation(r.getExtentPiece(job.extents.first), job.source, err)
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.queueCopyLocked(job.extents.first) // The piece may have another location by now.
		return nil
	}
	for index := range job.extents.listExtents() {
		if err := r.copyRun(job.getSingleJob(index), buffer); err != nil {
			return err
		}
	}
	return nil
}

// cloneRun shares the whole blocks of job with its source, and copies the partial blocks at
// its ends. The extents inherit the source's seal if that is the same before and afterwards:
// a seal from a repair in between says nothing about the cloned blocks.
func (r *Release) cloneRun(job copyJob) error {
	start, blockSize := r.getRunOffset(job.extents), job.source.release.cloneBlockSize
	end, shift := start+r.getRunSize(job.extents), job.source.getOffset()-start
	alignedStart, alignedEnd := roundUp(start, blockSize), roundDown(end, blockSize)
	if alignedStart >= alignedEnd {
		return nil
	}
	source, err := r.store.handles.acquire(job.source.getPath())
	if err != nil {
		return err
	}
	defer source.release()
	r.markActiveClones(job)
	var sourceContent contentKey // No seal has the zero key, so a clone within the release inherits none.
	if job.source.release != r.self {
		sourceContent = job.source.release.contentKeys[job.source.getFile()]
	}
	return r.executeWrite(runWrite{extents: job.extents, store: func(h *handle) (int64, error) {
		verifiedAt := r.store.seals.findInheritable(source, sourceContent)
		if h.isOnBtrfs && mayHaveLargeExtents(job.source.getPath()) {
			_ = unix.Fremovexattr(int(h.file.Fd()), smallExtentsAttribute) // It may be absent.
		}
		err := r.store.disk.cloneRange(source.file, alignedStart+shift, h.file, alignedStart, alignedEnd-alignedStart)
		for _, edge := range [][2]int64{{start, alignedStart}, {alignedEnd, end}} {
			if data := make([]byte, edge[1]-edge[0]); err == nil && len(data) > 0 {
				if err = source.readFromDisk(data, edge[0]+shift); err == nil {
					err = r.store.disk.writeAt(h.file, data, edge[0])
				}
			}
		}
		if r.store.seals.findInheritable(source, sourceContent) != verifiedAt {
			return 0, err
		}
		return verifiedAt, err
	}})
}
