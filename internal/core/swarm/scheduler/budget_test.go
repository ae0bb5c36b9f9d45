package scheduler

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"rackswarm/internal/core/swarm/tuning"
)

const testLinkRate = 125e6 // bytes per second

// A linkModel returns the rate and the queueing delay, in seconds, of transfers that keep budgetBytes queued.
type linkModel func(budgetBytes float64) (rate, queueSeconds float64)

// modelConstantLoad is a link on which other traffic takes loadShare, whatever the queue.
func modelConstantLoad(loadShare float64) linkModel {
	return func(budgetBytes float64) (float64, float64) {
		rate := (1 - loadShare) * testLinkRate
		return rate, budgetBytes / rate
	}
}

// modelGreedyFlow is a link whose queue another flow keeps full.
func modelGreedyFlow(queueSeconds float64) linkModel {
	return func(budgetBytes float64) (float64, float64) {
		return min(budgetBytes/queueSeconds, 0.9*testLinkRate), queueSeconds
	}
}

// A testRack is the only rack of a scheduler, with a full window.
type testRack struct {
	*testScheduler
	*rack
}

func startRack() testRack {
	s := startScheduler(Limits{})
	s.racks[0].ingress.transferCount = int(s.Tuning.InitialWindow)
	return testRack{s, s.racks[0]}
}

// runModel returns the mean share of the link that the rack gets, and its mean budget.
func (r testRack) runModel(model linkModel, duration time.Duration) (rateShare, budgetBytes float64) {
	interval := r.Tuning.CheckInterval
	weight := interval.Seconds() / duration.Seconds()
	for range duration / interval {
		r.now = r.now.Add(interval)
		rate, queueSeconds := model(r.budget.getBytes(&r.ingress))
		rateShare, budgetBytes = rateShare+weight*rate/testLinkRate, budgetBytes+weight*r.budget.getBytes(&r.ingress)
		r.ingress.addQueueSample(r.now, rate*interval.Seconds(), tuning.ScaleDuration(time.Second, queueSeconds))
		r.ingress.observeQueue(r.now, tuning.ScaleDuration(time.Second, queueSeconds))
		r.budget.checkRound(r.now, &r.ingress)
	}
	return rateShare, budgetBytes
}

func TestBudgetDoesNotGrowAgainstConstantLoad(t *testing.T) {
	for _, loadShare := range []float64{0, 0.3, 0.6, 0.9} {
		r := startRack()
		r.runModel(modelConstantLoad(0), 20*time.Second)
		_, actual := r.runModel(modelConstantLoad(loadShare), 2*time.Minute)
		assert.InEpsilon(t, r.Tuning.QueueDelayTarget.Seconds()*testLinkRate, actual, 0.1, "load share %v", loadShare)
	}
}

func TestRackKeepsAShareBesideAGreedyFlow(t *testing.T) {
	for _, queueSeconds := range []float64{0.01, 0.03, 0.1} {
		for _, idleDuration := range []time.Duration{0, 20 * time.Second} {
			r := startRack()
			r.runModel(modelConstantLoad(0), idleDuration)
			r.runModel(modelGreedyFlow(queueSeconds), 30*time.Second)
			rateShare, _ := r.runModel(modelGreedyFlow(queueSeconds), 3*maxCapacityAge)
			assert.InDelta(t, 0.45, rateShare, 0.1, "queue of %v s after %s", queueSeconds, idleDuration)

			r.runModel(modelConstantLoad(0), 10*time.Second)
			assert.Less(t, r.budget.getBytes(&r.ingress), 1.1*r.Tuning.QueueDelayTarget.Seconds()*testLinkRate, "budget after the flow")
		}
	}
}

func TestBudgetFollowsALinkThatBecameSlow(t *testing.T) {
	r := startRack()
	r.runModel(modelConstantLoad(0), 20*time.Second)
	r.runModel(modelConstantLoad(0.5), maxCapacityAge+time.Minute)
	assert.InEpsilon(t, r.Tuning.QueueDelayTarget.Seconds()*testLinkRate/2, r.budget.getBytes(&r.ingress), 0.1)
}

func TestRetransmittedProbesAreNoOtherTraffic(t *testing.T) {
	r := startRack()
	r.runModel(modelConstantLoad(0), 10*time.Second)
	for range 30 {
		r.runModel(func(float64) (float64, float64) { return testLinkRate / 4, 0.2 }, r.Tuning.CheckInterval)
		r.runModel(func(float64) (float64, float64) { return testLinkRate / 4, 0 }, 4*r.Tuning.CheckInterval)
		assert.Empty(t, r.ListYieldingLinks())
	}
}

func TestOnlyALinkWithOtherTrafficIsYielding(t *testing.T) {
	r := startRack()
	for range 100 {
		r.runModel(modelConstantLoad(0), 200*time.Millisecond)
		assert.Empty(t, r.ListYieldingLinks(), "idle link")
	}
	r.runModel(modelGreedyFlow(0.03), r.Tuning.CheckInterval)
	r.runModel(modelConstantLoad(0), time.Second)
	assert.Empty(t, r.ListYieldingLinks(), "after a burst")

	r.runModel(modelConstantLoad(0.5), 10*time.Second)
	if links := r.ListYieldingLinks(); assert.Len(t, links, 1, "constant load") {
		assert.Equal(t, []string{"a", "1"}, []string{links[0].Site, links[0].Rack})
		assert.InEpsilon(t, 8*testLinkRate/2, links[0].BitsPerSecond, 0.05)
		assert.InEpsilon(t, 8*testLinkRate, links[0].CapacityBitsPerSecond, 0.05)
	}
	r.runModel(modelConstantLoad(0), 10*time.Second)
	assert.Empty(t, r.ListYieldingLinks(), "after the load")
}
