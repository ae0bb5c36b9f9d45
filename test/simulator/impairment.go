package simulator

import (
	"math"
	"math/rand/v2"
	"time"
)

const (
	// jitterInterval separates two independent values of a link's jitter, as in the lab.
	jitterInterval = 200 * time.Millisecond
	// A receiver ignores distantNoise of jitter, and its tolerance up to maxJitterRoundTrips round trips, as in package flowcontrol.
	distantNoise        = 3 * time.Millisecond
	maxJitterRoundTrips = 4
)

// An impairment is the jitter and the random loss of one direction of a site link.
type impairment struct {
	maxJitter time.Duration
	lossShare float64 // of the real packets
	seed      uint64
}

// computeJitter interpolates between random values from 0 to maxJitter.
func (i *impairment) computeJitter(now time.Duration) time.Duration {
	index, fraction := math.Modf(now.Seconds() / jitterInterval.Seconds())
	drawShare := func(index float64) float64 { return rand.New(rand.NewPCG(i.seed, uint64(index))).Float64() }
	return time.Duration(float64(i.maxJitter) * ((1-fraction)*drawShare(index) + fraction*drawShare(index+1)))
}

// applyImpairment returns the delay that l adds to p. A lost message waits for a timeout. A segment stands for many
// packets, and the loss of any costs it a round trip. Its window stays, since a link opens the connections that its loss needs.
func (p *packet) applyImpairment(l *link) (delay time.Duration) {
	if l.maxJitter > 0 {
		delay = l.computeJitter(p.shard.now)
		p.jitter += delay
	}
	if l.lossShare == 0 || p.shard.random.Float64() < math.Pow(1-l.lossShare, math.Ceil(float64(p.byteCount+1)/minSegmentBytes)) {
		return delay
	}
	if p.kind != packetSegment {
		delay += retransmissionTimeout
	}
	return delay + 2*l.delay
}

// computePerceivedQueue returns the delay of arrived to which its receiver yields, times queueScale. A probe cannot tell
// jitter from a queue, and the tolerance applies to their sum.
func (d *download) computePerceivedQueue(arrived *packet) time.Duration {
	excess := max(arrived.jitter-distantNoise, 0) - min(d.ends[0].jitterTolerance, maxJitterRoundTrips*d.baseRoundTrip)
	if excess > 0 {
		excess *= queueScale
	}
	return max(arrived.queueDelay+excess, 0)
}
