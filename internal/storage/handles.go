package storage

import (
	"errors"
	"os"
	"strings"
	"sync"
	"sync/atomic"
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
	handles lruMap[string, *handle]
}

func newHandleCache() *handleCache { return &handleCache{} }

// getCached returns the cached handle of path, or nil.
func (c *handleCache) getCached(path string) *handle {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	h, isCached := c.handles.get(path)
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
	var displaced *handle
	c.mutex.Lock()
	if _, isCached := c.handles.get(path); !isCached || h.isWritable {
		displaced, _ = c.handles.remove(path)
		if len(c.handles.elements) >= maxCachedHandles && displaced == nil {
			displaced = c.removeIdleLocked()
		}
		h.references.Add(1)
		c.handles.add(path, h)
	}
	c.mutex.Unlock()
	if displaced != nil {
		displaced.release()
	}
}

// removeIdleLocked removes the least recently used handle that only the cache refers to.
// Reopening a watched file would count as a foreign access.
func (c *handleCache) removeIdleLocked() *handle {
	for range len(c.handles.elements) {
		path, h := c.handles.removeOldest()
		if h.references.Load() == 1 {
			return h
		}
		c.handles.add(path, h)
	}
	return nil
}

func (c *handleCache) evict(path string) {
	c.mutex.Lock()
	h, isCached := c.handles.remove(path)
	c.mutex.Unlock()
	if isCached {
		h.release()
	}
}

// evictDirectory evicts the handle of every file below directory.
func (c *handleCache) evictDirectory(directory string) {
	var paths []string
	c.mutex.Lock()
	for path := range c.handles.elements {
		if strings.HasPrefix(path, directory+"/") {
			paths = append(paths, path)
		}
	}
	c.mutex.Unlock()
	for _, path := range paths {
		c.evict(path)
	}
}
