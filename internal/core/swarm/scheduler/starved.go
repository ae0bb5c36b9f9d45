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

// lacksAnyOf reports whether pieces has one that h lacks and knows the hash of.
func (h holder) lacksAnyOf(pieces *bitset.BitSet) bool {
	var candidates pieceset.Candidates
	return candidates.CollectPieces(pieces, 0, h.KnownCount, 0, h.GetUnneeded())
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
func (c *content) isSeedExhausted(site *remoteGroup) bool {
	remote := c.findGroup(site)
	return c.advertised.HasSeed && remote != nil && !remote.Pieces.All() && !slices.ContainsFunc(c.racks, func(state *rackContent) bool {
		return slices.ContainsFunc(state.sources, func(source holder) bool { return !remote.Pieces.IsSuperSet(source.Pieces) })
	})
}

func (s *Scheduler) hasWorkingSupplier(c *content, h holder) bool {
	own := c.findRack(h.rack)
	if own == nil || h.Holding == nil {
		return false
	}
	return slices.ContainsFunc(c.sites, func(remote *groupContent) bool {
		// The site does not need a piece that another of its racks is importing.
		hasUsefulSeed := remote.HasSeed && (!remote.IsSeedExhausted || h.lacksAnyOf(c.advertised.Pieces))
		return s.isSupplierWorking(h.rack, supplier{site: remote.site}) && (hasUsefulSeed || h.lacksAnyOf(remote.Pieces))
	}) || slices.ContainsFunc(c.racks, func(state *rackContent) bool {
		return state != own && s.isSupplierWorking(h.rack, supplier{rack: state.rack}) &&
			slices.ContainsFunc(state.sources, func(source holder) bool { return h.lacksAnyOf(source.Pieces) })
	})
}

// A supplyPath is the path from one supplier to one rack.
type supplyPath struct {
	from supplier
	to   *rack
}

// isSupplierWorking reports whether a transfer on the path has succeeded since its latest repeated failure.
// It visits every content, since one may take every retry of a failed path, and so caches its result.
func (s *Scheduler) isSupplierWorking(to *rack, from supplier) bool {
	isWorking, isCached := s.workingPaths[supplyPath{from, to}]
	if isCached {
		return isWorking
	}
	var succeededAt, failedAt time.Time
	for _, c := range s.contents {
		if state := c.findRack(to); state != nil {
			used := state.getPath(from)
			if used.succeededAt.After(succeededAt) {
				succeededAt = used.succeededAt
			}
			if used.failureCount > 1 && state.IsDownloading && used.failedAt.After(failedAt) {
				failedAt = used.failedAt
			}
		}
	}
	isWorking = !failedAt.After(succeededAt)
	s.workingPaths[supplyPath{from, to}] = isWorking
	return isWorking
}
