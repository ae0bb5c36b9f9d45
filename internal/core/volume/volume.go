// Package volume measures the file system on which a storage engine keeps its releases.
package volume

import (
	"cmp"
	"context"
	"math"
	"os"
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
)

// Volume is the file system that contains Directory.
type Volume struct {
	Directory string
	// ReservePercent of the volume stay free, or ReserveBytes unless that is zero.
	ReservePercent, ReserveBytes int64
}

// Status is the result of statfs(2).
type Status struct {
	Type          uint32 // the magic number, or 0 if it is unknown
	BlockSize     int64
	Free, Reserve retention.Space
}

// GetAvailable returns the free space beyond the reserve.
func (s Status) GetAvailable() retention.Space { return s.Free.Subtract(s.Reserve) }

// ReadStatus treats a resource as unlimited if the file system reports no total for it, as
// Btrfs does for inodes. The writes then decide, as they do if statfs fails.
func (v Volume) ReadStatus() Status {
	var raw unix.Statfs_t
	_ = unix.Statfs(v.Directory, &raw)
	status := Status{Type: uint32(raw.Type), Free: retention.Space{Bytes: unlimitedSpace, Inodes: unlimitedSpace}}
	status.BlockSize = max(minBlockSize, int64(raw.Frsize)) //nolint:unconvert // Frsize has 32 bits on some architectures.
	if raw.Blocks > 0 {
		status.Free.Bytes = int64(raw.Bavail) * status.BlockSize
		status.Reserve.Bytes = cmp.Or(v.ReserveBytes, min(maxReserveBytes, int64(raw.Blocks)*status.BlockSize*v.ReservePercent/100))
	}
	if raw.Files > 0 {
		status.Free.Inodes = int64(min(raw.Ffree, unlimitedSpace))
		status.Reserve.Inodes = int64(min(maxReserveInodes, raw.Files/100))
	}
	return status
}

// ReclaimSpace calls remove, and returns once statfs shows most of the bytes that it has freed.
// XFS, Btrfs and ZFS free blocks in the background, so a caller that measured earlier would delete more.
func (v Volume) ReclaimSpace(ctx context.Context, remove func() (freedBytes int64)) {
	before := v.ReadStatus()
	expectedBytes := before.Free.Bytes + remove()/10*9
	for attempt := range maxReclaimDelay / reclaimPollInterval {
		// Blocks become free when the transaction commits. A commit is costly, so the attempts thin out.
		if before.Type == unix.BTRFS_SUPER_MAGIC && expectedBytes > before.Free.Bytes && attempt&(attempt-1) == 0 {
			v.Sync()
		}
		if expectedBytes == before.Free.Bytes || v.ReadStatus().Free.Bytes >= expectedBytes || !wakeup.Sleep(ctx, reclaimPollInterval) {
			return
		}
	}
}

// Sync only hastens what the kernel does anyway, so it ignores errors.
func (v Volume) Sync() {
	if directory, err := os.Open(v.Directory); err == nil {
		_ = unix.Syncfs(int(directory.Fd()))
		_ = directory.Close()
	}
}
