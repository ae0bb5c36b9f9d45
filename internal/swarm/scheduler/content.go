package scheduler

import (
	"slices"
	"time"

	"github.com/bits-and-blooms/bitset"

	"rackswarm/internal/swarm/swarmpb"
)

const (
	// importerCount is how many members of a rack import at one time: enough to
	// carry on when one stalls, and few enough to keep handshakes off the uplink.
	importerCount = 3

	// A rack imports nothing until its members have said what they hold. It
	// waits for all of them, or for most and then reportGap, or for reportTimeout.
	reportGap     = 100 * time.Millisecond
	reportTimeout = 600 * time.Millisecond

	// spreadTimeout is how long an imported piece may stay on its importer alone.
	spreadTimeout = time.Second
)

// A content is the site's state for one sequence of pieces.
type content struct {
	id            uint64
	pieceCount    uint
	expectedBytes float64 // smoothed wire size of a piece
	views         []*view

	// The sets below are recomputed in each pass.
	available *bitset.BitSet // present in a rack that is not scarce
	claimed   *bitset.BitSet // available, or leased to any rack
	unsent    *bitset.BitSet // present in a scarce rack only, and not yet on its way anywhere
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
	candidates *bitset.BitSet // scratch space of a pass
	importers  []*member
	isStale    bool // present and importers need recomputing
	hasOrigin  bool

	createdAt  time.Time
	reportedAt time.Time
	isReady    bool

	isScarce       bool
	gatedUntil     time.Time
	typicalLatency time.Duration // zero until a lease completes
	importedCount  int
	recentImports  []completedImport
}

type completedImport struct {
	importer *member
	piece    uint
	storedAt time.Time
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

func (s *Scheduler) addContent(reported *swarmpb.Holdings) *content {
	if c := s.findContent(reported.GetContent()); c != nil {
		return c
	}
	count := uint(reported.GetPieceCount())
	c := &content{
		id: reported.GetContent(), pieceCount: count,
		expectedBytes: float64(reported.GetSizeBytes()) / float64(count),
		available:     bitset.New(count), claimed: bitset.New(count), unsent: bitset.New(count),
		scratch: bitset.New(count), advertised: bitset.New(count), exported: bitset.New(count),
	}
	s.contents = append(s.contents, c)
	return c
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
			rack: r, createdAt: now,
			present: bitset.New(c.pieceCount), leased: bitset.New(c.pieceCount), candidates: bitset.New(c.pieceCount),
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

// refreshView recomputes which pieces v's rack has and who imports the rest.
func (s *Scheduler) refreshView(c *content, v *view) {
	v.isStale, v.hasOrigin = false, false
	v.present.ClearAll()
	v.importers = v.importers[:0]
	unreliable := c.scratch.ClearAll()
	var fallbackImporters []*member
	for _, m := range v.rack.members {
		h := m.holdings[c.id]
		if h == nil || !m.isResponsive {
			continue
		}
		v.hasOrigin = v.hasOrigin || m.IsOrigin
		pieces, importers := v.present, &v.importers
		if !m.isHealthy(s.now) {
			pieces, importers = unreliable, &fallbackImporters
		}
		pieces.InPlaceUnion(h.pieces)
		if h.isDownloading && len(*importers) < importerCount && !h.pieces.All() {
			*importers = append(*importers, m)
		}
	}
	// A penalized member's pieces count as absent only where another member can
	// import them from somewhere else.
	if len(v.importers) == 0 {
		v.importers = append(v.importers, fallbackImporters...)
	} else if unreliable.Any() {
		s.subtractHeldElsewhere(c, v, unreliable)
	}
	v.present.InPlaceUnion(unreliable)
}

// subtractHeldElsewhere removes from set what other racks and sites have.
func (s *Scheduler) subtractHeldElsewhere(c *content, v *view, set *bitset.BitSet) {
	for _, other := range c.views {
		if other != v {
			set.InPlaceDifference(other.present)
			set.InPlaceDifference(other.leased)
		}
	}
	for _, n := range s.neighbors {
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
		(reportedCount > awaitedCount && s.now.Sub(v.reportedAt) >= reportGap) ||
		s.now.Sub(v.createdAt) >= reportTimeout
}

// checkContents drops what no member shares any more, and checks the rest.
func (s *Scheduler) checkContents() {
	s.contents = slices.DeleteFunc(s.contents, func(c *content) bool {
		c.views = slices.DeleteFunc(c.views, func(v *view) bool {
			return v.leased.None() && !slices.ContainsFunc(v.rack.members, func(m *member) bool { return m.holdings[c.id] != nil })
		})
		for _, v := range c.views {
			s.checkSpread(c, v)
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

// checkSpread penalizes an importer that does not pass its pieces on to its
// rack, although another importer there receives at a similar rate.
func (s *Scheduler) checkSpread(c *content, v *view) {
	for len(v.recentImports) > 0 && s.now.Sub(v.recentImports[0].storedAt) >= spreadTimeout {
		oldest := v.recentImports[0]
		v.recentImports = v.recentImports[1:]
		isSpread := slices.ContainsFunc(v.rack.members, func(m *member) bool {
			return m != oldest.importer && m.hasPiece(c, oldest.piece)
		})
		if isSpread {
			continue
		}
		ownCount := v.countRecentImports(oldest.importer)
		if slices.ContainsFunc(v.importers, func(m *member) bool {
			return m != oldest.importer && 2*v.countRecentImports(m) >= ownCount
		}) {
			s.penalizeMember(oldest.importer)
		}
	}
}

func (v *view) countRecentImports(importer *member) int {
	importCount := 0
	for _, recent := range v.recentImports {
		if recent.importer == importer {
			importCount++
		}
	}
	return importCount
}
