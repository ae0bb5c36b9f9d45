package storage

import (
	"context"
	"errors"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/bits-and-blooms/bitset"

	"rackswarm/internal/format/manifest"
)

// This file hashes the files of a closed release that lack an intact seal, since another program may have changed them.

// unsealedFile is the result of hashing a file while it had status.
type unsealedFile struct {
	status                        fileStatus
	damagedExtents, unreadExtents []int32
}

// unsealedFiles is by file index. It is not changed once it is in Store.unsealed.
type unsealedFiles map[int]unsealedFile

// hashUnsealedFiles reads an extent again only if its file has changed since the last call, or if the read has failed.
func (s *Store) hashUnsealedFiles(ctx context.Context, l *layout) (hasUnreadExtents bool, hashDuration time.Duration) {
	previous, files := s.getUnsealedFiles(l.id), unsealedFiles{}
	for file := range l.manifest.Files {
		if ctx.Err() != nil {
			return true, hashDuration
		}
		if _, isIntact := s.seals.findIntact(l.getFilePath(file), l.computeContentKey(file, nil)); isIntact {
			continue
		}
		status, err := statFile(l.getFilePath(file))
		if err != nil || !status.mode.IsRegular() {
			continue // findStoredPieces omits it.
		}
		result, startTime := previous[file], time.Now()
		if result.status != status {
			result = unsealedFile{status: status}
			for index := range l.listFileExtents(file) {
				result.unreadExtents = append(result.unreadExtents, int32(index))
			}
			waitForTimestampTick(status.ctime)
			s.handles.evict(l.getFilePath(file)) // The cached handle may be that of a replaced file.
		}
		files[file] = s.hashUnreadExtents(ctx, l, result)
		s.handles.evict(l.getFilePath(file)) // The handle would keep the blocks of a file that was deleted meanwhile.
		hashDuration += time.Since(startTime)
		hasUnreadExtents = hasUnreadExtents || len(files[file].unreadExtents) > 0
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.unsealed[l.id] = files
	return hasUnreadExtents, hashDuration
}

func (s *Store) hashUnreadExtents(ctx context.Context, l *layout, previous unsealedFile) unsealedFile {
	var mutex sync.Mutex
	result := unsealedFile{status: previous.status, damagedExtents: slices.Clone(previous.damagedExtents)}
	for batch := range slices.Chunk(previous.unreadExtents, maxCheckBatchSize) {
		if s.getOpenRelease(l.id) != nil || !s.getPolicy().IsRetained(l.manifestDigest) {
			return previous // A rollback rereads the file itself, and a deletion must free its blocks.
		}
		err := s.handles.checkExtents(ctx, l, batch, func(check extentCheck) {
			if check.err == nil {
				return
			}
			mutex.Lock()
			defer mutex.Unlock()
			switch {
			case errors.Is(check.err, manifest.ErrHashMismatch):
				s.recheckPiece(l.getExtentHash(check.index), nil)
				result.damagedExtents = append(result.damagedExtents, int32(check.index))
			case errors.Is(check.err, syscall.EACCES) && isOfAnotherUser(l.getFilePath(l.getExtentFile(check.index))):
				result.damagedExtents = append(result.damagedExtents, int32(check.index))
			default:
				result.unreadExtents = append(result.unreadExtents, int32(check.index))
			}
		})
		if err != nil {
			return previous
		}
	}
	slices.Sort(result.unreadExtents)
	return result
}

func (s *Store) getUnsealedFiles(id manifest.Digest) unsealedFiles {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.unsealed[id]
}

// clearDamagedExtents removes from extents those that hashUnsealedFiles has found damaged, unless their file has changed since.
func (s *Store) clearDamagedExtents(l *layout, extents *bitset.BitSet) {
	for file, result := range s.getUnsealedFiles(l.id) {
		if len(result.damagedExtents) == 0 {
			continue
		}
		if status, _ := statFile(l.getFilePath(file)); status == result.status {
			for _, index := range result.damagedExtents {
				extents.Clear(uint(index))
			}
		}
	}
}
