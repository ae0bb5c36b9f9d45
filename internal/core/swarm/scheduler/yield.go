package scheduler

import "time"

const (
	// burstDelayFactor times the delay that a link's own transfers cause is a burst of other traffic.
	burstDelayFactor = 3
	// burstPeriod is how long a link counts as yielding after a burst.
	burstPeriod = 5 * time.Second
	// yieldingRateShare is the share of its capacity below which a link with a queue is yielding.
	yieldingRateShare = 0.8
)

// A YieldingLink is a link on which transfers yield to other traffic: the uplink
// into Rack of Site, or, if Rack is empty, the link from FromSite to Site.
type YieldingLink struct {
	Site, Rack, FromSite string
	// BitsPerSecond is the current rate of the transfers, and CapacityBitsPerSecond the highest.
	BitsPerSecond, CapacityBitsPerSecond int64
	QueueDelay                           time.Duration
}

// ListYieldingLinks returns the links into this site and its racks on which transfers yield to other traffic.
func (s *Scheduler) ListYieldingLinks() []YieldingLink {
	var links []YieldingLink
	addIfYielding := func(w *window, link YieldingLink) {
		if w.isYielding(s.now) {
			link.Site, link.QueueDelay = s.Self.Site, w.queueDelay
			link.BitsPerSecond, link.CapacityBitsPerSecond = int64(8*w.sustainedRate), int64(8*w.capacity)
			links = append(links, link)
		}
	}
	for _, r := range s.racks {
		addIfYielding(&r.ingress, YieldingLink{Rack: r.Rack})
	}
	for _, site := range s.remoteGroups {
		if !site.sharesLink && !s.isSibling(site) {
			addIfYielding(site.link, YieldingLink{FromSite: site.siteName})
		}
	}
	return links
}

// detectBurst records when a transfer on w's link meets a far longer queue than the transfers cause themselves.
func (w *window) detectBurst(now time.Time, queueDelay time.Duration) {
	ownSeconds := max(w.tuning.QueueDelayTarget.Seconds(), minBudgetBytes/w.capacity)
	if queueDelay.Seconds() > burstDelayFactor*ownSeconds {
		w.burstAt = now
	}
}

// isYielding reports whether w's link limits its transfers, and carries other traffic. A transfer
// reports the delay of its whole path, so a link whose window is far from full is not the cause.
func (w *window) isYielding(now time.Time) bool {
	isSlowed := w.queueDelay > w.tuning.QueueDelayTarget && w.sustainedRate < yieldingRateShare*w.capacity
	return w.exceedsShare(yieldingRateShare) && (isSlowed || now.Sub(w.burstAt) < burstPeriod)
}
