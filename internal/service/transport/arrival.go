package transport

import (
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// arrivalStamp receives the SO_TIMESTAMPNS control message of a read.
type arrivalStamp struct {
	control struct {
		header unix.Cmsghdr
		time   unix.Timespec
	}
	message unix.Msghdr
	vector  unix.Iovec
}

// EnableArrivalTimes makes the kernel record when each packet arrives. No Read may be running.
func (c *Conn) EnableArrivalTimes() error {
	if direct, isDirect := c.socket.Conn.(*directConn); isDirect {
		direct.arrival = new(arrivalStamp)
	}
	return c.setOption(unix.SOL_SOCKET, unix.SO_TIMESTAMPNS, 1)
}

// GetArrivalTime returns when the bytes of the latest read reached the kernel, so it excludes the time for which
// the reader waited for a core. It returns the current time if that is unknown. Only the reader calls it.
func (c *Conn) GetArrivalTime() time.Time {
	now := time.Now()
	direct, isDirect := c.socket.Conn.(*directConn)
	if !isDirect || direct.arrival == nil || direct.arrival.control.header.Type != unix.SO_TIMESTAMPNS {
		return now
	}
	// The stamp is on the wall clock. The result keeps the monotonic reading of now.
	return now.Add(-max(now.Sub(time.Unix(direct.arrival.control.time.Unix())), 0))
}

func (s *arrivalStamp) readStamped(descriptor uintptr, buffer []byte) (int, syscall.Errno) {
	s.vector.Base, s.control.header.Type = &buffer[0], 0
	s.vector.SetLen(len(buffer))
	s.message = unix.Msghdr{Iov: &s.vector, Iovlen: 1, Control: (*byte)(unsafe.Pointer(&s.control))}
	s.message.SetControllen(int(unsafe.Sizeof(s.control)))
	return transferBytes(syscall.SYS_RECVMSG, descriptor, unsafe.Pointer(&s.message), 0)
}
