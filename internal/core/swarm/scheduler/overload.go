package scheduler

import (
	"slices"
	"time"

	"rackswarm/internal/core/swarm/swarmpb"
	"rackswarm/internal/core/swarm/tuning"
)

// isOverdue allows for the stalls of busy servers at both ends of t, and for the slow start of a connection to another site.
func (s *Scheduler) isOverdue(t *transfer) bool {
	maxAge := tuning.ScaleDuration(t.targetLatency, s.Tuning.OverdueFactor) + 2*(s.timeout-s.Tuning.MinTimeout)
	if t.site != nil && !s.isSibling(t.site) {
		maxAge += s.Tuning.InitialLatency
	}
	return t.targetLatency > 0 && t.lateAt.IsZero() && s.now.Sub(t.startedAt) > maxAge
}

// isSaturated reports whether direction, a window of r, carries nearly the uplink's capacity. Its ports then wait for the uplink.
func (r *rack) isSaturated(now time.Time, direction *window) bool {
	const minCapacityShare = 0.7
	return direction.getRate(now) > minCapacityShare*r.getCapacity()
}

// checkOverloadedPorts limits the ports that are far too slow for their transfers, and reassigns those transfers.
func (s *Scheduler) checkOverloadedPorts() {
	hasOverloadedPort := func(t *transfer) bool {
		return (t.source != nil && t.source.uploads.overloadedAt.Equal(s.now)) || (t.importer != nil && t.importer.imports.overloadedAt.Equal(s.now))
	}
	isAnyOverloaded := false
	for t := range s.transfers.iterateUntil(s.now.Add(-tuning.ScaleDuration(s.Tuning.MinQueueTime, s.Tuning.OverdueFactor))) {
		if !s.isOverdue(t) {
			continue
		}
		// No other source has the pieces of a seed.
		if t.source != nil && !t.isNewToSite() && !t.source.rack.isSaturated(s.now, &t.source.rack.egress) {
			if t.source.uploads.checkOverload(s.now, t, t.receiver.location); t.source.uploads.overloadedAt.Equal(s.now) {
				t.content.announceOverloadedSource(t.source)
			}
		}
		if t.importer != nil && !t.importer.rack.isSaturated(s.now, &t.importer.rack.ingress) {
			t.importer.imports.checkOverload(s.now, t, t.getSupplier())
		}
		isAnyOverloaded = isAnyOverloaded || hasOverloadedPort(t)
	}
	if isAnyOverloaded {
		s.reassignTransfers(hasOverloadedPort)
	}
}

// reassignTransfers frees the windows of the transfers that isQueued selects. A connection delivers in
// order, so cancelling its leases wastes few bytes. Its oldest is partly sent, and continues.
func (s *Scheduler) reassignTransfers(isQueued func(*transfer) bool) {
	type connection struct {
		sourceName string
		importer   *member
	}
	hasOlderLease := map[connection]bool{}
	for t := range s.transfers.iterateAll() {
		if !isQueued(t) {
			continue
		}
		switch used := (connection{t.sourceName, t.importer}); {
		case t.importer == nil || s.isReportOverdue(t.importer):
			s.markLate(t, swarmpb.Status_STATUS_DECLINED)
		case hasOlderLease[used]:
			s.cancelTransfer(t)
		default:
			hasOlderLease[used] = true
		}
	}
}

// isReportOverdue reports whether m may have completed leases whose results have not arrived.
func (s *Scheduler) isReportOverdue(m *member) bool {
	return m.silentAt.Sub(s.now) < s.Tuning.MinTimeout
}

// announceOverloadedSource tells every group that may import c from m, also by the offers of a previous scheduler.
func (c *content) announceOverloadedSource(m *member) {
	for _, state := range c.sites {
		if state.IsDownloading && (state.isPartner() || len(state.transfers) > 0) {
			state.site.addOverloadedSource(m)
		}
	}
}

func (site *remoteGroup) addOverloadedSource(m *member) {
	if update := site.getUpdate(); !slices.Contains(update.GetOverloadedSources(), m.Name) {
		update.OverloadedSources = append(update.OverloadedSources, m.Name)
	}
}

// handleOverloadedSources reassigns the leases, and declines the waiting offers, of the members of site that names lists.
func (s *Scheduler) handleOverloadedSources(site *remoteGroup, names []string) {
	if len(names) == 0 {
		return
	}
	isOverloaded := map[string]bool{}
	for _, name := range names[:min(len(names), MaxWindow)] {
		isOverloaded[name] = true
	}
	s.reassignTransfers(func(t *transfer) bool { return t.site == site && t.importer != nil && isOverloaded[t.sourceName] })
	for _, c := range s.contents {
		if state := c.findGroup(site); state != nil {
			state.declineOffers(c, func(offer waitingOffer) bool { return isOverloaded[offer.sourceName] })
		}
	}
}
