package survey

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"rackswarm/internal/core/locality"
	"rackswarm/internal/service/transport"
)

const (
	// probeProtocol has no messages. The acceptor sends one byte, the TTL with which the SYN arrived.
	// The dialer may then send chunks; the last has a first byte of 1, and the acceptor answers it with one byte.
	probeProtocol = "rackswarm-survey/1"
	// probeTimeout bounds a probe with its train, at both ends.
	probeTimeout = 2 * time.Second

	chunkBytes = 32 << 10
	// A train ends after maxTrainBytes, or after trainDuration once minWaitingCount chunks have waited for the network.
	// Both exceed the burst of a usual token bucket. Between busy hosts it lasts up to maxTrainDuration.
	maxTrainBytes    = 8 << 20
	trainDuration    = 30 * time.Millisecond
	minWaitingCount  = 6
	maxTrainDuration = 300 * time.Millisecond
)

// measurePath measures the path to the node at address.
func measurePath(ctx context.Context, dialer *transport.Dialer, address string, hasTrain bool) (result locality.Result, err error) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	conn, err := dialer.DialStream(ctx, address, probeProtocol)
	if err != nil {
		return result, err
	}
	context.AfterFunc(ctx, func() { conn.Close() })
	receivedTTL, err := conn.ReadByte()
	if err != nil {
		return result, fmt.Errorf("read the TTL from %s: %w", address, err)
	}
	if receivedTTL > 1 { // A kernel that does not record the TTL returns the default of 1.
		result.HopCount = max(readSentTTL(conn)-int(receivedTTL), 0)
	}
	result.RoundTrip = time.Duration(readTCPInfo(conn).Min_rtt) * time.Microsecond
	if hasTrain {
		if result.Train, err = sendTrain(conn); err != nil {
			return result, fmt.Errorf("send a train to %s: %w", address, err)
		}
	}
	return result, nil
}

// sendTrain returns the rate until the last byte has arrived, which a busy host can only lower.
func sendTrain(conn *transport.Conn) (locality.Train, error) {
	if err := conn.SetUnsentLimit(chunkBytes); err != nil {
		return locality.Train{}, err
	}
	chunk, startedAt := make([]byte, chunkBytes), time.Now()
	chunkCount, waitingCount := 0, 0
	for chunk[0] == 0 {
		chunkCount++
		duration := maxTrainDuration
		if waitingCount >= minWaitingCount {
			duration = trainDuration
		}
		if chunkCount*chunkBytes >= maxTrainBytes || time.Since(startedAt) >= duration {
			chunk[0] = 1
		}
		if _, err := conn.Write(chunk); err != nil {
			return locality.Train{}, err
		}
		// A slow sender has nothing unsent, and a slow receiver's kernel has acknowledged everything.
		if info := readTCPInfo(conn); info.Notsent_bytes > 0 && info.Unacked > 1 {
			waitingCount++
		}
	}
	_, err := conn.ReadByte()
	return locality.Train{BytesPerSecond: float64(chunkCount*chunkBytes) / time.Since(startedAt).Seconds(), IsSaturated: 2*waitingCount >= chunkCount}, err
}

// serveProbe is the acceptor's side of probeProtocol.
func serveProbe(_ context.Context, conn *transport.Conn) {
	// Linux keeps the TTL of an accepted connection's SYN in the multicast option, for IP_PKTOPTIONS.
	_, err := conn.Write([]byte{byte(readIPOption(conn, unix.IP_MULTICAST_TTL, unix.IPV6_MULTICAST_HOPS))})
	if errors.Join(err, conn.SetDeadline(time.Now().Add(probeTimeout))) != nil {
		return
	}
	chunk := make([]byte, chunkBytes)
	for range maxTrainBytes / chunkBytes {
		if _, err := io.ReadFull(conn, chunk); err != nil {
			return
		}
		if chunk[0] != 0 {
			_, _ = conn.Write(chunk[:1]) // The dialer reports a failed connection.
			return
		}
	}
}

func readSentTTL(conn *transport.Conn) int {
	return readIPOption(conn, unix.IP_TTL, unix.IPV6_UNICAST_HOPS)
}

// readIPOption returns the option for the IP version of conn's packets, or 0.
func readIPOption(conn *transport.Conn, ipv4Option, ipv6Option int) (value int) {
	level, option := unix.IPPROTO_IPV6, ipv6Option
	if address, isTCP := conn.RemoteAddr().(*net.TCPAddr); isTCP && address.IP.To4() != nil {
		level, option = unix.IPPROTO_IP, ipv4Option
	}
	controlSocket(conn, func(descriptor int) { value, _ = unix.GetsockoptInt(descriptor, level, option) })
	return value
}

// readTCPInfo returns the zero value if conn is closed.
func readTCPInfo(conn *transport.Conn) (info unix.TCPInfo) {
	controlSocket(conn, func(descriptor int) {
		if read, err := unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			info = *read
		}
	})
	return info
}

func controlSocket(conn *transport.Conn, control func(descriptor int)) {
	if socket, isSocket := conn.GetSocket().(syscall.Conn); isSocket {
		if raw, err := socket.SyscallConn(); err == nil {
			_ = raw.Control(func(descriptor uintptr) { control(int(descriptor)) }) // It fails only on a closed socket.
		}
	}
}
