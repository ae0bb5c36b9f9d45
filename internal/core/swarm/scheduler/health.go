package scheduler

import (
	"slices"
	"time"
)

const (
	// basePenalty doubles with each failure of a member, up to maxPenalty.
	basePenalty = 20 * time.Second
	maxPenalty  = 5 * time.Minute
	idleTimeout = 2 * time.Second
	// complaintPeriod is how long a complaint waits for a second one.
	complaintPeriod = 2 * time.Second

	// A rack's progress is sampled sampleCount times, sampleInterval apart. A
	// member lags if it is half of that period behind.
	sampleInterval = 250 * time.Millisecond
	sampleCount    = 16
	// slowRackFactor is how many times fewer imports mark a slow uplink.
	slowRackFactor = 1.5
	// minComparableImports keeps short downloads from marking a rack as slow.
	minComparableImports = 16
)

// health is the record of a member that reports but does not deliver.
type health struct {
	failureCount   int
	penalizedAt    time.Time
	penalizedUntil time.Time // until then its pieces count as absent
	failedAgainAt  time.Time // as a last resort
	accuser        *member
	accusedAt      time.Time
}

// An activity is a member's transfers in one direction.
type activity struct {
	window

	// provenAt is the latest issue time of a transfer that completed in time. A
	// late transfer that was issued before it is the fault of the other end.
	provenAt time.Time
}

func (a *activity) endTransfer(now, issuedAt time.Time, isStored, isTimely bool) {
	a.inFlight--
	if isStored {
		a.addCompletion(now, now.Sub(issuedAt), 0)
	}
	if isTimely && issuedAt.After(a.provenAt) {
		a.provenAt = issuedAt
	}
}

func (m *member) isHealthy(now time.Time) bool {
	return m.isResponsive && !now.Before(m.penalizedUntil)
}

func (m *member) isLagging() bool {
	for _, h := range m.holdings {
		if h.isLagging {
			return true
		}
	}
	return false
}

// penalizeMember uses m only as a last resort. Further failures during the
// penalty have the same cause, and do not extend it.
func (s *Scheduler) penalizeMember(m *member) {
	if s.now.Before(m.penalizedUntil) {
		return
	}
	m.penalizedAt, m.penalizedUntil = s.now, s.now.Add(min(basePenalty<<min(m.failureCount, 4), maxPenalty))
	m.failureCount++
	s.sortMembers(m.rack)
	s.invalidateRack(m.rack)
}

// penalizeSource is called when an upload of m fails. If m was already a last
// resort when that was issued, it is none until the site has been idle for
// idleTimeout: otherwise a member that claims pieces falsely would keep the site
// from asking for them.
func (s *Scheduler) penalizeSource(m *member, issuedAt time.Time) {
	if s.now.Before(m.penalizedUntil) && issuedAt.After(m.penalizedAt) {
		m.failedAgainAt = s.now
		s.invalidateRack(m.rack)
	}
	s.penalizeMember(m)
}

func (m *member) isLastResort(now time.Time, c *content) bool {
	return !m.failedAgainAt.After(m.penalizedAt) || min(now.Sub(m.failedAgainAt), now.Sub(c.progressAt)) > idleTimeout
}

func (m *member) isPenalizedSince(now, since time.Time) bool {
	return m.penalizedAt.After(since) && now.Before(m.penalizedUntil)
}

// endPenalty is called when m completes a transfer. One that was issued during
// the penalty shows that m works again.
func (s *Scheduler) endPenalty(m *member, issuedAt time.Time) {
	if s.now.Before(m.penalizedUntil) && issuedAt.After(m.penalizedAt) {
		m.penalizedUntil = s.now
		s.invalidateRack(m.rack)
	}
}

// handleComplaint penalizes accused once two rack mates, or its only one,
// report that it does not deliver.
func (s *Scheduler) handleComplaint(reporter, accused *member) {
	if accused == nil || accused.rack != reporter.rack || !reporter.isHealthy(s.now) || !accused.isHealthy(s.now) {
		return
	}
	isConfirmed := accused.accuser != reporter && s.now.Sub(accused.accusedAt) < complaintPeriod
	accused.accuser, accused.accusedAt = reporter, s.now
	if (isConfirmed || len(accused.rack.members) == 2) && s.isSupplier(accused, reporter) && !s.isOverloaded(accused.rack) {
		s.penalizeMember(accused)
	}
}

// isSupplier reports whether receiver may depend on m: m has imported lately,
// or has finished a content that receiver has not.
func (s *Scheduler) isSupplier(m, receiver *member) bool {
	return s.now.Before(m.busyUntil) || slices.ContainsFunc(s.contents, func(c *content) bool {
		held, received := m.holdings[c.id], receiver.holdings[c.id]
		return held != nil && received != nil && held.pieces.All() && !received.pieces.All()
	})
}

// isOverloaded reports whether all importers of r have just been replaced. If
// their successors are slow too, the cause is common to the rack, and further
// penalties would only repeat imports.
func (s *Scheduler) isOverloaded(r *rack) bool {
	penalizedCount := 0
	for _, m := range r.members {
		if s.now.Sub(m.penalizedAt) < complaintPeriod {
			penalizedCount++
		}
	}
	return penalizedCount >= importerCount
}

// A sample is the progress of one rack at one time.
type sample struct {
	bestPieceCount uint // of a member that is still downloading
	importedCount  int
}

// sampleProgress records v's progress, and marks the members that lag: their
// ports or disks are slow, or they are catching up.
func (s *Scheduler) sampleProgress(c *content, v *view) {
	if s.now.Before(v.sampleAt) {
		return
	}
	v.sampleAt = s.now.Add(sampleInterval)
	latest := sample{importedCount: v.importedCount}
	for _, m := range v.rack.members {
		h := m.holdings[c.id]
		if h == nil {
			continue
		}
		pieceCount := h.pieces.Count()
		if h.isDownloading && m.isHealthy(s.now) && !m.IsOrigin && pieceCount < c.pieceCount {
			latest.bestPieceCount = max(latest.bestPieceCount, pieceCount)
		}
		isLagging := pieceCount < v.samples[sampleCount/2].bestPieceCount
		v.isStale, h.isLagging = v.isStale || isLagging != h.isLagging, isLagging
	}
	copy(v.samples[:], v.samples[1:])
	v.samples[sampleCount-1] = latest
}

func (v *view) countRecentImports() int { return v.importedCount - v.samples[0].importedCount }

// isSlow reports whether v's rack is behind another one that still downloads,
// and imports at a far lower rate.
func (c *content) isSlow(v *view) bool {
	return v != nil && v.needsPieces() && slices.ContainsFunc(c.views, func(other *view) bool {
		importCount := other.countRecentImports()
		return other.importedCount > v.importedCount && importCount >= minComparableImports &&
			float64(importCount) > slowRackFactor*float64(v.countRecentImports()) && other.needsPieces()
	})
}

func (s *Scheduler) isRackSlow(r *rack) bool {
	return slices.ContainsFunc(s.contents, func(c *content) bool { return c.isSlow(c.findView(r)) })
}
