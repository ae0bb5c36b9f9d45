package scheduler

import (
	"math"
	"slices"
	"time"

	"rackswarm/internal/core/swarm/tuning"
)

const (
	// A port is overloaded if it would need overloadFactor times the target latency to complete its transfers.
	overloadFactor = 3
	// minOverloadEvidence is the least product of their number and the age of one, in target latencies.
	// The completions of fewer or younger transfers are too irregular to show a rate.
	minOverloadEvidence = 32
	// portTimeConstant is the period over which the completions of a port are averaged.
	portTimeConstant = 250 * time.Millisecond
	// A port loses its limit once it carries recoveredRateShare of the capacity of its uplink, or has not reached the limit for portLimitLifetime.
	recoveredRateShare = 0.35
	portLimitLifetime  = 5 * time.Second
	// One completion raises a limit by at most maxLimitIncrease, or lowers it by limitDecrease.
	maxLimitIncrease, limitDecrease = 3, 0.5
	// minTrialCount is the least number of transfers with which a limited port can show a higher rate.
	minTrialCount = 4
)

// A portLimiter bounds the transfers through a port that has been overloaded. The window of a link follows the mean
// latency of its transfers, so those that queue in one slow server would fill it, and then shrink it to that server's rate.
type portLimiter struct {
	transferLimit float64   // zero for none
	limitedAt     time.Time // when transferLimit was last set or reached
	overloadedAt  time.Time
	// A port that only waits for a slow peer looks overloaded too, and that peer would fill its limit.
	// So all but slowPeers, with which transfers have been overdue, may exceed it by marginCount.
	slowPeers   []supplier
	marginCount float64

	completionRate float64 // transfers per second, as of completedAt
	completedAt    time.Time
}

func (p *port) isAtLimit() bool {
	return p.transferLimit > 0 && float64(p.transferCount+1) > p.transferLimit
}

// isAtLimitFor reports whether p admits no further transfer to or from peer.
func (p *port) isAtLimitFor(peer supplier) bool {
	return p.isAtLimit() && (float64(p.transferCount) >= p.transferLimit+p.marginCount || slices.Contains(p.slowPeers, peer))
}

func (p *port) removeLimit() { p.transferLimit, p.slowPeers = 0, nil }

// expireLimit is called once per CheckInterval.
func (p *port) expireLimit(now time.Time) {
	if p.isAtLimit() {
		p.limitedAt = now
	} else if p.transferLimit > 0 && now.Sub(p.limitedAt) > portLimitLifetime {
		p.removeLimit()
	}
}

func (p *port) getCompletionRate(now time.Time) float64 {
	return p.completionRate * math.Exp(-now.Sub(p.completedAt).Seconds()/portTimeConstant.Seconds())
}

// adjustLimit accounts for the completion of t. The limit converges to what p, a port in r, carries in the target latency.
func (p *port) adjustLimit(now time.Time, t *transfer, r *rack) {
	if !now.Equal(p.completedAt) {
		p.completionRate, p.completedAt = p.getCompletionRate(now), now
	}
	if p.completionRate += 1 / portTimeConstant.Seconds(); p.transferLimit == 0 {
		return
	}
	if p.isAtLimit() {
		p.limitedAt = now
	}
	p.marginCount = minTrialCount + p.completionRate*t.targetLatency.Seconds()
	switch latency := now.Sub(t.startedAt); {
	case t.startedAt.Before(p.overloadedAt):
	case p.completionRate*t.expectedSize > recoveredRateShare*r.getCapacity():
		p.removeLimit()
	case latency > tuning.ScaleDuration(t.targetLatency, r.ingress.tuning.OverdueFactor):
		p.transferLimit = max(p.transferLimit-limitDecrease, 1)
	case latency < t.targetLatency && !p.limitedAt.Before(t.startedAt):
		p.transferLimit += min(t.targetLatency.Seconds()/latency.Seconds()-limitDecrease, maxLimitIncrease)
	}
}

// checkOverload limits p if it is far too slow for its transfers. One of them, t to or from peer, is overdue.
func (p *port) checkOverload(now time.Time, t *transfer, peer supplier) {
	transferCount, expectedCount := float64(p.transferCount), p.getCompletionRate(now)*t.targetLatency.Seconds()
	evidence := transferCount * now.Sub(t.startedAt).Seconds() / t.targetLatency.Seconds()
	if p.transferCount < minTrialCount || evidence < minOverloadEvidence || transferCount <= overloadFactor*expectedCount {
		return
	}
	p.transferLimit, p.marginCount, p.limitedAt, p.overloadedAt = max(expectedCount, 1), minTrialCount, now, now
	if !slices.Contains(p.slowPeers, peer) {
		p.slowPeers = append(p.slowPeers, peer)
	}
}

// isLimitedByPorts reports whether r imports only through limited ports, which may keep its ingress window from filling.
func (r *rack) isLimitedByPorts() bool {
	return r.ingress.transferCount > 0 &&
		!slices.ContainsFunc(r.members, func(m *member) bool { return m.imports.transferCount > 0 && m.imports.transferLimit == 0 })
}

// hasImporterFor reports whether the limits of the rack's ports admit an import from a supplier.
func (state *rackContent) hasImporterFor(from supplier) bool {
	return slices.ContainsFunc(state.importers, func(h holder) bool { return !h.imports.isAtLimitFor(from) })
}
