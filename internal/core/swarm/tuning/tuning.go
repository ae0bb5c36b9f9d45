// Package tuning holds every parameter that decides the speed and traffic of
// the swarm. The product always uses the defaults; the simulator varies them.
// journal/site-scheduler.md has the gain of the rules that they control.
package tuning

import "time"

// Parameters are the tunables of a swarm.Node and its scheduler.
type Parameters struct {
	// Windows, which admit transfers to links.

	// QueueDelayTarget is the queueing delay that the transfers into one rack may add to a link.
	QueueDelayTarget time.Duration
	// MaxJitterTolerance bounds the delay that imports take for jitter.
	MaxJitterTolerance time.Duration
	// QueueTimeShare is the share of its remaining download time that a rack keeps
	// requested, beyond the base latency of the path.
	QueueTimeShare float64
	// MinQueueTime and MaxQueueTime bound that time.
	MinQueueTime, MaxQueueTime time.Duration
	// StallQueueShare is the share of the scheduler's extra timeout that is added to MaxQueueTime.
	StallQueueShare float64
	// PathGain is the size of an egress or site link window relative to the ingress windows
	// that it feeds, so that it is full only if its link is far slower.
	PathGain float64
	// SharedQuotaShare is the share of a rack's export quota that receivers with other sources may fill.
	SharedQuotaShare float64
	// GroupBudgetGain is the weight in the queue budget of an import from a group of a split site, for which many racks wait.
	GroupBudgetGain float64
	// WindowReserve is the number of transfers that a window admits beyond its measured rate.
	WindowReserve float64
	// InitialWindow is the number of transfers that a rack imports before its rate is known.
	InitialWindow float64
	// RateTimeConstant is the shortest period over which a rate is averaged.
	RateTimeConstant time.Duration
	// PeakTimeConstant is how fast a congested window converges from its peak rate to its current one.
	PeakTimeConstant time.Duration

	// Choice of pieces and servers.

	// LookaheadWordCount is how many 64-piece words of useful pieces compete on
	// rarity. At 0, the lowest index is always chosen.
	LookaheadWordCount int
	// MinUnreplicatedPieceCount is how many pieces that exist nowhere else make a complete copy count as an origin.
	MinUnreplicatedPieceCount uint
	// ImportShare scales the share of a site's new pieces that each rack imports before it takes any from other racks.
	ImportShare float64
	// UrgentRatio is how many times smaller than another an active content must be for that one to yield.
	UrgentRatio float64
	// YieldShare is the share of an uplink's window that a yielding content gets.
	YieldShare float64
	// MinFlowCount and MaxFlowCount bound the pairs of servers over which a rack spreads its imports.
	MinFlowCount, MaxFlowCount float64
	// FlowBudgetBytes is the part of a rack's queue budget that justifies one flow.
	FlowBudgetBytes float64
	// OfferLeadTime is how early a site requests the offers that it will need.
	OfferLeadTime time.Duration
	// MaxStripeLag is by how much download time a stripe may lag, before a group requests it outside its tree.
	MaxStripeLag time.Duration
	// IdleQuotaShare is the share of its export quota below which the rack of a seed supplies other groups of its site.
	IdleQuotaShare float64
	// StallTimeout is how long a site at first waits without any import before it asks every site.
	StallTimeout time.Duration
	// QuietPeriod and ReadyTimeout bound how long a rack waits for its members to
	// report local pieces: after the latest report of a majority, and in total.
	QuietPeriod, ReadyTimeout time.Duration

	// Failure handling.

	// ProgressTimeout is how long a download is slow before the node tries sources outside its rack without a lease.
	ProgressTimeout time.Duration
	// LateFactor is how many times as soon another server, rack or site must complete some work for that work to move.
	LateFactor float64
	// OverdueTime is the latency above which a transfer is slow even without a comparison, and justifies a trial.
	OverdueTime time.Duration
	// MinTrialGain is how many times as fast as the regular supply a direct import, or one through a transit site, must be.
	MinTrialGain float64
	// TrialBackoffFactor multiplies the time until the next trial after each that failed, up to MaxTrialBackoff.
	TrialBackoffFactor float64
	MaxTrialBackoff    time.Duration
	// InitialLatency stands in for the typical latency until a transfer completes.
	InitialLatency time.Duration
	// DuplicateDelayShare is the share of a rack's remaining download time for which it
	// waits for a late transfer or a suspected server, before it imports their pieces again.
	DuplicateDelayShare float64
	// MaxDuplicateDelay bounds that wait.
	MaxDuplicateDelay time.Duration
	// MinBackoff doubles with each consecutive failure of a server, up to MaxBackoff.
	MinBackoff, MaxBackoff time.Duration
	// MinTimeout is the least time that a node waits for an answer or a late heartbeat.
	MinTimeout time.Duration
	// DelayFactor times the longest recent process stall or round trip replaces MinTimeout if it is longer.
	DelayFactor float64
	// DelayTimeConstant is how long such a delay counts as recent, and MaxDelay bounds it.
	DelayTimeConstant, MaxDelay time.Duration

	// Control traffic.

	// CheckInterval spaces the checks for timeouts during a rollout.
	CheckInterval time.Duration
	// PassInterval batches the messages that arrive close together into one scheduling pass.
	PassInterval time.Duration
	// HeartbeatInterval applies to importers, sources, standbys and site sessions
	// during a rollout, and IdleInterval to all else.
	HeartbeatInterval, IdleInterval time.Duration
	// BatchInterval spaces the results and offers that one node sends to another.
	BatchInterval time.Duration
	// BytesPerMessage is what the uplink of a scheduler carries for each such message, at least.
	// It lengthens BatchInterval up to HeartbeatInterval.
	BytesPerMessage float64
	// SessionTimeout is how long the scheduler of another site may be silent beyond its heartbeat, or unknown.
	SessionTimeout time.Duration
	// RetryInterval spaces the attempts to reach a scheduler, a member or a neighbor.
	RetryInterval time.Duration

	// Leadership.

	// MaxGroupRackCount is the most racks that one scheduler serves. A larger site is split into groups.
	MaxGroupRackCount int
	// StandbyCount is how many members are ready to succeed a scheduler.
	StandbyCount int
	// ElectionTimeout is how long any other member waits for the scheduler.
	ElectionTimeout time.Duration

	// Inside a rack.

	// NeighborCount is how many working rack peers a node subscribes to. Where ports limit it, it adds more, up to MaxNeighborCount.
	NeighborCount, MaxNeighborCount int
	// HaveInterval spaces a node's announcements, unless fewer than EndgamePieceCount pieces are missing.
	HaveInterval      time.Duration
	EndgamePieceCount int
	// MinRequestCount is how many requests a node keeps in flight however slow they are.
	MinRequestCount int
	// MaxExtraRequestCount is how many more it keeps in flight while they are fast.
	MaxExtraRequestCount int
	// MaxRequestedBytes bounds those for large pieces. More would fill the queues of the ports, and starve the imports.
	MaxRequestedBytes int64
	// CongestedLatency is the latency above which a node sends fewer requests.
	CongestedLatency time.Duration
}

// GetDefaults returns the parameters of the product.
func GetDefaults() *Parameters {
	return &Parameters{
		QueueDelayTarget:   2 * time.Millisecond,
		MaxJitterTolerance: time.Second,
		QueueTimeShare:     0.1,
		MaxQueueTime:       500 * time.Millisecond,
		MinQueueTime:       250 * time.Millisecond,
		StallQueueShare:    0.25,
		SharedQuotaShare:   0.8,
		PathGain:           1.6,
		GroupBudgetGain:    4,
		WindowReserve:      2,
		InitialWindow:      6,
		RateTimeConstant:   300 * time.Millisecond,
		PeakTimeConstant:   2 * time.Second,

		LookaheadWordCount:        32,
		MinUnreplicatedPieceCount: 4,
		ImportShare:               1,
		UrgentRatio:               10,
		YieldShare:                0.4,
		MinFlowCount:              3,
		MaxFlowCount:              16,
		FlowBudgetBytes:           32 << 10,
		OfferLeadTime:             250 * time.Millisecond,
		MaxStripeLag:              time.Second,
		IdleQuotaShare:            0.1,

		StallTimeout: 3 * time.Second,
		QuietPeriod:  100 * time.Millisecond,
		ReadyTimeout: 600 * time.Millisecond,

		ProgressTimeout:     2 * time.Second,
		LateFactor:          4,
		OverdueTime:         time.Second,
		MinTrialGain:        1.4,
		TrialBackoffFactor:  3,
		MaxTrialBackoff:     2 * time.Minute,
		InitialLatency:      2 * time.Second,
		DuplicateDelayShare: 0.25,
		MaxDuplicateDelay:   10 * time.Second,
		MinBackoff:          50 * time.Millisecond,
		MaxBackoff:          4 * time.Second,
		MinTimeout:          450 * time.Millisecond,
		DelayFactor:         1.5,
		DelayTimeConstant:   20 * time.Second,
		MaxDelay:            3 * time.Second,

		CheckInterval:     50 * time.Millisecond,
		PassInterval:      4 * time.Millisecond,
		HeartbeatInterval: 200 * time.Millisecond,
		IdleInterval:      5 * time.Second,
		BatchInterval:     50 * time.Millisecond,
		BytesPerMessage:   10_000,
		SessionTimeout:    2 * time.Second,
		RetryInterval:     500 * time.Millisecond,

		MaxGroupRackCount: 12,
		StandbyCount:      3,
		ElectionTimeout:   2 * time.Second,

		NeighborCount:        4,
		MaxNeighborCount:     16,
		HaveInterval:         150 * time.Millisecond,
		EndgamePieceCount:    48,
		MinRequestCount:      8,
		MaxExtraRequestCount: 56,
		MaxRequestedBytes:    64 << 20,
		CongestedLatency:     120 * time.Millisecond,
	}
}

// ComputeBackoff returns how long a server is not used after failureCount consecutive failures.
func (p *Parameters) ComputeBackoff(failureCount int) time.Duration {
	return min(p.MinBackoff<<min(failureCount, 16), p.MaxBackoff)
}

// ComputeTrialBackoff returns how long to wait after a trial without gain, given the previous wait or zero.
func (p *Parameters) ComputeTrialBackoff(previous time.Duration) time.Duration {
	return min(max(ScaleDuration(previous, p.TrialBackoffFactor), p.ProgressTimeout), p.MaxTrialBackoff)
}

// ScaleDuration returns duration times factor.
func ScaleDuration(duration time.Duration, factor float64) time.Duration {
	return time.Duration(float64(duration) * factor)
}
