package scheduler

import "rackswarm/internal/core/swarm/pieceset"

// minScarceCount is how many unsent pieces make a rack scarce.
const minScarceCount = 4

// classifyPieces finds the scarce racks and recomputes the site's piece sets.
//
// A scarce rack holds the only copy behind its uplink. It sends each piece once
// and to whichever rack or site has room, and does not count as its site's
// copy: a piece that it sent to another site comes back from there. An
// oversubscribed core is treated likewise.
func (s *Scheduler) classifyPieces(c *content) {
	c.unsent.ClearAll()
	for _, v := range c.views {
		v.isScarce = (!v.rack.IsCore() || s.isCoreOversubscribed()) && (v.hasOrigin || v.present.All()) && s.collectUnsentPieces(c, v)
	}
	available, claimed, unique, relaying := c.available.Words(), c.claimed.Words(), c.unique.Words(), c.relaying.Words()
	for index := range available {
		var present, presentTwice, seen, seenTwice uint64
		for _, v := range c.views {
			held := v.present.Words()[index]
			if v.isScarce {
				held = 0
			}
			presentTwice |= present & held
			present |= held
			held |= v.leased.Words()[index]
			seenTwice |= seen & held
			seen |= held
		}
		available[index], claimed[index] = present, seen
		unique[index], relaying[index] = seen&^seenTwice, seenTwice&^presentTwice
	}
}

// collectUnsentPieces adds to c.unsent what only v's rack has, if that makes it scarce.
func (s *Scheduler) collectUnsentPieces(c *content, v *view) (isScarce bool) {
	unsent := pieceset.Subtract(c.scratch, v.present)
	s.subtractHeldElsewhere(c, v, unsent)
	for _, n := range s.remoteSites {
		if remote := n.findContent(c); remote != nil {
			unsent.InPlaceDifference(remote.offered)
		}
	}
	if isScarce = unsent.Count() >= minScarceCount; isScarce {
		c.unsent.InPlaceUnion(unsent)
	}
	return isScarce
}
