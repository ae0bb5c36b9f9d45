package swarm

import (
	"slices"
	"time"

	"github.com/bits-and-blooms/bitset"

	"rackswarm/internal/format/topology"
)

const (
	// maxProvenCount limits directImport.provenNames.
	maxProvenCount = 8
	// repeatedTrialWidthFactor multiplies the random sources of a repeated trial, since most servers may be degraded.
	repeatedTrialWidthFactor = 3
	// minLocalRateShare is the share of the rate of another site's source from which a source in the node's own site replaces it.
	minLocalRateShare = 0.5
)

// recordSourceLatency takes the time in which a member of another rack has delivered a piece.
func (d *directImport) recordSourceLatency(name string, latency time.Duration) {
	if d.forgetSource(name); latency < maxNeighborLatency {
		d.provenNames = append(d.provenNames[max(len(d.provenNames)+1-maxProvenCount, 0):], name)
	}
}

func (d *directImport) forgetSource(name string) {
	d.provenNames = slices.DeleteFunc(d.provenNames, func(proven string) bool { return proven == name })
}

// findProvenSource returns the latest proven source that isEligible accepts.
func (n *Node) findProvenSource(isEligible func(topology.Member) bool) (_ topology.Member, isFound bool) {
	for _, name := range slices.Backward(n.direct.provenNames) {
		if member, isListed := n.fleet.FindMember(name); isListed && isEligible(member) {
			return member, true
		}
	}
	return topology.Member{}, false
}

// computeSourceCount returns how many sources of class the node subscribes to. A repeated trial searches more widely until a source is fast.
func (n *Node) computeSourceCount(class sourceClass) int {
	isRepeated := n.direct.backoff > n.Tuning.ProgressTimeout
	if isRepeated && class != classOrigin && !slices.ContainsFunc(n.direct.sources, func(source *remoteSource) bool { return source.depth > 1 }) {
		return repeatedTrialWidthFactor * sourceCountsByClass[class]
	}
	return sourceCountsByClass[class]
}

// listExcludedSets returns the pieces that the node does not request from source: those that it does not need and,
// if source is in another site, those of each source in its own site that is about as fast.
func (n *Node) listExcludedSets(source *remoteSource, c *content) []*bitset.BitSet {
	excluded := []*bitset.BitSet{c.unneeded}
	for _, other := range n.direct.sources {
		if holding := other.findHolding(c); holding != nil && !source.isInSite && other.isInSite && !other.hasFailed &&
			other.depth > 1 && other.estimatePieceRate() >= minLocalRateShare*source.estimatePieceRate() {
			excluded = append(excluded, holding.Pieces)
		}
	}
	return excluded
}

// estimatePieceRate returns pieces per second, or 0 until a fetch completes.
func (s *remoteSource) estimatePieceRate() float64 {
	if s.latency == 0 {
		return 0
	}
	return float64(s.depth) / s.latency.Seconds()
}
