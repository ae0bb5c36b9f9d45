package piecestore

import (
	"context"
	"fmt"
	"slices"
	"time"

	"rackswarm/internal/format/manifest"
	"rackswarm/internal/support/parallel"
)

const (
	// rehashWorkerCount keeps enough reads in flight for an NVMe disk.
	rehashWorkerCount = 8
	// rehashBatchCount pieces are read before another view gets its turn.
	rehashBatchCount = 32 * rehashWorkerCount
)

// RehashPieces reads around the page cache the stored pieces among indexes that were last
// verified before since, and withdraws the damaged ones.
func (v *View) RehashPieces(ctx context.Context, indexes []int, since time.Time) error {
	var buffers [rehashWorkerCount][]byte
	for batch := range slices.Chunk(indexes, rehashBatchCount) {
		if err := v.store.rehashSlot.Acquire(ctx, 1); err != nil {
			return err
		}
		err := parallel.RunJobs(ctx, len(buffers), len(batch), func(workerIndex, position int) error {
			return v.rehashPiece(batch[position], since, &buffers[workerIndex])
		})
		if v.store.rehashSlot.Release(1); err != nil {
			return err
		}
	}
	return nil
}

func (v *View) rehashPiece(index int, since time.Time, buffer *[]byte) error {
	s, startTime := v.store, time.Now()
	stored, where, err := v.findPiece(index)
	if err != nil || where.pack == nil {
		return err
	}
	if stored.verifiedAt > max(convertToClock(since), 0) {
		return nil
	}
	*buffer = slices.Grow((*buffer)[:0], where.size)[:where.size]
	if err = s.readRecordFromDisk(where, *buffer); err == nil && !s.isIntact(stored, *buffer) {
		err = manifest.ErrHashMismatch
	}
	switch {
	case isDamage(err):
		s.withdrawDamaged(stored.hash, where, err)
	case err != nil:
		return fmt.Errorf("rehash piece %d: %w", index, err)
	default:
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if current := s.entries.findEntry(stored.hash); current != nil {
			current.verifiedAt = convertToClock(startTime)
		}
	}
	return nil
}
