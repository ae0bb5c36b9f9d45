package piecestore

import (
	"context"
	"fmt"
	"slices"

	"rackswarm/internal/format/manifest"
	"rackswarm/internal/support/parallel"
)

// rehashWorkerCount keeps enough reads in flight for an NVMe disk.
const rehashWorkerCount = 8

// RehashPieces reads the stored pieces among indexes around the page cache, and withdraws the damaged ones.
func (v *View) RehashPieces(ctx context.Context, indexes []int) error {
	var buffers [rehashWorkerCount][]byte
	return parallel.RunJobs(ctx, len(buffers), len(indexes), func(workerIndex, position int) error {
		stored, where, err := v.findPiece(indexes[position])
		if err != nil || where.pack == nil {
			return err
		}
		data := slices.Grow(buffers[workerIndex][:0], where.size)[:where.size]
		buffers[workerIndex] = data
		if err = v.store.readRecordFromDisk(where, data); err == nil && !v.store.isIntact(stored, data) {
			err = manifest.ErrHashMismatch
		}
		if isDamage(err) {
			v.store.withdrawDamaged(stored, where, err)
		} else if err != nil {
			return fmt.Errorf("rehash piece %d: %w", indexes[position], err)
		}
		return nil
	})
}
