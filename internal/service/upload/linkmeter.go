package upload

import (
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// rateDecay is the weight that the earlier writes keep after each piece.
	rateDecay = 0.98
	// minHostRate, in bytes per second, is below what any CPU sends or receives. Slower writes
	// are due to the link, even where a proxy hides that from TCP.
	minHostRate = 130e6
)

// linkMeter estimates the recent rate of the link to the origin. It discounts the time that either host's
// CPU causes, since encoding would make such an upload slower still. It is safe for concurrent use.
type linkMeter struct {
	// maxBytesPerSecond is the cap on the upload, or zero.
	maxBytesPerSecond float64
	connectionCount   int

	mutex sync.Mutex
	// These are decaying sums over the writes of pieces.
	writtenBytes, writeSeconds, networkSeconds float64
}

// addWrite records a write of size bytes, and the growth of its connection's readNetworkTime.
func (m *linkMeter) addWrite(size int, writeTime, networkTime time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.writtenBytes = rateDecay*m.writtenBytes + float64(size)
	m.writeSeconds = rateDecay*m.writeSeconds + writeTime.Seconds()
	m.networkSeconds = rateDecay*m.networkSeconds + networkTime.Seconds()
}

func (m *linkMeter) isSlowerThan(bytesPerSecond float64) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	totalBytes := float64(m.connectionCount) * m.writtenBytes
	return m.maxBytesPerSecond != 0 && m.maxBytesPerSecond < bytesPerSecond ||
		totalBytes < minHostRate*m.writeSeconds || totalBytes < bytesPerSecond*min(m.writeSeconds, m.networkSeconds)
}

// readNetworkTime returns how long the connection has had data in flight, other than with
// the receiver's window full, since the last call. It returns 0 if TCP does not say.
func (c *connection) readNetworkTime() (elapsed time.Duration) {
	if info := c.readTCPInfo(); info.Busy_time > 0 {
		total := time.Duration(info.Busy_time-info.Rwnd_limited) * time.Microsecond
		elapsed, c.networkTime = total-c.networkTime, total
	}
	return elapsed
}

// readTCPInfo returns the zero value if the socket is closed.
func (c *connection) readTCPInfo() (info unix.TCPInfo) {
	socket, isSocket := c.conn.GetSocket().(syscall.Conn)
	if !isSocket {
		return info
	}
	if raw, err := socket.SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) { // It fails only on a closed socket.
			if current, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
				info = *current
			}
		})
	}
	return info
}
