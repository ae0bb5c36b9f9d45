package exchange

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"time"

	"rackswarm/internal/core/flowcontrol"
)

const (
	// maxUnansweredProbes is low enough that sending a probe never blocks.
	maxUnansweredProbes = 256
	// probeResponseBytes is the size of the acceptor's clock reading.
	probeResponseBytes = 8
)

var errUnrequestedProbe = errors.New("response without a probe")

// prober measures the delay from one peer. It has a connection of its own, since
// an answer on a data connection would wait behind pieces in the peer's socket.
// Its fields are guarded by Exchange.mutex.
type prober struct {
	flowcontrol.DelayEstimator

	cancel    context.CancelFunc // nil unless the connection is being dialled or is open
	conn      *connection        // nil unless it is open
	sentTimes []time.Time        // of the unanswered probes
	probedAt  time.Time
	failedAt  time.Time // zero unless the latest connection failed
}

// ensureProber dials the probe connection to peer, unless it exists or has just failed. The caller holds e.mutex.
func (e *Exchange) ensureProber(now time.Time, peer string, p *prober) {
	if p.cancel != nil || now.Sub(p.failedAt) < e.limits.probeRedialDelay {
		return
	}
	ctx, cancel := context.WithCancel(e.lifetime)
	p.cancel = cancel
	e.goroutines.Go(func() {
		defer cancel()
		err := e.receiveProbeResponses(ctx, peer, p)
		e.config.Logger.Debug("probe connection closed", "peer", peer, "error", err)
		e.mutex.Lock()
		defer e.mutex.Unlock()
		*p = prober{failedAt: time.Now()} // The peer's clock restarts with the connection.
	})
}

// receiveProbeResponses dials peer, sends the first probe, and records the responses until the connection fails.
func (e *Exchange) receiveProbeResponses(ctx context.Context, peer string, p *prober) error {
	conn, err := e.dialPeer(ctx, peer, probeProtocol)
	if err != nil {
		return err
	}
	e.mutex.Lock()
	hello := e.buildHello(peer)
	e.mutex.Unlock()
	if err := conn.WriteMessage(hello); err != nil {
		return fmt.Errorf("send hello: %w", err)
	}
	e.mutex.Lock()
	p.conn, p.failedAt = conn, time.Time{}
	e.mutex.Unlock()
	e.sendProbeIfDue(p)
	for response := make([]byte, probeResponseBytes); err == nil; {
		if _, err = io.ReadFull(conn.reader, response); err == nil {
			err = e.recordProbeResponse(peer, p, time.Duration(binary.BigEndian.Uint64(response)), time.Now())
		}
	}
	return fmt.Errorf("receive probe response: %w", err)
}

func (e *Exchange) recordProbeResponse(peer string, p *prober, peerTime time.Duration, receivedAt time.Time) error {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if len(p.sentTimes) == 0 {
		return errUnrequestedProbe
	}
	p.AddProbe(e.ensureSite(peer), flowcontrol.Probe{SentAt: p.sentTimes[0], ReceivedAt: receivedAt, PeerTime: peerTime, HostRoundTrip: e.hostRoundTrip})
	p.sentTimes = p.sentTimes[1:]
	return nil
}

// sendProbeIfDue is called as piece data arrives, so an idle path costs nothing. The caller does not hold e.mutex.
func (e *Exchange) sendProbeIfDue(p *prober) {
	e.mutex.Lock()
	now, conn := time.Now(), p.conn
	isDue := conn != nil && now.Sub(p.probedAt) >= p.GetProbeInterval() && len(p.sentTimes) < maxUnansweredProbes
	if isDue {
		p.probedAt, p.sentTimes = now, append(p.sentTimes, now)
	}
	e.mutex.Unlock()
	if isDue {
		_, _ = conn.Write([]byte{0}) // The reader reports a failed connection.
	}
}

// serveProbes answers each byte on an accepted probe connection with the time since it was accepted.
func (e *Exchange) serveProbes(peer string, conn *connection) {
	defer e.probeServerCount.Add(-1)
	if int(e.probeServerCount.Add(1)) > e.limits.maxUploadConnections {
		e.config.Logger.Warn("probe connection refused", "peer", peer, "limit", e.limits.maxUploadConnections)
		return
	}
	var err error
	for start, response := time.Now(), make([]byte, probeResponseBytes); err == nil; {
		if _, err = conn.reader.ReadByte(); err == nil {
			binary.BigEndian.PutUint64(response, uint64(time.Since(start)))
			_, err = conn.Write(response)
		}
	}
	e.config.Logger.Debug("accepted probe connection closed", "peer", peer, "error", err)
}
