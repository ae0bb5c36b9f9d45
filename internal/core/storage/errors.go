package storage

import (
	"errors"
	"fmt"
	"syscall"

	"rackswarm/internal/core/retention"
	"rackswarm/internal/support/durable"
)

var (
	// ErrLocked reports that another process uses the data directory.
	ErrLocked = errors.New("already in use by another process")
	// ErrClosed reports a call on a closed release.
	ErrClosed = errors.New("release is closed")
	// ErrPieceNotHeld reports a read of a piece that is absent or was found damaged.
	ErrPieceNotHeld = errors.New("piece is not held")
	// ErrNotSealed reports that a release is incomplete or changed after it was sealed.
	ErrNotSealed = errors.New("release is not sealed")
	// ErrNoActiveRelease reports that no release was ever activated.
	ErrNoActiveRelease = errors.New("no release is active")
)

// Every disk fault matches exactly one of these errors.
var (
	ErrDiskFull     = retention.ErrDiskFull
	ErrDiskReadOnly = errors.New("disk is read-only")
	ErrDiskSlow     = errors.New("disk is slow")
	ErrDiskFailed   = errors.New("disk operation failed")
)

var errDisplaced = fmt.Errorf("%w: %s", ErrDiskFull, retention.ReasonSpace)

func isDiskError(err error) bool {
	return errors.Is(err, ErrDiskFull) || errors.Is(err, ErrDiskReadOnly) || errors.Is(err, ErrDiskSlow) || errors.Is(err, ErrDiskFailed)
}

// newDiskError classifies the error of a failed disk operation.
func newDiskError(err error) error {
	kind := ErrDiskFailed
	switch {
	case isDiskError(err):
		return err
	case durable.IsOutOfSpace(err), errors.Is(err, syscall.EFBIG):
		kind = ErrDiskFull
	case errors.Is(err, syscall.EROFS), errors.Is(err, syscall.EACCES), errors.Is(err, syscall.EPERM):
		kind = ErrDiskReadOnly
	}
	return fmt.Errorf("%w: %w", kind, err)
}

// isTransientReadError reports whether a read failed for a reason that says nothing
// about the stored bytes. An open fails with EWOULDBLOCK while the file has a lease.
func isTransientReadError(err error) bool {
	errno, _ := errors.AsType[syscall.Errno](err)
	return errno == syscall.EMFILE || errno == syscall.ENFILE || errno == syscall.ENOMEM || errno == syscall.EWOULDBLOCK
}
