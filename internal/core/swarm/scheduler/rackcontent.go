package scheduler

import (
	"cmp"
	"slices"
	"time"

	"github.com/bits-and-blooms/bitset"

	"rackswarm/internal/core/swarm/pieceset"
	"rackswarm/internal/core/swarm/tuning"
)

// A rackContent is one rack's state for one content. Its Pieces are those that
// need no import, and its KnownCount bounds those that may be imported.
type rackContent struct {
	receiver

	rack    *rack
	isStale bool // refreshRack must run

	// Computed by refreshRack.
	memberCount          int      // that share the content
	importers            []holder // most preferred first
	sources              []holder
	hasOrigin            bool
	hasSeed              bool    // the origin or a complete copy is here
	seed                 *member // the only such member, while hasUnreplicatedPieces
	hasUnresolvedSuspect bool    // Pieces includes some that only suspected members hold

	// hasUnreplicatedPieces is set if the rack has the origin, or a complete copy with pieces
	// that no other rack or site had. It lasts while no other rack of the site has a seed.
	hasUnreplicatedPieces bool
	// isBlocked is set while the rack fails to pass its pieces on, so that the site imports them again.
	isBlocked bool
	// isSlow is set while its imports take far longer than those of another rack.
	isSlow bool
	// isLate is set while the rack is slow, or will complete far later than another. It is then the last choice as a source.
	isLate        bool
	importCount   int                      // completed
	exportCount   int                      // completed while the rack had no unreplicated pieces
	memberSamples map[*member]memberSample // as of sampledAt
	sampledAt     time.Time

	// KnownCount rises to nextKnownCount, which a member first reported at nextKnownAt.
	nextKnownCount uint
	nextKnownAt    time.Time
	reportedAt     time.Time // latest report of a count above KnownCount

	// Computed during a pass.
	backlogPieceCount int     // that it alone has or imports, and must pass on
	sourceCost        float64 // for the receiver of the latest chooseSource
}

// A holder is a member, with what it holds of one content.
type holder struct {
	*member
	*pieceset.Holding
}

func newRackContent(c *content, r *rack) *rackContent {
	return &rackContent{
		receiver: newReceiver(c, &pieceset.Holding{Pieces: bitset.New(c.pieceCount)}), rack: r, isStale: true,
	}
}

// computeDuplicateDelay returns how long state waits for pieces that are late or
// held by a suspected member. Other pieces keep its uplink busy meanwhile, so the
// wait costs nothing until the download nears its end.
func (s *Scheduler) computeDuplicateDelay(state *rackContent) time.Duration {
	return min(tuning.ScaleDuration(state.estimateRemainingTime(), s.Tuning.DuplicateDelayShare), s.Tuning.MaxDuplicateDelay)
}

// computeQueueTime returns how much of its own transfer time a rack keeps requested. A long queue
// covers delayed messages and a stalled scheduler, and a short one lets the racks finish together.
func (s *Scheduler) computeQueueTime(state *rackContent) time.Duration {
	maxQueueTime := s.Tuning.MaxQueueTime + tuning.ScaleDuration(s.timeout-s.Tuning.MinTimeout, s.Tuning.StallQueueShare)
	return max(min(tuning.ScaleDuration(state.estimateRemainingTime(), s.Tuning.QueueTimeShare), maxQueueTime), s.Tuning.MinQueueTime)
}

// estimateRemainingTime returns how long the pieces would take that no member has and no lease covers.
func (state *rackContent) estimateRemainingTime() time.Duration {
	unrequestedCount := state.Pieces.Len() - min(state.coveredCount, state.Pieces.Len())
	return tuning.ScaleDuration(time.Second, min(float64(unrequestedCount)*state.expectedSize/max(state.rack.ingress.peakRate, 1), time.Hour.Seconds()))
}

// refreshRack recomputes which pieces a rack has, who imports the rest, and who supplies other racks.
func (s *Scheduler) refreshRack(c *content, state *rackContent) {
	var holders, seeds []holder
	for _, m := range state.rack.members {
		if h := m.findHolding(c); h != nil {
			holders = append(holders, holder{m, h})
			if m.isHealthy() && ((m.IsOrigin && !h.IsDownloading) || h.Pieces.All()) {
				seeds = append(seeds, holder{m, h})
			}
		}
	}
	slices.SortStableFunc(holders, func(a, b holder) int {
		return cmp.Or(compareTrueFirst(a.isHealthy(), b.isHealthy()), cmp.Compare(b.BaseRank, a.BaseRank))
	})
	state.hasOrigin = slices.ContainsFunc(seeds, func(h holder) bool { return h.IsOrigin })
	state.isStale, state.memberCount, state.hasSeed, state.seed = false, len(holders), len(seeds) > 0, nil
	// The port of a sole seed may be the bottleneck, so the pieces that it sends
	// to other racks return from there.
	if state.hasUnreplicatedPieces && len(seeds) == 1 {
		state.seed = seeds[0].member
	}
	state.uniteRequests(holders)
	s.chooseImporters(state, holders)
	s.chooseSources(c, state, holders)
	s.collectPieces(c, state, holders)
}

// chooseImporters takes the downloading members that are like the most preferred one, for each request that differs.
// A suspected member imports alone, since it may be unable to share with another.
func (s *Scheduler) chooseImporters(state *rackContent, holders []holder) {
	state.importers, state.BaseRank = state.importers[:0], 0
	if len(holders) > 0 {
		state.BaseRank = holders[0].BaseRank
	}
	failingCount := 0
	for _, h := range holders {
		if !h.isResponsive || !h.IsIncomplete() || h.member == state.seed {
			continue
		}
		coveringCount := state.countCoveringImporters(h)
		if len(state.importers) == 0 {
			state.BaseRank = h.BaseRank
		} else if coveringCount > 0 && (!h.isHealthy() || h.BaseRank != state.BaseRank || coveringCount >= state.rack.getGatewayCount()+failingCount) {
			continue
		}
		state.importers, failingCount = append(state.importers, h), failingCount+min(h.imports.failureCount, 1)
	}
}

// countMissingPieces returns how many pieces the rack could import now.
func (state *rackContent) countMissingPieces() uint {
	if !state.IsDownloading || state.KnownCount == 0 {
		return 0
	}
	return state.KnownCount - state.GetUnneeded().Rank(state.KnownCount-1)
}

// chooseSources takes the most preferred members, and any other that holds further pieces or will import them.
func (s *Scheduler) chooseSources(c *content, state *rackContent, holders []holder) {
	state.sources = state.sources[:0]
	supplied := c.scratch.ClearAll()
	for _, h := range holders {
		isPreferred := h.isHealthy() && h.BaseRank == holders[0].BaseRank && (len(state.sources) < state.rack.getGatewayCount())
		// The preferred members may never get the imports, for example if their disks are full.
		willImport := slices.Contains(state.importers, h) && !supplied.All()
		if h.isResponsive && (isPreferred || willImport || h.member == state.seed || !supplied.IsSuperSet(h.Pieces)) {
			state.sources = append(state.sources, h)
			supplied.InPlaceUnion(h.Pieces)
		}
	}
}

// collectPieces counts the pieces of a suspected member until its duplicate delay has passed.
func (s *Scheduler) collectPieces(c *content, state *rackContent, holders []holder) {
	state.Pieces.ClearAll()
	claimed := c.scratch.ClearAll()
	var suspects []holder
	for _, h := range holders {
		if h.member == state.seed {
			continue
		}
		claimed.InPlaceUnion(h.Pieces)
		if h.isHealthy() || (len(state.importers) > 0 && h == state.importers[0]) {
			state.Pieces.InPlaceUnion(h.Pieces)
		} else {
			suspects = append(suspects, h)
		}
	}
	state.coveredCount = claimed.UnionCardinality(state.pending)
	delay := s.computeDuplicateDelay(state)
	state.hasUnresolvedSuspect = false
	for _, h := range suspects {
		if len(state.importers) > 0 && (s.now.Sub(h.suspectedAt) < delay || state.canWaitForMember(h)) && !state.Pieces.IsSuperSet(h.Pieces) {
			state.Pieces.InPlaceUnion(h.Pieces)
			state.hasUnresolvedSuspect = true
		}
	}
}

// detectUnreplicatedPieces sets state.hasUnreplicatedPieces. Such a rack does not count as
// its site's copy, so that the site's other racks get its pieces from whoever received them first.
func (s *Scheduler) detectUnreplicatedPieces(c *content, state *rackContent) {
	// The Pieces of another rack may omit those of its seed, so they cannot show that it has a copy.
	hasOnlySeed := state.hasSeed && !slices.ContainsFunc(c.racks, func(other *rackContent) bool { return other != state && other.hasSeed })
	hasUnreplicatedPieces := state.hasOrigin || (hasOnlySeed && state.hasUnreplicatedPieces)
	if hasOnlySeed && !hasUnreplicatedPieces && !slices.ContainsFunc(c.sites, func(remote *groupContent) bool { return remote.HasSeed }) {
		unsent := c.scratch.ClearAll()
		for _, h := range state.sources {
			unsent.InPlaceUnion(h.Pieces)
		}
		for _, other := range c.listOtherReceivers(&state.receiver, nil) {
			unsent.InPlaceDifference(other.Pieces)
			unsent.InPlaceDifference(other.pending)
		}
		hasUnreplicatedPieces = unsent.Count() >= s.Tuning.MinUnreplicatedPieceCount
	}
	if hasUnreplicatedPieces != state.hasUnreplicatedPieces {
		state.hasUnreplicatedPieces = hasUnreplicatedPieces
		s.refreshRack(c, state)
	}
}

// listOtherReceivers returns the racks, then the remote sites, except for two of them.
func (c *content) listOtherReceivers(first, second *receiver) []*receiver {
	others := make([]*receiver, 0, len(c.racks)+len(c.sites))
	for _, state := range c.racks {
		others = append(others, &state.receiver)
	}
	for _, state := range c.sites {
		if state.site.isWholeSite() || state.isPartner() {
			others = append(others, &state.receiver)
		}
	}
	return slices.DeleteFunc(others, func(other *receiver) bool { return other == first || other == second })
}

func (state *rackContent) observeKnownCount(now time.Time, knownCount uint) {
	if state.reportedAt = now; state.nextKnownCount == state.KnownCount {
		state.nextKnownCount, state.nextKnownAt = knownCount, now
	}
}

// updateReadiness lets a rack import a piece once its members have had the time to
// report that they hold it by local reuse. A single piece costs less than the wait.
func (s *Scheduler) updateReadiness(c *content, state *rackContent) {
	if state.nextKnownCount == state.KnownCount {
		return
	}
	reportedCount, awaitedCount, highestCount := 0, 0, uint(0)
	for _, m := range state.rack.members {
		if h := m.findHolding(c); h != nil && h.KnownCount >= state.nextKnownCount {
			reportedCount, highestCount = reportedCount+1, max(highestCount, h.KnownCount)
		} else if s.now.Before(m.silentAt) {
			awaitedCount++
		}
	}
	isQuiet := reportedCount > awaitedCount && s.now.Sub(state.reportedAt) >= s.Tuning.QuietPeriod
	if awaitedCount == 0 || isQuiet || c.pieceCount == 1 || s.now.Sub(state.nextKnownAt) >= s.Tuning.ReadyTimeout {
		if state.KnownCount = state.nextKnownCount; highestCount > state.KnownCount {
			state.observeKnownCount(s.now, highestCount)
			s.updateReadiness(c, state)
		}
	}
}
