package scheduler

import (
	"slices"
	"time"

	"rackswarm/internal/swarm/pieceset"
)

const (
	// minScarceCount is how many unsent pieces make a rack scarce.
	minScarceCount = 4
	// maxSkipCount bounds the pieces that one rack skips in one pass because
	// their holders' uplinks are full.
	maxSkipCount = 256
)

// scheduleContent runs one pass over c. The order of the steps is their
// priority for uplink egress and ingress.
func (s *Scheduler) scheduleContent(c *content) {
	c.needsOffers = false
	for _, v := range c.views {
		if v.isStale {
			s.refreshView(c, v)
		}
		if !v.isReady {
			s.checkReadiness(c, v)
		}
		c.needsOffers = c.needsOffers || v.needsPieces()
		s.isActive = s.isActive || !v.isReady || v.needsPieces() || len(v.recentImports) > 0
	}
	s.classifyPieces(c)
	s.declineOffers(c)
	if s.Limits.IsPaused {
		return
	}
	s.leaseEntries(c, s.leaseWithinSite(c))
	s.makeOffers(c)
}

// classifyPieces finds the scarce racks and recomputes the site's piece sets.
//
// A scarce rack holds the only copy behind its uplink. It sends each piece once
// and to whichever rack or site has room, and does not count as its site's
// copy: a piece that it sent to another site comes back from there.
func (s *Scheduler) classifyPieces(c *content) {
	c.available.ClearAll()
	c.claimed.ClearAll()
	c.unsent.ClearAll()
	for _, v := range c.views {
		v.isScarce = false
		if !v.rack.IsCore() && (v.hasOrigin || v.present.All()) {
			unsent := pieceset.Subtract(c.scratch, v.present)
			s.subtractHeldElsewhere(c, v, unsent)
			for _, n := range s.neighbors {
				if remote := n.findContent(c); remote != nil {
					unsent.InPlaceDifference(remote.offered)
				}
			}
			if v.isScarce = unsent.Count() >= minScarceCount; v.isScarce {
				c.unsent.InPlaceUnion(unsent)
			}
		}
		if !v.isScarce {
			c.available.InPlaceUnion(v.present)
		}
		c.claimed.InPlaceUnion(v.leased)
	}
	c.claimed.InPlaceUnion(c.available)
}

// A receiver is a rack that takes part in one pass.
type receiver struct {
	*view

	nextPiece uint
	skipCount int
}

// serveInTurn calls serve for the item with the lowest cost, repeatedly, until
// serve has returned false for every item.
func serveInTurn[Item any](items []Item, computeCost func(Item) float64, serve func(Item) bool) {
	items = slices.Clone(items)
	for len(items) > 0 {
		cheapest, lowestCost := 0, computeCost(items[0])
		for index := 1; index < len(items); index++ {
			if cost := computeCost(items[index]); cost < lowestCost {
				cheapest, lowestCost = index, cost
			}
		}
		if !serve(items[cheapest]) {
			items = slices.Delete(items, cheapest, cheapest+1)
		}
	}
}

// leaseWithinSite leases to each rack the oldest pieces that other racks of the
// site hold, and returns the racks that have room left.
func (s *Scheduler) leaseWithinSite(c *content) []*receiver {
	var receivers, unfilled []*receiver
	for _, v := range c.views {
		if v.needsPieces() && v.rack.ingress.hasRoom(s.now) {
			pieceset.Subtract(v.candidates, c.available, v.present, v.leased)
			receivers = append(receivers, &receiver{view: v})
		}
	}
	computeCost := func(r *receiver) float64 { return r.rack.ingress.estimateWait(s.now) }
	serveInTurn(receivers, computeCost, func(r *receiver) bool {
		if !r.rack.ingress.hasRoom(s.now) {
			return false
		}
		if s.leaseNextPiece(c, r) {
			return true
		}
		// A rack that is far behind would be slow to pass a new piece on.
		if r.skipCount <= 2*r.rack.ingress.computeSize(s.now) {
			unfilled = append(unfilled, r)
		}
		return false
	})
	return unfilled
}

func (s *Scheduler) leaseNextPiece(c *content, r *receiver) bool {
	for r.skipCount < maxSkipCount {
		piece, isFound := r.candidates.NextSet(r.nextPiece)
		if !isFound {
			break
		}
		r.nextPiece = piece + 1
		if source := s.chooseSource(c, piece); source != nil && s.leasePiece(c, r.view, piece, source) {
			return true
		}
		r.skipCount++
		s.gateSoleHolder(c, piece)
	}
	return false
}

// gateSoleHolder stops a rack from bringing more pieces into the site while
// another rack waits for its uplink. Without the gate, the rack that is ahead
// wins every import, and its egress limits the site.
func (s *Scheduler) gateSoleHolder(c *content, piece uint) {
	var holder *view
	for _, v := range c.views {
		if !v.isScarce && v.present.Test(piece) {
			if holder != nil {
				return
			}
			holder = v
		}
	}
	if holder != nil {
		holder.gatedUntil = s.now.Add(gatePeriod)
	}
}

const gatePeriod = 100 * time.Millisecond

// leaseEntries brings pieces that the site lacks into the racks with room:
// from other sites' offers, then from a scarce rack.
func (s *Scheduler) leaseEntries(c *content, receivers []*receiver) {
	// The rack that takes a piece passes it on, so its egress counts as well.
	computeCost := func(r *receiver) float64 {
		return r.rack.ingress.estimateWait(s.now) + r.rack.egress.estimateWait(s.now)
	}
	serveInTurn(receivers, computeCost, func(r *receiver) bool {
		if !r.rack.ingress.hasRoom(s.now) || s.now.Before(r.gatedUntil) {
			return false
		}
		if s.acceptOffer(c, r.view) {
			return true
		}
		piece, isFound := c.unsent.NextSet(0)
		if !isFound || r.present.Test(piece) {
			return false
		}
		source := s.chooseSource(c, piece)
		return source != nil && s.leasePiece(c, r.view, piece, source)
	})
}

func (s *Scheduler) leasePiece(c *content, v *view, piece uint, source *member) bool {
	importer := s.chooseImporter(c, v, piece, source.Name)
	if importer != nil {
		s.issueLease(&lease{content: c, view: v, piece: piece, importer: importer, source: source, sourceName: source.Name})
	}
	return importer != nil
}

// chooseSource returns a holder of piece whose uplink has room, or nil. It
// prefers the core, which has no uplink, and then the shortest queue.
func (s *Scheduler) chooseSource(c *content, piece uint) *member {
	var best *member
	var bestWait float64
	isUnsent := c.unsent.Test(piece)
	for _, v := range c.views {
		if !v.present.Test(piece) || v.isScarce != isUnsent {
			continue
		}
		wait := 0.0
		if !v.rack.IsCore() {
			if !v.rack.egress.hasRoom(s.now) {
				continue
			}
			wait = v.rack.egress.estimateWait(s.now)
		}
		if best == nil || wait < bestWait {
			if m := s.chooseSourceMember(c, v, piece); m != nil {
				best, bestWait = m, wait
			}
		}
	}
	return best
}

// chooseSourceMember returns the least busy of the preferred holders of piece
// in v's rack, or a penalized holder if there is no other.
func (s *Scheduler) chooseSourceMember(c *content, v *view, piece uint) *member {
	var best, fallback *member
	healthyCount := 0
	for _, m := range v.rack.members {
		if best != nil && healthyCount >= importerCount {
			break
		}
		isHealthy := m.isHealthy(s.now)
		if isHealthy {
			healthyCount++
		}
		switch {
		case !m.isResponsive || s.now.Before(m.refusedUntil) || !m.hasPiece(c, piece):
		case !isHealthy:
			if fallback == nil {
				fallback = m
			}
		case best == nil || m.uploadCount < best.uploadCount:
			best = m
		}
	}
	if best == nil {
		return fallback
	}
	return best
}

// chooseImporter keeps each source paired with one importer, so that its
// pieces share one warm connection, unless that importer has far more leases
// than another.
func (s *Scheduler) chooseImporter(c *content, v *view, piece uint, sourceName string) *member {
	var best *member
	bestCost := 0
	paired := int(ComputeRank(sourceName) >> 32 % uint64(len(v.importers)))
	for index, m := range v.importers {
		cost := m.importCount
		if index == paired {
			cost -= v.rack.ingress.computeSize(s.now) / 4
		}
		if !m.hasPiece(c, piece) && (best == nil || cost < bestCost) {
			best, bestCost = m, cost
		}
	}
	return best
}
