package scheduler

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"rackswarm/internal/core/swarm/tuning"
)

// toleranceModel is a site whose imports fill a link of capacity, unless jitter exceeds their tolerance.
type toleranceModel struct {
	jitterTolerance

	now       time.Time
	capacity  float64 // bytes per second
	jitter    time.Duration
	isShallow bool // the queue overflows within any tolerance
	isLocal   bool
}

func newToleranceModel(jitter time.Duration) *toleranceModel {
	return &toleranceModel{now: time.Unix(1e9, 0), capacity: testLinkRate, jitter: jitter}
}

// runFor returns the mean share of the capacity, and the mean tolerance.
func (m *toleranceModel) runFor(duration time.Duration) (share float64, meanTolerance time.Duration) {
	const interval, queueTarget = 10 * time.Millisecond, 2 * time.Millisecond
	stepCount := duration / interval
	for range stepCount {
		m.now = m.now.Add(interval)
		m.startImport(m.now, !m.isLocal)
		queueDelay := max(m.jitter-m.getDelay(), queueTarget)
		rateShare := queueTarget.Seconds() / queueDelay.Seconds() // The budget is in bytes.
		if m.isShallow && m.step > 0 {
			queueDelay = 0
		}
		m.addImport(m.now, rateShare*m.capacity*interval.Seconds(), queueDelay, queueTarget, !m.isLocal)
		share, meanTolerance = share+rateShare/float64(stepCount), meanTolerance+m.getDelay()/stepCount
	}
	return share, meanTolerance
}

func TestToleranceEndsOnAPathWithoutJitter(t *testing.T) {
	model := newToleranceModel(0)
	model.runFor(4 * time.Second)
	_, tolerance := model.runFor(time.Minute)
	assert.Zero(t, tolerance)

	model.capacity /= 2
	model.runFor(8 * time.Second)
	_, tolerance = model.runFor(time.Minute)
	assert.Zero(t, tolerance, "other traffic has taken half of the link")
}

func TestToleranceEndsAlthoughAShortQueueShowsNoDelay(t *testing.T) {
	model := newToleranceModel(0)
	model.isShallow = true
	model.runFor(10 * time.Second)
	assert.Zero(t, model.getDelay())
}

func TestBudgetOfASlowUplinkCountsAsTolerance(t *testing.T) {
	s := &Scheduler{Config: Config{Tuning: tuning.GetDefaults()}, tolerance: jitterTolerance{step: usualToleranceStep}}
	for bitsPerSecond, expected := range map[float64]time.Duration{0: 0, 20e6: 0, 1e9: toleranceSteps[usualToleranceStep]} {
		r := new(rack)
		r.ingress.capacity = bitsPerSecond / 8
		assert.Equal(t, expected, s.computeTolerance(r).Truncate(time.Millisecond), "%v bit/s", bitsPerSecond)
	}
}

func TestToleranceCoversJitter(t *testing.T) {
	model := newToleranceModel(15 * time.Millisecond)
	share, tolerance := model.runFor(2 * time.Minute)
	assert.Greater(t, share, 0.95)
	assert.LessOrEqual(t, tolerance, toleranceSteps[usualToleranceStep])

	model.jitter = 0
	model.runFor(maxProbeBackoff + 3*time.Second)
	assert.Zero(t, model.getDelay(), "the jitter has ended")
	model.jitter = 40 * time.Millisecond
	model.runFor(5 * time.Second)
	share, _ = model.runFor(20 * time.Second)
	assert.Greater(t, share, 0.95, "larger jitter has started")
}

func TestImportsInsideASiteTolerateNothing(t *testing.T) {
	model := newToleranceModel(0)
	model.isLocal = true
	_, before := model.runFor(5 * time.Second)
	model.jitter = 15 * time.Millisecond
	_, after := model.runFor(5 * time.Second)
	assert.Zero(t, before+after)
}
