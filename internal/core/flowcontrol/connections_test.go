package flowcontrol

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestConnectionsFillALossyPath(t *testing.T) {
	for _, test := range []struct {
		roundTrip, startupTime time.Duration
		lossShare              float64
	}{
		{40 * time.Millisecond, time.Second, 0.001},
		{40 * time.Millisecond, 2 * time.Second, 0.01},
		{150 * time.Millisecond, 4 * time.Second, 0.001},
	} {
		model := newLinkModel(test.roundTrip)
		model.lossShare = test.lossShare
		model.runFor(test.startupTime)
		share, _ := model.runFor(20 * time.Second)
		require.Greater(t, share, 0.9, "%+v", test)
	}
}

// runCounter returns the counts of 10 s on a link without a queue, which carries computeRate bytes per second on its connections.
func runCounter(site *Site, starvedShare float64, computeRate func(count int) float64) (highest, last int) {
	const roundTrip = 20 * time.Millisecond
	var counter ConnectionCounter
	for elapsed := time.Duration(0); elapsed < 10*time.Second; elapsed += UpdateInterval {
		rate := computeRate(counter.GetCount())
		counter.AddSample(Sample{
			Time: time.Unix(1, 0).Add(elapsed), ReceivedBytes: int(rate * UpdateInterval.Seconds()), SegmentBytes: modelSegmentBytes,
			Delay:  Delay{RoundTrip: roundTrip, BaseRoundTrip: roundTrip},
			Sender: SenderState{time.Duration(starvedShare * float64(elapsed)), int(rate * roundTrip.Seconds() / float64(counter.GetCount()))},
		}, &Window{pathBytes: maxRoundTripCount * rate * roundTrip.Seconds()}, site)
		highest = max(highest, counter.GetCount())
	}
	return highest, counter.GetCount()
}

func TestLimitOfAHostPairStopsTheGrowth(t *testing.T) {
	highest, _ := runCounter(new(Site), 0, func(int) float64 { return 25e6 })
	require.Equal(t, maxGrowth, highest)
}

func TestOnlyASenderWithABacklogGetsConnections(t *testing.T) {
	computeRate := func(count int) float64 { return float64(count) * 1e6 }
	highest, _ := runCounter(new(Site), 0.5, computeRate)
	require.Equal(t, 1, highest)
	_, last := runCounter(new(Site), 0, computeRate)
	require.Equal(t, MaxConnectionCount, last)
}

func TestFastLocalLinkGetsAConnectionPerCore(t *testing.T) {
	_, last := runCounter(nil, 0, func(count int) float64 { return min(float64(count)*1.2*maxConnectionRate, 3.5*maxConnectionRate) })
	require.Equal(t, 4, last)
}

func TestLinkWithAMinimumCountGrowsWhileLargeWindowsFall(t *testing.T) {
	const roundTrip, rate = 80 * time.Millisecond, 25e6
	counter := ConnectionCounter{MinCount: 8}
	for elapsed := time.Duration(0); elapsed < 1500*time.Millisecond; elapsed += UpdateInterval {
		previousCount := counter.GetCount()
		counter.AddSample(Sample{
			Time: time.Unix(1, 0).Add(elapsed), ReceivedBytes: int(rate * UpdateInterval.Seconds()), SegmentBytes: modelSegmentBytes,
			Delay:  Delay{RoundTrip: roundTrip, BaseRoundTrip: roundTrip},
			Sender: SenderState{ConnectionBytes: int(rate * roundTrip.Seconds() / float64(previousCount))},
		}, &Window{pathBytes: maxRoundTripCount * rate * roundTrip.Seconds()}, new(Site))
		require.GreaterOrEqual(t, counter.GetCount(), previousCount)
	}
	require.Greater(t, counter.GetCount(), maxGrowth*counter.MinCount)
}
