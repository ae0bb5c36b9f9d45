package scheduler

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/swarm/tuning"
)

// newPassWithProgress returns a pass with one downloading rack for each of coveredCounts.
// Each ingress window admits 6 transfers, and each exportCount is 100 above meanExportCount.
func newPassWithProgress(coveredCounts ...uint) *pass {
	p := &pass{Scheduler: &Scheduler{}, content: &content{pieceCount: 1000, pieceBytes: 1 << 20}}
	p.Tuning = tuning.GetDefaults()
	p.Tuning.InitialWindow = 6
	for _, coveredCount := range coveredCounts {
		state := newRackContent(p.content, &rack{ingress: p.newWindow(1, 1)})
		state.IsDownloading, state.coveredCount, state.exportCount = true, coveredCount, 100
		p.content.racks = append(p.content.racks, state)
	}
	return p
}

func computeLagCosts(p *pass) (costs []float64) {
	p.updateLagCosts()
	for _, state := range p.content.racks {
		costs = append(costs, state.lagCost)
	}
	return costs
}

func TestLagCostGrowsWithTheLagBehindTheUpperQuartile(t *testing.T) {
	require.Equal(t, []float64{1, 0.5, 0.25, 0, 0}, computeLagCosts(newPassWithProgress(10, 91, 94, 100, 100)))
	require.Equal(t, []float64{0, 0, 0, 0}, computeLagCosts(newPassWithProgress(100, 100, 100, 900)), "one fast rack")
}

func TestLagCostIgnoresLateStartsAndSeeds(t *testing.T) {
	p := newPassWithProgress(10, 100, 900, 1000)
	racks := p.content.racks
	racks[0].lateStartCount, racks[2].hasUnreplicatedPieces, racks[3].IsDownloading = 90, true, false
	require.Equal(t, []float64{0, 0, 0, 0}, computeLagCosts(p))
}

func TestLagCostIsLimitedByExcessExports(t *testing.T) {
	p := newPassWithProgress(10, 10, 100)
	p.meanExportCount, p.content.racks[0].exportCount = 100, 109
	require.Equal(t, []float64{0.5, 0, 0}, computeLagCosts(p))
}

func TestLaggingRackImportsNewPiecesLast(t *testing.T) {
	p := newPassWithProgress(91, 100)
	p.updateLagCosts()
	lagging, leading := p.content.racks[0], p.content.racks[1]
	leading.backlogPieceCount = 1
	require.False(t, p.isBelowImportShare(lagging))
	require.True(t, p.isBelowImportShare(leading))
	require.Positive(t, p.compareBacklogs(lagging, leading))
}
