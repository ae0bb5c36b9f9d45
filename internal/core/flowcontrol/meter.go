package flowcontrol

import (
	"math"
	"time"
)

const (
	// lossTimeConstant is the period over which a sender's loss is averaged.
	lossTimeConstant = 2 * time.Second
	// mathisFactor times the root of the segments per loss is the mean window of Reno, and the least of CUBIC, in segments.
	mathisFactor = 1.22
)

// ConnectionSample describes one of the connections of a sender, since its previous sample.
type ConnectionSample struct {
	ConnectionCount int
	// WindowBytes is what the socket buffers and the receive window allow in flight.
	WindowBytes, CongestionBytes   int
	SegmentBytes, SentSegmentCount int
	// HasLoss counts once for any number of retransmissions, as it does for the congestion window.
	HasLoss                 bool
	RoundTrip, MinRoundTrip time.Duration
}

// ConnectionMeter measures what limits the connections of a sender. The zero value is ready for use.
type ConnectionMeter struct {
	windowBytes, congestionBytes int // means over the connections
	segmentBytes                 int
	segmentCount, lossCount      float64 // decayed as of sampledAt
	sampledAt                    time.Time
}

// AddSample records sample. A loss beside a queue shows a full path, of which further connections would only take a larger share.
func (m *ConnectionMeter) AddSample(now time.Time, sample ConnectionSample) {
	m.windowBytes += (sample.WindowBytes - m.windowBytes) / sample.ConnectionCount
	m.congestionBytes += (sample.CongestionBytes - m.congestionBytes) / sample.ConnectionCount
	decay := math.Exp(-now.Sub(m.sampledAt).Seconds() / lossTimeConstant.Seconds())
	m.segmentCount, m.lossCount = m.segmentCount*decay+float64(sample.SentSegmentCount), m.lossCount*decay
	if m.segmentBytes, m.sampledAt = sample.SegmentBytes, now; sample.HasLoss && sample.RoundTrip < sample.MinRoundTrip*5/4+maxHostStall {
		m.lossCount++
	}
}

// ShouldIgnoreLoss reports whether a connection with minRoundTrip needs a congestion control that ignores random loss, which limits CUBIC to a few Mbit/s on a long path.
func (m *ConnectionMeter) ShouldIgnoreLoss(minRoundTrip time.Duration) bool {
	return m.lossCount > 0 && minRoundTrip > maxHostStall
}

// GetWindowBytes returns SenderState.WindowBytes.
func (m *ConnectionMeter) GetWindowBytes() int { return m.windowBytes }

// GetLossBytes returns SenderState.LossBytes. A congestion window that is small without loss is about to grow, and so is no limit.
func (m *ConnectionMeter) GetLossBytes() int {
	if m.lossCount == 0 {
		return 0
	}
	return max(int(min(mathisFactor*math.Sqrt(m.segmentCount/m.lossCount)*float64(m.segmentBytes), MaxWindowBytes)), m.congestionBytes)
}
