package scheduler

import (
	"cmp"
	"slices"
	"time"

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
		state.otherStripes = allStripes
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

// A stripeClock finds the pieces that the trees should have delivered by now.
type stripeClock struct {
	// overdue and recent are what the group covered at two times, one period apart.
	overdue, recent *bitset.BitSet
	advancedAt      time.Time
}

func (k *stripeClock) advanceSamples(now time.Time, period time.Duration, covered *bitset.BitSet) {
	if now.Sub(k.advancedAt) >= period {
		k.overdue, k.recent, k.advancedAt = k.recent, k.overdue, now
		covered.Copy(k.recent)
	}
}

// getDeferredPieces returns the pieces that r should still get from other groups.
func (p *pass) getDeferredPieces(r *receiver) *bitset.BitSet {
	if r.deferred == nil {
		r.deferred = bitset.New(p.pieceCount)
	}
	if key := (deferralKey{r.DeferredStripes, p.stripeClock.advancedAt}); key != r.deferralKey {
		r.deferralKey = key
		mask, words := uint64(r.DeferredStripes)*0x0101010101010101, r.deferred.Words()
		for index, overdue := range p.stripeClock.overdue.Words() {
			words[index] = mask &^ overdue
		}
	}
	return r.deferred
}

// A deferralKey is the inputs of getDeferredPieces.
type deferralKey struct {
	stripes    uint8
	advancedAt time.Time
}
