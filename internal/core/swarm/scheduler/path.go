package scheduler

import (
	"cmp"
	"slices"
	"time"

	"rackswarm/internal/core/swarm/tuning"
)

// A supplier is where a transfer comes from: a rack of this site, or another site.
type supplier struct {
	rack *rack
	site *remoteGroup
}

// A path is the health of the transfers of one content from one supplier to one receiver. A link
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

// hasPathRoom reports whether state's rack may start a further import from a supplier.
// A slow path leaves the rack's window to a bypass, and the quota of its source to the racks that are not late.
func (p *pass) hasPathRoom(state *rackContent, from supplier) bool {
	used := state.getPath(from)
	relay := p.findGroup(from.site)
	isBypassed := (p.bypass.isActive && (relay == nil || relay.isNearest)) || (relay != nil && relay.relayMonitor.isBypassed)
	isLimited := (isBypassed || state.isLate) && used.isSlowerThan(p.now, p.Tuning.OverdueTime)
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

// hasHealthierSite reports whether state's rack should import piece from another site than remote, whose path has just failed.
func (p *pass) hasHealthierSite(state *rackContent, remote *groupContent, piece uint) bool {
	failed := state.getPath(supplier{site: remote.site})
	isTrialDue := !p.isStalled && p.now.Sub(failed.failedAt) >= pathEvidenceLifetime
	return failed.failureCount > 0 && !isTrialDue && slices.ContainsFunc(p.sites, func(other *groupContent) bool {
		// Only an import from a nearest site ends a stall, so a distant one does not replace its trial.
		from := supplier{site: other.site}
		return (other.isNearest || !remote.isNearest) && p.canSupply(from, piece) && state.getPath(from).failureCount < failed.failureCount
	})
}

// canSupply reports whether a rack may import piece from a supplier.
func (c *content) canSupply(from supplier, piece uint) bool {
	if remote := c.findGroup(from.site); remote != nil {
		return c.isSourceSite(remote) && (remote.HasSeed || remote.Pieces.Test(piece))
	}
	state := c.findRack(from.rack)
	return state != nil && !state.isBlocked && (state.hasSeed || state.Pieces.Test(piece))
}

// cancelLeasesFrom cancels the leases of c from source, and backs off their paths.
func (s *Scheduler) cancelLeasesFrom(c *content, source *rack) {
	for t := range s.transfers.iterateAll() {
		if t.content == c && t.importer != nil && t.getSupplier().rack == source {
			t.path.addFailure(s.now, t.startedAt, s.Tuning)
			s.cancelTransfer(t)
		}
	}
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
