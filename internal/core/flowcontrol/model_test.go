package flowcontrol

import (
	"cmp"
	"math"
	"math/rand/v2"
	"time"
)

const (
	linkRate          = 125e6 // bytes per second
	linkBudgetBytes   = linkRate * 0.002
	modelStep         = 500 * time.Microsecond
	modelSegmentBytes = 1448
	pacingGain        = 1.2 // as in Linux
	// jitterInterval separates two independent values of the model's jitter.
	jitterInterval = 200 * time.Millisecond
)

// modelFlow is one link.
type modelFlow struct {
	Window
	DelayEstimator

	counter                        ConnectionCounter
	site                           Site
	windowBytes, count             float64 // as the sender knows them
	inFlightBytes, receivedBytes   float64
	arrivals, acknowledgements     timeline[float64]
	windowUpdates, countUpdates    timeline[float64]
	probes                         timeline[Probe]
	probedAt, sampledAt, idleUntil time.Time
}

// timeline holds values in order until they are due.
type timeline[Value any] struct {
	dueTimes []time.Time
	values   []Value
}

func (l *timeline[Value]) addValue(dueAt time.Time, value Value) {
	l.dueTimes, l.values = append(l.dueTimes, dueAt), append(l.values, value)
}

func (l *timeline[Value]) takeDue(now time.Time) []Value {
	count := 0
	for count < len(l.values) && !l.dueTimes[count].After(now) {
		count++
	}
	due := l.values[:count]
	l.dueTimes, l.values = l.dueTimes[count:], l.values[count:]
	return due
}

// linkModel sends the windows of a few flows through one queue, in steps of modelStep.
type linkModel struct {
	baseRoundTrip  time.Duration
	reverseDelay   time.Duration // queued ahead of the acknowledgements
	meanStall      time.Duration // of a host; a third of the probes escape it
	jitter         time.Duration // the most that the path adds to its delay
	tolerance      time.Duration
	spikeShare     float64       // of the jitter's values that are not zero; 0 is all
	meanIdleTime   time.Duration // for which a flow runs out of requests, about twice a second
	budgetBytes    float64
	competingBytes float64 // the window of the service's flow
	maxFlowRate    float64 // 0 is unlimited
	lossShare      float64
	clockDrift     float64 // of the peer

	start, now, busyUntil time.Time
	flows                 []modelFlow
	competitor            modelFlow
	random                *rand.Rand
}

func newLinkModel(baseRoundTrip time.Duration) *linkModel {
	start := time.Unix(1e9+1, 0)
	return &linkModel{
		baseRoundTrip: baseRoundTrip, budgetBytes: linkBudgetBytes, start: start, now: start, flows: make([]modelFlow, 3), random: rand.New(rand.NewPCG(1, 2)),
	}
}

func (m *linkModel) computeJitter() time.Duration {
	if m.jitter == 0 {
		return 0
	}
	index, fraction := math.Modf(m.now.Sub(m.start).Seconds() / jitterInterval.Seconds())
	drawShare := func(index float64) float64 {
		random := rand.New(rand.NewPCG(3, uint64(index)))
		if m.spikeShare > 0 && random.Float64() > m.spikeShare {
			return 0
		}
		return random.Float64()
	}
	return time.Duration(float64(m.jitter) * ((1-fraction)*drawShare(index) + fraction*drawShare(index+1)))
}

// computeCongestionWindow returns the bytes that loss leaves one connection, by Mathis's formula.
func (m *linkModel) computeCongestionWindow() float64 {
	return min(1.22*modelSegmentBytes/math.Sqrt(m.lossShare), MaxWindowBytes)
}

func (m *linkModel) getQueueDelay() time.Duration { return max(m.busyUntil.Sub(m.now), 0) }

// sendBytes fills windowBytes of flow, at up to maxRate bytes per second, and returns the bytes that arrive in this step.
func (m *linkModel) sendBytes(flow *modelFlow, windowBytes, maxRate float64, jitter time.Duration) (arrivedBytes float64) {
	for _, byteCount := range flow.arrivals.takeDue(m.now) {
		arrivedBytes += byteCount
	}
	for _, byteCount := range flow.acknowledgements.takeDue(m.now) {
		flow.inFlightBytes -= byteCount
	}
	pacingRate := pacingGain * windowBytes / (m.baseRoundTrip + m.getQueueDelay() + m.reverseDelay + m.meanStall).Seconds()
	if byteCount := min(windowBytes-flow.inFlightBytes, min(pacingRate, maxRate)*modelStep.Seconds()); byteCount >= 1 {
		m.busyUntil = m.now.Add(m.getQueueDelay() + time.Duration(byteCount/linkRate*float64(time.Second)))
		arrivalTime := m.busyUntil.Add(m.baseRoundTrip/2 + jitter)
		flow.inFlightBytes += byteCount
		flow.arrivals.addValue(arrivalTime, byteCount)
		flow.acknowledgements.addValue(arrivalTime.Add(m.baseRoundTrip/2+m.reverseDelay+m.meanStall-modelStep/2), byteCount)
	}
	return arrivedBytes
}

// runFor returns the flows' share of the link, and the mean queueing delay.
func (m *linkModel) runFor(duration time.Duration) (share float64, meanQueue time.Duration) {
	stepCount := int(duration / modelStep)
	for range stepCount {
		m.now = m.now.Add(modelStep)
		queue, jitter := m.getQueueDelay(), m.computeJitter()
		m.competitor.receivedBytes += m.sendBytes(&m.competitor, m.competingBytes, math.Inf(1), jitter)
		for index := range m.flows {
			share += m.advanceFlow(&m.flows[index], queue, jitter) / linkRate / duration.Seconds()
		}
		meanQueue += queue
	}
	return share, meanQueue / time.Duration(stepCount)
}

// advanceFlow returns the bytes that flow receives in this step.
func (m *linkModel) advanceFlow(flow *modelFlow, queue, jitter time.Duration) (arrivedBytes float64) {
	for _, flow.windowBytes = range flow.windowUpdates.takeDue(m.now) {
		continue
	}
	for _, flow.count = range flow.countUpdates.takeDue(m.now) {
		continue
	}
	for _, probe := range flow.probes.takeDue(m.now) {
		flow.AddProbe(&flow.site, probe)
	}
	if m.meanIdleTime > 0 && m.random.Float64() < 2*modelStep.Seconds() {
		flow.idleUntil = m.now.Add(time.Duration(m.random.ExpFloat64() * float64(m.meanIdleTime)))
	}
	windowBytes := min(cmp.Or(flow.windowBytes, initialSegmentCount*modelSegmentBytes), max(flow.count, 1)*m.computeCongestionWindow())
	if m.now.Before(flow.idleUntil) {
		if windowBytes = 0; flow.inFlightBytes < 1 {
			flow.MarkIdle()
		}
	}
	arrivedBytes = m.sendBytes(flow, windowBytes, cmp.Or(max(flow.count, 1)*m.maxFlowRate, math.Inf(1)), jitter)
	if flow.receivedBytes += arrivedBytes; flow.probedAt.IsZero() || arrivedBytes > 0 && m.now.Sub(flow.sampledAt) >= UpdateInterval {
		m.sendProbeIfDue(flow, queue+jitter)
		m.takeSample(flow)
	}
	return arrivedBytes
}

func (m *linkModel) sendProbeIfDue(flow *modelFlow, delay time.Duration) {
	if m.now.Sub(flow.probedAt) < flow.GetProbeInterval() {
		return
	}
	answeredAt, stall := m.now.Add(m.baseRoundTrip/2+m.reverseDelay), time.Duration(m.random.IntN(3))*m.meanStall
	probe := Probe{
		SentAt: m.now, ReceivedAt: answeredAt.Add(m.baseRoundTrip/2 + delay + stall),
		KernelRoundTrip: m.baseRoundTrip, JitterTolerance: m.tolerance, PeerTime: time.Hour + time.Duration(float64(answeredAt.Sub(m.start))*(1+m.clockDrift)),
	}
	flow.probedAt = m.now
	flow.probes.addValue(probe.ReceivedAt, probe)
}

func (m *linkModel) takeSample(flow *modelFlow) {
	if flow.receivedBytes == 0 {
		return
	}
	count := min(flow.counter.GetCount(), max(int(flow.count), 1))
	connectionBytes := m.computeCongestionWindow()
	if m.maxFlowRate > 0 {
		connectionBytes = max(m.maxFlowRate*flow.GetDelay().RoundTrip.Seconds(), initialSegmentCount*modelSegmentBytes)
	}
	sample := Sample{
		Time: m.now, ReceivedBytes: int(flow.receivedBytes), BudgetBytes: int(m.budgetBytes) / len(m.flows), SegmentBytes: modelSegmentBytes,
		ConnectionCount: count, Delay: flow.GetDelay(), Sender: SenderState{LossBytes: int(connectionBytes)},
	}
	flow.windowUpdates.addValue(m.now.Add(m.baseRoundTrip/2), float64(count*flow.AddSample(sample)))
	flow.counter.AddSample(sample, &flow.Window, &flow.site)
	flow.countUpdates.addValue(m.now.Add(3*m.baseRoundTrip), float64(flow.counter.GetCount()))
	flow.receivedBytes, flow.sampledAt = 0, m.now
}
