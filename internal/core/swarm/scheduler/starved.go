package scheduler

import (
	"slices"
	"time"

	"github.com/bits-and-blooms/bitset"

	"rackswarm/internal/core/swarm/pieceset"
)

// setStarvedContents records the contents of which m gets nothing from its rack peers.
func (s *Scheduler) setStarvedContents(m *member, ids []uint64) {
	if ids = ids[:min(len(ids), pieceset.MaxContentCount)]; slices.Equal(ids, m.starvedContents) {
		return
	}
	if m.starvedContents = ids; len(ids) > 0 {
		s.getDirective(m) // it lists the available contents
	}
}

// checkIsolatedMember lets a member import for itself once it has long lacked pieces that its rack
// holds. Reports of failing peers do not cover it: it may be the only reporter, or have no connection to fail.
func (s *Scheduler) checkIsolatedMember(c *content, state *rackContent) {
	isolated := c.findStarvedMember(state.rack)
	if isolated == nil {
		state.starvedSince = time.Time{}
	} else if state.starvedSince.IsZero() {
		state.starvedSince = s.now
	}
	if s.now.Sub(state.starvedSince) < max(s.Tuning.OverdueTime, 2*s.timeout) {
		isolated = nil
	}
	if isolated != state.isolated {
		state.isolated, state.isStale, c.isChanged = isolated, true, true
	}
}

// findStarvedMember returns a member of r that gets none of the pieces that its rack peers have, or nil.
// It returns nil until the rack has every piece, since the starved member may be unable to import, or to supply the others.
func (c *content) findStarvedMember(r *rack) *member {
	isStarved := func(m *member) bool { return slices.Contains(m.starvedContents, c.id) }
	if !slices.ContainsFunc(r.members, isStarved) {
		return nil
	}
	var starved []holder
	held := c.scratch.ClearAll()
	for _, m := range r.members {
		if h := (holder{m, m.findHolding(c)}); h.Holding != nil && m.isHealthy() {
			held.InPlaceUnion(h.Pieces)
			if h.IsIncomplete() && isStarved(m) {
				starved = append(starved, h)
			}
		}
	}
	if !held.All() {
		return nil
	}
	slices.SortStableFunc(starved, func(a, b holder) int {
		return compareTrueFirst(a.imports.failureCount == 0, b.imports.failureCount == 0)
	})
	for _, h := range starved {
		if h.lacksAnyOf(held) {
			return h.member
		}
	}
	return nil
}

// lacksAnyOf reports whether pieces has one that h lacks and knows the hash of.
func (h holder) lacksAnyOf(pieces *bitset.BitSet) bool {
	var candidates pieceset.Candidates
	return candidates.CollectPieces(pieces, 0, h.KnownCount, 0, h.Pieces)
}

// listAvailableContents returns the starved contents of m of which a working supplier has a piece that m lacks.
func (s *Scheduler) listAvailableContents(m *member) (ids []uint64) {
	for _, id := range m.starvedContents {
		if c := s.contentsByID[id]; c != nil && s.hasWorkingSupplier(c, holder{m, m.findHolding(c)}) {
			ids = append(ids, id)
		}
	}
	return ids
}

// isSeedExhausted reports whether this site has a seed, but no piece that site needs. An origin may be incomplete.
func (c *content) isSeedExhausted(site *remoteSite) bool {
	remote := c.findSite(site)
	return c.advertised.HasSeed && remote != nil && !remote.Pieces.All() && !slices.ContainsFunc(c.racks, func(state *rackContent) bool {
		return slices.ContainsFunc(state.sources, func(source holder) bool { return !remote.Pieces.IsSuperSet(source.Pieces) })
	})
}

func (s *Scheduler) hasWorkingSupplier(c *content, h holder) bool {
	own := c.findRack(h.rack)
	if own == nil || h.Holding == nil {
		return false
	}
	// Another content may take every retry of a failed path.
	isWorking := func(from supplier) bool {
		var succeededAt, failedAt time.Time
		for _, other := range s.contents {
			if state := other.findRack(h.rack); state != nil {
				used := state.getPath(from)
				if used.succeededAt.After(succeededAt) {
					succeededAt = used.succeededAt
				}
				if used.failureCount > 1 && state.IsDownloading && used.failedAt.After(failedAt) {
					failedAt = used.failedAt
				}
			}
		}
		return !failedAt.After(succeededAt)
	}
	return slices.ContainsFunc(c.sites, func(remote *siteContent) bool {
		// The site does not need a piece that another of its racks is importing.
		hasUsefulSeed := remote.HasSeed && (!remote.IsSeedExhausted || h.lacksAnyOf(c.advertised.Pieces))
		return isWorking(supplier{site: remote.site}) && (hasUsefulSeed || h.lacksAnyOf(remote.Pieces))
	}) || slices.ContainsFunc(c.racks, func(state *rackContent) bool {
		return state != own && isWorking(supplier{rack: state.rack}) &&
			slices.ContainsFunc(state.sources, func(source holder) bool { return h.lacksAnyOf(source.Pieces) })
	})
}
