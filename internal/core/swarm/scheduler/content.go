package scheduler

import (
	"slices"
	"time"

	"github.com/bits-and-blooms/bitset"

	"rackswarm/internal/core/swarm/pieceset"
	"rackswarm/internal/core/swarm/swarmpb"
)

// A content is the site's state for one sequence of pieces.
type content struct {
	id            uint64
	pieceCount    uint
	pieceBytes    float64 // mean size
	racks         []*rackContent
	sites         []*groupContent // of the connected sites that share it
	statesByGroup map[*remoteGroup]*groupContent

	isActive     bool // a rack or a remote site needs pieces
	isChanged    bool // since the last pass
	missingBytes float64
	priority     uint32
	scratch      *bitset.BitSet
	stripeSets   map[uint8]*bitset.BitSet // caches getStripePieces

	demand
}

// A receiver is a rack or a remote site, as the destination of one content.
type receiver struct {
	*pieceset.Holding

	pending      *bitset.BitSet     // leased or offered
	transfers    map[uint]*transfer // of the pending pieces
	sourceCounts flowCounts
	paths        map[supplier]*path
	expectedSize float64       // moving average of the wire bytes of a piece
	latency      time.Duration // moving average

	isSibling bool // it is another group of this site
	// hasOtherSources is set once a remote site has had pieces that this site lacked.
	hasOtherSources bool
	// yieldsSeed is set while a remote site gets offers from the seed's rack only after the racks of this site.
	yieldsSeed bool

	// Computed in each pass.
	coveredCount uint // of Pieces, Skipped and pending
	firstMissing uint
	isIdle       bool // pending is empty
}

func newReceiver(c *content, holding *pieceset.Holding) receiver {
	return receiver{
		Holding: holding, sourceCounts: flowCounts{}, paths: map[supplier]*path{},
		pending: bitset.New(c.pieceCount), transfers: map[uint]*transfer{}, expectedSize: c.pieceBytes,
	}
}

func (r *receiver) updateProgress() {
	unneeded := r.GetUnneeded()
	r.coveredCount = unneeded.UnionCardinality(r.pending)
	r.isIdle = r.pending.None()
	r.firstMissing, _ = unneeded.NextClear(0)
}

// applyHoldings applies an entry of m's report, which its inventory already reflects.
func (s *Scheduler) applyHoldings(m *member, entry *swarmpb.Holdings) {
	c := s.contentsByID[entry.GetContent()]
	if entry.GetPieceCount() > 0 {
		c = s.addContent(m, entry)
	}
	if c == nil {
		return
	}
	holding, state := m.findHolding(c), c.findRack(m.rack)
	if state == nil {
		if holding == nil {
			return
		}
		state = newRackContent(c, m.rack)
		c.racks = append(c.racks, state)
	}
	if holding == nil || entry.GetPieceCount() > 0 {
		state.isStale = true
	} else if m.isHealthy() && m != state.seed {
		_ = pieceset.ApplyRuns(state.Pieces, entry.GetRuns(), true) // the inventory has validated the runs
	}
	if holding != nil && (holding.KnownCount > state.KnownCount) {
		state.observeKnownCount(s.now, holding.KnownCount)
	}
	c.isChanged, s.needsPass = true, true
}

// addContent returns the content that reporter describes, or nil if it is
// refused. This node knows the signed manifest, so its own reports prevail.
func (s *Scheduler) addContent(reporter *member, entry *swarmpb.Holdings) *content {
	id, count, isSelf := entry.GetContent(), uint(entry.GetPieceCount()), reporter.Name == s.Self.Name
	c := s.contentsByID[id]
	if reporter.inventory.FindHolding(id, count) == nil || (c != nil && (c.pieceCount == count || !isSelf)) {
		return c
	}
	if c != nil {
		s.removeContent(c)
		for _, r := range s.racks {
			for _, m := range r.members {
				s.getDirective(m).NeedsSnapshot = true
			}
		}
	}
	totalCount := count
	for _, other := range s.contents {
		totalCount += other.pieceCount
	}
	if !isSelf && (len(s.contents) >= pieceset.MaxContentCount || totalCount > pieceset.MaxTotalPieceCount) {
		return nil
	}
	c = &content{id: id, pieceCount: count, pieceBytes: max(float64(entry.GetSizeBytes())/float64(count), 1), scratch: bitset.New(count)}
	c.demand, c.statesByGroup = s.newDemand(count), map[*remoteGroup]*groupContent{}
	c.stripeSets = map[uint8]*bitset.BitSet{}
	s.contents, s.contentsByID[id] = append(s.contents, c), c
	for _, site := range s.remoteGroups {
		s.linkGroupContent(site, c)
	}
	return c
}

func (s *Scheduler) removeContent(c *content) {
	s.cancelTransfers(func(t *transfer) bool { return t.content == c })
	s.contents = slices.DeleteFunc(s.contents, func(other *content) bool { return other == c })
	delete(s.contentsByID, c.id)
	for _, site := range s.remoteGroups {
		site.withdrawContent(c)
	}
}

// findRack returns nil if no member of r has reported c.
func (c *content) findRack(r *rack) *rackContent {
	for _, state := range c.racks {
		if state.rack == r {
			return state
		}
	}
	return nil
}

func (s *Scheduler) invalidateRack(r *rack) {
	s.needsPass = true
	for _, c := range s.contents {
		if state := c.findRack(r); state != nil {
			state.isStale, c.isChanged = true, true
		}
	}
}

// refreshContent recomputes what a pass needs to know of c.
func (s *Scheduler) refreshContent(c *content) {
	c.isChanged, c.isActive, c.missingBytes = false, false, 0
	for _, state := range c.racks {
		if state.isStale {
			s.refreshRack(c, state)
		}
	}
	c.racks = slices.DeleteFunc(c.racks, func(state *rackContent) bool { return state.memberCount == 0 && state.pending.None() })
	for _, state := range c.racks {
		s.detectUnreplicatedPieces(c, state)
		s.updateReadiness(c, state)
		state.updateProgress()
		state.IsDownloading = len(state.importers) > 0 && state.CountNeeded() > 0
		// A suspected member may hold the only copy of a piece that the others lack.
		c.isActive = c.isActive || state.IsDownloading || state.hasUnresolvedSuspect
		if state.IsDownloading {
			c.missingBytes = max(c.missingBytes, float64(state.CountNeeded())*c.pieceBytes)
		}
	}
	for _, state := range c.sites {
		if state.OfferLimit > 0 {
			state.updateProgress()
			c.isActive, c.missingBytes = true, max(c.missingBytes, float64(c.pieceCount-state.coveredCount)*c.pieceBytes)
		}
	}
	c.updatePriority()
	s.updateDemand(c)
}

// checkContents drops what no member shares any more, and applies the passage of time to the rest.
func (s *Scheduler) checkContents() {
	for _, c := range slices.Clone(s.contents) {
		if len(c.racks) == 0 {
			s.removeContent(c)
		}
		if c.isActive {
			for _, state := range c.racks {
				state.isStale = state.isStale || state.hasUnresolvedSuspect
				s.checkLateMembers(c, state)
			}
			s.checkLateRacks(c)
			s.checkBlockedRacks(c)
			s.checkStripes(c)
		}
		s.checkDemand(c)
		s.checkEntryRole(c)
	}
}
