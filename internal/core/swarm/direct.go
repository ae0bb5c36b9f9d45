package swarm

import (
	"slices"
	"time"

	"rackswarm/internal/core/swarm/tuning"
)

const (
	// A trial ends early once its rate is too low, and grows by less than minTrialGrowth between two checks.
	minTrialGrowth = 1.25
	// A trial allows transit only if the node has received below stalledRateShare of the uplink's capacity for minTransitDelay.
	// A distant source may be faster at the cost of the sites in between, which a trial cannot show.
	stalledRateShare = 0.02
	minTransitDelay  = 10 * time.Second
	// Trials start after a random delay of up to this much for each member of the rack or of the
	// fleet. So a stall of every server does not fill an uplink or an origin with handshakes.
	trialSpacingInRack  = 200 * time.Millisecond
	trialSpacingInFleet = 15 * time.Millisecond
)

// directImport decides when a node fetches from outside its rack without a lease.
//
// The regular supply, from neighbors and under leases, depends on the rack peers and the scheduler. A node cannot
// tell whether they or its own links limit a slow download, so it tries other sources, and keeps them while they are faster.
// Rates are in wire bytes per second, and are measured over periods of Tuning.ProgressTimeout.
type directImport struct {
	isActive bool
	sources  []*remoteSource
	// activatedAt is the start of the latest direct import, and previousActivatedAt that of the latest that has ended.
	activatedAt, previousActivatedAt time.Time

	periodStartedAt           time.Time
	regularBytes, directBytes float64
	baselineRate              float64 // of the regular supply, in the latest period without a direct import
	competingRate             float64 // of the rack's other downloads, according to the latest directive
	wasBlocked                bool    // pieces have waited for this node's memory, decoder or disk in this period

	hasLeasedBytes bool          // a lease has delivered bytes in this period
	hasFailedLease bool          // one has been interrupted
	leaseLatency   time.Duration // of the latest completed lease
	// nextLeaseDueAt is when the next lease completes at stalledRateShare. Large pieces may be several periods apart.
	nextLeaseDueAt time.Time

	slowSince time.Time // start of the measurement for stalledRateShare, or zero
	slowBytes float64   // received since then

	trialAt time.Time // zero unless the latest period was slow
	retryAt time.Time
	backoff time.Duration
	trial   trial
}

// A trial is the first period of a direct import.
type trial struct {
	isRunning bool
	// allowsTransit admits sources in sites that are not linked to this node's.
	allowsTransit bool
	// firstByteAt is the last sample without any direct byte. sampledBytes is directBytes at sampledAt.
	firstByteAt, sampledAt time.Time
	sampledBytes           float64
	peakRate               float64 // between two samples
}

func (d *directImport) resetIfInactive() {
	if !d.isActive {
		*d = directImport{sources: d.sources, competingRate: d.competingRate}
	}
}

// deactivateDirectImport keeps the measurement of a stall, so that the next trial allows transit however soon it starts.
func (n *Node) deactivateDirectImport() {
	d := &n.direct
	d.isActive, d.trial, d.retryAt = false, trial{}, n.now.Add(d.backoff)
	d.previousActivatedAt = d.activatedAt
	if n.now.Sub(d.slowSince) > minTransitDelay && !n.isStalled() {
		d.slowSince, d.slowBytes = n.now, 0
	}
	d.startPeriod(n.now)
}

// isStalled reports whether the node has received below stalledRateShare for over minTransitDelay.
func (n *Node) isStalled() bool {
	slowTime := n.now.Sub(n.direct.slowSince)
	return slowTime > minTransitDelay && n.direct.slowBytes <= stalledRateShare*float64(n.uplinkCapacity)*slowTime.Seconds()
}

func (d *directImport) startPeriod(now time.Time) {
	d.periodStartedAt, d.regularBytes, d.directBytes, d.wasBlocked, d.hasLeasedBytes, d.hasFailedLease = now, 0, 0, false, false, false
}

// countReceivedBytes divides byteCount between the direct and the regular fetches from peer.
func (n *Node) countReceivedBytes(peer string, byteCount int) {
	directShare := 0.0
	if source := n.findRemoteSource(peer); source != nil {
		leaseCount := 0
		for _, f := range n.fetches {
			if f.Peer == peer && f.remote == nil {
				leaseCount++
			}
		}
		directShare = 1 - float64(leaseCount)/float64(max(leaseCount+source.fetchCount, 1))
	}
	n.direct.slowBytes += float64(byteCount)
	n.direct.directBytes += directShare * float64(byteCount)
	n.direct.regularBytes += (1 - directShare) * float64(byteCount)
}

func (n *Node) recordCompletedLease(f *fetch) {
	d := &n.direct
	if d.hasLeasedBytes, d.leaseLatency = true, n.now.Sub(f.startedAt); n.uplinkCapacity > 0 {
		// A capacity that only a manifest has shown is far too low, so the latency of this lease bounds the time per piece.
		pieceTime := min(tuning.ScaleDuration(time.Second, float64(f.content.getPieceBytes())/float64(n.uplinkCapacity)), d.leaseLatency)
		d.nextLeaseDueAt = n.now.Add(tuning.ScaleDuration(pieceTime, 1/stalledRateShare))
	}
}

// countFetchableBytes returns the size of the missing pieces whose hashes are known.
func (n *Node) countFetchableBytes() (byteCount float64) {
	for _, c := range n.downloads {
		if c.KnownCount > 0 {
			byteCount += float64(c.KnownCount-c.GetUnneeded().Rank(c.KnownCount-1)) * float64(c.getPieceBytes())
		}
	}
	return byteCount
}

// checkDirectImport starts and ends the direct import. It is called once per Tuning.HeartbeatInterval.
func (n *Node) checkDirectImport() {
	d, missingBytes := &n.direct, n.countFetchableBytes()
	switch elapsed := n.now.Sub(d.periodStartedAt); {
	case !d.isActive && missingBytes == 0:
		d.resetIfInactive()
	case d.periodStartedAt.IsZero():
		d.startPeriod(n.now)
	case elapsed >= n.Tuning.ProgressTimeout:
		n.endPeriod(d.regularBytes/elapsed.Seconds(), d.directBytes/elapsed.Seconds(), missingBytes)
		d.startPeriod(n.now)
	case d.trial.isRunning:
		n.checkTrialGrowth()
	}
	hasRecovered := d.regularBytes > n.Tuning.MinTrialGain*d.baselineRate*n.Tuning.ProgressTimeout.Seconds()
	if !d.trialAt.IsZero() && !n.now.Before(d.trialAt) && !hasRecovered {
		d.isActive, d.trialAt, d.activatedAt, d.backoff = true, time.Time{}, n.now, n.Tuning.ComputeTrialBackoff(d.backoff)
		d.baselineRate = max(d.baselineRate, d.competingRate)
		d.trial = trial{isRunning: true, firstByteAt: n.now, sampledAt: n.now, allowsTransit: n.isStalled()}
		d.startPeriod(n.now)
	}
	n.updateRemoteSources()
}

// checkTrialGrowth ends a trial whose mean rate is too low and has stopped growing, or once the regular supply recovers.
func (n *Node) checkTrialGrowth() {
	d, t := &n.direct, &n.direct.trial
	if n.now.Sub(t.sampledAt) < n.Tuning.HeartbeatInterval {
		return
	}
	rate, meanRate := (d.directBytes-t.sampledBytes)/n.now.Sub(t.sampledAt).Seconds(), d.directBytes/n.now.Sub(t.firstByteAt).Seconds()
	regularRate := d.regularBytes / n.now.Sub(d.periodStartedAt).Seconds()
	hasRecovered := d.regularBytes > d.directBytes && regularRate > max(n.Tuning.LateFactor*d.baselineRate, n.computeSlowRate())
	if hasRecovered || (rate < minTrialGrowth*t.peakRate && meanRate < n.Tuning.MinTrialGain*max(d.baselineRate, regularRate)) {
		n.deactivateDirectImport()
	} else if t.sampledAt, t.sampledBytes, t.peakRate = n.now, d.directBytes, max(t.peakRate, rate); d.directBytes == 0 {
		t.firstByteAt = n.now
	}
}

func (n *Node) endPeriod(regularRate, directRate, missingBytes float64) {
	switch d := &n.direct; {
	case regularRate > 0 && n.mustYieldUplink(regularRate):
		n.deactivateDirectImport()
		d.trialAt = time.Time{}
	case d.isActive && directRate > n.Tuning.MinTrialGain*max(regularRate, d.baselineRate) && n.completesDirectPieces(directRate, d.backoff):
		if d.trial.isRunning = false; n.completesDirectPieces(directRate, d.backoff/2) {
			d.backoff /= 2
		}
	case d.isActive:
		n.deactivateDirectImport()
	case !n.isSupplySlow(regularRate, missingBytes):
		d.trialAt, d.slowSince = time.Time{}, time.Time{}
	default:
		if d.slowSince.IsZero() {
			d.slowSince, d.slowBytes = n.now, 0
		}
		if d.baselineRate = regularRate; d.trialAt.IsZero() {
			d.trialAt = n.now.Add(max(d.retryAt.Sub(n.now), 0) + n.chooseTrialDelay())
		}
	}
}

// mustYieldUplink reports whether this node's direct imports would only slow the rack peer that supplies it at regularRate.
// A healthy server among slow peers is suspected too, but reaches all of them, and gets next to nothing.
func (n *Node) mustYieldUplink(regularRate float64) bool {
	isSupplied := regularRate > n.computeSlowRate()/2 || slices.ContainsFunc(n.neighbors, n.isUnreachableNeighbor)
	return isSupplied && n.shouldYieldUplink && n.isSchedulerResponsive(n.now)
}

// completesDirectPieces reports whether directRate delivers a piece within backoff, which grows with each failed trial. Many servers
// behind one link would otherwise each count their share as a gain, starve the leases, and complete no piece that they could exchange.
func (n *Node) completesDirectPieces(directRate float64, backoff time.Duration) bool {
	maxPieceTime := max(backoff, 2*n.Tuning.ProgressTimeout)
	return maxPieceTime >= n.Tuning.MaxTrialBackoff ||
		slices.ContainsFunc(n.downloads, func(c *content) bool { return directRate*maxPieceTime.Seconds() >= float64(c.getPieceBytes()) })
}

// computeSlowRate returns the rate at which a download is late, compared with one at the uplink's capacity.
func (n *Node) computeSlowRate() float64 { return float64(n.uplinkCapacity) / n.Tuning.LateFactor }

// isSupplySlow reports whether regularRate justifies a trial: the uplink has been far faster, or the fetches from neighbors
// are slow. A lease already shows what other racks deliver to this node, so an importer needs stronger evidence,
// unless some of its leases fail or are late.
func (n *Node) isSupplySlow(regularRate, missingBytes float64) bool {
	d, maxLatency, slowRate := &n.direct, n.Tuning.OverdueTime, n.computeSlowRate()
	if d.hasLeasedBytes {
		maxLatency, slowRate = max(maxLatency, tuning.ScaleDuration(d.leaseLatency, n.Tuning.LateFactor)), stalledRateShare*float64(n.uplinkCapacity)
	}
	switch {
	case d.wasBlocked || missingBytes < regularRate*n.Tuning.ProgressTimeout.Seconds() || n.isLimitedByOwnPort():
		return false
	case regularRate <= slowRate && n.now.After(d.nextLeaseDueAt),
		regularRate <= n.computeSlowRate() && n.hasFailingLease():
		return true
	}
	return slices.ContainsFunc(n.fetches, func(f *fetch) bool {
		limitsRate := regularRate*maxLatency.Seconds() < float64(int64(n.Tuning.MinRequestCount)*f.content.getPieceBytes())
		return f.neighbor != nil && n.now.Sub(f.waitingSince) > maxLatency && limitsRate
	})
}

// hasFailingLease reports whether a lease was interrupted in this period, or takes far longer than the latest.
func (n *Node) hasFailingLease() bool {
	maxLatency := max(n.Tuning.OverdueTime, tuning.ScaleDuration(n.direct.leaseLatency, n.Tuning.LateFactor))
	return n.direct.hasFailedLease || slices.ContainsFunc(n.fetches, func(f *fetch) bool { return f.needsResult && n.now.Sub(f.waitingSince) > maxLatency })
}

func (n *Node) chooseTrialDelay() time.Duration {
	rackSize, fleetSize := len(n.fleet.ListRackMembers(n.Self.Location)), len(n.fleet.ListMembers())
	return tuning.ScaleDuration(max(time.Duration(rackSize)*trialSpacingInRack, time.Duration(fleetSize)*trialSpacingInFleet), n.Random.Float64())
}
