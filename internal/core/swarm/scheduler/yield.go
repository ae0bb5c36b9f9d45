package scheduler

import "time"

const (
	// A link is yielding while other traffic has shown for minEvidenceShare of the time, in a moving average over
	// evidencePeriod. The start of a download and the stalls of a busy host also cause delay, but for less.
	minEvidenceShare = 0.6
	evidencePeriod   = 3 * time.Second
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

// observeQueue records whether the transfers on w's link show other traffic: they meet a queue well below a rate that they have reached.
// A delay near that rate is their own queue, jitter or a busy host. The probes of the queue budget find the rate that a standing queue hides.
func (w *window) observeQueue(now time.Time, queueDelay time.Duration) {
	var evidence float64
	isQueued := queueDelay > 0 && w.queueDelay > w.tuning.QueueDelayTarget // A few retransmitted probes raise the average alone.
	if isQueued && w.sustainedRate < yieldingRateShare*w.capacity {
		evidence = 1
	}
	weight := min(now.Sub(w.evidenceAt).Seconds()/evidencePeriod.Seconds(), sampleWeight)
	w.evidenceShare, w.evidenceAt = w.evidenceShare+weight*(evidence-w.evidenceShare), now
}

// isYielding reports whether w's link limits its transfers, and has shown other traffic for most of the recent time. A transfer
// reports the delay of its whole path, so a link whose window is far from full is not the cause.
func (w *window) isYielding(now time.Time) bool {
	return w.evidenceShare > minEvidenceShare && now.Sub(w.evidenceAt) < evidencePeriod && w.exceedsShare(yieldingRateShare)
}
