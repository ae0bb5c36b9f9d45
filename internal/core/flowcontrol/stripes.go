package flowcontrol

import "time"

const (
	// MaxStripeCount bounds the data connections to one peer, which are called stripes.
	MaxStripeCount = 32

	// A stripe count is measured for minTrialDuration plus trialRoundTripCount
	// round trips, which the handshakes and TCP's slow start take.
	minTrialDuration    = 150 * time.Millisecond
	trialRoundTripCount = 6
	// minTrialGain is by how much a doubled count must raise the rate to be kept.
	minTrialGain = 1.1
	// holdDuration follows a failed trial.
	holdDuration = time.Second

	// The count rises if the stripes were saturated for more than highSaturatedShare of a trial, and falls below
	// lowSaturatedShare. Any connection is saturated for a moment after a burst of other traffic.
	highSaturatedShare = 0.35
	lowSaturatedShare  = 0.1

	// One core sends each connection. Above maxStripeRate, in bytes per second over
	// minRateInterval, that core is nearly the limit, so the count rises without a trial.
	maxStripeRate = 600e6
)

// StripeUsage describes the first GetStripeCount stripes to one peer.
type StripeUsage struct {
	BusyCount      int   // stripes with unanswered requests
	SaturatedCount int   // those of them for which Window.IsSaturated
	ReceivedBytes  int64 // ever, from the peer
	BaseRoundTrip  time.Duration
}

// StripeController decides over how many connections the requests to one peer spread. It
// doubles their number while they are saturated and the rate follows. The zero value has one stripe.
type StripeController struct {
	extraCount    int
	trial         stripeTrial
	previousCount int     // of the previous trial
	previousRate  float64 // bytes per second
	heldUntil     time.Time
	sampledAt     time.Time
	sampledBytes  int64 // StripeUsage.ReceivedBytes at sampledAt
}

// stripeTrial accumulates the usage at each request.
type stripeTrial struct {
	start                                   time.Time
	startBytes                              int64
	requestCount, queuedCount, saturatedSum int
}

// GetStripeCount returns the number of stripes that take new requests.
func (c *StripeController) GetStripeCount() int { return 1 + c.extraCount }

// UpdateStripeCount is called before each request to a peer in site.
func (c *StripeController) UpdateStripeCount(now time.Time, site *Site, usage StripeUsage) {
	c.followRate(now, usage.ReceivedBytes)
	count, trial := c.GetStripeCount(), &c.trial
	trial.requestCount++
	trial.saturatedSum += usage.SaturatedCount
	if usage.BusyCount == count {
		trial.queuedCount++
	}
	elapsed := now.Sub(trial.start)
	if elapsed < minTrialDuration+trialRoundTripCount*usage.BaseRoundTrip {
		return
	}
	rate, nextCount := float64(usage.ReceivedBytes-trial.startBytes)/elapsed.Seconds(), count
	switch saturatedShare := float64(trial.saturatedSum) / float64(trial.requestCount*count); {
	case count > c.previousCount && rate < minTrialGain*c.previousRate:
		nextCount, c.heldUntil = c.previousCount, now.Add(holdDuration)
	case saturatedShare > highSaturatedShare && 2*trial.queuedCount >= trial.requestCount && !now.Before(c.heldUntil):
		nextCount = min(max(2*count, site.stripeCount), MaxStripeCount) // Loss and policers affect a whole site.
	case saturatedShare < lowSaturatedShare:
		nextCount = max(count*7/8, 1)
	}
	if count > 1 {
		site.stripeCount = min(count, nextCount)
	}
	c.extraCount, c.previousCount, c.previousRate = nextCount-1, count, rate
	c.trial = stripeTrial{start: now, startBytes: usage.ReceivedBytes}
}

// followRate raises the count until no stripe exceeds maxStripeRate.
func (c *StripeController) followRate(now time.Time, receivedBytes int64) {
	elapsed := now.Sub(c.sampledAt)
	if elapsed < minRateInterval {
		return
	}
	if extraCount := min(int(float64(receivedBytes-c.sampledBytes)/elapsed.Seconds()/maxStripeRate), MaxStripeCount-1); extraCount > c.extraCount {
		c.extraCount, c.previousCount, c.trial = extraCount, 1+extraCount, stripeTrial{start: now, startBytes: receivedBytes}
	}
	c.sampledAt, c.sampledBytes = now, receivedBytes
}
