package scheduler

import (
	"cmp"
	"math"

	"github.com/bits-and-blooms/bitset"
)

// uniteRequests makes the rack request the pieces that any of its downloading members needs, at the highest of their priorities.
func (state *rackContent) uniteRequests(holders []holder) {
	var skipped *bitset.BitSet
	requestsAll, priority := false, uint32(0)
	for _, h := range holders {
		if !h.isResponsive || !h.IsIncomplete() {
			continue
		}
		priority = max(priority, h.Priority)
		switch requestsAll = requestsAll || h.Skipped == nil; {
		case requestsAll:
			skipped = nil
		case skipped == nil:
			skipped = h.GetUnneeded().Clone()
		default:
			skipped.InPlaceIntersection(h.GetUnneeded())
		}
	}
	state.Skipped, state.Priority = skipped, priority
}

// countCoveringImporters returns how many importers request every piece that h does.
func (state *rackContent) countCoveringImporters(h holder) (importerCount int) {
	for _, importer := range state.importers {
		if importer.Covers(&h.Request) {
			importerCount++
		}
	}
	return importerCount
}

// computeRequestHorizon returns how many of its missing pieces the rack requests from other sites at a time. Those offer the
// lowest pieces first, so the offers for one subset would otherwise take the site's whole limit while its other racks wait.
func (state *rackContent) computeRequestHorizon() int {
	if state.Skipped == nil {
		return math.MaxInt
	}
	return int(state.rack.ingress.computeSize())
}

// updatePriority gives c the highest priority of the racks and sites that download it. The site advertises that of its racks.
func (c *content) updatePriority() {
	c.priority = 0
	for _, state := range c.racks {
		if state.IsDownloading {
			c.priority = max(c.priority, state.Priority)
		}
	}
	c.advertised.Priority = c.priority
	for _, state := range c.sites {
		c.priority = max(c.priority, state.Priority)
	}
}

// compareUrgency puts the higher priority first, and then the smaller content.
func compareUrgency(a, b *content) int {
	return cmp.Or(cmp.Compare(b.priority, a.priority), cmp.Compare(a.missingBytes, b.missingBytes))
}

// isFarMoreUrgent reports whether b must yield to a.
func (s *Scheduler) isFarMoreUrgent(a, b *content) bool {
	if a.priority != b.priority {
		return a.missingBytes > 0 && a.priority > b.priority
	}
	return a.missingBytes > 0 && a.missingBytes*s.Tuning.UrgentRatio < b.missingBytes
}
