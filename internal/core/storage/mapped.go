package storage

import (
	"context"
	"debug/elf"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"sync"
	"time"

	"rackswarm/internal/core/retention"
	"rackswarm/internal/format/manifest"
	"rackswarm/internal/support/directio"
	"rackswarm/internal/support/durable"
)

// Without real direct I/O, as on ext4 with data=journal, a page that a process has mapped is always read from memory.
// This file writes such pages to the device again, which makes it as intact as they are.

// maxEvictionAttemptCount is how often checkExtentOnDevice tries to evict an extent.
const maxEvictionAttemptCount = 3

// cachedExtents collects, by file, the intact extents with extentCheck.isFromCache. It is safe for concurrent use.
type cachedExtents struct {
	mutex  sync.Mutex
	byFile map[int][]int32
}

func (c *cachedExtents) addCheck(l *layout, check extentCheck) {
	if !check.isFromCache || check.err != nil {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.byFile == nil {
		c.byFile = map[int][]int32{}
	}
	file := l.getExtentFile(check.index)
	c.byFile[file] = append(c.byFile[file], int32(check.index))
}

// rewriteTable is by inode, so that releases with hard links do not void each other's seals in turn.
type rewriteTable struct {
	mutex sync.Mutex
	// verifiedAt is the bootClock reading since which each extent was read from the device, or was written to it.
	verifiedAt map[uint64]int64
}

// coverCachedExtents rewrites the extents that attempt has read from memory, which makes it fail. The next attempt relies on that.
func (r *Release) coverCachedExtents(ctx context.Context, attempt *sealAttempt, extents []int32, minVerifiedAt int64) error {
	table, inode := &r.store.rewrites, attempt.seal.status.inode
	table.mutex.Lock()
	maps.DeleteFunc(table.verifiedAt, func(_ uint64, verifiedAt int64) bool { return !r.store.seals.isFresh(seal{verifiedAt: verifiedAt}) })
	verifiedAt, isRewritten := table.verifiedAt[inode]
	table.mutex.Unlock()
	if isRewritten && verifiedAt >= minVerifiedAt {
		attempt.seal.verifiedAt = min(attempt.seal.verifiedAt, verifiedAt)
		return nil
	}
	if err := r.rewriteExtents(ctx, attempt.file, extents); err != nil {
		return err
	}
	table.mutex.Lock()
	defer table.mutex.Unlock()
	if table.verifiedAt == nil {
		table.verifiedAt = map[uint64]int64{}
	}
	table.verifiedAt[inode] = max(table.verifiedAt[inode], attempt.seal.verifiedAt)
	return nil
}

// rewriteIfOpen reports whether the device has all of cached, which a reread of the release with id has found since startReading.
func (s *Store) rewriteIfOpen(ctx context.Context, id manifest.Digest, cached *cachedExtents, startReading int64) bool {
	r := s.getOpenRelease(id)
	if r == nil || !r.beginCall() {
		return len(cached.byFile) == 0
	}
	defer r.calls.Done()
	for file, extents := range cached.byFile {
		status, err := statFile(r.getFilePath(file))
		if err != nil || r.coverCachedExtents(ctx, &sealAttempt{file: file, seal: seal{status: status, verifiedAt: startReading}}, extents, startReading) != nil {
			return false
		}
	}
	return true
}

// rewriteExtents voids the seal of file. It substitutes a copy for a file that it cannot write, such as a running executable.
// Without space for that, it succeeds only if it can read the device, or has a spare file.
func (r *Release) rewriteExtents(ctx context.Context, file int, extents []int32) error {
	s, path := r.store, r.getFilePath(file)
	r.logger.Info("rewriting a mapped file, since the file system cannot read its device", "path", r.manifest.Files[file].Path)
	r.files[file].openMutex.Lock()
	defer r.files[file].openMutex.Unlock()
	before, _ := statFile(path)
	_ = s.disk.chmod(path, r.getFinalMode(file)|privateFileMode) // The open reports a failure.
	target, err := openWithFlags(path, os.O_RDWR)
	_ = s.disk.chmod(path, r.getFinalMode(file)) // The sealer sets the mode again.
	if err != nil {
		isUnverified := func(index int32) bool {
			isIntact, _ := s.handles.checkExtentOnDevice(r.layout, int(index))
			return !isIntact
		}
		if err = r.replaceWithCopy(file, true); err != nil && !slices.ContainsFunc(extents, isUnverified) {
			return nil
		}
		if durable.IsOutOfSpace(err) && r.hasSpareFile(file) {
			err = r.replaceWithSpareFile(file)
		}
	} else {
		err = errors.Join(r.writeIntactExtents(ctx, target, extents), s.disk.sync(target), target.Close())
		_ = os.Chtimes(path, time.Time{}, time.Unix(0, before.mtime)) // A service may take a new time for a new model.
	}
	if err != nil {
		return fmt.Errorf("rewrite the mapped file %s: %w", path, err)
	}
	return nil
}

func (r *Release) writeIntactExtents(ctx context.Context, target *os.File, extents []int32) error {
	var buffer []byte
	for _, index := range slices.Sorted(slices.Values(extents)) {
		data, offset := resizeBuffer(&buffer, r.getExtentSize(int(index))), r.getExtentOffset(int(index))
		_, err := target.ReadAt(data, offset)
		if err = errors.Join(err, ctx.Err(), r.verifyExtent(int(index), data)); err == nil {
			err = r.store.disk.writeAt(target, data, offset)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// replaceRunningExecutables gives a complete release that is no longer active new inodes for the executables that the page cache
// hides. A rollback then rereads those from the device, and needs no space for the copy of rewriteExtents.
func (r *Release) replaceRunningExecutables() {
	if !r.isLoaded.Load() || !r.isComplete() || r.store.isActivated(r.id) || r.store.getPriority(r.id).Class < retention.ClassRollback {
		return
	}
	var filesWithoutSpare []int
	hasUsedSpare := false
	for file, description := range r.manifest.Files {
		if description.IsExecutable && isHiddenProgram(r.getFinalPath(file)) {
			r.files[file].openMutex.Lock()
			if r.hasSpareFile(file) && r.replaceWithSpareFile(file) == nil {
				hasUsedSpare = true
			} else {
				filesWithoutSpare = append(filesWithoutSpare, file)
			}
			r.files[file].openMutex.Unlock()
		}
	}
	for _, file := range filesWithoutSpare { // These come last, since a copy may remove every spare file.
		r.files[file].openMutex.Lock()
		_ = r.replaceWithCopy(file, false) // The rollback tries again.
		r.files[file].openMutex.Unlock()
	}
	if hasUsedSpare { // The service may yet start a process from the new inode.
		r.createSpareFiles()
	}
}

// isHiddenProgram reports whether the file at path is an ELF file of which a read would return mapped pages.
func isHiddenProgram(path string) bool {
	h, err := openHandle(path)
	if err != nil {
		return false
	}
	defer h.release()
	return h.isProgram() && directio.IsHiddenByCache(h.file, h.direct.Load(), 0, int(h.opened.size))
}

func (h *handle) isProgram() bool {
	magic, _, err := h.readIntoBuffer(new(directio.Buffer), 0, len(elf.ELFMAG))
	return err == nil && string(magic) == elf.ELFMAG
}

// checkExtentOnDevice repeats a check with isFromCache, for a caller that may change nothing.
func (c *handleCache) checkExtentOnDevice(l *layout, index int) (isIntact bool, err error) {
	h, err := c.acquire(l.getFilePath(l.getExtentFile(index)))
	if err != nil {
		return false, err
	}
	defer h.release()
	data := make([]byte, l.getExtentSize(index))
	if deviceErr := directio.ReadBlockDevice(h.file, data, l.getExtentOffset(index)); deviceErr != nil {
		isFromCache := true // The cause may have been a concurrent read.
		for attemptCount := 0; isFromCache && attemptCount < maxEvictionAttemptCount; attemptCount++ {
			time.Sleep(time.Duration(attemptCount) * minRetryDelay)
			data, isFromCache, err = h.readIntoBuffer(new(directio.Buffer), l.getExtentOffset(index), int(l.getExtentSize(index)))
		}
		if isFromCache {
			return false, fmt.Errorf("cannot verify %s: a process has mapped it, and its file system has no direct I/O; stop that process, or run as root: %w", h.file.Name(), deviceErr)
		}
	}
	return err == nil && l.verifyExtent(index, data) == nil, nil
}
