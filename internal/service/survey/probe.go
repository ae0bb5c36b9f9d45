package survey

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"slices"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"rackswarm/internal/core/locality"
	"rackswarm/internal/service/transport"
	"rackswarm/internal/support/wakeup"
)

const (
	// probeProtocol has no messages. The server sends two bytes: the TTL with which the SYN arrived, or 1 if it has dialed back, and its own TTL.
	// The client may then send chunks; the last has a first byte of 1, and the server answers it with one byte.
	probeProtocol = "rackswarm-survey/1"
	// probeTimeout bounds a probe with its train, at both ends.
	probeTimeout = 2 * time.Second

	chunkBytes = 32 << 10
	// A train ends after maxTrainBytes, or after trainDuration once minWaitingCount chunks have waited for the network.
	// Both exceed the burst of a usual shaper. Between busy hosts it lasts up to maxTrainDuration.
	maxTrainBytes    = 8 << 20
	trainDuration    = 30 * time.Millisecond
	minWaitingCount  = 6
	maxTrainDuration = 300 * time.Millisecond

	// A ping is pingSampleCount handshakes, pingInterval apart. They start after pingDelay, in which the flows of its step build
	// their queues, or those of the previous step drain. Each may take pingTimeout, which is too short for a repeated SYN.
	pingDelay       = 150 * time.Millisecond
	pingInterval    = 20 * time.Millisecond
	pingSampleCount = 3
	pingTimeout     = 400 * time.Millisecond
	flowDuration    = 350 * time.Millisecond
	// maxBucketBytes is the largest token bucket that a long train empties.
	maxBucketBytes = 32 << 20
)

// measurePath runs a probe of the path to the node at address.
func measurePath(ctx context.Context, dialer *transport.Dialer, address string, kind locality.Kind) (result locality.Result, err error) {
	if kind == locality.KindPing {
		result.RoundTrip, err = sendPing(ctx, dialer, address)
		return result, err
	}
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	conn, err := dialer.DialStream(ctx, address, probeProtocol)
	if err != nil {
		return result, err
	}
	context.AfterFunc(ctx, func() { conn.Close() })
	var peerTTLs [2]byte
	if _, err := io.ReadFull(conn, peerTTLs[:]); err != nil {
		return result, fmt.Errorf("read the TTL from %s: %w", address, err)
	}
	ownTTLs := readTTLs(conn)
	result.HopCount = max(countHops(ownTTLs, peerTTLs), countHops(peerTTLs, ownTTLs))
	result.RoundTrip = readRoundTrip(conn.GetSocket())
	switch kind {
	case locality.KindTrain:
		result.Train, err = sendTrain(conn)
	case locality.KindLongTrain:
		if err = sendFlow(conn, maxBucketBytes); err == nil {
			result.Train, err = sendTrain(conn)
		}
	case locality.KindFlow:
		err = sendFlow(conn, math.MaxInt)
	default:
	}
	if err != nil {
		return result, fmt.Errorf("send a burst to %s: %w", address, err)
	}
	return result, nil
}

// readTTLs returns the TTL with which the SYN of conn arrived, and the one that this end sends.
// Linux keeps the first in the multicast option, for IP_PKTOPTIONS. That has its default of 1 at the end that sent the SYN.
func readTTLs(conn *transport.Conn) [2]byte {
	return [2]byte{
		byte(readIPOption(conn.GetSocket(), unix.IP_MULTICAST_TTL, unix.IPV6_MULTICAST_HOPS)),
		byte(readIPOption(conn.GetSocket(), unix.IP_TTL, unix.IPV6_UNICAST_HOPS)),
	}
}

// countHops returns 0 unless receiver has recorded a SYN.
func countHops(sender, receiver [2]byte) int {
	if receiver[0] <= 1 {
		return 0
	}
	return max(int(sender[1])-int(receiver[0]), 0)
}

// sendPing returns the shortest round trip of a few TCP handshakes. The kernels answer and time those, so a busy process adds nothing.
func sendPing(ctx context.Context, dialer *transport.Dialer, address string) (time.Duration, error) {
	roundTrips, errs := slices.Repeat([]time.Duration{pingTimeout}, pingSampleCount), make([]error, pingSampleCount)
	var samples sync.WaitGroup
	for index := range pingSampleCount {
		samples.Go(func() {
			wakeup.Sleep(ctx, pingDelay+time.Duration(index)*pingInterval)
			ctx, cancel := context.WithTimeout(ctx, pingTimeout)
			defer cancel()
			var socket net.Conn
			if socket, errs[index] = dialer.DialSocket(ctx, address); errs[index] == nil {
				roundTrips[index] = readRoundTrip(socket)
				socket.Close()
			}
		})
	}
	if samples.Wait(); !slices.Contains(errs, nil) {
		return 0, errs[0]
	}
	return slices.Min(roundTrips), nil
}

// sendFlow sends up to byteCount as fast as TCP allows, for at most flowDuration.
func sendFlow(conn *transport.Conn, byteCount int) error {
	err, chunk := conn.SetUnsentLimit(chunkBytes), make([]byte, chunkBytes)
	for endAt := time.Now().Add(flowDuration); err == nil && byteCount > 0 && time.Now().Before(endAt); byteCount -= chunkBytes {
		_, err = conn.Write(chunk)
	}
	return err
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
		if info := readTCPInfo(conn.GetSocket()); info.Notsent_bytes > 0 && info.Unacked > 1 {
			waitingCount++
		}
	}
	_, err := conn.ReadByte()
	return locality.Train{BytesPerSecond: float64(chunkCount*chunkBytes) / time.Since(startedAt).Seconds(), IsSaturated: 2*waitingCount >= chunkCount}, err
}

// serveProbe is the server's side of probeProtocol.
func serveProbe(_ context.Context, conn *transport.Conn) {
	ttls := readTTLs(conn)
	_, err := conn.Write(ttls[:])
	if errors.Join(err, conn.SetDeadline(time.Now().Add(probeTimeout))) != nil {
		return
	}
	chunk := make([]byte, chunkBytes)
	for {
		if _, err := io.ReadFull(conn, chunk); err != nil {
			return
		}
		if chunk[0] != 0 {
			_, _ = conn.Write(chunk[:1]) // The dialer reports a failed connection.
			return
		}
	}
}

func readRoundTrip(socket net.Conn) time.Duration {
	return time.Duration(readTCPInfo(socket).Min_rtt) * time.Microsecond
}

// readIPOption returns the option for the IP version of conn's packets, or 0.
func readIPOption(conn net.Conn, ipv4Option, ipv6Option int) (value int) {
	level, option := unix.IPPROTO_IPV6, ipv6Option
	if address, isTCP := conn.RemoteAddr().(*net.TCPAddr); isTCP && address.IP.To4() != nil {
		level, option = unix.IPPROTO_IP, ipv4Option
	}
	controlSocket(conn, func(descriptor int) { value, _ = unix.GetsockoptInt(descriptor, level, option) })
	return value
}

// readTCPInfo returns the zero value if conn is closed.
func readTCPInfo(conn net.Conn) (info unix.TCPInfo) {
	controlSocket(conn, func(descriptor int) {
		if read, err := unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			info = *read
		}
	})
	return info
}

func controlSocket(conn net.Conn, control func(descriptor int)) {
	if socket, isSocket := conn.(syscall.Conn); isSocket {
		if raw, err := socket.SyscallConn(); err == nil {
			_ = raw.Control(func(descriptor uintptr) { control(int(descriptor)) }) // It fails only on a closed socket.
		}
	}
}
