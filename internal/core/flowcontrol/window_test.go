package flowcontrol

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestWindowsFillIdleLinkWithShortQueue(t *testing.T) {
	for name, configure := range map[string]func(*linkModel){
		"in a site":         func(*linkModel) {},
		"40 ms away":        func(m *linkModel) { m.baseRoundTrip = 40 * time.Millisecond },
		"150 ms away":       func(m *linkModel) { m.baseRoundTrip = 150 * time.Millisecond },
		"unknown capacity":  func(m *linkModel) { m.budgetBytes = 3 },
		"reverse queue":     func(m *linkModel) { m.runFor(time.Second); m.reverseDelay = 30 * time.Millisecond },
		"stalling hosts":    func(m *linkModel) { m.meanStall = 2 * time.Millisecond },
		"fast peer's clock": func(m *linkModel) { m.clockDrift = 100e-6 },
		"slow peer's clock": func(m *linkModel) { m.clockDrift = -100e-6 },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			model := newLinkModel(200 * time.Microsecond)
			configure(model)
			model.runFor(3 * time.Second)
			// The last period shows that the windows never take their own queue for the base delay.
			for _, duration := range []time.Duration{5 * time.Second, 8 * time.Minute, 10 * time.Second} {
				share, meanQueue := model.runFor(duration)
				require.Greater(t, share, 0.96, duration)
				require.Less(t, meanQueue, 8*time.Millisecond, duration)
			}
			require.Equal(t, 1, model.flows[0].counter.GetCount())
		})
	}
}

func TestWindowsFillJitteryPathWithinTheirTolerance(t *testing.T) {
	for _, test := range []struct {
		roundTrip             time.Duration
		spikeShare, lossShare float64
	}{{10 * time.Millisecond, 0, 0}, {40 * time.Millisecond, 0, 0}, {40 * time.Millisecond, 0.3, 0}, {40 * time.Millisecond, 0, 0.005}, {150 * time.Millisecond, 0, 0}} {
		model := newLinkModel(test.roundTrip)
		model.jitter, model.tolerance, model.spikeShare, model.lossShare = 20*time.Millisecond, 18*time.Millisecond, test.spikeShare, test.lossShare
		model.runFor(4 * time.Second)
		share, meanQueue := model.runFor(20 * time.Second)
		require.Greater(t, share, 0.96, "%+v", test)
		require.Less(t, meanQueue, 2*model.tolerance, "%+v", test)
	}
}

func TestWindowsYieldAndRecover(t *testing.T) {
	model := newLinkModel(200 * time.Microsecond)
	model.runFor(2 * time.Second)
	model.competingBytes = 4 * linkBudgetBytes
	share, _ := model.runFor(10 * time.Millisecond)
	require.Less(t, share, 0.3, "before any probe shows the queue")
	model.runFor(minPeriod + UpdateInterval)
	share, _ = model.runFor(200 * time.Millisecond)
	require.Less(t, share, 0.1, "once the probes show it")

	model.competingBytes = 0
	share, _ = model.runFor(200 * time.Millisecond)
	require.Greater(t, share, 0.85)
}

func TestWindowsRecoverFromLongerRoute(t *testing.T) {
	model := newLinkModel(40 * time.Millisecond)
	model.runFor(7 * time.Second)
	model.baseRoundTrip *= 2
	model.runFor(2*baseInterval + 2*time.Second)
	share, _ := model.runFor(5 * time.Second)
	require.Greater(t, share, 0.95)
}

func TestConnectionsPassAPolicer(t *testing.T) {
	model := newLinkModel(200 * time.Microsecond)
	model.maxFlowRate = linkRate / 10
	model.runFor(time.Second)
	share, _ := model.runFor(10 * time.Second)
	require.Greater(t, share, 0.9)
}

func TestLatePathSeesQueueThroughItsSite(t *testing.T) {
	var site Site
	var early, late DelayEstimator
	now := time.Unix(1e9, 0)
	early.AddProbe(&site, Probe{SentAt: now, ReceivedAt: now.Add(100 * time.Microsecond)})
	late.AddProbe(&site, Probe{SentAt: now, ReceivedAt: now.Add(20 * time.Millisecond)})
	require.Zero(t, early.GetDelay().Queue)
	require.Greater(t, late.GetDelay().Queue, 9*time.Millisecond)
	require.Less(t, late.GetDelay().BaseRoundTrip, time.Millisecond)

	const elapsed = baseInterval + time.Second
	now = now.Add(elapsed)
	early.AddProbe(&site, Probe{SentAt: now, PeerTime: elapsed, ReceivedAt: now.Add(100 * time.Microsecond)})
	late.AddProbe(&site, Probe{SentAt: now, PeerTime: elapsed, ReceivedAt: now.Add(20 * time.Millisecond)})
	require.Zero(t, late.GetDelay().Queue, "a delay that outlasts a drain is distance")
	require.Equal(t, 20*time.Millisecond, late.GetDelay().BaseRoundTrip)
}

func FuzzWindowStaysInRange(f *testing.F) {
	f.Add(int64(-1<<63), int64(1<<63-1), uint32(1<<31))
	f.Fuzz(func(t *testing.T, firstPeerTime, secondPeerTime int64, budgetBytes uint32) {
		var flow modelFlow
		now := time.Now()
		for _, peerTime := range []int64{firstPeerTime, secondPeerTime, 0, firstPeerTime, secondPeerTime} {
			now = now.Add(time.Second)
			flow.AddProbe(&flow.site, Probe{SentAt: now.Add(-time.Millisecond), ReceivedAt: now, PeerTime: time.Duration(peerTime)})
			sizeBytes := flow.AddSample(Sample{Time: now, ReceivedBytes: 1 << 20, BudgetBytes: int(budgetBytes), SegmentBytes: 1448, Delay: flow.GetDelay()})
			require.GreaterOrEqual(t, sizeBytes, 1448)
			require.LessOrEqual(t, sizeBytes, MaxWindowBytes)
		}
	})
}

// A slow connection probes rarely, and a lease is cancelled if no TLS record arrives for about a second.
func TestStandingQueueNeitherSilencesNorCutsSlowConnection(t *testing.T) {
	const roundTrip, budgetBytes, recordBytes = 200 * time.Millisecond, 16 << 10, 16 << 10
	var flow modelFlow
	start := time.Unix(1e9+1, 1e8)
	flow.AddProbe(&flow.site, Probe{SentAt: start, ReceivedAt: start})
	var sizeBytes int
	for elapsed := time.Second / 2; elapsed < baseInterval; elapsed += time.Second / 2 {
		now := start.Add(elapsed + roundTrip)
		flow.AddProbe(&flow.site, Probe{SentAt: start.Add(elapsed), PeerTime: elapsed, ReceivedAt: now})
		sizeBytes = flow.AddSample(Sample{Time: now, ReceivedBytes: recordBytes, BudgetBytes: budgetBytes, SegmentBytes: 1024, Delay: flow.GetDelay()})
		require.Greater(t, float64(sizeBytes)/roundTrip.Seconds(), 1.5*recordBytes, elapsed)
	}
	require.GreaterOrEqual(t, sizeBytes, budgetBytes)
}

func TestQueueThatTheBudgetExplainsIsNoBurst(t *testing.T) {
	const budgetBytes = 48 << 10
	window := Window{meanRate: 20e6 / 8}
	sample := Sample{BudgetBytes: budgetBytes, Delay: Delay{Queue: 15 * time.Millisecond}}
	require.InDelta(t, budgetBytes, window.computeBudget(sample), 1)
	sample.Delay.Queue *= 4
	require.Less(t, window.computeBudget(sample), budgetBytes/8.0)
}

func TestWindowOpensOnFastLinkAlthoughRequestsRunOut(t *testing.T) {
	const roundTrip = 500 * time.Microsecond
	var window Window
	now, sizeBytes := time.Unix(1, 0), 8<<10
	for range 5 {
		now = now.Add(UpdateInterval)
		window.MarkIdle()
		sizeBytes = window.AddSample(Sample{
			Time: now, ReceivedBytes: sizeBytes * int(UpdateInterval/roundTrip), BudgetBytes: 8 << 10, SegmentBytes: 1448,
			Delay: Delay{RoundTrip: roundTrip, BaseRoundTrip: roundTrip, MeasuredAt: now},
		})
	}
	require.Greater(t, float64(sizeBytes), 25e9/8*roundTrip.Seconds())
}
