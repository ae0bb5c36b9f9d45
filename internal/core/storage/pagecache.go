package storage

import (
	"os"

	"golang.org/x/sys/unix"
)

// maxCachedBytes is how much of a download stays in the page cache after its sync, so that
// peers read fresh pieces without disk I/O. Older pages are dropped, so that the download
// does not evict the model in service. See journal/page-cache.md.
const maxCachedBytes = 128 << 20

// cachedRuns lists the synced runs that are still in the page cache, oldest first.
type cachedRuns struct {
	runs      []run
	sizeBytes int64
}

// trimPageCache records newly synced extents, and drops the oldest beyond maxCachedBytes.
func (r *Release) trimPageCache(synced []int32) {
	cached := &r.cachedRuns
	for _, extents := range r.groupRuns(synced, maxRunBytes, nil) {
		cached.runs = append(cached.runs, extents)
		cached.sizeBytes += r.getRunSize(extents)
	}
	for ; cached.sizeBytes > maxCachedBytes; cached.runs = cached.runs[1:] {
		oldest := cached.runs[0]
		cached.sizeBytes -= r.getRunSize(oldest)
		if h, err := r.store.handles.acquire(r.getFilePath(r.getExtentFile(oldest.first))); err == nil {
			dropCachedPages(h, r.getRunOffset(oldest), r.getRunSize(oldest))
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
