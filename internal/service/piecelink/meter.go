package piecelink

import (
	"cmp"
	"errors"
	"time"

	"rackswarm/internal/core/flowcontrol"
)

const (
	// maxUnansweredProbes bounds the memory of a peer that answers none.
	maxUnansweredProbes = 256
	// clampRefreshInterval is how often an unchanged clamp is set again, in case autotuning has replaced it.
	clampRefreshInterval = 50 * time.Millisecond
	// unclampedTolerance is the delay from which a link without a budget opens no further connections.
	unclampedTolerance = 20 * time.Millisecond
)

// pathMeter measures the direction in which this end receives. It is guarded by Link.mutex.
type pathMeter struct {
	delay   flowcontrol.DelayEstimator
	window  flowcontrol.Window
	counter flowcontrol.ConnectionCounter

	budgetBytes int
	tolerance   time.Duration
	isClamped   bool // the link has had a budget
	windowBytes int  // of each connection; zero unless isClamped

	sampledAt       time.Time
	kernelRoundTrip time.Duration
	localQueue      time.Duration
	stateReadAt     time.Time
	sampledBytes    int64
	segmentBytes    int
	probedAt        time.Time
	probeTimes      []time.Time // of the unanswered probes
	sender          flowcontrol.SenderState
}

// windowClamp is the TCP_WINDOW_CLAMP of a connection.
type windowClamp struct {
	sizeBytes        int
	checkedAt, setAt time.Time
}

// SetQueueBudget sets how many bytes the peer may keep queued on the path to this end, which makes a
// remote link yield to other traffic from then on. A link that has never had a budget competes as TCP does.
func (l *Link) SetQueueBudget(sizeBytes int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.meter.budgetBytes, l.meter.isClamped = sizeBytes, l.meter.isClamped || sizeBytes > 0
}

// SetJitterTolerance sets the delay that a link with a budget ignores before it yields.
func (l *Link) SetJitterTolerance(tolerance time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.meter.tolerance = tolerance
}

// MarkIdle records that the peer has had nothing to send, so that the time since the last payload counts towards no rate.
func (l *Link) MarkIdle() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.meter.window.MarkIdle()
}

// GetQueueDelay returns the queueing delay on the path to this end that exceeds its noise.
// A link that is not remote has no probes, and returns what TCP measures in both directions.
func (l *Link) GetQueueDelay() time.Duration {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return max(l.meter.delay.GetDelay().Queue, l.meter.localQueue)
}

// IsLossLimited reports whether packet loss, and no queue, limits the rate to this end.
func (l *Link) IsLossLimited() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.meter.counter.IsLossLimited()
}

// GetMinRoundTrip returns the least round trip that TCP has measured, or zero before the first connection.
func (l *Link) GetMinRoundTrip() time.Duration {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.meter.kernelRoundTrip
}

// updateWindow is called by the reader of c as bytes arrive, so an idle link costs nothing.
func (l *Link) updateWindow(c *connection) {
	now, clamp := time.Now(), &c.clamp
	if now.Sub(clamp.checkedAt) < flowcontrol.UpdateInterval {
		return
	}
	clamp.checkedAt = now
	l.mutex.Lock()
	if now.Sub(l.meter.sampledAt) >= flowcontrol.UpdateInterval {
		l.takeSample(now, c)
	}
	sizeBytes := l.meter.windowBytes
	l.mutex.Unlock()
	if sizeBytes > 0 && (sizeBytes != clamp.sizeBytes || now.Sub(clamp.setAt) >= clampRefreshInterval) {
		clamp.sizeBytes, clamp.setAt = sizeBytes, now
		_ = c.SetWindowClamp(sizeBytes) // It fails only on a closed socket.
	}
}

// takeSample updates the window and the number of connections. The caller holds l.mutex.
func (l *Link) takeSample(now time.Time, c *connection) {
	m, receivedBytes := &l.meter, l.receivedBytes.Load()
	if now.Sub(m.stateReadAt) >= clampRefreshInterval {
		state := c.GetTCPState()
		m.kernelRoundTrip = min(m.kernelRoundTrip, cmp.Or(state.MinRoundTrip, m.kernelRoundTrip))
		if m.stateReadAt, m.segmentBytes = now, state.SegmentBytes; !l.options.IsRemote && c.role == roleMessages {
			m.localQueue = max(state.RoundTrip-state.MinRoundTrip, 0)
		}
	}
	count := m.counter.GetCount()
	sample := flowcontrol.Sample{
		Time: now, ReceivedBytes: int(receivedBytes - m.sampledBytes), BudgetBytes: m.budgetBytes, SegmentBytes: m.segmentBytes,
		ConnectionCount: min(count, len(l.blockConnections)), Sender: m.sender, Delay: m.delay.GetDelay(),
	}
	m.sampledAt, m.sampledBytes = now, receivedBytes
	var site *flowcontrol.Site
	if l.options.IsRemote {
		site = l.options.Site
		l.sendProbeIfDue(now)
		if sizeBytes := m.window.AddSample(sample); m.isClamped {
			m.windowBytes = sizeBytes
		}
	}
	if m.counter.AddSample(sample, &m.window, site); m.counter.GetCount() != count {
		l.outbox.addFrame(frame{kind: kindConnectionCount, fields: [4]uint64{uint64(m.counter.GetCount())}})
		l.countChanges.Notify()
	}
}

// sendProbeIfDue requires l.mutex.
func (l *Link) sendProbeIfDue(now time.Time) {
	m := &l.meter
	if now.Sub(m.probedAt) >= m.delay.GetProbeInterval() && len(m.probeTimes) < maxUnansweredProbes {
		m.probedAt, m.probeTimes = now, append(m.probeTimes, now)
		l.outbox.addFrame(frame{kind: kindProbe})
	}
}

func (l *Link) recordProbeResponse(arrivedAt time.Time, peerTime time.Duration, sender flowcontrol.SenderState) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	m := &l.meter
	if len(m.probeTimes) == 0 {
		return errors.New("probe response without a probe")
	}
	if arrivedAt.Before(m.probeTimes[0]) { // The wall clock has been set.
		arrivedAt = time.Now()
	}
	tolerance := m.tolerance
	if !m.isClamped {
		tolerance = unclampedTolerance
	}
	m.delay.AddProbe(l.options.Site, flowcontrol.Probe{SentAt: m.probeTimes[0], ReceivedAt: arrivedAt, PeerTime: peerTime, KernelRoundTrip: m.kernelRoundTrip, JitterTolerance: tolerance})
	m.probeTimes, m.sender = m.probeTimes[1:], sender
	return nil
}
