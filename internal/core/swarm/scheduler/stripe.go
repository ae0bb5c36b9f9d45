package scheduler

import (
	"cmp"
	"math/bits"
	"slices"

	"github.com/bits-and-blooms/bitset"
)

// stripeCount is the number of trees among the groups of a site, and their fan-out. Piece i is in stripe i mod stripeCount.
const stripeCount = 8

// allStripes has one bit for each stripe.
const allStripes = 1<<stripeCount - 1

// findStripeParent returns the index of the group that supplies stripe to the group at index, or -1 for the entry group.
// groupCount excludes the entry group. Each group owns stripeCount consecutive slots, and each slot
// supplies one stripe to one group. So no group exports more than one copy, and the depth is logarithmic.
func findStripeParent(stripe, index, groupCount int) int {
	firstSlot := stripe * groupCount
	position := (index - firstSlot/stripeCount + groupCount) % groupCount
	if position == 0 {
		return -1
	}
	return (firstSlot + position - 1) / stripeCount
}

// chooseSiblings selects the parent of each stripe among relays, the other groups of this site in name order.
// The next group is a source too, so a piece reaches every group from any holder.
func (s *Scheduler) chooseSiblings(c *content, relays []*siteContent) {
	ownIndex, _ := slices.BinarySearchFunc(relays, s.groupName, func(state *siteContent, name string) int { return cmp.Compare(state.site.name, name) })
	for _, state := range relays {
		state.otherStripes, state.isEntry = allStripes, false
	}
	relays[ownIndex%len(relays)].isNearest = true
	groups := slices.Insert(relays, ownIndex, nil)
	entryIndex := max(slices.IndexFunc(groups, func(state *siteContent) bool {
		return (state == nil && c.advertised.HasSeed) || (state != nil && state.HasSeed)
	}), 0)
	entry := groups[entryIndex]
	if entry == nil {
		return
	}
	entry.isEntry = true
	groups = slices.Delete(groups, entryIndex, entryIndex+1)
	ownIndex = slices.Index(groups, nil)
	for stripe := range stripeCount {
		parent := entry
		if index := findStripeParent(stripe, ownIndex, len(groups)); index >= 0 {
			parent = groups[index]
		}
		parent.isNearest = true
		parent.otherStripes &^= 1 << stripe
	}
}

// isReservedSeed reports whether source has the seed, and other racks of this group keep it busy.
// The trees start at those racks, and would not return a piece that the seed had sent to sibling.
func (p *pass) isReservedSeed(source *rackContent, sibling *siteContent) bool {
	return source.hasUnreplicatedPieces && p.isSibling(sibling.site) && p.advertised.IsDownloading &&
		source.rack.computeExportLoad() >= p.Tuning.IdleQuotaShare && !p.needsTrial(source, &sibling.receiver)
}

// firstStripeMask selects the pieces of stripe 0 in a word.
const firstStripeMask = 0x0101010101010101

func countStripePieces(pieces *bitset.BitSet) (counts [stripeCount]int) {
	for _, word := range pieces.Words() {
		for stripe := range counts {
			counts[stripe] += bits.OnesCount64(word & (firstStripeMask << stripe))
		}
	}
	return counts
}

// checkStripes finds the stripes of c that lag the others, so their trees have a slow or failed group.
func (s *Scheduler) checkStripes(c *content) {
	if c.lateStripes, c.missingStripes = 0, 0; s.groupName == s.Self.Site {
		return
	}
	maxLag := 0
	for _, state := range c.racks {
		maxLag = max(maxLag, int(s.Tuning.WindowReserve+s.Tuning.MaxStripeLag.Seconds()*state.rack.ingress.peakRate/state.expectedSize/stripeCount))
	}
	counts := countStripePieces(c.advertised.Pieces)
	for stripe, count := range counts {
		if c.isStalled || count+maxLag < slices.Max(counts[:]) {
			c.lateStripes |= 1 << stripe
		}
		// No other group can relieve the entry group, so it is the last resort.
		if c.isStalled || count+2*maxLag < slices.Max(counts[:]) {
			c.missingStripes |= 1 << stripe
		}
	}
	for _, state := range c.sites {
		if c.missingStripes == 0 || c.isStalled || !state.isNearest || state.isEntry {
			continue
		}
		for stripe, count := range countStripePieces(state.Pieces) {
			if count > counts[stripe]+maxLag/2 {
				c.missingStripes &^= state.otherStripes & (1 << stripe)
			}
		}
	}
}

// getDeferredStripes returns the stripes that source should leave to other groups.
func (c *content) getDeferredStripes(source *siteContent) uint8 {
	if source.isEntry {
		return source.otherStripes &^ c.missingStripes
	}
	return source.otherStripes &^ c.lateStripes
}

// getStripePieces returns the pieces of stripes. The set is valid only for exclusion, since its last word may have further bits.
func (c *content) getStripePieces(stripes uint8) *bitset.BitSet {
	if c.stripeSets[stripes] == nil {
		c.stripeSets[stripes] = bitset.From(slices.Repeat([]uint64{uint64(stripes) * firstStripeMask}, len(c.scratch.Words())))
	}
	return c.stripeSets[stripes]
}
