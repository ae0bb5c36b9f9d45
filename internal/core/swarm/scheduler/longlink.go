package scheduler

import (
	"slices"
	"time"
)

// A new connection over a long site link needs about ten round trips to reach its rate. So the importer keeps
// the transfers of such a link on few connections, and lets their windows grow. export.go has the rules of the exporter.

const (
	// longLinkLatency is the base latency from which a site link counts as long.
	longLinkLatency = 20 * time.Millisecond
	// minLongLinkRate, in bytes per second, excludes the links whose latency is the time to transmit a piece.
	minLongLinkRate = 40e6
	// maxLongLinkGain bounds the factor on the queue budget of an import over a long link.
	maxLongLinkGain = 8
	// connectedFlowGain is how many times its share of a rack's imports an open connection takes before another is opened.
	connectedFlowGain = 4
)

// isBehindLongLink reports whether group, which may be nil, is in a distant site.
func (s *Scheduler) isBehindLongLink(group *remoteGroup) bool {
	return group != nil && !s.isSibling(group) && group.baseLatency >= longLinkLatency && group.link.getRate(s.now) >= minLongLinkRate
}

// computeLongLinkGain returns the factor on the queue budget of an import from group. Beside the queue of a busy source, a receive window
// grows by its budget once per round trip. The factor falls to 1 as the queue reaches the length that a full site link has without it.
func (s *Scheduler) computeLongLinkGain(group *remoteGroup) float64 {
	if !s.isBehindLongLink(group) {
		return 1
	}
	maxGain := min(float64(group.baseLatency)/float64(longLinkLatency), maxLongLinkGain)
	freeShare := min(max(2-float64(group.link.queueDelay)/float64(s.Tuning.QueueDelayTarget), 0), 1)
	return 1 + (maxGain-1)*freeShare
}

func (p *pass) hasLongLinkOffer() bool {
	return slices.ContainsFunc(p.sites, func(remote *groupContent) bool { return len(remote.offers) > 0 && p.isBehindLongLink(remote.site) })
}
