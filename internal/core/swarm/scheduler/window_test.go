package scheduler

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestIngressCapIgnoresTinyPiecesOfOtherRacks(t *testing.T) {
	const piecesPerSecond, period = 20, 100 * time.Millisecond
	f := startFleet(Limits{RackIngressBitsPerSecond: piecesPerSecond * testPieceBytes * 8}, nil, "a-origin", "a1-x", "a1-y")
	f.advanceTime(2 * time.Second)
	f.transferTime = time.Second
	for range 50 {
		f.schedulers["a"].findContent(testContent).observeWireBytes(1)
	}
	previousCount := len(f.grants)
	f.advanceTime(period)
	require.InDelta(t, piecesPerSecond*period.Seconds(), len(f.grants)-previousCount, 1)
}
