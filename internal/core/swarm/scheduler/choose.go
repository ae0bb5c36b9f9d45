package scheduler

import (
	"cmp"
	"slices"
)

const (
	// pairingBias is how much slower than the best importer the paired one may be.
	pairingBias = 4
	// ownLeaseWeight keeps a rack's leases from piling up on one slow connection.
	ownLeaseWeight = 2
)

// listSourceRacks returns the racks whose uplinks have room, least loaded first.
// The leases that destination, if not nil, already has from a rack count as load too.
func (s *Scheduler) listSourceRacks(c *content, destination *view) []*view {
	var sources []*view
	for _, v := range c.views {
		if s.hasEgressRoom(v.rack) {
			v.sourceCost = v.rack.computeLoad()
			if destination != nil && !v.rack.IsCore() {
				v.sourceCost += ownLeaseWeight * float64(destination.rack.importCounts[v.rack]) / (destination.rack.capacity + 1)
			}
			sources = append(sources, v)
		}
	}
	slices.SortStableFunc(sources, func(a, b *view) int { return cmp.Compare(a.sourceCost, b.sourceCost) })
	return sources
}

// chooseSource returns a holder of piece in the first of sources that may send it, or nil.
func (s *Scheduler) chooseSource(c *content, piece uint, sources []*view) *member {
	for _, v := range sources {
		if v.present.Test(piece) && (v.isScarce == c.unsent.Test(piece) || v.rack.IsCore()) {
			if m := s.chooseSourceMember(c, v, piece); m != nil {
				return m
			}
		}
	}
	return nil
}

// chooseSourceMember returns the least busy of the preferred holders of piece
// in v's rack, or a penalized or lagging holder if there is no other.
func (s *Scheduler) chooseSourceMember(c *content, v *view, piece uint) *member {
	var best, fallback *member
	healthyCount := 0
	for _, m := range v.rack.members {
		if best != nil && healthyCount >= importerCount {
			break
		}
		h := m.holdings[c.id]
		isHealthy := m.isHealthy(s.now) && h != nil && !h.isLagging
		if isHealthy {
			healthyCount++
		}
		switch {
		case !m.isResponsive || s.now.Before(m.refusedUntil) || !m.hasPiece(c, piece):
		case !isHealthy:
			if fallback == nil {
				fallback = m
			}
		case best == nil || m.uploads.estimateWait(s.now) < best.uploads.estimateWait(s.now):
			best = m
		}
	}
	if best == nil {
		return fallback
	}
	return best
}

// chooseImporter keeps each source paired with one importer, so that its
// pieces share one warm connection, unless that importer would take
// pairingBias times as long as another.
func (s *Scheduler) chooseImporter(c *content, v *view, piece uint, sourceName string) *member {
	var best *member
	bestCost := 0.0
	paired := int(ComputeRank(sourceName) >> 32 % uint64(len(v.importers)))
	for index, m := range v.importers {
		cost := m.imports.estimateWait(s.now)
		if index == paired {
			cost /= pairingBias
		}
		if piece < v.knownCount && !m.hasPiece(c, piece) && (best == nil || cost < bestCost) {
			best, bestCost = m, cost
		}
	}
	return best
}
