package directio

import (
	"os"

	"golang.org/x/sys/unix"
)

// ProbeReadLease returns nil if no process has file open or mapped for writing, and EAGAIN if one has.
func ProbeReadLease(file *os.File) error {
	_, err := unix.FcntlInt(file.Fd(), unix.F_SETLEASE, unix.F_RDLCK)
	if err == nil {
		_, _ = unix.FcntlInt(file.Fd(), unix.F_SETLEASE, unix.F_UNLCK) // A concurrent probe may have removed it.
	}
	return err
}
