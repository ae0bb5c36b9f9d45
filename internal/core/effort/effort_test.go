package effort

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const (
	pieceBytes = 1 << 20
	// pipelineDepth is the number of pieces between the selection of a level and its transfer.
	pipelineDepth = 64
	// gigabit is 1 Gbit/s in bytes per nanosecond.
	gigabit = 0.125
)

var (
	lightCosts    = [...]cost{{0.30, 2.4}, {0.31, 0.7}, {1, 0}}
	portableCosts = [...]cost{{0.30, 9}, {0.31, 4}, {1, 0}}
	adapterCosts  = [...]cost{{0.23, 3}, {0.35, 0.5}, {1, 0}}
	sparseCosts   = [...]cost{{0.02, 0.3}, {0.02, 0.3}, {1, 0}}
	plainCosts    = [...]cost{{0.67, 0.6}, {0.67, 0.6}, {1, 0}}
)

// modelPath is a link and a host, of which the slower sets the time of each batch of pieces.
type modelPath struct {
	costs               [Raw + 1]cost
	linkRate, coreCount float64
}

func (p modelPath) computeByteTime(level Level) float64 {
	return max(p.costs[level].wireBytes/p.linkRate, p.costs[level].getHostTime()/p.coreCount)
}

// runTransfer returns the nanoseconds and the wire bytes per byte of a content.
func (p modelPath) runTransfer(controller *Controller) (byteTime, wireShare float64) {
	const pieceCount, batchSize = 16_000, 16
	levels, now := slices.Repeat([]Level{Smallest}, pipelineDepth), time.Unix(1, 0)
	for first := 0; first < pieceCount; first += batchSize {
		var linkTime, hostTime float64
		for _, level := range levels[first:][:batchSize] {
			linkTime += p.costs[level].wireBytes / p.linkRate
			hostTime += p.costs[level].getHostTime() / p.coreCount
			wireShare += p.costs[level].wireBytes / pieceCount
		}
		byteTime += max(linkTime, hostTime) / pieceCount
		now = now.Add(time.Duration(pieceBytes * max(linkTime, hostTime)))
		for _, level := range levels[first:][:batchSize] {
			piece := Piece{level, pieceBytes, int(pieceBytes * p.costs[level].wireBytes), time.Duration(pieceBytes * p.costs[level].codingTime)}
			if _, isComplete := controller.AddPiece(now, piece); isComplete {
				controller.AdjustLevel(hostTime > linkTime, 0)
			}
			levels = append(levels, controller.SelectLevel(len(levels)))
		}
	}
	return byteTime, wireShare
}

func TestControllerIsAboutAsFastAsBestSingleLevel(t *testing.T) {
	for _, costs := range [][Raw + 1]cost{lightCosts, portableCosts, adapterCosts, sparseCosts, plainCosts} {
		for _, gigabits := range []float64{0.1, 1, 2.5, 10, 25, 100} {
			for _, coreCount := range []float64{1, 2, 8, 32} {
				path := modelPath{costs, gigabits * gigabit, coreCount}
				actual, _ := path.runTransfer(new(Controller))
				best := min(path.computeByteTime(Smallest), path.computeByteTime(Fast), path.computeByteTime(Raw))
				require.Less(t, actual/best, 1.2, "%+v", path)
			}
		}
	}
}

func TestControllerFillsLinkAndHostByMixingLevels(t *testing.T) {
	path := modelPath{portableCosts, 10 * gigabit, 6}
	actual, _ := path.runTransfer(new(Controller))
	require.Less(t, actual, 0.85*min(path.computeByteTime(Fast), path.computeByteTime(Raw)))
}

func TestSlowLinkKeepsSmallestEncoding(t *testing.T) {
	_, wireShare := modelPath{lightCosts, gigabit, 2}.runTransfer(new(Controller))
	require.InDelta(t, lightCosts[Smallest].wireBytes, wireShare, 1e-6)
}

func TestBusyHostOnASlowLinkGetsNoRawPieces(t *testing.T) {
	_, wireShare := modelPath{lightCosts, gigabit, 0.5}.runTransfer(new(Controller))
	require.InDelta(t, lightCosts[Fast].wireBytes, wireShare, 0.001)
}

func TestFastPathUsesSmallestOnlyForALargeSaving(t *testing.T) {
	_, wireShare := modelPath{lightCosts, 10 * gigabit, 64}.runTransfer(new(Controller))
	require.InDelta(t, lightCosts[Fast].wireBytes, wireShare, 0.001)
	_, wireShare = modelPath{adapterCosts, 5 * gigabit, 64}.runTransfer(new(NewController(Fast)))
	require.InDelta(t, adapterCosts[Smallest].wireBytes, wireShare, 0.015)
}

func TestKnownSpareCapacityIsUsedOnlyIfRawSavesHostTime(t *testing.T) {
	for fast, expected := range map[cost]Level{{0.31, 0.4}: Raw, sparseCosts[Fast]: Fast} {
		controller := NewController(Fast)
		controller.AddPiece(time.Unix(1, 0), Piece{Fast, pieceBytes, int(pieceBytes * fast.wireBytes), time.Duration(pieceBytes * fast.codingTime)})
		for range 11 {
			controller.AdjustLevel(true, 2)
		}
		require.Equal(t, expected, controller.SelectLevel(0))
	}
}

func TestEncodingThatSavesHostTimeIsNeverReplacedByRaw(t *testing.T) {
	_, wireShare := modelPath{sparseCosts, 100 * gigabit, 1}.runTransfer(new(Controller))
	require.InDelta(t, sparseCosts[Smallest].wireBytes, wireShare, 1e-6)
}

func TestControllerReturnsToSmallestWhenLinkSlowsDown(t *testing.T) {
	var controller Controller
	modelPath{portableCosts, 100 * gigabit, 2}.runTransfer(&controller)
	require.Equal(t, Raw, controller.SelectLevel(0))
	modelPath{portableCosts, 0.1 * gigabit, 2}.runTransfer(&controller)
	require.Zero(t, controller.meanLevel)
}
