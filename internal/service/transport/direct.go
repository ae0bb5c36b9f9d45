package transport

import (
	"io"
	"net"
	"os"
	"syscall"
	"unsafe"
)

// directConn reads and writes a non-blocking socket without telling the Go
// scheduler. An ordinary system call in a process that was idle wakes the
// runtime's monitor thread, which costs more CPU time than the call itself
// (journal/exchange-runtime.md). Deadlines and Close work as usual, since
// waiting still goes through the network poller.
type directConn struct {
	net.Conn

	raw syscall.RawConn
	// arrival is nil unless Conn.EnableArrivalTimes has been called. Only the reader uses it.
	arrival *arrivalStamp
}

// wrapDirect returns socket unchanged if it has no file descriptor.
func wrapDirect(socket net.Conn) net.Conn {
	if tcp, isTCP := socket.(*net.TCPConn); isTCP {
		if raw, err := tcp.SyscallConn(); err == nil {
			return &directConn{Conn: socket, raw: raw}
		}
	}
	return socket
}

func (c *directConn) Read(buffer []byte) (count int, err error) {
	if len(buffer) == 0 {
		return 0, nil
	}
	var errno syscall.Errno
	err = c.raw.Read(func(descriptor uintptr) (isDone bool) {
		if c.arrival != nil {
			count, errno = c.arrival.readStamped(descriptor, buffer)
		} else {
			count, errno = transferBytes(syscall.SYS_READ, descriptor, unsafe.Pointer(&buffer[0]), len(buffer))
		}
		return errno != syscall.EAGAIN
	})
	if err == nil && errno == 0 && count == 0 {
		return 0, io.EOF
	}
	return count, c.selectError("read", err, errno)
}

func (c *directConn) Write(data []byte) (int, error) { return c.writePair(data, nil) }

// writePair sends first and then second, so that both may share a system call and a packet.
func (c *directConn) writePair(first, second []byte) (total int, err error) {
	var errno syscall.Errno
	err = c.raw.Write(func(descriptor uintptr) (isDone bool) {
		for errno = 0; len(first)+len(second) > 0 && errno == 0; {
			vectors := [2]syscall.Iovec{{Base: unsafe.SliceData(first)}, {Base: unsafe.SliceData(second)}}
			vectors[0].SetLen(len(first))
			vectors[1].SetLen(len(second))
			var count int
			count, errno = transferBytes(syscall.SYS_WRITEV, descriptor, unsafe.Pointer(&vectors), len(vectors))
			firstCount := min(count, len(first))
			first, second, total = first[firstCount:], second[count-firstCount:], total+count
		}
		return errno != syscall.EAGAIN
	})
	return total, c.selectError("write", err, errno)
}

// selectError returns the error that a net.TCPConn would.
func (c *directConn) selectError(operation string, pollErr error, errno syscall.Errno) error {
	if pollErr != nil || errno == 0 {
		return pollErr
	}
	return &net.OpError{Op: operation, Net: "tcp", Source: c.LocalAddr(), Addr: c.RemoteAddr(), Err: os.NewSyscallError(operation, errno)}
}

// transferBytes performs one read or writev, of length bytes or vectors at address, or one recvmsg without flags.
func transferBytes(call, descriptor uintptr, address unsafe.Pointer, length int) (int, syscall.Errno) {
	for {
		count, _, errno := syscall.RawSyscall(call, descriptor, uintptr(address), uintptr(length))
		switch errno {
		case 0:
			return int(count), 0
		case syscall.EINTR:
		default:
			return 0, errno
		}
	}
}
