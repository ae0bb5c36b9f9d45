package transport

import (
	"errors"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Together the pipes take a quarter of the default fs.pipe-user-pages-soft.
const (
	maxPipeCount = 32
	pipeBytes    = 512 << 10
)

// splicePipe passes references to pages from this process to a socket.
type splicePipe struct{ readEnd, writeEnd int }

var (
	idlePipes = make(chan *splicePipe, maxPipeCount) // empty ones
	pipeSlots = make(chan struct{}, maxPipeCount)    // one for each open pipe
)

// SpliceDetached is WriteDetached without a copy, where the kernel permits that: the socket references the pages of ciphertext.
// A change to them reaches the peer until it has read them, even after Close, so they must never hold anything but ciphertext.
func (c *Conn) SpliceDetached(message, ciphertext []byte) error {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	c.socket.splicesSuffix = true
	defer func() { c.socket.splicesSuffix = false }()
	return c.socket.batchWrites(ciphertext, func() error {
		_, err := c.Conn.Write(message)
		return err
	})
}

// acquirePipe returns nil if maxPipeCount are in use, or if the kernel refuses a pipe or vmsplice.
func acquirePipe() *splicePipe {
	select {
	case pipe := <-idlePipes:
		return pipe
	default:
	}
	select {
	case pipeSlots <- struct{}{}:
	default:
		return nil
	}
	var ends [2]int
	if unix.Pipe2(ends[:], unix.O_CLOEXEC|unix.O_NONBLOCK) != nil {
		<-pipeSlots
		return nil
	}
	pipe := &splicePipe{ends[0], ends[1]}
	_, resizeErr := unix.FcntlInt(uintptr(pipe.writeEnd), unix.F_SETPIPE_SZ, pipeBytes)
	_, vmspliceErr := unix.Vmsplice(pipe.writeEnd, nil, 0) // Some seccomp profiles deny these calls.
	_, spliceErr := unix.Splice(pipe.readEnd, nil, pipe.writeEnd, nil, 0, 0)
	if errors.Join(resizeErr, vmspliceErr, spliceErr) != nil {
		pipe.release(false)
		return nil
	}
	return pipe
}

// release keeps p for reuse if isEmpty, and otherwise closes it.
func (p *splicePipe) release(isEmpty bool) {
	if isEmpty {
		idlePipes <- p
		return
	}
	_, _ = unix.Close(p.readEnd), unix.Close(p.writeEnd)
	<-pipeSlots
}

// splicePair is writePair, but copies second only if no pipe is available. Second is not empty.
func (c *directConn) splicePair(first, second []byte) error {
	pipe := acquirePipe()
	if pipe == nil {
		_, err := c.writePair(first, second)
		return err
	}
	var errno syscall.Errno
	var pipedBytes uintptr
	err := c.raw.Write(func(socket uintptr) (isDone bool) {
		for errno = 0; len(first)+len(second)+int(pipedBytes) > 0 && errno == 0; {
			var count uintptr
			switch {
			case len(first) > 0: // MSG_MORE lets it share a packet with second.
				if count, _, errno = syscall.RawSyscall6(unix.SYS_SENDTO, socket, uintptr(unsafe.Pointer(&first[0])), uintptr(len(first)), unix.MSG_MORE, 0, 0); errno == 0 {
					first = first[count:]
				}
			case pipedBytes == 0:
				vector := syscall.Iovec{Base: &second[0]}
				vector.SetLen(len(second))
				if count, _, errno = syscall.RawSyscall6(unix.SYS_VMSPLICE, uintptr(pipe.writeEnd), uintptr(unsafe.Pointer(&vector)), 1, unix.SPLICE_F_NONBLOCK, 0, 0); errno == 0 {
					second, pipedBytes = second[count:], count
				}
			default:
				if count, _, errno = syscall.RawSyscall6(unix.SYS_SPLICE, uintptr(pipe.readEnd), 0, socket, 0, pipedBytes, unix.SPLICE_F_NONBLOCK); errno == 0 {
					pipedBytes -= count
				}
			}
			if errno == syscall.EINTR {
				errno = 0
			}
		}
		return errno != syscall.EAGAIN
	})
	pipe.release(pipedBytes == 0)
	return c.selectError("write", err, errno)
}
