package upload

import (
	"context"
	"slices"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"rackswarm/internal/service/transport"
	"rackswarm/internal/support/wakeup"
)

const (
	// rateDecay is the weight that the earlier pieces keep after each one.
	rateDecay = 0.98
	// minHostRate, in bytes per second, is below what any CPU sends or receives. Slower writes
	// are due to the link, even where a proxy hides that from TCP.
	minHostRate = 130e6
	// minReadInterval spaces the reads of TCP_INFO, which wait for the socket's writer while no other connection can take a payload.
	minReadInterval = 4 * time.Millisecond
	// firstConnectionCount are dialed together, and one of them carries blocks for as long as the link lasts.
	firstConnectionCount = 2
)

// linkMeter estimates the recent rate of the link to the origin. It discounts the time that either host's
// CPU causes, since encoding would make such an upload slower still. It is safe for concurrent use.
type linkMeter struct {
	// maxBytesPerSecond is the cap on the upload, or zero.
	maxBytesPerSecond float64

	mutex       sync.Mutex
	connections []*transport.Conn
	// The link took its latest payload at takenAt. TCP had counted networkTimes at readAt.
	takenAt, readAt time.Time
	takenBytes      int
	networkTimes    [firstConnectionCount]time.Duration
	// These are decaying sums over the payloads.
	writtenBytes, writeSeconds, networkSeconds float64
}

func (m *linkMeter) addConnection(conn *transport.Conn) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.connections = append(m.connections, conn)
}

// recordPayload is called when the link takes a payload.
func (m *linkMeter) recordPayload(sizeBytes int) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.takenAt, m.takenBytes = time.Now(), sizeBytes
}

// recordRoom is called when the link asks for the next payload.
func (m *linkMeter) recordRoom() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.takenBytes > 0 {
		m.addWrite(m.takenBytes, time.Since(m.takenAt), m.readNetworkTime())
	}
}

// readNetworkTime returns how long the link has had data in flight, other than with the receiver's window full, since its last result. It requires m.mutex.
func (m *linkMeter) readNetworkTime() (networkTime time.Duration) {
	if time.Since(m.readAt) < minReadInterval {
		return 0
	}
	m.readAt = time.Now()
	for index, conn := range m.connections[:min(len(m.connections), firstConnectionCount)] {
		info := readTCPInfo(conn)
		total := time.Duration(info.Busy_time-info.Rwnd_limited) * time.Microsecond
		networkTime, m.networkTimes[index] = max(networkTime, total-m.networkTimes[index]), total
	}
	return networkTime
}

// addWrite requires m.mutex.
func (m *linkMeter) addWrite(sizeBytes int, writeTime, networkTime time.Duration) {
	m.writtenBytes = rateDecay*m.writtenBytes + float64(sizeBytes)
	m.writeSeconds = rateDecay*m.writeSeconds + writeTime.Seconds()
	m.networkSeconds = rateDecay*m.networkSeconds + networkTime.Seconds()
}

func (m *linkMeter) isSlowerThan(bytesPerSecond float64) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.maxBytesPerSecond != 0 && m.maxBytesPerSecond < bytesPerSecond ||
		m.writtenBytes < minHostRate*m.writeSeconds || m.writtenBytes < bytesPerSecond*min(m.writeSeconds, m.networkSeconds)
}

// waitForStall returns errSendStalled once any connection is stalled, or nil when ctx ends.
func (m *linkMeter) waitForStall(ctx context.Context) error {
	for progress := map[*transport.Conn]*sendProgress{}; wakeup.Sleep(ctx, heartbeatInterval); {
		m.mutex.Lock()
		connections := slices.Clone(m.connections)
		m.mutex.Unlock()
		for _, conn := range connections {
			if progress[conn] == nil {
				progress[conn] = &sendProgress{changeTime: time.Now()}
			}
			if info := readTCPInfo(conn); progress[conn].isStalled(&info, time.Now()) {
				return errSendStalled
			}
		}
	}
	return nil
}

// readTCPInfo returns the zero value if the socket is closed.
func readTCPInfo(conn *transport.Conn) (info unix.TCPInfo) {
	socket, isSocket := conn.GetSocket().(syscall.Conn)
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
