// Package effort decides how much CPU time the encoding of pieces may take on one path.
//
// A path is limited either by its link, and then the smallest encoding is fastest, or by a host, and then
// the encoding with the least CPU time is. A Controller measures both costs of each Level, and moves a share of the
// pieces towards whichever relieves the current limit. See journal/encoding-selection.md.
//
// The package performs no I/O, and no type is safe for concurrent use.
package effort

import (
	"cmp"
	"math"
	"time"
)

// Level is a trade of bytes for CPU time. A higher one is simpler.
type Level int

// The levels.
const (
	Smallest Level = iota
	Fast
	Raw
)

// FastPathRate is the rate, in bytes per second as transferred, from which Smallest needs several cores at each end.
const FastPathRate = 250e6

const (
	// Above FastPathRate, Fast is used if it adds less than the share maxNegligibleGrowth of
	// the bytes, except for the share probeShare of the pieces, which keeps Smallest measured.
	maxNegligibleGrowth = 0.08
	probeShare          = 0.02

	// An interval lasts at least minIntervalDuration and minIntervalBytes of pieces, so a pause of a host
	// changes nothing on a slow link, and a small content always has the smallest encoding.
	minIntervalDuration = 50 * time.Millisecond
	minIntervalBytes    = 32 << 20

	// sampleDecay is the weight that the earlier pieces of a level keep after each further one.
	sampleDecay = 1 - 1.0/64
	// medianStep is the factor by which one piece moves a median at most.
	medianStep = 1.05

	// The CPU time of a host besides coding, in nanoseconds: per byte of a piece that it
	// verifies and stores or loads, and per byte that passes its cipher and socket.
	storageByteTime = 0.6
	wireByteTime    = 0.5

	// The ratios of Fast to Smallest, until both are measured.
	assumedSizeRatio = 1.05
	assumedTimeRatio = 0.3

	// minElasticity is the least share of a host's time that Raw must save per share of added bytes.
	minElasticity = 0.04
	// Up to slowPathRate, a little above 1 Gbit/s, the link is probably almost full. Raw must
	// then save the share minSlowPathSaving, as it does without vector kernels.
	slowPathRate      = 140e6
	minSlowPathSaving = 0.6
	// One step towards Fast adds at most the share maxFastGrowth of the bytes, and one towards Raw changes at most maxRawStep of the pieces.
	maxFastGrowth = 0.04
	maxRawStep    = 0.1
	// A step back is returnGain times the share of the bytes that a whole level saves, per minIntervalDuration and within these bounds.
	returnGain                   = 0.25
	minReturnStep, maxReturnStep = 0.005, 0.1
)

// cost describes a level per byte of a piece.
type cost struct{ wireBytes, codingTime float64 }

func (c cost) getHostTime() float64 { return storageByteTime + wireByteTime*c.wireBytes + c.codingTime }

// costMeter follows the recent pieces of one level.
type costMeter struct {
	// These are decaying sums. codedBytes omits the pieces that came from a cache.
	sizeBytes, wireBytes, codedBytes float64
	// medianByteTime is the coding time per byte. A mean would include the pauses of a busy host, which delay Raw as much.
	medianByteTime float64
}

func (m *costMeter) addPiece(piece Piece) {
	m.sizeBytes = sampleDecay*m.sizeBytes + float64(piece.SizeBytes)
	m.wireBytes = sampleDecay*m.wireBytes + float64(piece.WireBytes)
	if m.codedBytes *= sampleDecay; piece.CodingTime > 0 {
		m.codedBytes += float64(piece.SizeBytes)
		byteTime := float64(piece.CodingTime) / float64(piece.SizeBytes)
		median := cmp.Or(m.medianByteTime, byteTime)
		m.medianByteTime = min(max(byteTime, median/medianStep), median*medianStep)
	}
}

func (m *costMeter) getCost() cost {
	return cost{m.wireBytes / m.sizeBytes, m.medianByteTime * m.codedBytes / m.sizeBytes}
}

// Controller selects the levels of one content on one path. The zero value selects Smallest.
type Controller struct {
	// meanLevel is between Smallest and Raw. Its fraction is the share of the pieces with the higher of two levels.
	meanLevel float64
	meters    [Raw]costMeter

	intervalStart                    time.Time
	intervalBytes, intervalWireBytes int
	wireRate                         float64       // bytes per second in the last complete interval
	lastDuration                     time.Duration // of the last complete interval
}

// NewController returns a Controller that selects level at first.
func NewController(level Level) Controller { return Controller{meanLevel: float64(level)} }

// SelectLevel returns the level of the piece at index. Controllers in similar states
// simplify the same pieces, so their paths can share an encoding.
func (c *Controller) SelectLevel(index int) Level {
	_, threshold := math.Modf(float64(index) * math.Phi)
	return min(Level(c.meanLevel+threshold), Raw)
}

// Piece describes one transfer.
type Piece struct {
	Level                Level
	SizeBytes, WireBytes int
	// CodingTime is what this host took to encode or decode the piece, the read of a base included.
	CodingTime time.Duration
}

// AddPiece records piece. If that completes an interval it returns the interval's duration, and the caller calls AdjustLevel.
func (c *Controller) AddPiece(now time.Time, piece Piece) (elapsed time.Duration, isComplete bool) {
	if piece.Level != Raw {
		c.meters[piece.Level].addPiece(piece)
	}
	if c.intervalStart.IsZero() {
		c.intervalStart = now
	}
	c.intervalBytes += piece.SizeBytes
	c.intervalWireBytes += piece.WireBytes
	if elapsed = now.Sub(c.intervalStart); elapsed < minIntervalDuration || c.intervalBytes < minIntervalBytes {
		return 0, false
	}
	c.lastDuration, c.wireRate = elapsed, float64(c.intervalWireBytes)/elapsed.Seconds()
	c.intervalStart, c.intervalBytes, c.intervalWireBytes = now, 0, 0
	return elapsed, true
}

// AdjustLevel takes one step. isHostLimited is set if this host, not the link, limited the last interval.
// spareShare is the share by which the link is known to be faster than that interval was, or 0.
func (c *Controller) AdjustLevel(isHostLimited bool, spareShare float64) {
	lower := Smallest
	if c.meanLevel > float64(Fast) || c.meanLevel == float64(Fast) && isHostLimited {
		lower = Fast
	}
	costs, share := c.estimateCosts(), c.meanLevel-float64(lower)
	addedBytes := computeRelativeSlope(costs[lower].wireBytes, costs[lower+1].wireBytes, share)
	savedTime := -computeRelativeSlope(costs[lower].getHostTime(), costs[lower+1].getHostTime(), share)
	switch {
	case isHostLimited && lower == Smallest:
		share += maxFastGrowth / max(addedBytes, maxFastGrowth)
	case isHostLimited && savedTime > c.getMinRawSaving(addedBytes, spareShare):
		// The bytes take a part of the known spare capacity. Beyond that they grow in
		// proportion to savedTime/addedBytes, so an overshoot is small where little can be gained.
		share += min(max(spareShare/3, 2*savedTime/addedBytes)/addedBytes, maxRawStep)
	default:
		share -= min(max(returnGain*addedBytes*c.lastDuration.Seconds()/minIntervalDuration.Seconds(), minReturnStep), maxReturnStep) / (1 + 2*spareShare)
	}
	if c.wireRate > FastPathRate && lower == Smallest && addedBytes < maxNegligibleGrowth {
		share = max(share, 1-probeShare)
	}
	c.meanLevel = float64(lower) + min(max(share, 0), 1)
}

// getMinRawSaving returns the share of the host's time that Raw must save to justify the share addedBytes.
func (c *Controller) getMinRawSaving(addedBytes, spareShare float64) float64 {
	switch {
	case spareShare > 0:
		return 0
	case c.wireRate > slowPathRate:
		return minElasticity * addedBytes
	default:
		return max(minElasticity*addedBytes, minSlowPathSaving)
	}
}

// computeRelativeSlope returns the derivative of the logarithm of a mean of from and to, in which to has the weight share.
func computeRelativeSlope(from, to, share float64) float64 {
	return (to - from) / (from + share*(to-from))
}

func (c *Controller) estimateCosts() [Raw + 1]cost {
	raw := cost{wireBytes: 1}
	smallest, fast := c.meters[Smallest].getCost(), c.meters[Fast].getCost()
	switch hasSmallest, hasFast := c.meters[Smallest].sizeBytes > 0, c.meters[Fast].sizeBytes > 0; {
	case !hasSmallest && !hasFast:
		smallest, fast = raw, raw
	case !hasFast:
		fast = cost{smallest.wireBytes * assumedSizeRatio, smallest.codingTime * assumedTimeRatio}
	case !hasSmallest:
		smallest = cost{fast.wireBytes / assumedSizeRatio, fast.codingTime / assumedTimeRatio}
	}
	return [...]cost{smallest, fast, raw}
}
