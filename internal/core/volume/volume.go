// Package volume measures the file system on which a storage engine keeps its releases.
package volume

import (
	"cmp"
	"context"
	"math"
	"os"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"rackswarm/internal/core/retention"
	"rackswarm/internal/support/wakeup"
)

const (
	// By default, Volume.ReservePercent of the bytes and 1% of the inodes stay free for other programs, up to these limits.
	maxReserveBytes  = 4 << 30
	maxReserveInodes = 4096

	// unlimitedSpace leaves room for additions.
	unlimitedSpace = math.MaxInt64 / 2
	minBlockSize   = 512

	// maxReclaimDelay bounds the wait for space that may never become free, because
	// another process has the deleted files open or allocates the space itself.
	maxReclaimDelay     = 2 * time.Second
	reclaimPollInterval = 50 * time.Millisecond
	// metadataSlackBytes is what the file system may allocate for a deletion itself.
	metadataSlackBytes = 64 << 10
)

// NoReserve is the Volume.ReserveBytes that leaves no bytes free.
const NoReserve = -1

// Volume is the file system that contains Directory.
type Volume struct {
	Directory string
	// ReservePercent of the volume stay free, or ReserveBytes unless that is zero.
	ReservePercent, ReserveBytes int64
	// MinReservePercent of the volume stay free in any case, without maxReserveBytes.
	MinReservePercent int64

	// allocatedBytes is the sum of RecordAllocation, and syncedBytes its value before the last Sync.
	allocatedBytes, syncedBytes atomic.Int64
	hasSynced                   atomic.Bool
}

// Status is the result of statfs(2).
type Status struct {
	Type          uint32 // the magic number, or 0 if it is unknown
	BlockSize     int64
	Free, Reserve retention.Space
}

// GetAvailable returns the free space beyond the reserve.
func (s Status) GetAvailable() retention.Space { return s.Free.Subtract(s.Reserve) }

// IsReserveUsed reports whether less than the reserve is free.
func (s Status) IsReserveUsed() bool { return !s.Reserve.IsWithin(s.Free) }

// ReadStatus treats a resource as unlimited if the file system reports no total for it, as
// Btrfs does for inodes. The writes then decide, as they do if statfs fails.
func (v *Volume) ReadStatus() Status {
	var raw unix.Statfs_t
	_ = unix.Statfs(v.Directory, &raw)
	status := Status{Type: uint32(raw.Type), Free: retention.Space{Bytes: unlimitedSpace, Inodes: unlimitedSpace}}
	status.BlockSize = max(minBlockSize, int64(raw.Frsize)) //nolint:unconvert // Frsize has 32 bits on some architectures.
	if raw.Blocks > 0 {
		status.Free.Bytes = int64(raw.Bavail) * status.BlockSize
		totalBytes := int64(raw.Blocks) * status.BlockSize
		status.Reserve.Bytes = max(totalBytes/100*v.MinReservePercent, cmp.Or(v.ReserveBytes, min(maxReserveBytes, totalBytes*v.ReservePercent/100)))
	}
	if raw.Files > 0 {
		status.Free.Inodes = int64(min(raw.Ffree, unlimitedSpace))
		status.Reserve.Inodes = int64(min(maxReserveInodes, raw.Files/100))
	}
	return status
}

// RecordAllocation is called after each write or preallocation.
func (v *Volume) RecordAllocation(sizeBytes int64) { v.allocatedBytes.Add(sizeBytes) }

// ReadStatusForRequest is ReadStatus for the decision whether neededBytes fit. Btrfs shows an
// allocation only after its transaction has committed, so it is synced if that may matter.
func (v *Volume) ReadStatusForRequest(neededBytes int64) Status {
	unsyncedBytes := v.allocatedBytes.Load() - v.syncedBytes.Load()
	if !v.hasSynced.Load() {
		unsyncedBytes += maxReserveBytes // An earlier process may have allocated in the same transaction.
	}
	status := v.ReadStatus()
	if status.Type != unix.BTRFS_SUPER_MAGIC || unsyncedBytes <= 0 || neededBytes+unsyncedBytes <= status.GetAvailable().Bytes {
		return status
	}
	v.Sync()
	return v.ReadStatus()
}

// ReclaimSpace calls remove, and returns once statfs shows most of the bytes that it has freed.
// XFS, Btrfs and ZFS free blocks in the background, so a caller that measured earlier would delete more.
func (v *Volume) ReclaimSpace(ctx context.Context, freedBytes int64, remove func() error) error {
	visibleBytes := freedBytes/10*9 - metadataSlackBytes
	if visibleBytes <= 0 {
		return remove()
	}
	measureCapacity := func() int64 { return v.ReadStatus().Free.Bytes + v.allocatedBytes.Load() }
	expectedBytes := v.allocatedBytes.Load() + v.ReadStatusForRequest(unlimitedSpace).Free.Bytes + visibleBytes
	if err := remove(); err != nil {
		return err
	}
	for attempt := range maxReclaimDelay / reclaimPollInterval {
		// Blocks become free when the transaction commits. A commit is costly, so the attempts thin out.
		if attempt&(attempt-1) == 0 && v.ReadStatus().Type == unix.BTRFS_SUPER_MAGIC {
			v.Sync()
		}
		if measureCapacity() >= expectedBytes || !wakeup.Sleep(ctx, reclaimPollInterval) {
			break
		}
	}
	return nil
}

// Sync only hastens what the kernel does anyway, so it ignores errors.
func (v *Volume) Sync() {
	defer v.hasSynced.Store(true)
	defer v.syncedBytes.Store(v.allocatedBytes.Load())
	if directory, err := os.Open(v.Directory); err == nil {
		_ = unix.Syncfs(int(directory.Fd()))
		_ = directory.Close()
	}
}
