package flowcontrol

import (
	"cmp"
	"math"
	"time"
)

const (
	// MaxConnectionCount bounds the connections that carry the blocks of one link.
	MaxConnectionCount = 256

	// A period lasts minPeriod plus two round trips. After an increase, the handshakes first get a period and a round trip.
	minPeriod = 40 * time.Millisecond
	// The count rises once the window needs windowMargin times as many connections, and then has that margin itself.
	windowMargin = 1.4
	// maxGrowth bounds the factor of one increase. It must raise the rate by minRateGain, or else
	// the limit applies to the pair of hosts, and the previous count stays for holdDuration.
	maxGrowth    = 4
	minRateGain  = 1.2
	holdDuration = time.Second
	// A long path on which loss holds a connection below lossyWindowSegmentCount gets one
	// at its first loss for each roundTripPerConnection, since each increase takes five round trips.
	lossyWindowSegmentCount = 100
	roundTripPerConnection  = 5 * time.Millisecond

	// One core sends each connection, and is nearly the limit at maxConnectionRate, in bytes per second.
	maxConnectionRate = 600e6
)

// ConnectionCounter decides over how many connections the sender of a link spreads its blocks: the window
// divided by what one connection carries in a round trip. The zero value has one connection.
type ConnectionCounter struct {
	// MinCount is the least result of GetCount. It is set for a link that need not yield, such as an upload.
	MinCount int

	extraCount int
	period     countPeriod

	previousCount int // before the increase that the current period tests, or zero
	previousRate  float64
	heldUntil     time.Time
	hasMetLoss    bool
	isLossLimited bool
}

// countPeriod accumulates the samples of one period.
type countPeriod struct {
	start                   time.Time
	startStarvedTime        time.Duration
	receivedBytes           int
	sampleCount, emptyCount int     // all, and those without a queue
	minPathBytes            float64 // the least, since the rate follows a window a round trip later
}

// hasBacklog reports whether the sender has had a payload for most of the period that sample ends.
func (p *countPeriod) hasBacklog(sample Sample) bool {
	return 4*(sample.Sender.StarvedTime-p.startStarvedTime) < sample.Time.Sub(p.start)
}

// GetCount returns the number of connections.
func (c *ConnectionCounter) GetCount() int { return max(1+c.extraCount, c.MinCount) }

// IsLossLimited reports whether, in the last period, the sender had blocks to send, and its retransmissions
// allowed it little more than the window, on a path that has long shown no queue.
func (c *ConnectionCounter) IsLossLimited() bool { return c.isLossLimited }

// AddSample follows Window.AddSample of the same sample. A link without probes has a zero window and a nil site.
func (c *ConnectionCounter) AddSample(sample Sample, window *Window, site *Site) {
	period, roundTrip := &c.period, sample.Delay.BaseRoundTrip
	if period.start.IsZero() || sample.Time.Before(period.start) {
		period.start, period.startStarvedTime = maxTime(period.start, sample.Time), sample.Sender.StarvedTime
		return
	}
	period.receivedBytes += sample.ReceivedBytes
	if period.sampleCount++; sample.Delay.Queue == 0 {
		period.emptyCount++
	}
	period.minPathBytes = min(cmp.Or(period.minPathBytes, window.pathBytes), window.pathBytes)
	elapsed, duration := sample.Time.Sub(period.start), minPeriod+2*roundTrip
	if elapsed < duration && !c.meetsFirstLoss(sample) {
		return
	}
	count, rate := c.GetCount(), float64(period.receivedBytes)/elapsed.Seconds()
	c.isLossLimited = period.hasBacklog(sample) && window.computePace(sample) == 1 &&
		float64(count*cmp.Or(sample.Sender.LossBytes, MaxWindowBytes)) < 2*period.minPathBytes
	nextCount := min(max(c.selectCount(sample, rate, site), 1+int(rate/maxConnectionRate), c.MinCount), MaxConnectionCount)
	c.extraCount, c.previousCount, c.previousRate = nextCount-1, 0, rate
	*period = countPeriod{start: sample.Time, startStarvedTime: sample.Sender.StarvedTime}
	if nextCount > count {
		c.previousCount, period.start = count, sample.Time.Add(duration+roundTrip)
	} else if count > 1 && site != nil {
		site.setConnectionCount(nextCount)
	}
}

// meetsFirstLoss reports whether sample is the first to show heavy loss on a long path without a queue.
func (c *ConnectionCounter) meetsFirstLoss(sample Sample) bool {
	isLossy := sample.Sender.LossBytes > 0 && sample.Sender.LossBytes < lossyWindowSegmentCount*sample.SegmentBytes
	isEmpty := sample.Delay.isLongPath() && sample.Delay.Queue == 0
	return !c.hasMetLoss && isLossy && isEmpty
}

// selectCount ends a period in which the link carried rate bytes per second.
func (c *ConnectionCounter) selectCount(sample Sample, rate float64, site *Site) int {
	count, period := c.GetCount(), &c.period
	if site == nil {
		return count
	}
	// The window needs this many connections. Its part for loss recovery needs none.
	pathBytes := min(period.minPathBytes, rate*(maxRoundTripCount*sample.Delay.BaseRoundTrip+maxHostStall).Seconds())
	countConnections := func(connectionBytes int) float64 {
		return pathBytes / float64(cmp.Or(connectionBytes, math.MaxInt))
	}
	lossCount, bufferCount := countConnections(sample.Sender.LossBytes), countConnections(sample.Sender.WindowBytes)
	neededCount := max(lossCount, bufferCount)
	isEmpty := 2*period.emptyCount > period.sampleCount
	isSaturated := period.hasBacklog(sample) && isEmpty && neededCount > windowMargin*float64(count)
	// The rate also fails to rise while windows fall from their slow start. With MinCount, a link waits until they are small.
	mayRevert := c.MinCount == 0 || neededCount > countConnections(initialSegmentCount*sample.SegmentBytes)
	switch {
	case isSaturated && mayRevert && c.previousCount > 0 && rate < minRateGain*c.previousRate:
		c.heldUntil = sample.Time.Add(holdDuration)
		return c.previousCount
	case isEmpty && !c.hasMetLoss && lossCount > countConnections(lossyWindowSegmentCount*sample.SegmentBytes):
		c.hasMetLoss = true // Loss and policers affect a whole site.
		return max(count, site.getConnectionCount(), int(sample.Delay.BaseRoundTrip/roundTripPerConnection))
	case isSaturated && sample.Time.After(c.heldUntil):
		return int(min(math.Ceil(windowMargin*neededCount), float64(maxGrowth*count)))
	case windowMargin*lossCount < float64(count*7/8) && bufferCount < float64(count)*8/7: // The receive window limits each to its share.
		return max(count*7/8, 1)
	default:
		return count
	}
}

func maxTime(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}
