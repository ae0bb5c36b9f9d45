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
			Sender: SenderState{StarvedTime: time.Duration(starvedShare * float64(elapsed)), LossBytes: int(rate * roundTrip.Seconds() / float64(counter.GetCount()))},
		}, &Window{pathBytes: maxRoundTripCount * rate * roundTrip.Seconds()}, site)
		highest = max(highest, counter.GetCount())
	}
	return highest, counter.GetCount()
}

func TestLimitOfAHostPairStopsTheGrowth(t *testing.T) {
	highest, _ := runCounter(new(Site), 0, func(int) float64 { return 25e6 })
	require.Equal(t, 3, highest, "one trial of a window of two round trips, with its margin")
}

func TestOnlyASenderWithABacklogGetsMoreThanTheFirstIncrease(t *testing.T) {
	computeRate := func(count int) float64 { return float64(count) * 1e6 }
	highest, _ := runCounter(new(Site), 0.5, computeRate)
	require.Equal(t, 4, highest, "one for each 5 ms of the round trip")
	_, last := runCounter(new(Site), 0, computeRate)
	require.Equal(t, MaxConnectionCount, last)
}

func TestConnectionsCloseOnceLossEnds(t *testing.T) {
	model := newLinkModel(40 * time.Millisecond)
	model.lossShare = 0.01
	model.runFor(3 * time.Second)
	require.Greater(t, model.flows[0].counter.GetCount(), 50)
	model.lossShare = 0
	share, _ := model.runFor(8 * time.Second)
	require.Equal(t, 1, model.flows[0].counter.GetCount())
	require.Greater(t, share, 0.96)
}

func TestOnlyLossMakesACongestionWindowALimit(t *testing.T) {
	var meter ConnectionMeter
	now, sample := time.Unix(1, 0), ConnectionSample{ConnectionCount: 1, CongestionBytes: 5000, SegmentBytes: 1000, SentSegmentCount: 100}
	meter.AddSample(now, sample)
	require.Zero(t, meter.GetLossBytes())
	sample.HasLoss = true
	for range 1000 {
		now = now.Add(25 * time.Millisecond)
		meter.AddSample(now, sample)
	}
	require.InDelta(t, 12200, meter.GetLossBytes(), 10, "1% loss")
	sample.CongestionBytes = 1e6
	meter.AddSample(now, sample)
	require.Equal(t, sample.CongestionBytes, meter.GetLossBytes(), "an algorithm that ignores loss")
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
			Sender: SenderState{LossBytes: int(rate * roundTrip.Seconds() / float64(previousCount))},
		}, &Window{pathBytes: maxRoundTripCount * rate * roundTrip.Seconds()}, new(Site))
		require.GreaterOrEqual(t, counter.GetCount(), previousCount)
	}
	require.Greater(t, counter.GetCount(), maxGrowth*counter.MinCount)
}
