package scheduler

import "slices"

// outpacedRateShare is the share of the highest import rate of a site's racks below which a downloading rack is outpaced.
const outpacedRateShare = 0.5

// detectOutpacedRacks sets isOutpaced of each rack. Rates alone would also select one whose window is still growing.
func (c *content) detectOutpacedRacks() {
	var fastest *rackContent
	for _, state := range c.racks {
		if state.isRelay() && (fastest == nil || state.rack.ingress.peakRate > fastest.rack.ingress.peakRate) {
			fastest = state
		}
	}
	for _, state := range c.racks {
		state.isOutpaced = state.IsDownloading && fastest != nil && state.rack.ingress.peakRate < outpacedRateShare*fastest.rack.ingress.peakRate &&
			state.coveredCount+minLeadPieceCount+2*uint(fastest.rack.ingress.computeSize()) < fastest.coveredCount
	}
}

// isRelay reports whether the rack has a source, and is not that of the seed.
func (state *rackContent) isRelay() bool {
	return !state.hasUnreplicatedPieces && len(state.sources) > 0
}

// delaysLastPieces reports whether a faster rack would finish before state's rack could import a piece and pass it on.
func (c *content) delaysLastPieces(state *rackContent) bool {
	return state.isOutpaced && !c.isStalled && slices.ContainsFunc(c.racks, func(other *rackContent) bool {
		return other.IsDownloading && !other.isOutpaced && c.canRelay(other) && other.estimateRemainingTime() < 2*state.rack.ingress.latency
	})
}
