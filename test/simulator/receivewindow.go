package simulator

import (
	"time"

	"rackswarm/internal/core/flowcontrol"
)

const (
	// packetHeaderBytes is the size of the IPv4 and TCP headers, and ethernetHeaderBytes what a link adds to the MTU.
	packetHeaderBytes   = 52
	ethernetHeaderBytes = 14
	// initialWindowBytes is the receive window of Linux before the first clamp.
	initialWindowBytes = 64 << 10
)

// A receiveWindow applies the product's flowcontrol.Window to a download between
// racks, as package exchange does to a socket. It exists only if Options.MTU is set.
type receiveWindow struct {
	// These fields belong to the receiver's shard.
	window              flowcontrol.Window
	estimator           flowcontrol.DelayEstimator
	updatedAt, probedAt time.Duration
	receivedBytes       int // since updatedAt
	clampBytes          int

	advertisedBytes int // the clampBytes of the latest acknowledgement that the source has received
}

// updateWindow accounts for a received segment of byteCount bytes, and returns the window that its acknowledgement advertises.
func (d *download) updateWindow(byteCount int) int {
	w, now := d.receiveWindow, d.shards[0].now
	if w.receivedBytes += byteCount; now-w.updatedAt < flowcontrol.UpdateInterval {
		return w.clampBytes
	}
	if now-w.probedAt >= w.estimator.GetProbeInterval() {
		d.sendProbe()
	}
	w.clampBytes = w.window.AddSample(flowcontrol.Sample{
		Time: epoch.Add(now), ReceivedBytes: w.receivedBytes, BudgetBytes: d.budgetBytes,
		SegmentBytes: d.computeSegmentBytes(), Delay: w.estimator.GetDelay(),
	})
	w.updatedAt, w.receivedBytes = now, 0
	return w.clampBytes
}

// sendProbe requests the source's clock. Both packets wait in the queues of their paths.
func (d *download) sendProbe() {
	receiver, w := d.ends[0], d.receiveWindow
	w.probedAt = receiver.now
	probe := flowcontrol.Probe{SentAt: epoch.Add(receiver.now), HostRoundTrip: 4 * receiver.port.in.delay}
	d.transmitEnvelope(packetProbe, 0, envelope{deliver: func() {
		probe.PeerTime = d.shards[1].now
		d.transmitEnvelope(packetProbe, 1, envelope{deliver: func() {
			probe.ReceivedAt = epoch.Add(receiver.now)
			w.estimator.AddProbe(receiver.ensureSiteDelay(d.ends[1].rack.site), probe)
		}})
	}})
}

// ensureSiteDelay returns the state that the estimators of s share for the peers in peerSite.
func (s *server) ensureSiteDelay(peerSite *site) *flowcontrol.Site {
	if s.siteDelays[peerSite] == nil {
		s.siteDelays[peerSite] = new(flowcontrol.Site)
	}
	return s.siteDelays[peerSite]
}
