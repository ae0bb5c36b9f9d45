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

// assignStripes makes state a source, and lets it supply stripes.
func (state *groupContent) assignStripes(stripes uint8) {
	if !state.isNearest {
		state.isNearest, state.otherStripes = true, allStripes
	}
	state.otherStripes &^= stripes
}

// chooseParents selects the parent of each stripe among siblings, which are in name order.
// The next group is a source too, so a piece reaches every group from any holder.
func (s *Scheduler) chooseParents(c *content, siblings []*groupContent) {
	findOwnIndex := func() int {
		index, _ := slices.BinarySearchFunc(siblings, s.groupName, func(state *groupContent, name string) int { return cmp.Compare(state.site.name, name) })
		return index
	}
	siblings[findOwnIndex()%len(siblings)].assignStripes(0)
	if c.entryGroup == nil {
		// It is the last to download, if another group is complete.
		if complete := slices.DeleteFunc(siblings, func(state *groupContent) bool { return state.IsDownloading }); len(complete) > 0 {
			s.chooseExporters(c, complete)
		}
		return
	}
	// The groups without a delta base are slower, and form their own trees.
	siblings = slices.DeleteFunc(siblings, func(state *groupContent) bool {
		return state == c.entryGroup || (state.IsDownloading && hasBase(state.Holding) != hasBase(&c.advertised))
	})
	ownIndex := findOwnIndex()
	groups := slices.Insert(siblings, ownIndex, nil)
	for stripe := range stripeCount {
		parent := c.entryGroup
		if index := findStripeParent(stripe, ownIndex, len(groups)); index >= 0 {
			parent = groups[index]
		}
		parent.assignStripes(1 << stripe)
	}
}

// chooseExporters divides the stripes among a few of groups, which are in name order, so that none exports much more than one copy.
func (s *Scheduler) chooseExporters(c *content, groups []*groupContent) {
	// A long link starts faster with few connections, so one group is added after each step of the download.
	const maxExporterCount, stepCount = 4, 12
	exporterCount := min(1+int(stepCount*c.covered.Count()/c.pieceCount), maxExporterCount)
	// No other group can relieve the one with the seed, unless that is at the spine, whose links to the pods are full.
	if index := slices.IndexFunc(groups, func(state *groupContent) bool { return state.HasSeed }); index >= 0 && groups[index].site.isAtSpine() {
		groups[index].assignStripes(allStripes)
	} else if index >= 0 && len(groups) > 2 {
		groups = slices.Delete(groups, index, index+1)
	}
	firstIndex := int(ComputeRank(s.groupName) >> 33)
	for stripe := range stripeCount {
		groups[(firstIndex+stripe%exporterCount)%len(groups)].assignStripes(1 << stripe)
	}
}

// isReservedSeed reports whether source has the seed, and needs all its rate for the other racks of this group.
// The trees start at those racks, and would not return a piece that the seed had sent to sibling.
func (p *pass) isReservedSeed(source *rackContent, sibling *groupContent) bool {
	const minSpareRateGain, minRelayCount, maxFreeShare = 1.5, 3, 0.25
	if !source.hasUnreplicatedPieces || !sibling.isSibling || source.rack.computeExportLoad() < p.Tuning.IdleQuotaShare {
		return false
	}
	relayCount, highestRate, freeShare, importedBytes := 0, 0.0, 0.0, 0.0
	for _, state := range p.content.racks {
		if state.IsDownloading {
			relayCount, highestRate = relayCount+1, max(highestRate, state.rack.ingress.capacity)
			importedBytes = max(importedBytes, float64(state.importCount)*state.expectedSize)
			freeShare += float64(state.rack.ingress.countFreeSlots(p.now)) / state.rack.ingress.computeSize()
		}
	}
	// A few slow racks cannot show the rate of the seed. Once their own is known, one transfer to each group does.
	if relayCount > 0 && relayCount < minRelayCount && importedBytes <= 2*capacityTimeConstant.Seconds()*highestRate {
		return true
	}
	isTrial := relayCount < minRelayCount && source.countTransfersTo(&sibling.receiver) == 0
	// Racks with room in their windows are slow because they wait for the seed.
	return relayCount > 0 && !isTrial && (source.rack.egress.capacity <= minSpareRateGain*highestRate || freeShare > maxFreeShare*float64(relayCount))
}

// hasSpareEgress reports whether state's rack has exported so little that it may offer any stripe.
func (state *rackContent) hasSpareEgress() bool {
	const maxExportShare, maxLoad = 0.8, 0.4
	return !state.hasUnreplicatedPieces && float64(state.exportCount+state.rack.egress.transferCount) < maxExportShare*float64(state.importCount) &&
		state.rack.computeExportLoad() < maxLoad
}

// firstStripeMask selects the pieces of stripe 0 in a word.
const firstStripeMask = 0x0101010101010101

// countMissingByStripe returns how many pieces of each stripe are not in pieces.
func countMissingByStripe(pieces *bitset.BitSet) (counts [stripeCount]int) {
	for stripe := range counts {
		counts[stripe] = (int(pieces.Len()) + stripeCount - 1 - stripe) / stripeCount
	}
	for _, word := range pieces.Words() {
		for stripe := range counts {
			counts[stripe] -= bits.OnesCount64(word & (firstStripeMask << stripe))
		}
	}
	return counts
}

// checkStripes finds the stripes of c that lag the others, so their trees have a slow or failed group.
func (s *Scheduler) checkStripes(c *content) {
	if c.lateStripes, c.missingStripes = 0, 0; !slices.ContainsFunc(c.sites, func(state *groupContent) bool { return state.otherStripes != 0 }) {
		return
	}
	maxLag := 0
	for _, state := range c.racks {
		maxLag = max(maxLag, int(s.Tuning.WindowReserve+s.Tuning.MaxStripeLag.Seconds()*state.rack.ingress.peakRate/state.expectedSize/stripeCount))
	}
	counts := countMissingByStripe(c.advertised.Pieces)
	c.missingByStripe, c.maxStripeLag = counts, maxLag
	// The limits shrink with the remaining pieces, so the last ones, and a small content, come from any source.
	leastCount := slices.Min(counts[:])
	lateLag, missingLag := min(maxLag, leastCount), min(2*maxLag, 4*leastCount)
	for stripe, count := range counts {
		if c.isStalled || count > leastCount+lateLag {
			c.lateStripes |= 1 << stripe
		}
		// No other group can relieve the entry group, so it is the last resort.
		if c.isStalled || count > leastCount+missingLag {
			c.missingStripes |= 1 << stripe
		}
	}
	for _, state := range c.sites {
		if c.missingStripes == 0 || c.isStalled || !state.isNearest || state == c.entryGroup {
			continue
		}
		for stripe, count := range countMissingByStripe(state.Pieces) {
			if count < counts[stripe]-lateLag/2 {
				c.missingStripes &^= state.otherStripes & (1 << stripe)
			}
		}
	}
}

// compareStripes orders the offers of two groups behind one site link, so that no stripe becomes late.
func (c *content) compareStripes(a *groupContent, pieceOfA uint, b *groupContent, pieceOfB uint) int {
	if a == b || a.site.link != b.site.link {
		return 0
	}
	return (c.missingByStripe[pieceOfB%stripeCount] - c.missingByStripe[pieceOfA%stripeCount]) / (1 + c.maxStripeLag/2)
}

// getDeferredStripes returns the stripes that source should leave to other groups.
func (c *content) getDeferredStripes(source *groupContent) uint8 {
	if source == c.entryGroup {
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
