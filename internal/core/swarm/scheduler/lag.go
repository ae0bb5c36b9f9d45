package scheduler

import "slices"

const (
	// The cost of a rack rises by lagCostPerWindow for each ingress window of lag beyond minLagWindowCount, up to maxLagCost.
	minLagWindowCount = 0.5
	lagCostPerWindow  = 0.5
	maxLagCost        = 1
	// maxImportShareLagCost is the lagCost above which a rack has no share of the group's new pieces.
	maxImportShareLagCost = 0.25
)

// updateLagCosts sets the lagCost of each rack from its lag behind the upper quartile of the downloading racks.
//
// In a split site the racks export as much as they import. A saturated egress delays the acknowledgements
// and requests of its rack's imports, so that rack lags for as long as it is assigned the same exports.
func (p *pass) updateLagCosts() {
	var progressCounts []uint
	for _, state := range p.content.racks {
		if state.lagCost = 0; state.isDownloadingCopy() {
			progressCounts = append(progressCounts, state.coveredCount+state.lateStartCount)
		}
	}
	slices.Sort(progressCounts)
	for _, state := range p.content.racks {
		if state.isDownloadingCopy() {
			lagCount := float64(progressCounts[(3*len(progressCounts)-1)/4]) - float64(state.coveredCount+state.lateStartCount)
			// Exports explain no more of the lag than their excess over the mean.
			lagCount = min(lagCount, float64(state.exportCount)-p.meanExportCount)
			windowSize := state.rack.ingress.computeSizeAtRate(state.rack.ingress.peakRate)
			state.lagCost = min(max(lagCostPerWindow*(lagCount/windowSize-minLagWindowCount), 0), maxLagCost)
		}
	}
}

// isDownloadingCopy reports whether state's rack downloads, and has no seed that would put it ahead of the others.
func (state *rackContent) isDownloadingCopy() bool {
	return state.IsDownloading && !state.hasUnreplicatedPieces
}
