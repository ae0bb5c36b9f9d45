package scheduler

import (
	"cmp"
	"math"
	"slices"
	"time"

	"rackswarm/internal/core/swarm/tuning"
)

// minSamplePieceCount is the least number of pieces that a member must gain between two samples to set a deadline.
const minSamplePieceCount = 16

// A memberSample is how many pieces of one content a member held at one time.
type memberSample struct {
	takenAt    time.Time
	pieceCount uint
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
		seconds := current.takenAt.Sub(previous.takenAt).Seconds() * float64(h.CountNeeded()) / gainedCount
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

func (s *Scheduler) expireLateMember(m *member) {
	if !m.lateUntil.IsZero() && s.now.After(m.lateUntil) {
		m.lateUntil = time.Time{}
		s.updateSuspects(m.rack)
	}
}

// computeDeadline returns the age at which the lease t is late, if another importer would complete it in latency.
// A new connection to another site needs several round trips to reach its rate.
func (s *Scheduler) computeDeadline(t *transfer, latency time.Duration) time.Duration {
	deadline := tuning.ScaleDuration(max(latency, s.Tuning.MinQueueTime), s.Tuning.LateFactor)
	if t.site != nil {
		deadline += slowStartRoundCount * min(t.site.baseLatency, s.Tuning.MinQueueTime)
	}
	return deadline
}

// computeOvertakenDeadline returns the age at which the lease t is late by the latency of a later lease that has
// overtaken it, to another importer of its rack. The mean latency of its rack includes those of slow servers.
func (s *Scheduler) computeOvertakenDeadline(t *transfer) time.Duration {
	deadline := time.Duration(math.MaxInt64)
	for _, h := range t.content.findRack(t.importer.rack).importers {
		if h.imports.failureCount == 0 && h.imports.succeededAt.After(t.startedAt) && !t.importer.imports.succeededAt.After(t.startedAt) {
			deadline = min(deadline, s.computeDeadline(t, h.importDelay))
		}
	}
	return deadline
}

// isLateRack reports whether state's rack will complete LateFactor times as late as a rack with twice its rate.
// Rates alone would also select a rack whose window is still growing, and times alone one that has started late.
func (s *Scheduler) isLateRack(c *content, state *rackContent) bool {
	return slices.ContainsFunc(c.racks, func(other *rackContent) bool {
		return !other.hasUnreplicatedPieces && len(other.sources) > 0 && other.rack.ingress.peakRate > 2*state.rack.ingress.peakRate &&
			state.estimateRemainingTime() > tuning.ScaleDuration(max(other.estimateRemainingTime(), s.Tuning.MinQueueTime), s.Tuning.LateFactor)
	})
}

// delaysLastPieces reports whether a faster rack would finish before state's rack could import a piece and pass it on.
func (c *content) delaysLastPieces(state *rackContent) bool {
	return state.isLate && !c.isStalled && slices.ContainsFunc(c.racks, func(other *rackContent) bool {
		return other.IsDownloading && !other.isLate && c.canRelay(other) && other.estimateRemainingTime() < 2*state.rack.ingress.latency
	})
}
