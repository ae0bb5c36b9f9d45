package scheduler

import (
	"cmp"
	"math"
	"slices"
	"time"
)

// slowStartRoundCount is the round trips in which a new connection reaches its rate.
const slowStartRoundCount = 12

// A relayMonitor decides whether a nearest site is too slow to relay one content. Either its racks limit it or the
// link that supplies it, and only a trial tells which: this site imports through it, from the sites beyond. If the link is the
// limit, the relay fetches those pieces from here and keeps up. Otherwise it falls behind, and the bypass lasts.
type relayMonitor struct {
	isBypassed  bool
	isConfirmed bool // the relay has fallen behind, and is told to import from this site only
	isExtended  bool // the trial has had a period without gain
	// nearerRelay is the relay whose trial has bypassed this site too, and decides for both. Otherwise it is nil.
	nearerRelay *remoteGroup

	periodStart progressSample // zero unless the relay is nearest
	// These describe the relay in the latest trial without gain.
	clearedRate, clearedCount float64
}

// A progressSample is the number of pieces that a relay and this site hold or are importing.
type progressSample struct {
	takenAt              time.Time
	relayCount, ownCount float64
	queuedImportExcess   int // of the Scheduler
}

// checkRelays ends the periods of the relayMonitors of c that are due.
func (s *Scheduler) checkRelays(c *content) {
	for _, relay := range c.sites {
		m := &relay.relayMonitor
		switch {
		case !c.advertised.IsDownloading || !relay.isNearest || s.isSibling(relay.site) || len(s.Fleet.ListSiteLinks()) == 0:
			m.isBypassed, m.periodStart, m.nearerRelay = false, progressSample{}, nil
		case m.nearerRelay != nil:
			if nearer := c.findGroup(m.nearerRelay); nearer != nil && nearer.relayMonitor.isBypassed {
				m.isConfirmed = nearer.relayMonitor.isConfirmed
			} else {
				m.isBypassed, m.isConfirmed, m.nearerRelay = false, false, nil
			}
		case s.now.Sub(m.periodStart.takenAt) >= s.computeRelayPeriod(relay):
			current := progressSample{
				takenAt: s.now, relayCount: float64(relay.Pieces.Count()), ownCount: float64(c.advertised.Pieces.Count()), queuedImportExcess: s.queuedImportExcess,
			}
			switch {
			case m.periodStart.takenAt.IsZero():
			case s.timeout > s.Tuning.MinTimeout && (!m.isBypassed || !m.isConfirmed): // process stalls make the rates of one period meaningless
				m.isBypassed, m.isExtended = false, false
			case m.isBypassed:
				m.checkGain(current, s.Tuning.MinTrialGain, len(relay.site.racks) > 1)
			case !c.hasSaturatedUplinks(m.periodStart, current):
				defer s.startRelayTrial(c, relay, m.periodStart, current) // the loop would unmark the sites that are not nearest yet
			}
			m.periodStart = current
		}
	}
}

func (s *Scheduler) computeRelayPeriod(relay *groupContent) time.Duration {
	if relay.relayMonitor.isBypassed {
		return s.computeTrialPeriod(relay)
	}
	return s.Tuning.OverdueTime
}

func (s *Scheduler) computeTrialPeriod(relay *groupContent) time.Duration {
	return s.Tuning.ProgressTimeout + slowStartRoundCount*min(relay.site.baseLatency, s.Tuning.MinQueueTime)
}

// computeRates returns the pieces per second of the relay and of this site from start to end.
func (start progressSample) computeRates(end progressSample) (relayRate, ownRate float64) {
	seconds := end.takenAt.Sub(start.takenAt).Seconds()
	return (end.relayCount - start.relayCount) / seconds, (end.ownCount - start.ownCount) / seconds
}

// checkGain confirms or ends the bypass. If isGainLikely, a trial gets a second period, since a long route needs time to show its rate.
func (m *relayMonitor) checkGain(current progressSample, minGain float64, isGainLikely bool) {
	relayRate, ownRate := m.periodStart.computeRates(current)
	// The counts include running transfers, so a few pieces are no evidence.
	gainedCount := (ownRate - relayRate) * current.takenAt.Sub(m.periodStart.takenAt).Seconds()
	m.isConfirmed = ownRate > minGain*relayRate && (m.isConfirmed || math.Round(gainedCount) > minSamplePieceCount)
	m.isExtended = !m.isConfirmed && !m.isExtended && (isGainLikely || gainedCount > minSamplePieceCount)
	if m.isBypassed = m.isConfirmed || m.isExtended; !m.isBypassed {
		m.clearedRate, m.clearedCount = relayRate, current.relayCount
	}
}

// startRelayTrial bypasses relay if this site has exhausted it, and a site beyond it is far ahead.
// The sites in between may be as slow as relay, so they are bypassed too.
func (s *Scheduler) startRelayTrial(c *content, relay *groupContent, start, current progressSample) {
	m := &relay.relayMonitor
	// A relay without any progress may be cut off, which the stallDetector handles.
	relayRate, _ := start.computeRates(current)
	// After a trial without gain, the next needs a relay whose rate has fallen, or whose pieces have grown, by LateFactor.
	isCleared := s.Tuning.LateFactor*relayRate > m.clearedRate && current.relayCount < s.Tuning.LateFactor*m.clearedCount
	if !relay.mayBeSlow() || relayRate <= 0 || isCleared {
		return
	}
	// A seed gives its own site other pieces than the next, so only the number of pieces shows a lead.
	countLead := func(state *groupContent) float64 { return float64(state.Pieces.Count()) - current.ownCount }
	minLeadCount := max(s.Tuning.LateFactor*max(countLead(relay), relayRate*s.computeTrialPeriod(relay).Seconds()), minSamplePieceCount)
	beyond := slices.DeleteFunc(slices.Clone(c.sites), func(state *groupContent) bool {
		return state.isNearest || state.site.siteName == relay.site.siteName || state.site.getFirstHopName() != relay.site.getFirstHopName()
	})
	if m.isBypassed = slices.ContainsFunc(beyond, func(state *groupContent) bool { return countLead(state) >= minLeadCount }); m.isBypassed {
		c.nearestCache = nearestCache{}
		s.cancelRelayImports(c, relay)
		for _, state := range beyond {
			if state.relayMonitor.isBypassed = state.site.isWholeSite() && state.mayBeSlow() && countLead(state) < minLeadCount; state.relayMonitor.isBypassed {
				state.relayMonitor.nearerRelay = relay.site
			}
		}
	}
}

// cancelRelayImports frees the windows for a trial if relay has just become slow. Its leases would outlast the trial.
func (s *Scheduler) cancelRelayImports(c *content, relay *groupContent) {
	if link := relay.site.link; link.latency <= 2*link.targetLatency {
		return
	}
	previousCount := s.transfers.count
	s.cancelTransfers(func(t *transfer) bool { return t.content == c && t.importer != nil && t.site == relay.site })
	relay.relayMonitor.periodStart.ownCount -= float64(previousCount - s.transfers.count)
}

// hasSaturatedUplinks reports whether most transfers between this site's racks had to wait from start to end, and not for one slow rack.
func (c *content) hasSaturatedUplinks(start, end progressSample) bool {
	return end.queuedImportExcess > start.queuedImportExcess && !slices.ContainsFunc(c.racks, func(state *rackContent) bool { return state.isLate })
}

func (state *groupContent) mayBeSlow() bool {
	return state.IsDownloading && !state.site.hasSpareCapacity
}

// getFirstHopName returns the linked site through which a shortest route reaches site, which may be its own.
func (site *remoteGroup) getFirstHopName() string {
	if site.firstHop != nil {
		return site.firstHop.siteName
	}
	return site.siteName
}

// isSiteBypassed reports whether the site called name is too slow to relay c.
func (c *content) isSiteBypassed(name string) bool {
	return slices.ContainsFunc(c.sites, func(state *groupContent) bool { return state.relayMonitor.isBypassed && state.site.siteName == name })
}

// listBypassedContents returns the contents that this site has imported through site.
func (s *Scheduler) listBypassedContents(site *remoteGroup) (ids []uint64) {
	for _, c := range s.contents {
		if state := c.findGroup(site); state != nil && state.IsDownloading && slices.ContainsFunc(c.sites, func(other *groupContent) bool {
			return other.relayMonitor.isConfirmed && other.site.siteName == site.siteName
		}) {
			ids = append(ids, c.id)
		}
	}
	return ids
}

// selectBypassingSites reduces nearest to this site and the first hops towards those that have imported c through it, if any of them is ahead.
// Their pieces have already crossed the links from the other sites.
func (s *Scheduler) selectBypassingSites(c *content, nearest []*groupContent) []*groupContent {
	var names []string
	for _, state := range c.sites {
		isAhead := func() bool { return !state.isPartner() || !c.advertised.Pieces.IsSuperSet(state.Pieces) }
		if slices.Contains(state.site.bypassedContents, c.id) && isAhead() {
			names = append(names, state.site.getFirstHopName())
		}
	}
	return slices.DeleteFunc(nearest, func(state *groupContent) bool {
		return len(names) > 0 && !s.isSibling(state.site) && !slices.Contains(names, state.site.siteName)
	})
}

// hasSpareCapacity reports whether the sites behind this one gain nothing by importing through it.
// While this process stalls, the site's rate would mislead a trial.
func (s *Scheduler) hasSpareCapacity() bool {
	isUntested := len(s.racks) > 1 && s.queuedImportAt.IsZero()
	hasNoWait := s.queuedImportExcess < 0 && s.now.Sub(s.queuedImportAt) > s.Tuning.OverdueTime
	return isUntested || hasNoWait || s.now.Sub(s.fastLocalImportAt) < s.Tuning.OverdueTime || s.timeout > s.Tuning.MinTimeout
}

// observeLocalImport records whether a transfer between two racks of this site had to wait.
func (s *Scheduler) observeLocalImport(t *transfer) {
	switch {
	case t.site != nil && !s.isSibling(t.site):
	case t.path.latency < s.Tuning.MinQueueTime:
		s.fastLocalImportAt = s.now
		s.queuedImportExcess--
	default:
		s.queuedImportAt = s.now
		s.queuedImportExcess++
	}
}

// compareBypassingSites divides the imports of a slow site among the sites that have imported c through it, which also supply each other.
func (c *content) compareBypassingSites(a, b *remoteGroup) int {
	if !slices.Contains(a.bypassedContents, c.id) || !slices.Contains(b.bypassedContents, c.id) {
		return 0
	}
	return cmp.Compare(a.link.transferCount, b.link.transferCount)
}
