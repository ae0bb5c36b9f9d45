// Package spool keeps the most recent byte strings in a circular, unnamed file. The file is never synced, and is
// overwritten within seconds, so it normally stays in the page cache, which the kernel can reclaim.
//
// Keys and checksums are in memory. A value that is overwritten or damaged is therefore only missing.
package spool

import (
	"fmt"
	"os"
	"sync"

	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"
)

// maxEntryCount bounds the memory of the index.
const maxEntryCount = 8192

// Entry describes one value.
type Entry[Metadata any] struct {
	Metadata  Metadata
	SizeBytes int

	position int64 // the file offset, plus the capacity for each earlier pass over the file
	checksum uint64
}

// Spool is safe for concurrent use, except that only one goroutine may call AppendValue.
type Spool[Key comparable, Metadata any] struct {
	file          *os.File
	capacityBytes int64
	endPosition   int64

	mutex   sync.Mutex
	entries map[Key]Entry[Metadata]
	keys    []Key // oldest first
}

// Create returns an empty Spool on the file system of directory.
func Create[Key comparable, Metadata any](directory string, capacityBytes int64) (*Spool[Key, Metadata], error) {
	file, err := os.OpenFile(directory, os.O_RDWR|unix.O_TMPFILE, 0o600)
	if err != nil {
		return nil, fmt.Errorf("create spool: %w", err)
	}
	return &Spool[Key, Metadata]{file: file, capacityBytes: capacityBytes, entries: map[Key]Entry[Metadata]{}}, nil
}

// AppendValue stores value in place of the oldest ones, unless key is present or value exceeds the capacity.
func (s *Spool[Key, Metadata]) AppendValue(key Key, metadata Metadata, value []byte) error {
	size := int64(len(value))
	if _, isPresent := s.FindEntry(key); isPresent || size > s.capacityBytes {
		return nil
	}
	if remainingBytes := s.capacityBytes - s.endPosition%s.capacityBytes; remainingBytes < size {
		s.endPosition += remainingBytes
	}
	entry := Entry[Metadata]{metadata, len(value), s.endPosition, xxh3.Hash(value)}
	if _, err := s.file.WriteAt(value, entry.position%s.capacityBytes); err != nil {
		return fmt.Errorf("append %d bytes to the spool: %w", size, err)
	}
	s.endPosition += size

	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.entries[key], s.keys = entry, append(s.keys, key)
	for len(s.keys) > maxEntryCount || s.entries[s.keys[0]].position < s.endPosition-s.capacityBytes {
		delete(s.entries, s.keys[0])
		s.keys = s.keys[1:]
	}
	return nil
}

// FindEntry returns the entry of key.
func (s *Spool[Key, Metadata]) FindEntry(key Key) (entry Entry[Metadata], isPresent bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	entry, isPresent = s.entries[key]
	return entry, isPresent
}

// ReadValue fills value, which has entry.SizeBytes, and reports whether it is intact.
func (s *Spool[Key, Metadata]) ReadValue(entry Entry[Metadata], value []byte) (isIntact bool) {
	_, err := s.file.ReadAt(value, entry.position%s.capacityBytes)
	return err == nil && xxh3.Hash(value) == entry.checksum
}

// Close frees the file. Later calls of ReadValue return false.
func (s *Spool[Key, Metadata]) Close() error { return s.file.Close() }
