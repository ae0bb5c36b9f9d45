package flowcontrol

import "time"

const (
	// MaxStripeCount bounds the data connections to one peer, which are called stripes.
	MaxStripeCount = 32

	// Trials are slow on a long path, so it starts with a further stripe for each roundTripPerStripe.
	roundTripPerStripe    = 20 * time.Millisecond
	maxInitialStripeCount = 4

	// A stripe count is measured for minTrialDuration plus trialRoundTripCount
	// round trips, which the handshakes and TCP's slow start take.
	minTrialDuration    = 150 * time.Millisecond
	trialRoundTripCount = 6
	// minTrialGain is by how much a doubled count must raise the rate to be kept.
	minTrialGain = 1.1
	// holdDuration follows a failed trial. It is also for how long stripes stay unsaturated before some are dropped.
	holdDuration = time.Second
)

// StripeUsage describes the first GetStripeCount stripes to one peer.
type StripeUsage struct {
	BusyCount      int   // stripes with unanswered requests
	SaturatedCount int   // those of them for which Window.IsSaturated
	ReceivedBytes  int64 // ever, from the peer
	BaseRoundTrip  time.Duration
	IsOtherSite    bool // inside a site, a long base round trip is a standing queue
}

// StripeController decides over how many connections the requests to one peer spread. It
// doubles their number while they are saturated and the rate follows. The zero value has one stripe.
type StripeController struct {
	extraCount, minExtraCount int

	trialStart      time.Time
	trialStartBytes int64
	previousCount   int     // of the previous trial
	previousRate    float64 // bytes per second

	heldUntil, saturatedAt time.Time
}

// GetStripeCount returns the number of stripes that take new requests.
func (c *StripeController) GetStripeCount() int { return 1 + max(c.extraCount, c.minExtraCount) }

// UpdateStripeCount is called before each request.
func (c *StripeController) UpdateStripeCount(now time.Time, usage StripeUsage) {
	if usage.IsOtherSite {
		c.minExtraCount = min(int(usage.BaseRoundTrip/roundTripPerStripe), maxInitialStripeCount-1)
	}
	count := c.GetStripeCount()
	if 2*usage.SaturatedCount >= count && usage.BusyCount == count {
		c.saturatedAt = now
	}
	elapsed := now.Sub(c.trialStart)
	if elapsed < minTrialDuration+trialRoundTripCount*usage.BaseRoundTrip {
		return
	}
	rate, nextCount := float64(usage.ReceivedBytes-c.trialStartBytes)/elapsed.Seconds(), count
	switch {
	case count > c.previousCount && rate < minTrialGain*c.previousRate:
		nextCount, c.heldUntil = c.previousCount, now.Add(holdDuration)
	case c.saturatedAt.After(c.trialStart.Add(elapsed/2)) && !now.Before(c.heldUntil):
		nextCount = min(2*count, MaxStripeCount)
	case now.Sub(c.saturatedAt) >= holdDuration:
		nextCount, c.saturatedAt = max(count*3/4, 1), now
	}
	c.extraCount, c.previousCount, c.previousRate = nextCount-1, count, rate
	c.trialStart, c.trialStartBytes = now, usage.ReceivedBytes
}
