package scheduler

import (
	"slices"
	"time"

	"github.com/bits-and-blooms/bitset"

	"rackswarm/internal/core/swarm/pieceset"
)

const (
	// maxSkipCount bounds the search among pieces whose holders refuse uploads.
	maxSkipCount = 16

	// The thresholds of canTakeEntry, for rack.uploadSlowness and view.entryLatency.
	maxUploadSlowness = 1.75
	slowEntryLatency  = 2 * targetLatency
	probeInterval     = 5 * time.Second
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
		s.isActive = s.isActive || !v.isReady || v.needsPieces() || s.now.Sub(v.importedAt) < busyPeriod
	}
	s.classifyPieces(c)
	s.declineOffers(c)
	if s.Limits.IsPaused || s.isAwaitingRival() {
		return
	}
	s.leaseImports(c)
	s.makeOffers(c)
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

// A receiver is a rack that takes part in one pass.
type receiver struct {
	*view

	backlog    int            // pieces that it has or is importing, and no other rack of the site
	nextPieces map[*view]uint // by source rack: where the search resumes
}

// leaseImports fills the ingress window of each rack.
//
// A piece that the site lacks is an entry. The rack that imports it must pass it
// on, so each rack first takes its share of the entries, then what the other
// racks have, and further entries only if it still has room.
func (s *Scheduler) leaseImports(c *content) {
	var receivers []*receiver
	var rackCount float64
	for _, v := range c.views {
		if !v.needsPieces() {
			continue
		}
		rackCount++
		if v.rack.ingress.hasRoom(s.now) {
			backlog := c.unique.IntersectionCardinality(v.present) + c.unique.IntersectionCardinality(v.leased)
			receivers = append(receivers, &receiver{view: v, backlog: int(backlog), nextPieces: map[*view]uint{}})
		}
	}
	computeBacklogShare := func(r *receiver) float64 { return float64(r.backlog) / float64(r.rack.ingress.computeSize(s.now)) }
	leaseEntry := func(r *receiver) bool {
		isLeased := r.rack.ingress.hasRoom(s.now) && s.canTakeEntry(c, r) && (s.acceptOffer(c, r.view) || s.leaseUnsentPiece(c, r.view))
		if isLeased {
			r.backlog++
			r.entryAt = s.now
		}
		return isLeased
	}
	serveInTurn(receivers, computeBacklogShare, func(r *receiver) bool {
		return computeBacklogShare(r) < 1/rackCount && leaseEntry(r)
	})
	serveInTurn(receivers, func(r *receiver) float64 { return r.rack.ingress.estimateWait(s.now) }, func(r *receiver) bool {
		return r.rack.ingress.hasRoom(s.now) && s.leaseWithinSite(c, r)
	})
	serveInTurn(receivers, computeBacklogShare, leaseEntry)
}

// canTakeEntry is false for a rack that would keep the others waiting: one that
// is slow to pass on the entries that it has, or, except for an occasional probe,
// one whose ingress is slow. A rack that is behind only because its mates are
// slow to send completes entries quickly, and must take them.
func (s *Scheduler) canTakeEntry(c *content, r *receiver) bool {
	if r.rack.uploadSlowness > maxUploadSlowness && r.backlog > r.rack.egress.computeSize(s.now) {
		return false
	}
	return r.entryLatency < slowEntryLatency || s.now.Sub(r.entryAt) > probeInterval || !c.isSlow(r.view)
}

// leaseWithinSite leases to r the oldest useful piece of the least loaded rack.
func (s *Scheduler) leaseWithinSite(c *content, r *receiver) bool {
	for _, holder := range s.listSourceRacks(c, r.view) {
		if holder == r.view || holder.isScarce {
			continue
		}
		// A busy rack sends a piece once. The receiver of that copy sends the next.
		excluded := []*bitset.BitSet{r.present, r.leased}
		if !holder.rack.hasSpareEgress() {
			excluded = append(excluded, c.relaying)
		}
		for range maxSkipCount {
			piece, isFound := pieceset.FindNext(holder.present, r.nextPieces[holder], excluded...)
			if !isFound {
				r.nextPieces[holder] = c.pieceCount
				break
			}
			r.nextPieces[holder] = piece + 1
			if source := s.chooseSourceMember(c, holder, piece); source != nil && s.leasePiece(c, r.view, piece, source) {
				if c.unique.Test(piece) {
					c.relaying.Set(piece)
				}
				return true
			}
		}
	}
	return false
}

// leaseUnsentPiece leases to v the next piece of a scarce rack.
func (s *Scheduler) leaseUnsentPiece(c *content, v *view) bool {
	piece, isFound := pieceset.FindNext(c.unsent, 0, v.present)
	if !isFound {
		return false
	}
	source := s.chooseSource(c, piece, s.listSourceRacks(c, nil))
	return source != nil && s.leasePiece(c, v, piece, source)
}

func (s *Scheduler) leasePiece(c *content, v *view, piece uint, source *member) bool {
	importer := s.chooseImporter(c, v, piece, source.Name)
	if importer != nil {
		s.issueLease(&lease{content: c, view: v, piece: piece, importer: importer, source: source, sourceName: source.Name})
	}
	return importer != nil
}
