package storage

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"sync"

	"github.com/bits-and-blooms/bitset"
	"golang.org/x/sys/unix"
)

// scanRelease finds the extents of a release that are on disk. It trusts the index,
// since every piece is hashed again before it is served or activated, and hashes
// whatever other data the files contain. The result durable is a subset of written.
func (s *Store) scanRelease(ctx context.Context, l *layout) (written, durable *bitset.BitSet, err error) {
	if _, err := os.Lstat(l.directory); errors.Is(err, fs.ErrNotExist) {
		return l.newExtentSet(), l.newExtentSet(), nil
	}
	durable = s.loadIndex(l)
	var candidates []int32
	for file := range l.manifest.Files {
		size := getStoredSize(l.getFilePath(file))
		for index := range l.listFileExtents(file) {
			if l.getExtentEnd(index) > size {
				durable.Clear(uint(index))
			} else if !durable.Test(uint(index)) && s.mayContainData(l, index) {
				candidates = append(candidates, int32(index))
			}
		}
	}
	written = durable.Clone()
	var mutex sync.Mutex
	err = l.processExtents(ctx, maxHashWorkers, candidates, func(index int, buffer []byte) error {
		err := s.checkExtent(l, index, buffer)
		if err == nil {
			mutex.Lock()
			defer mutex.Unlock()
			written.Set(uint(index))
		}
		if isTransientReadError(err) {
			return err
		}
		return nil
	})
	return written, durable, err
}

// loadIndex returns the indexed extents, or none if the index is absent or torn.
func (s *Store) loadIndex(l *layout) *bitset.BitSet {
	encoded, err := os.ReadFile(s.getIndexPath(l.digest))
	if err == nil {
		var durable *bitset.BitSet
		if durable, err = parseIndex(encoded, l.digest, len(l.extents)); err == nil {
			return durable
		}
	}
	s.logger.Warn("piece index is unusable; hashing the stored files", "release_digest", l.digest.String(), "error", err)
	return l.newExtentSet()
}

// mayContainData reports whether the extent overlaps anything but a hole. Preallocated
// blocks that were never written are holes.
func (s *Store) mayContainData(l *layout, index int) bool {
	h, err := s.handles.acquire(l.getFilePath(int(l.extents[index].file)))
	if err != nil {
		return true
	}
	defer h.release()
	dataOffset, err := unix.Seek(int(h.file.Fd()), l.extents[index].offset, unix.SEEK_DATA)
	if err != nil {
		return !errors.Is(err, unix.ENXIO)
	}
	return dataOffset < l.getExtentEnd(index)
}

// getStoredSize returns the size of the regular file at path, or 0 if there is none.
func getStoredSize(path string) int64 {
	status, err := statFile(path)
	if err != nil || !status.mode.IsRegular() {
		return 0
	}
	return status.size
}
