package transport

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// MaxDSCP is the highest value of the six-bit Differentiated Services field.
const MaxDSCP = 63

// Options configure the sockets of a Dialer or of Listen.
type Options struct {
	// DSCP marks every packet sent, so that switches can prioritize other
	// traffic. 0 is best effort; 8 (CS1) and 1 (LE) are the usual lower classes.
	DSCP int
}

// Listen opens a TCP listener whose accepted connections inherit options. The
// accepting side sends most piece data, so it needs the mark as a Dialer does.
func Listen(ctx context.Context, address string, options Options) (net.Listener, error) {
	config := net.ListenConfig{Control: options.configureSocket}
	// Go listens with Multipath TCP by default, which no Dialer uses and which
	// supports only some socket options.
	config.SetMultipathTCP(false)
	return config.Listen(ctx, "tcp", address)
}

func (o Options) configureSocket(network, _ string, socket syscall.RawConn) error {
	if o.DSCP == 0 {
		return nil
	}
	if o.DSCP < 0 || o.DSCP > MaxDSCP {
		return fmt.Errorf("DSCP %d is outside 0 to %d", o.DSCP, MaxDSCP)
	}
	trafficClass := o.DSCP << 2 // the low two bits belong to ECN
	// An IPv6 socket also carries IPv4 connections, which use IP_TOS.
	err := setSocketOption(socket, unix.IPPROTO_IP, unix.IP_TOS, trafficClass)
	if err == nil && network == "tcp6" {
		err = setSocketOption(socket, unix.IPPROTO_IPV6, unix.IPV6_TCLASS, trafficClass)
	}
	if err != nil {
		return fmt.Errorf("set DSCP %d: %w", o.DSCP, err)
	}
	return nil
}

// SetUserTimeout makes the kernel fail the connection once sent data has been
// unacknowledged for timeout (TCP_USER_TIMEOUT), which detects a partition.
func (c *Conn) SetUserTimeout(timeout time.Duration) error {
	return c.setOption(unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(timeout.Milliseconds()))
}

// SetUnsentLimit makes writes block while the kernel holds sizeBytes that it has
// not sent yet (TCP_NOTSENT_LOWAT), so that later data waits in user space.
func (c *Conn) SetUnsentLimit(sizeBytes int) error {
	return c.setOption(unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, sizeBytes)
}

// EnablePacing makes TCP spread each window over a round trip, so that a large
// write does not overflow a slow link's queue in one burst. Any finite
// SO_MAX_PACING_RATE enables it; this one is 8.8 Tbit/s, or 34 Gbit/s to a kernel that reads only 32 bits.
func (c *Conn) EnablePacing() error {
	const maxBytesPerSecond = 1<<40 - 2
	raw, err := c.getRawSocket()
	if err != nil {
		return err
	}
	controlErr := raw.Control(func(descriptor uintptr) {
		err = unix.SetsockoptUint64(int(descriptor), unix.SOL_SOCKET, unix.SO_MAX_PACING_RATE, maxBytesPerSecond)
	})
	return errors.Join(controlErr, err)
}

// SetWindowClamp bounds the receive window that TCP advertises (TCP_WINDOW_CLAMP). The kernel
// replaces the bound whenever autotuning enlarges the receive buffer, so the caller must repeat it.
func (c *Conn) SetWindowClamp(sizeBytes int) error {
	return c.setOption(unix.IPPROTO_TCP, unix.TCP_WINDOW_CLAMP, sizeBytes)
}

// SetCongestionControl selects the algorithm of this connection. It fails if the kernel lacks it, or does not allow it to this process or route.
func (c *Conn) SetCongestionControl(name string) error {
	raw, err := c.getRawSocket()
	if err != nil {
		return err
	}
	controlErr := raw.Control(func(descriptor uintptr) {
		err = unix.SetsockoptString(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CONGESTION, name)
	})
	return errors.Join(controlErr, err)
}

// WaitUntilWritable returns once the kernel holds less than half of the unsent limit, or the write deadline has passed.
func (c *Conn) WaitUntilWritable() error {
	raw, err := c.getRawSocket()
	if err != nil {
		return err
	}
	return raw.Write(func(descriptor uintptr) (isDone bool) {
		// Polling also makes the kernel signal the next free space. See directConn for the raw call.
		request, timeout := unix.PollFd{Fd: int32(descriptor), Events: unix.POLLOUT}, unix.Timespec{}
		readyCount, _, _ := unix.RawSyscall6(unix.SYS_PPOLL, uintptr(unsafe.Pointer(&request)), 1, uintptr(unsafe.Pointer(&timeout)), 0, 0, 0)
		return readyCount != 0 // After an error, the write waits instead.
	})
}

// TCPState is part of the kernel's TCP_INFO.
type TCPState struct {
	MinRoundTrip                          time.Duration
	RoundTrip                             time.Duration // smoothed
	WindowBytes                           int           // what the send buffer and the peer's receive window allow in flight
	CongestionBytes                       int           // the congestion window
	SentSegmentCount, RetransmissionCount uint32        // they wrap around
	SegmentBytes                          int           // the largest payload that the peer may send in one packet
	UnsentBytes                           int           // written, but not yet sent
}

// GetTCPState returns the zero TCPState if the socket is closed.
func (c *Conn) GetTCPState() (state TCPState) {
	if raw, err := c.getRawSocket(); err == nil {
		_ = raw.Control(func(descriptor uintptr) { // It fails only on a closed socket.
			if info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
				bufferBytes, _ := unix.GetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_SNDBUF)
				state = TCPState{
					MinRoundTrip: time.Duration(info.Min_rtt) * time.Microsecond, RoundTrip: time.Duration(info.Rtt) * time.Microsecond,
					// Half of the buffer holds unsent bytes and metadata. Kernels before 5.4 report no receive window.
					WindowBytes: min(bufferBytes/2, cmp.Or(int(info.Snd_wnd), bufferBytes)), CongestionBytes: int(info.Snd_cwnd) * int(info.Snd_mss),
					SegmentBytes: int(info.Advmss), UnsentBytes: int(info.Notsent_bytes),
					SentSegmentCount: info.Data_segs_out, RetransmissionCount: info.Total_retrans,
				}
			}
		})
	}
	return state
}

func (c *Conn) getRawSocket() (syscall.RawConn, error) {
	socket, isSocket := c.GetSocket().(syscall.Conn)
	if !isSocket {
		return nil, fmt.Errorf("socket options of %T: %w", c.GetSocket(), errors.ErrUnsupported)
	}
	return socket.SyscallConn()
}

func (c *Conn) setOption(level, option, value int) error {
	raw, err := c.getRawSocket()
	if err != nil {
		return err
	}
	return setSocketOption(raw, level, option, value)
}

func setSocketOption(socket syscall.RawConn, level, option, value int) error {
	var optionErr error
	controlErr := socket.Control(func(descriptor uintptr) {
		optionErr = unix.SetsockoptInt(int(descriptor), level, option, value)
	})
	return errors.Join(controlErr, optionErr)
}
