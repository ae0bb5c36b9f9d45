package scheduler

import "slices"

// deferredQuotaShare is the share of the seed's export quota that a rack may fill while it defers first copies.
const deferredQuotaShare = 0.5

// canForward reports whether the rack is expected to pass its imports on promptly.
func (state *rackContent) canForward() bool {
	return !state.isOutpaced && slices.ContainsFunc(state.importers, func(h holder) bool { return h.isHealthy() && h.uploads.failureCount == 0 })
}

// detectDeferringRacks sets defersFirstCopies of each rack. The others would wait for every piece that leaves the seed for a slow or failing one.
func (c *content) detectDeferringRacks() {
	hasForwarder := slices.ContainsFunc(c.racks, func(state *rackContent) bool {
		return state.IsDownloading && !state.hasUnreplicatedPieces && c.canRelay(state) && state.canForward()
	})
	for _, state := range c.racks {
		state.defersFirstCopies = hasForwarder && !state.canForward()
	}
}
