package storage

import (
	"errors"
	"math"
	"os"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/hashicorp/golang-lru/v2/simplelru"
)

// maxCachedHandles bounds the descriptors that a store keeps open between calls.
const maxCachedHandles = 128

// handle is a reference-counted open file.
type handle struct {
	file       *os.File
	opened     fileStatus // as of the open
	isWritable bool
	references atomic.Int32
}

// newHandle takes ownership of file and returns it with one reference.
func newHandle(file *os.File, isWritable bool) (*handle, error) {
	info, err := file.Stat()
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	h := &handle{file: file, opened: newFileStatus(info), isWritable: isWritable}
	h.references.Store(1)
	return h, nil
}

func (h *handle) release() {
	if h.references.Add(-1) == 0 {
		_ = h.file.Close() // The commit's fsync, not close, reports write errors.
	}
}

// handleCache shares open files between all releases of a store. The caller releases
// every handle that it receives.
type handleCache struct {
	mutex   sync.Mutex
	handles *simplelru.LRU[string, *handle]
}

func newHandleCache() *handleCache { return &handleCache{handles: newUnboundedLRU[string, *handle]()} }

// newUnboundedLRU returns a map ordered by last use, from which only the caller evicts.
func newUnboundedLRU[K comparable, V any]() *simplelru.LRU[K, V] {
	cache, _ := simplelru.NewLRU[K, V](math.MaxInt, nil) // Only a size below 1 fails.
	return cache
}

// getCached returns the cached handle of path, or nil.
func (c *handleCache) getCached(path string) *handle {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	h, isCached := c.handles.Get(path)
	if isCached {
		h.references.Add(1)
	}
	return h
}

// acquire returns a handle that can read path.
func (c *handleCache) acquire(path string) (*handle, error) {
	if h := c.getCached(path); h != nil {
		return h, nil
	}
	file, err := os.OpenFile(path, os.O_RDONLY|safeOpenFlags, 0)
	if err != nil {
		return nil, err
	}
	h, err := newHandle(file, false)
	if err != nil {
		return nil, err
	}
	c.insert(path, h)
	return h, nil
}

// insert caches h. A read-only handle never replaces a cached one.
func (c *handleCache) insert(path string, h *handle) {
	c.mutex.Lock()
	displaced, isCached := c.handles.Get(path)
	if isCached && !h.isWritable {
		c.mutex.Unlock()
		return
	}
	if !isCached && c.handles.Len() >= maxCachedHandles {
		displaced = c.removeIdleLocked()
	}
	h.references.Add(1)
	c.handles.Add(path, h)
	c.mutex.Unlock()
	if displaced != nil {
		displaced.release()
	}
}

// removeIdleLocked removes the least recently used handle that only the cache refers to.
// Reopening a watched file would count as a foreign access.
func (c *handleCache) removeIdleLocked() *handle {
	for range c.handles.Len() {
		path, h, _ := c.handles.RemoveOldest()
		if h.references.Load() == 1 {
			return h
		}
		c.handles.Add(path, h)
	}
	return nil
}

func (c *handleCache) evict(path string) {
	c.mutex.Lock()
	h, isCached := c.handles.Peek(path)
	c.handles.Remove(path)
	c.mutex.Unlock()
	if isCached {
		h.release()
	}
}

// evictDirectory evicts the handle of every file below directory.
func (c *handleCache) evictDirectory(directory string) {
	c.mutex.Lock()
	paths := c.handles.Keys()
	c.mutex.Unlock()
	for _, path := range paths {
		if strings.HasPrefix(path, directory+"/") {
			c.evict(path)
		}
	}
}
