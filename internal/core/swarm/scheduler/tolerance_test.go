package scheduler

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"rackswarm/internal/core/swarm/tuning"
)

// toleranceModel is a site of one rack. Its imports fill capacity, unless jitter or a standing queue exceeds their tolerance.
type toleranceModel struct {
	jitterTolerance

	now                   time.Time
	random                *rand.Rand
	capacity              float64 // bytes per second
	jitter, standingQueue time.Duration
	isShallow             bool // the queue overflows within any tolerance
}

func newToleranceModel(jitter time.Duration) *toleranceModel {
	return &toleranceModel{now: time.Unix(1e9, 0), random: rand.New(rand.NewPCG(1, 2)), capacity: testLinkRate, jitter: jitter}
}

// runFor returns the mean share of the capacity, and the mean tolerance.
func (m *toleranceModel) runFor(duration time.Duration) (share float64, meanTolerance time.Duration) {
	const interval, queueTarget = 10 * time.Millisecond, 2 * time.Millisecond
	stepCount := duration / interval
	for range stepCount {
		m.now = m.now.Add(interval)
		m.startImport(m.now)
		// The budget is in bytes, so the rate follows the mean delay.
		rateShare := queueTarget.Seconds() / max(m.standingQueue+m.jitter/2-m.delay, queueTarget).Seconds()
		queueDelay := max(m.standingQueue+time.Duration(m.random.Float64()*float64(m.jitter))-m.delay, queueTarget)
		if m.isShallow && m.delay > 0 {
			queueDelay = 0
		}
		m.addImport(m.now, rateShare*m.capacity*interval.Seconds(), queueDelay, queueTarget)
		share, meanTolerance = share+rateShare/float64(stepCount), meanTolerance+m.delay/stepCount
	}
	return share, meanTolerance
}

func TestToleranceEndsOnAPathWithoutJitter(t *testing.T) {
	model := newToleranceModel(0)
	model.runFor(2 * time.Second)
	_, tolerance := model.runFor(time.Minute)
	assert.Zero(t, tolerance)

	model.capacity /= 2
	model.runFor(4 * time.Second)
	_, tolerance = model.runFor(time.Minute)
	assert.Zero(t, tolerance, "other traffic has taken half of the link")
}

func TestToleranceEndsAlthoughAShortQueueShowsNoDelay(t *testing.T) {
	model := newToleranceModel(0)
	model.isShallow = true
	model.runFor(2 * time.Second)
	assert.Zero(t, model.delay)
}

func TestBudgetOfASlowUplinkCountsAsTolerance(t *testing.T) {
	s := &Scheduler{Config: Config{Tuning: tuning.GetDefaults()}, now: time.Unix(1e9, 0), tolerance: jitterTolerance{delay: minTolerance}}
	for bitsPerSecond, expected := range map[float64]time.Duration{0: 0, 20e6: 0, 1e9: minTolerance} {
		r := &rack{ingress: s.newWindow(1, 1)}
		r.ingress.capacity = bitsPerSecond / 8
		assert.Equal(t, expected, s.computeTolerance(r), "%v bit/s", bitsPerSecond)
	}
}

func TestToleranceCoversJitter(t *testing.T) {
	for _, jitter := range []time.Duration{10 * time.Millisecond, 20 * time.Millisecond, 35 * time.Millisecond, 50 * time.Millisecond} {
		model := newToleranceModel(0)
		model.runFor(10 * time.Second)
		model.jitter = jitter
		share, tolerance := model.runFor(5 * time.Minute)
		assert.Greater(t, share, 0.95, jitter)
		assert.Less(t, tolerance, jitter*3/2, jitter)

		model.jitter = 0
		model.runFor(maxProbeBackoff + time.Second)
		assert.Zero(t, model.delay, "jitter of %s has ended", jitter)
	}
}

func TestToleranceCoversJitterFromTheStart(t *testing.T) {
	for _, jitter := range []time.Duration{20 * time.Millisecond, 40 * time.Millisecond} {
		model := newToleranceModel(jitter)
		model.runFor(3 * time.Second)
		share, _ := model.runFor(20 * time.Second)
		assert.InDelta(t, 1, share, 0.01, jitter)
	}
}

func TestToleranceDoesNotCoverAStandingQueue(t *testing.T) {
	model := newToleranceModel(0)
	model.runFor(10 * time.Second)
	model.standingQueue = 30 * time.Millisecond
	model.runFor(4 * time.Second)
	_, tolerance := model.runFor(2 * time.Minute)
	assert.LessOrEqual(t, tolerance, minTolerance)
}
