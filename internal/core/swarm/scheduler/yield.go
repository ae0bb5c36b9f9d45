package scheduler

import "time"

const (
	// foreignDelayFactor times the delay that a link's own transfers cause is that of other traffic.
	foreignDelayFactor = 3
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

// observeQueue records whether a transfer on w's link shows other traffic: it has met a queue well below a rate that the transfers
// have reached, or a far longer queue than they cause themselves. Any other queue is their own.
func (w *window) observeQueue(now time.Time, queueDelay time.Duration) {
	ownSeconds := max(w.tuning.QueueDelayTarget.Seconds(), minBudgetBytes/w.capacity)
	isSlowed := w.queueDelay > w.tuning.QueueDelayTarget && w.sustainedRate < yieldingRateShare*w.capacity
	var evidence float64
	if isSlowed || queueDelay.Seconds() > foreignDelayFactor*ownSeconds {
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
