package exchange

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// simulatePath moves 1,000 pieces of 1 MiB through one coder and one link, which overlap their work in
// batches. The durations are per piece. It returns the pieces in each form, and the elapsed time.
func simulatePath(selector *encodingSelector, deltaTime, plainTime, rawLinkTime, arrivalInterval time.Duration) (counts [3]int, elapsed time.Duration) {
	const pieceBytes = 1 << 20
	startTime := time.Now()
	for range 1000 / levelsPerForm {
		batchStart, linkTime := time.Now(), time.Duration(0)
		for range levelsPerForm {
			form := selector.selectSmallestForm(pathKey{})
			if counts[form]++; form != encodingRaw {
				selector.measureCoding(pieceBytes, func() { time.Sleep([]time.Duration{0, plainTime, deltaTime}[form]) })
			}
			thirds := 3 - int(form)
			selector.recordTransfer(pathKey{}, pieceBytes*thirds/3, rawLinkTime*time.Duration(thirds)/3)
			linkTime += rawLinkTime * time.Duration(thirds) / 3
		}
		time.Sleep(max(linkTime, levelsPerForm*arrivalInterval) - time.Since(batchStart))
	}
	return counts, time.Since(startTime)
}

func TestSelectorKeepsDeltasUnlessCodersLimitThePath(t *testing.T) {
	const millisecond = time.Millisecond
	for name, test := range map[string]struct{ rawLinkTime, arrivalInterval time.Duration }{
		"the link is the bottleneck":                    {30 * millisecond, 0},
		"the coders are saturated, but faster than raw": {8 * millisecond, 0},
		"the source is the bottleneck":                  {millisecond / 10, 8 * millisecond},
	} {
		synctest.Test(t, func(t *testing.T) {
			counts, _ := simulatePath(newEncodingSelector(1), 4*millisecond, 2*millisecond, test.rawLinkTime, test.arrivalInterval)
			require.Equal(t, [3]int{firstDeltaEncoding: 1000}, counts, name)
		})
	}
}

func TestSelectorReachesRateOfRawPiecesAndReturnsToDeltas(t *testing.T) {
	const millisecond = time.Millisecond
	for name, test := range map[string]struct{ deltaTime, plainTime time.Duration }{
		"slow processor":  {4 * millisecond, 2 * millisecond},
		"slow base reads": {5 * millisecond, millisecond / 10},
	} {
		synctest.Test(t, func(t *testing.T) {
			selector := newEncodingSelector(1)
			simulatePath(selector, test.deltaTime, test.plainTime, millisecond, 0)
			_, elapsed := simulatePath(selector, test.deltaTime, test.plainTime, millisecond, 0)
			require.LessOrEqual(t, elapsed, 1000*millisecond, name)

			simulatePath(selector, test.deltaTime, test.plainTime, 30*millisecond, 0)
			counts, _ := simulatePath(selector, test.deltaTime, test.plainTime, 30*millisecond, 0)
			require.Equal(t, [3]int{firstDeltaEncoding: 1000}, counts, name)
		})
	}
}
