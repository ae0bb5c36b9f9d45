package scheduler

import (
	"slices"

	"rackswarm/internal/core/swarm/swarmpb"
)

// setPermitRequests replaces the direct fetches that m waits to start.
func (s *Scheduler) setPermitRequests(m *member, requests []*swarmpb.Permit) {
	m.permitRequests = slices.Clone(requests[:min(len(requests), MaxWindow)])
	if len(requests) > 0 && !slices.Contains(s.permitQueue, m) {
		s.permitQueue, s.needsPass = append(s.permitQueue, m), true
	}
}

// grantPermits gives the waiting members, in turn, what the leases of this pass have left of the caps.
func (s *Scheduler) grantPermits() {
	var blocked []*member
	for queue := s.permitQueue; len(queue) > 0; queue = queue[1:] {
		switch m := queue[0]; {
		case s.members[m.Name] != m || !m.isResponsive || len(m.permitRequests) == 0:
		case s.grantPermit(m):
			queue = append(queue, m)
		default:
			blocked = append(blocked, m)
		}
	}
	s.permitQueue = blocked
}

// grantPermit grants the first request of m whose path is below its caps, and reports whether there was one.
func (s *Scheduler) grantPermit(m *member) bool {
	if m.rack.ingress.isAtCap(s.now) || s.isAwaitingLeader() {
		return false
	}
	for index, permit := range m.permitRequests {
		c, windows := s.contentsByID[permit.GetContent()], s.listSourceWindows(permit.GetSource())
		if c == nil || !s.canChargeRoute(permit.GetSource()) || isAnyAtCap(s.now, windows) {
			continue
		}
		m.rack.ingress.chargeNewTransfer(s.now, c.pieceBytes)
		for _, w := range windows {
			w.chargeNewTransfer(s.now, c.pieceBytes/s.computeServedShare())
		}
		if site := s.findRemoteGroup(permit.GetSource()); site != nil && site.inventory.HasSnapshot() {
			site.getUpdate().Permits = append(site.getUpdate().Permits, permit)
		}
		s.getDirective(m).Permits = append(s.getDirective(m).Permits, permit)
		m.permitRequests = slices.Delete(m.permitRequests, index, index+1)
		return true
	}
	return false
}

// computeServedShare returns the share of the site's racks in which a member reports to this
// scheduler. Each of the others may have a scheduler of its own, which grants permits for the same links.
func (s *Scheduler) computeServedShare() float64 {
	servedCount := 0.0
	for _, r := range s.racks {
		if slices.ContainsFunc(r.members, func(m *member) bool { return m.isResponsive }) {
			servedCount++
		}
	}
	return servedCount / float64(len(s.Fleet.ListRacks(s.Self.Site)))
}

// canChargeRoute reports whether this scheduler accounts for the capped links from the site of sourceName.
// If a site has several schedulers, that is the one that has the session with the source's site.
func (s *Scheduler) canChargeRoute(sourceName string) bool {
	source, _ := s.Fleet.FindMember(sourceName)
	site := s.findRemoteGroup(sourceName)
	isCapped := s.caps.SiteLinkBitsPerSecond > 0 || (s.caps.RackEgressBitsPerSecond > 0 && !source.IsCore())
	return site == nil || !isCapped || site.inventory.HasSnapshot()
}

// listSourceWindows returns the windows of the links from sourceName to this site's core.
// A source that the membership lacks may be behind any of them.
func (s *Scheduler) listSourceWindows(sourceName string) (windows []*window) {
	if source := s.members[sourceName]; source != nil {
		return []*window{&source.rack.egress}
	}
	source, isKnown := s.Fleet.FindMember(sourceName)
	if !isKnown {
		windows = []*window{&s.unknownLink}
		for _, site := range s.remoteGroups {
			windows = append(windows, slices.DeleteFunc(site.listRouteWindows(), func(w *window) bool { return slices.Contains(windows, w) })...)
		}
	} else if site := s.findRemoteGroup(sourceName); site != nil {
		windows = site.listRouteWindows()
	}
	if !isKnown || !source.IsCore() {
		windows = append(windows, &s.remoteEgress)
	}
	return windows
}

// chargeRemotePermits charges the permits that another site has granted to the racks of their sources.
func (s *Scheduler) chargeRemotePermits(permits []*swarmpb.Permit) {
	for _, permit := range permits {
		if c, source := s.contentsByID[permit.GetContent()], s.members[permit.GetSource()]; c != nil && source != nil {
			source.rack.egress.chargeNewTransfer(s.now, c.pieceBytes)
		}
	}
}

// computeCompetingRate returns the rate of the leases into m's rack, or zero if m downloads all that they carry.
func (s *Scheduler) computeCompetingRate(m *member) float64 {
	for _, c := range s.contents {
		if state, own := c.findRack(m.rack), m.findHolding(c); state != nil && c.isActive && !state.isIdle && (own == nil || !own.IsIncomplete() || own.Skipped != nil) {
			return m.rack.ingress.getRate(s.now)
		}
	}
	return 0
}
