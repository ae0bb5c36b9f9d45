package scheduler

import (
	"cmp"
	"slices"
	"time"

	"rackswarm/internal/core/swarm/tuning"
)

// A supplier is where a rack's import comes from: another rack of its site, or another site.
type supplier struct {
	rack *rack
	site *remoteGroup
}

// A path is the health of the transfers of one content from one supplier into one rack. A link
// between them can fail although both ends work with all other peers.
type path struct {
	port

	latency time.Duration // moving average; zero until a transfer completes
	// waitingSince is when the path last completed a transfer or became busy.
	waitingSince time.Time
	firstUsedAt  time.Time
	usedAt       time.Time // latest end of a transfer
}

// pathEvidenceLifetime is how long an unused path counts as slow.
const pathEvidenceLifetime = 10 * time.Second

func (p *path) addTransfer(now time.Time) {
	if p.transferCount++; p.transferCount == 1 {
		p.waitingSince, p.firstUsedAt = now, cmp.Or(p.firstUsedAt, now)
	}
}

func (p *path) removeTransfer(now time.Time) { p.transferCount, p.usedAt = p.transferCount-1, now }

func (p *path) addCompletion(now, startedAt time.Time) {
	p.recordSuccess(startedAt)
	p.latency, p.waitingSince = addLatencySample(p.latency, now.Sub(startedAt)), now
}

// addFailure backs off p for longer than an importer that failed with it, which can then try another supplier.
func (p *path) addFailure(now, startedAt time.Time, parameters *tuning.Parameters) {
	if p.recordFailure(now, startedAt, parameters) && p.failureCount > 1 {
		p.retryAt = p.retryAt.Add(parameters.OfferLeadTime)
	}
}

// isSlowerThan reports whether p's recent transfers have failed, or taken longer than maxLatency.
func (p *path) isSlowerThan(now time.Time, maxLatency time.Duration) bool {
	isSlow := p.failureCount > 0 || p.latency > maxLatency
	if p.transferCount == 0 {
		return isSlow && now.Sub(p.usedAt) < pathEvidenceLifetime
	}
	return isSlow || now.Sub(p.waitingSince) > maxLatency
}

func (r *receiver) getPath(from supplier) *path {
	if r.paths[from] == nil {
		r.paths[from] = &path{}
	}
	return r.paths[from]
}

// getSupplier returns the supplier of the lease t.
func (t *transfer) getSupplier() supplier {
	if t.source != nil {
		return supplier{rack: t.source.rack}
	}
	return supplier{site: t.site}
}

// isNewToSite reports whether the lease t imports a piece that the site's other racks may have to get from its importer.
func (t *transfer) isNewToSite() bool {
	if t.source == nil {
		return true
	}
	state := t.content.findRack(t.source.rack)
	return state != nil && state.hasUnreplicatedPieces
}

// hasSlowIngress reports whether state's rack imports from other sites far more slowly than another rack does.
func (s *Scheduler) hasSlowIngress(c *content, state *rackContent) bool {
	isSlow := false
	for _, remote := range c.sites {
		if remote.site.baseLatency == 0 { // no import from it has completed
			continue
		}
		from := supplier{site: remote.site}
		own := state.paths[from]
		if own == nil {
			continue
		}
		isOutpaced := slices.ContainsFunc(c.racks, func(other *rackContent) bool {
			reference := other.getPath(from)
			maxLatency := tuning.ScaleDuration(max(reference.latency, s.Tuning.MinQueueTime), s.Tuning.LateFactor)
			return reference.latency > 0 && !reference.isSlowerThan(s.now, maxLatency) && own.isSlowerThan(s.now, maxLatency)
		})
		if !isOutpaced && own.failureCount == 0 && s.now.Sub(own.succeededAt) < s.Tuning.OverdueTime {
			return false
		}
		isSlow = isSlow || isOutpaced
	}
	return isSlow
}

// hasPathRoom reports whether state's rack may start a further import from a supplier.
// During a bypass, a slow path leaves the rack's window to the others.
func (p *pass) hasPathRoom(state *rackContent, from supplier) bool {
	used := state.getPath(from)
	relay := p.findGroup(from.site)
	isBypassing := p.bypass.isActive || (relay != nil && relay.relayMonitor.isBypassed)
	isLimited := isBypassing && used.isSlowerThan(p.now, p.Tuning.OverdueTime)
	return used.hasRoom(p.now) && (!isLimited || float64(used.transferCount) < p.Tuning.WindowReserve)
}

func (s *Scheduler) canTryIdleSite(state *rackContent, remote *groupContent) bool {
	return remote.isNearest && s.canTryIdlePath(state, supplier{site: remote.site}, !remote.IsDownloading)
}

// canTryIdlePath reports whether state's rack may import one piece from a supplier beyond its window,
// which shrinks to the rate of a slow path and is then filled by it.
func (s *Scheduler) canTryIdlePath(state *rackContent, from supplier, needsPeriodicTrial bool) bool {
	idle := state.getPath(from)
	if idle.transferCount > 0 || idle.isSlowerThan(s.now, s.Tuning.OverdueTime) || state.rack.ingress.isAtCap(s.now) {
		return false
	}
	slowCount, maxLatency := 0, max(s.Tuning.OverdueTime, tuning.ScaleDuration(idle.latency, s.Tuning.LateFactor))
	if needsPeriodicTrial && s.now.Sub(idle.usedAt) > pathEvidenceLifetime { // a path of any latency may be the limit
		maxLatency = 0
	}
	for _, used := range state.paths {
		if used.isSlowerThan(s.now, maxLatency) && s.now.Sub(used.firstUsedAt) > s.Tuning.StallTimeout {
			slowCount += used.transferCount
		}
	}
	return float64(slowCount) > state.rack.ingress.computeSize()/2
}

// countRecentFailures returns p's consecutive failures, or zero once it is due for another trial.
func (p *path) countRecentFailures(now time.Time) int {
	if now.Sub(p.failedAt) >= pathEvidenceLifetime {
		return 0
	}
	return p.failureCount
}

// hasHealthierSite reports whether state's rack should import piece from another site than remote, whose path has just failed.
func (p *pass) hasHealthierSite(state *rackContent, remote *groupContent, piece uint) bool {
	failed := state.getPath(supplier{site: remote.site})
	failureCount := failed.countRecentFailures(p.now)
	if p.isStalled { // a trial of the failed path can wait
		failureCount = failed.failureCount
	}
	return failureCount > 0 && slices.ContainsFunc(p.sites, func(other *groupContent) bool {
		// Only an import from a nearest site ends a stall, so a distant one does not replace its trial.
		return (other.isNearest || !remote.isNearest) && p.canSupply(other, piece) && state.getPath(supplier{site: other.site}).failureCount < failureCount
	})
}

// hasHealthierSupplier reports whether state's rack should avoid source, whose path fails. An importer
// that has failed gets one transfer at a time, and the retries of two such paths would take every one.
func (p *pass) hasHealthierSupplier(state, source *rackContent) bool {
	failureCount := state.getPath(supplier{rack: source.rack}).failureCount
	if failureCount <= 1 || slices.ContainsFunc(state.importers, func(h holder) bool { return h.imports.failureCount == 0 }) {
		return false
	}
	return slices.ContainsFunc(p.content.racks, func(other *rackContent) bool {
		return other != state && !other.isBlocked && state.getPath(supplier{rack: other.rack}).failureCount < failureCount &&
			slices.ContainsFunc(other.sources, func(h holder) bool { return h.isReliableSource() && p.collectCandidates(h, &state.receiver, 0) })
	}) || slices.ContainsFunc(p.sites, func(remote *groupContent) bool {
		return state.getPath(supplier{site: remote.site}).failureCount == 0 &&
			slices.ContainsFunc(remote.offers, func(offer waitingOffer) bool { return p.needsPiece(state, offer.piece) })
	})
}

// canSupply reports whether the site may import piece from remote.
func (c *content) canSupply(remote *groupContent, piece uint) bool {
	return c.isSourceSite(remote) && (remote.HasSeed || remote.Pieces.Test(piece))
}

// cancelOverdueImports cancels the leases that another path would have completed long ago.
// The timeout of a lease follows its own path, so it never ends one that is always slow.
func (s *Scheduler) cancelOverdueImports() {
	minAge := tuning.ScaleDuration(s.Tuning.MinQueueTime, s.Tuning.LateFactor)
	s.cancelSlowImports(minAge, func(t *transfer) bool {
		return slices.ContainsFunc(t.content.racks, func(waiter *rackContent) bool { return s.hasFasterPath(waiter, t) })
	})
}

// cancelSlowImports cancels the leases of at least minAge that isSlow selects, and backs off their paths.
func (s *Scheduler) cancelSlowImports(minAge time.Duration, isSlow func(*transfer) bool) {
	for t := range s.transfers.iterateUntil(s.now.Add(-minAge)) {
		if t.importer != nil && isSlow(t) {
			t.path.addFailure(s.now, t.startedAt, s.Tuning)
			s.cancelTransfer(t)
		}
	}
}

// hasFasterPath reports whether waiter depends on the lease t, and could have imported its piece several times meanwhile.
func (s *Scheduler) hasFasterPath(waiter *rackContent, t *transfer) bool {
	c, isImporter := t.content, t.receiver == &waiter.receiver
	if !waiter.IsDownloading || waiter.Pieces.Test(t.piece) || (!isImporter && (waiter.pending.Test(t.piece) || !s.canImport(c, waiter))) {
		return false
	}
	maxLatency := tuning.ScaleDuration(s.now.Sub(t.startedAt)-s.computeDuplicateDelay(waiter), 1/s.Tuning.LateFactor)
	if maxLatency < max(s.Tuning.MinQueueTime, s.timeout/2) {
		return false
	}
	isFaster := func(from supplier) bool {
		p := waiter.paths[from]
		return p != nil && p != t.path && p.failureCount == 0 && p.latency > 0 && p.latency < maxLatency
	}
	hasFasterRack := false
	for _, state := range c.racks {
		if state.hasSeed || state.Pieces.Test(t.piece) {
			if !isImporter && !state.hasUnreplicatedPieces {
				return false
			}
			hasFasterRack = hasFasterRack || (!state.isBlocked && isFaster(supplier{rack: state.rack}))
		}
	}
	return hasFasterRack || (t.isNewToSite() && slices.ContainsFunc(c.sites, func(remote *groupContent) bool {
		return c.canSupply(remote, t.piece) && isFaster(supplier{site: remote.site})
	}))
}
