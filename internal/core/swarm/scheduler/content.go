package scheduler

import (
	"slices"
	"time"

	"github.com/bits-and-blooms/bitset"

	"rackswarm/internal/core/swarm/pieceset"
	"rackswarm/internal/core/swarm/swarmpb"
)

const (
	// importerCount is how many members of a rack import at one time: enough to
	// carry on when one stalls, and few enough to keep handshakes off the uplink.
	importerCount = 3

	// maxContentCount bounds the contents of a site, except for this node's own.
	maxContentCount       = 2 * pieceset.MaxContentCount
	maxRemoteContentCount = maxContentCount + pieceset.MaxContentCount

	// A rack imports nothing until its members have said what they hold. It
	// waits for all of them, or for most and then reportQuietPeriod, or for reportTimeout.
	reportQuietPeriod = 100 * time.Millisecond
	reportTimeout     = 600 * time.Millisecond
)

// A content is the site's state for one sequence of pieces.
type content struct {
	id            uint64
	pieceCount    uint
	expectedBytes float64 // smoothed wire size of a piece
	views         []*view
	progressAt    time.Time // of the last import

	// The sets below are recomputed in each pass.
	available *bitset.BitSet // present in a rack that is not scarce
	claimed   *bitset.BitSet // available, or leased to any rack
	unsent    *bitset.BitSet // present in a scarce rack only, and not yet on its way anywhere
	unique    *bitset.BitSet // claimed by exactly one rack
	relaying  *bitset.BitSet // present in one rack only, and leased to another
	scratch   *bitset.BitSet

	needsOffers bool
	advertised  *bitset.BitSet // claimed, as last sent to other sites
	exported    *bitset.BitSet // offered to, or taken by, another site
}

// A view is one rack's state for one content.
type view struct {
	rack       *rack
	present    *bitset.BitSet // held by a member that can be relied on to share it
	leased     *bitset.BitSet
	importers  []*member
	isStale    bool // present and importers need recomputing
	hasOrigin  bool
	knownCount uint // pieces whose hashes every healthy member knows
	isScarce   bool
	sourceCost float64 // scratch space of listSourceRacks
	isEndgame  bool    // every missing piece is leased

	// expectedBytes is the smoothed wire size of this rack's imports. A rack that
	// lags may import large pieces while the others import tiny ones.
	expectedBytes float64

	createdAt  time.Time
	reportedAt time.Time
	isReady    bool

	typicalLatency time.Duration // of a lease; zero until one completes
	provenAt       time.Time     // issue time of a recent lease that completed in time
	entryLatency   time.Duration // of leases from other sites, which leaseImports calls entries
	entryAt        time.Time
	importedCount  int
	importedAt     time.Time
	samples        [sampleCount]sample // oldest first
	sampleAt       time.Time
}

func (v *view) needsPieces() bool {
	return v.isReady && len(v.importers) > 0 && !v.present.All()
}

func (s *Scheduler) findContent(id uint64) *content {
	for _, c := range s.contents {
		if c.id == id {
			return c
		}
	}
	return nil
}

// addContent returns the content that reporter describes, or nil if it is
// refused. This node knows the signed manifest, so its own reports prevail.
func (s *Scheduler) addContent(reporter *member, reported *swarmpb.Holdings) *content {
	count, isSelf := uint(reported.GetPieceCount()), reporter.Name == s.Self.Name
	switch c := s.findContent(reported.GetContent()); {
	case c != nil && c.pieceCount == count:
		return c
	case c != nil && isSelf:
		s.discardContent(c)
	case c != nil || (len(s.contents) >= maxContentCount && !isSelf):
		return nil
	}
	c := &content{
		id: reported.GetContent(), pieceCount: count,
		expectedBytes: float64(reported.GetSizeBytes()) / float64(count),
		available:     bitset.New(count), claimed: bitset.New(count), unsent: bitset.New(count),
		unique: bitset.New(count), relaying: bitset.New(count),
		scratch: bitset.New(count), advertised: bitset.New(count), exported: bitset.New(count),
	}
	s.contents = append(s.contents, c)
	return c
}

// discardContent forgets c, and asks every member again for what it holds.
func (s *Scheduler) discardContent(c *content) {
	s.cancelLeases(swarmpb.Status_STATUS_DECLINED, func(l *lease) bool { return l.content == c })
	s.withdrawContent(c)
	s.contents = slices.DeleteFunc(s.contents, func(other *content) bool { return other == c })
	for _, m := range s.members {
		delete(m.holdings, c.id)
		m.getDirective().NeedsSnapshot = true
	}
}

// findView returns nil if c is nil or no member of r has reported it.
func (c *content) findView(r *rack) *view {
	if c != nil {
		for _, v := range c.views {
			if v.rack == r {
				return v
			}
		}
	}
	return nil
}

func (c *content) addView(r *rack, now time.Time) *view {
	v := c.findView(r)
	if v == nil {
		v = &view{
			rack: r, createdAt: now, expectedBytes: c.expectedBytes,
			present: bitset.New(c.pieceCount), leased: bitset.New(c.pieceCount),
		}
		c.views = append(c.views, v)
	}
	return v
}

func (s *Scheduler) invalidateRack(r *rack) {
	s.needsPass = true
	for _, c := range s.contents {
		if v := c.findView(r); v != nil {
			v.isStale = true
		}
	}
}

// refreshView recomputes which pieces v's rack has and who imports the rest. A
// penalized member's pieces count only if they exist nowhere else.
func (s *Scheduler) refreshView(c *content, v *view) {
	v.isStale, v.hasOrigin = false, false
	v.present.ClearAll()
	v.knownCount = c.pieceCount
	hasBase := slices.ContainsFunc(v.rack.members, func(m *member) bool {
		h := m.holdings[c.id]
		return h != nil && h.hasBase && h.isDownloading && m.isHealthy(s.now) && !h.pieces.All()
	})
	var healthy, lagging, penalized []*member // that need pieces
	lastResort := c.scratch.ClearAll()
	for _, m := range v.rack.members {
		h := m.holdings[c.id]
		if h == nil || !m.isResponsive {
			continue
		}
		v.hasOrigin = v.hasOrigin || m.IsOrigin
		group := &penalized
		if m.isHealthy(s.now) {
			v.present.InPlaceUnion(h.pieces)
			group = &healthy
			if h.isLagging {
				group = &lagging
			}
		} else if m.isLastResort(s.now, c) {
			lastResort.InPlaceUnion(h.pieces)
		}
		if h.isDownloading && group == &healthy {
			v.knownCount = min(v.knownCount, h.knownCount)
		}
		if h.isDownloading && (h.hasBase || !hasBase) && len(*group) < importerCount && !h.pieces.All() {
			*group = append(*group, m)
		}
	}
	// With no healthy member, the penalized ones get the chance to prove themselves.
	if v.importers = healthy; len(healthy) == 0 {
		v.importers = penalized
		for _, m := range penalized {
			v.present.InPlaceUnion(m.holdings[c.id].pieces)
		}
	}
	// A lone importer may lead only because it is slow to pass its pieces on.
	if len(healthy) < 2 && len(lagging) > 0 {
		v.importers = append(v.importers, lagging[0])
	}
	if lastResort.Any() {
		s.subtractHeldElsewhere(c, v, lastResort)
		v.present.InPlaceUnion(lastResort)
	}
}

// subtractHeldElsewhere removes from set what other racks and sites have.
func (s *Scheduler) subtractHeldElsewhere(c *content, v *view, set *bitset.BitSet) {
	for _, other := range c.views {
		if other != v {
			set.InPlaceDifference(other.present)
			set.InPlaceDifference(other.leased)
		}
	}
	for _, n := range s.remoteSites {
		if remote := n.findContent(c); remote != nil {
			set.InPlaceDifference(remote.claimed)
		}
	}
}

func (s *Scheduler) checkReadiness(c *content, v *view) {
	reportedCount, awaitedCount := 0, 0
	for _, m := range v.rack.members {
		if m.holdings[c.id] != nil {
			reportedCount++
		} else if s.now.Before(m.silentAt) {
			awaitedCount++
		}
	}
	v.isReady = awaitedCount == 0 ||
		(reportedCount > awaitedCount && s.now.Sub(v.reportedAt) >= reportQuietPeriod) ||
		s.now.Sub(v.createdAt) >= reportTimeout
}

// checkContents drops what no member shares any more, and checks the rest.
func (s *Scheduler) checkContents() {
	s.contents = slices.DeleteFunc(s.contents, func(c *content) bool {
		c.views = slices.DeleteFunc(c.views, func(v *view) bool {
			return v.leased.None() && !slices.ContainsFunc(v.rack.members, func(m *member) bool { return m.holdings[c.id] != nil })
		})
		for _, v := range c.views {
			s.sampleProgress(c, v)
			v.isEndgame = v.present.UnionCardinality(v.leased) == c.pieceCount
			// What counts as present depends on time and on other racks while a
			// penalty lasts, and once more when it ends.
			v.isStale = v.isStale || slices.ContainsFunc(v.rack.members, func(m *member) bool {
				return s.now.Before(m.penalizedUntil.Add(2 * idleCheckInterval))
			})
		}
		if len(c.views) == 0 {
			s.withdrawContent(c)
		}
		return len(c.views) == 0
	})
}
