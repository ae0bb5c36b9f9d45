package storage

import (
	"errors"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"golang.org/x/sys/unix"
)

const (
	// maxCachedBytes is how much recently used clean data stays in the page cache, so
	// that peers and the sealer read fresh pieces without disk I/O.
	maxCachedBytes = 128 << 20
	// cacheBlockSize is a multiple of the largest folio, since POSIX_FADV_DONTNEED
	// ignores a folio that its range covers only in part.
	cacheBlockSize = 2 << 20
	pageSize       = 4 << 10
)

type cacheBlock struct {
	path   string
	offset int64
}

// pageCache bounds the store's share of the kernel's page cache, so that a download
// does not evict the model in service. It never drops pages of the active release.
type pageCache struct {
	handles               *handleCache
	isUnbounded           bool
	livePrefix            atomic.Pointer[string]
	isUncachedUnsupported atomic.Bool

	mutex       sync.Mutex
	blocks      *simplelru.LRU[cacheBlock, int64] // the values are sizes in bytes
	cachedBytes int64
}

func newPageCache(handles *handleCache) *pageCache {
	return &pageCache{handles: handles, blocks: newUnboundedLRU[cacheBlock, int64]()}
}

func (c *pageCache) setLiveDirectory(directory string) {
	c.livePrefix.Store(new(directory + "/"))
}

// mayBeLive reports whether the file may belong to the active release, directly or
// through a hard link.
func (c *pageCache) mayBeLive(path string, status fileStatus) bool {
	prefix := c.livePrefix.Load()
	return prefix != nil && (status.linkCount > 1 || strings.HasPrefix(path, *prefix))
}

// readAt fills data from the file. For a live file it asks the kernel to discard only
// the pages that this read brings in (RWF_DONTCACHE, Linux 6.14).
func (c *pageCache) readAt(h *handle, data []byte, offset int64) error {
	if c.mayBeLive(h.file.Name(), h.opened) && !c.isUncachedUnsupported.Load() {
		count, err := unix.Preadv2(int(h.file.Fd()), [][]byte{data}, offset, unix.RWF_DONTCACHE)
		if count == len(data) {
			return nil
		}
		if errors.Is(err, errors.ErrUnsupported) {
			c.isUncachedUnsupported.Store(true)
		}
	}
	if _, err := h.file.ReadAt(data, offset); err != nil {
		return err
	}
	c.recordUse(h.file.Name(), h.opened.size, offset, int64(len(data)))
	return nil
}

// recordUse notes that a clean range of a file is cached, and drops the least recently
// used blocks beyond maxCachedBytes.
func (c *pageCache) recordUse(path string, fileSize, offset, size int64) {
	if c.isUnbounded {
		return
	}
	var expired []cacheBlock
	c.mutex.Lock()
	for start := offset - offset%cacheBlockSize; start < offset+size; start += cacheBlockSize {
		block := cacheBlock{path, start}
		if _, isPresent := c.blocks.Get(block); !isPresent {
			blockSize := min(cacheBlockSize, max(pageSize, fileSize-start))
			c.blocks.Add(block, blockSize)
			c.cachedBytes += blockSize
		}
	}
	for c.cachedBytes > maxCachedBytes {
		block, blockSize, _ := c.blocks.RemoveOldest()
		c.cachedBytes -= blockSize
		expired = append(expired, block)
	}
	c.mutex.Unlock()
	for _, block := range expired {
		c.dropBlock(block)
	}
}

// dropBlock is advisory, so it ignores errors.
func (c *pageCache) dropBlock(block cacheBlock) {
	h, err := c.handles.acquire(block.path)
	if err != nil {
		return
	}
	defer h.release()
	if info, err := h.file.Stat(); err == nil && !c.mayBeLive(block.path, newFileStatus(info)) {
		_ = unix.Fadvise(int(h.file.Fd()), block.offset, cacheBlockSize, unix.FADV_DONTNEED)
	}
}
