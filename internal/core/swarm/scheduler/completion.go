package scheduler

import (
	"cmp"
	"math"
	"slices"
	"time"

	"rackswarm/internal/core/swarm/tuning"
)

// minSamplePieceCount is the least number of pieces that shows a rate or a lead.
const minSamplePieceCount = 16

// A memberSample is how many pieces of one content a member held at one time.
type memberSample struct {
	takenAt    time.Time
	pieceCount uint
	rate       float64 // pieces per second since the previous sample
}

// checkLateMembers suspects the members whose estimated completion is LateFactor times as far away as that of a rack peer.
// Their imports are too few to be late, but the rack peers and the other racks wait for each of them.
func (s *Scheduler) checkLateMembers(c *content, state *rackContent) {
	period := s.timeout + 2*s.Tuning.HeartbeatInterval
	if s.now.Sub(state.sampledAt) < period {
		return
	}
	samples, estimates, deadline := map[*member]memberSample{}, make([]float64, len(state.rack.members)), math.Inf(1)
	claimed := c.scratch.ClearAll()
	for _, h := range state.sources {
		claimed.InPlaceUnion(h.Pieces)
	}
	for index, m := range state.rack.members {
		h, previous := m.findHolding(c), state.memberSamples[m]
		if h == nil || !h.IsIncomplete() || !m.isResponsive || s.now.Sub(m.holdingsAt) > period {
			continue
		}
		current := memberSample{takenAt: m.holdingsAt, pieceCount: h.Pieces.Count()}
		if samples[m] = current; previous.takenAt.IsZero() || current.takenAt.Sub(previous.takenAt) < period/2 {
			continue
		}
		gainedCount := max(float64(current.pieceCount)-float64(previous.pieceCount), 0)
		current.rate = gainedCount / current.takenAt.Sub(previous.takenAt).Seconds()
		samples[m] = current
		seconds := float64(h.CountNeeded()) / current.rate
		if gainedCount >= minSamplePieceCount {
			deadline = min(deadline, period.Seconds()+s.Tuning.LateFactor*seconds)
		}
		// A member that has what its rack has is waiting for imports, and one without the delta base imports nothing anyway.
		if claimed.DifferenceCardinality(h.GetUnneeded()) >= minSamplePieceCount && h.BaseRank >= state.BaseRank {
			estimates[index] = seconds
		} else if !m.lateUntil.IsZero() { // it has only stalled
			m.lateUntil = s.now
		}
	}
	if math.IsInf(deadline, 1) { // The samples stay, until a member has gained enough.
		for m := range samples {
			samples[m] = cmp.Or(state.memberSamples[m], samples[m])
		}
	}
	state.memberSamples, state.sampledAt = samples, s.now
	hasLateMember := false
	for index, m := range state.rack.members {
		if estimates[index] > deadline {
			hasLateMember, m.lateUntil = true, s.now.Add(s.Tuning.IdleInterval)
			s.markActive(m)
		}
	}
	if hasLateMember {
		s.updateSuspects(state.rack)
	}
}

// canWaitForMember reports whether h is late, but will pass on the pieces that only it has before its rack has imported the rest.
func (state *rackContent) canWaitForMember(h holder) bool {
	sendableCount := state.memberSamples[h.member].rate * state.estimateRemainingTime().Seconds()
	return !h.lateUntil.IsZero() && h.uploads.failureCount == 0 && float64(h.Pieces.DifferenceCardinality(state.Pieces)) < sendableCount
}

func (s *Scheduler) expireLateMember(m *member) {
	if !m.lateUntil.IsZero() && s.now.After(m.lateUntil) {
		m.lateUntil = time.Time{}
		s.updateSuspects(m.rack)
	}
}

// computeDeadline returns the age at which the lease t is late, if another importer would complete it in latency.
// A new connection to another site needs several round trips to reach its rate.
func (s *Scheduler) computeDeadline(t *transfer, latency time.Duration) time.Duration {
	deadline := s.computeLateTime(latency)
	if t.site != nil {
		deadline += slowStartRoundCount * min(cmp.Or(t.site.baseLatency, s.Tuning.InitialLatency), s.Tuning.MinQueueTime)
	}
	return deadline
}

// computeAlternativeDeadline returns the age at which the lease t is late by the latency of an alternative: another supplier of its piece,
// or a later lease that has overtaken it, to another importer of its rack or from its supplier to another rack.
func (s *Scheduler) computeAlternativeDeadline(t *transfer) time.Duration {
	deadline := time.Duration(math.MaxInt64)
	compareWith := func(own, other *port, latency time.Duration) {
		if other.failureCount == 0 && other.succeededAt.After(t.startedAt) && !own.succeededAt.After(t.startedAt) {
			deadline = min(deadline, s.computeDeadline(t, latency))
		}
	}
	for _, h := range t.content.findRack(t.importer.rack).importers {
		compareWith(&t.importer.imports, &h.imports, h.importDelay)
	}
	for _, state := range t.content.racks {
		if other := state.paths[t.getSupplier()]; other != nil {
			compareWith(&t.path.port, &other.port, other.latency)
		}
	}
	for from, other := range t.receiver.paths {
		if other != t.path && other.failureCount == 0 && other.latency > 0 && t.content.canSupply(from, t.piece) {
			supplierDeadline := s.computeLateTime(max(other.latency, s.timeout/2))
			if t.site != nil { // A slow link adds to the site's rate while its racks can wait.
				supplierDeadline += s.computeCancelDelay(t)
			}
			deadline = min(deadline, supplierDeadline)
		}
	}
	return deadline
}

// computeCancelDelay returns how long the racks can wait for the late lease t. The others need a piece that is new to the site too.
func (s *Scheduler) computeCancelDelay(t *transfer) time.Duration {
	delay := s.computeDuplicateDelay(t.content.findRack(t.importer.rack))
	for _, state := range t.content.racks {
		if t.wasNewToSite && state.IsDownloading && state.NeedsPiece(t.piece) && !state.pending.Test(t.piece) {
			delay = min(delay, s.computeDuplicateDelay(state))
		}
	}
	return delay
}

// isLate reports whether the transfers in w will take LateFactor times as long as it was sized for.
func (w *window) isLate(now time.Time) bool {
	return w.targetLatency > 0 && w.byteCount-w.tuning.WindowReserve*w.lastBytes > w.tuning.LateFactor*w.getRate(now)*w.targetLatency.Seconds()
}

// checkLateRacks marks the racks of c that will complete their next piece, or their download, LateFactor times as late as another.
func (s *Scheduler) checkLateRacks(c *content) {
	for _, state := range c.racks {
		state.isSlow = state.IsDownloading && s.hasLateImports(c, state)
		// Rates alone would also select a rack whose window is still growing, and times alone one that has started late.
		state.isLate = state.isSlow || (state.IsDownloading && slices.ContainsFunc(c.racks, func(other *rackContent) bool {
			isFaster := !other.hasUnreplicatedPieces && len(other.sources) > 0 && other.rack.ingress.peakRate > 2*state.rack.ingress.peakRate
			return isFaster && state.estimateRemainingTime() > s.computeLateTime(other.estimateRemainingTime())
		}))
	}
}

// computeLateTime returns the duration above which some work is late, if an alternative would complete it in reference.
func (s *Scheduler) computeLateTime(reference time.Duration) time.Duration {
	return tuning.ScaleDuration(max(reference, s.Tuning.MinQueueTime), s.Tuning.LateFactor)
}

// hasLateImports reports whether even the fastest path into state's rack is late against that of another rack from one of its suppliers.
// Paths from other suppliers are no reference, since a long link is slower than a rack of the site.
func (s *Scheduler) hasLateImports(c *content, state *rackContent) bool {
	lowestLatency, lowestReference := time.Hour, time.Hour
	for from, own := range state.paths {
		if latency := s.estimateLatency(own); latency > 0 {
			lowestLatency = min(lowestLatency, latency)
			for _, other := range c.racks {
				lowestReference = min(lowestReference, cmp.Or(s.estimateLatency(other.paths[from]), time.Hour))
			}
		}
	}
	return lowestLatency > s.computeLateTime(lowestReference)
}

// estimateLatency returns how long the next transfer on p will take, or zero if p is not in use.
func (s *Scheduler) estimateLatency(p *path) time.Duration {
	switch {
	case p == nil || (p.transferCount == 0 && s.now.Sub(p.usedAt) > s.Tuning.OverdueTime):
		return 0
	case p.failureCount > 0:
		return max(p.latency, s.now.Sub(cmp.Or(p.succeededAt, p.firstUsedAt)))
	case p.transferCount > 0:
		return max(p.latency, s.now.Sub(p.waitingSince))
	default:
		return p.latency
	}
}

func (c *content) isRackLate(r *rack) bool {
	state := c.findRack(r)
	return state != nil && state.isLate
}

// delaysLastPieces reports whether a faster rack would finish before state's rack could import a piece and pass it on.
func (c *content) delaysLastPieces(state *rackContent) bool {
	return state.isLate && !c.isStalled && slices.ContainsFunc(c.racks, func(other *rackContent) bool {
		return other.IsDownloading && !other.isLate && c.canRelay(other) && other.estimateRemainingTime() < 2*state.rack.ingress.latency
	})
}
