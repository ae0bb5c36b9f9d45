package storage

import (
	"os"
	"sync"

	"golang.org/x/sys/unix"
)

// maxCachedBytes is how much of all downloads together stays in the page cache after its sync, so that
// peers read fresh pieces without disk I/O. Older pages are dropped, so that a download
// does not evict the model in service. See journal/page-cache.md.
const maxCachedBytes = 128 << 20

type cachedRange struct {
	path              string
	offset, sizeBytes int64
}

// cachedRanges lists the synced ranges that are still in the page cache, oldest first. It is safe for concurrent use.
type cachedRanges struct {
	mutex     sync.Mutex
	ranges    []cachedRange
	sizeBytes int64
}

// addRanges returns the oldest ranges beyond maxCachedBytes, which it no longer lists.
func (c *cachedRanges) addRanges(added []cachedRange) (excess []cachedRange) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, cached := range added {
		cached.sizeBytes = max(cached.sizeBytes, int64(os.Getpagesize()))
		c.ranges, c.sizeBytes = append(c.ranges, cached), c.sizeBytes+cached.sizeBytes
	}
	for ; c.sizeBytes > maxCachedBytes; c.ranges = c.ranges[1:] {
		excess, c.sizeBytes = append(excess, c.ranges[0]), c.sizeBytes-c.ranges[0].sizeBytes
	}
	return excess
}

// trimPageCache records newly synced extents, and drops the store's oldest beyond maxCachedBytes.
func (r *Release) trimPageCache(synced []int32) {
	var added []cachedRange
	for _, extents := range r.groupRuns(synced, maxRunBytes, nil) {
		added = append(added, cachedRange{r.getFilePath(r.getExtentFile(extents.first)), r.getRunOffset(extents), r.getRunSize(extents)})
	}
	for _, oldest := range r.store.cachedRanges.addRanges(added) {
		// The file may belong to a release that is being deleted, so a new handle must not enter the cache.
		h := r.store.handles.getCached(oldest.path)
		if h == nil {
			h, _ = openHandle(oldest.path)
		}
		if h != nil {
			dropCachedPages(h, oldest.offset, oldest.sizeBytes)
			h.release()
		}
	}
}

// dropCachedPages is advisory, so it ignores errors. It rounds the range outwards, since
// POSIX_FADV_DONTNEED ignores partial pages.
func dropCachedPages(h *handle, offset, size int64) {
	pageSize := int64(os.Getpagesize())
	start := roundDown(offset, pageSize)
	_ = unix.Fadvise(int(h.file.Fd()), start, roundUp(offset+size, pageSize)-start, unix.FADV_DONTNEED)
}

func roundDown(value, unit int64) int64 { return value - value%unit }

func roundUp(value, unit int64) int64 { return roundDown(value+unit-1, unit) }
