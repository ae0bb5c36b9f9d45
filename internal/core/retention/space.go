package retention

import (
	"errors"
	"fmt"
	"syscall"

	"github.com/dustin/go-humanize"
)

// ErrDiskFull is matched by every *SpaceError.
var ErrDiskFull = errors.New("disk is full")

// ErrUndecided reports that a request fits only if a retained release is deleted, and that
// pieces whose hashes are unknown may still make it fail. The caller repeats it with more hashes.
var ErrUndecided = fmt.Errorf("%w: no release is evicted until more hashes show that the upload fits", ErrDiskFull)

// SpaceError reports that a release does not fit. It matches ErrDiskFull and syscall.ENOSPC.
type SpaceError struct {
	Needed    Space // still to be allocated, for the release and for those of higher priority
	Available Space // after every permitted deletion, without Reserve
	Reserve   Space
}

func (e *SpaceError) Error() string {
	if e.Needed.Bytes <= e.Available.Bytes {
		return fmt.Sprintf("%v: the release needs %d free inodes, %d available", ErrDiskFull, e.Needed.Inodes, e.Available.Inodes)
	}
	return fmt.Sprintf("%v: the release needs %s (%d bytes) of free space, %s available after every permitted eviction and a reserve of %s", ErrDiskFull,
		humanize.Bytes(uint64(e.Needed.Bytes)), e.Needed.Bytes, humanize.Bytes(uint64(e.Available.Bytes)), humanize.Bytes(uint64(e.Reserve.Bytes)))
}

func (e *SpaceError) Unwrap() []error { return []error{ErrDiskFull, syscall.ENOSPC} }

// Space is an amount of a file system's resources.
type Space struct{ Bytes, Inodes int64 }

// Add returns the sum of s and other.
func (s Space) Add(other Space) Space { return Space{s.Bytes + other.Bytes, s.Inodes + other.Inodes} }

// Subtract returns what s has beyond other, and zero for a resource of which it has less.
func (s Space) Subtract(other Space) Space {
	return Space{max(0, s.Bytes-other.Bytes), max(0, s.Inodes-other.Inodes)}
}

// IsWithin reports whether s exceeds other in no resource.
func (s Space) IsWithin(other Space) bool { return s.Subtract(other) == Space{} }
