// Package locality finds the racks, pods and site links of a fleet by measurement, starting from its labels.
//
// A Survey holds the results of probes between pairs of members. Plan is a function of those results
// and the membership. It returns either the probes that it still needs, or a placement for each member:
//
//  1. Members with few routers between them form a segment (segment.go).
//  2. Members of a segment that reach each other far faster than the rest form a cluster (cluster.go, rate.go),
//     which is in the site of most of them, or of its nearest clusters (site.go).
//  3. Clusters split, join and move the labeled racks (rack.go).
//  4. The racks of a site with the fewest routers between them form a pod (pod.go).
//  5. Two sites are not linked if their path is that through a third site (link.go).
//
// Steps 1, 2 and 4 are one search (partition.go), with a bounded number of probes for each member.
// A slow path alone overrides no label. That takes routers, or a trial with controls (trial.go): the same hosts are fast
// in between (bottleneck.go), or the path's delay responds to a load on other hosts (load.go). A label stands wherever the evidence is unclear.
//
// A Survey does no I/O, reads no clock and iterates in a defined order. It is not safe for concurrent use.
package locality

import (
	"cmp"
	"time"

	"rackswarm/internal/format/topology"
)

const (
	// A failed probe is repeated after minRetryDelay, and then retryFactor times as late each time, up to maxRetryDelay.
	minRetryDelay = 500 * time.Millisecond
	maxRetryDelay = 10 * time.Minute
	retryFactor   = 4
)

// repeatDelays space the repetitions of a result that other traffic may have distorted.
var repeatDelays = []time.Duration{2 * time.Second, 10 * time.Second, 2 * time.Minute, 15 * time.Minute}

// A Probe asks the member From to measure its path to To.
type Probe struct {
	From, To topology.Member
	Kind     Kind
}

// Kind is what a Probe does.
type Kind uint8

// The values of Kind.
const (
	KindHops      Kind = iota // measures the hop count and the round trip
	KindTrain                 // a short burst also measures the rate
	KindLongTrain             // a flow, which empties the token buckets of the path, and then a train
	KindFlow                  // fills the path while the pings of its step run
	KindPing                  // measures the round trip, queues included
)

// Outcome is how a Probe has ended.
type Outcome uint8

// The values of Outcome.
const (
	OutcomeMeasured    Outcome = iota
	OutcomeUnreachable         // From did not answer
	OutcomePathFailed          // From did not reach To
)

// Result is the result of a Probe.
type Result struct {
	Outcome   Outcome
	HopCount  int // routers on the path; 0 if the network hides them
	RoundTrip time.Duration
	Train
}

// Train is the result of a burst. It is zero for a probe without one.
type Train struct {
	BytesPerSecond float64
	// IsSaturated is set if the network, and not one of the two hosts, has limited the rate.
	IsSaturated bool
}

// An endpoint identifies a member for as long as its results are valid.
type endpoint struct{ name, address string }

func getEndpoint(member topology.Member) endpoint { return endpoint{member.Name, member.Address} }

// A pair is unordered: its first name is the lower.
type pair [2]endpoint

func newPair(a, b topology.Member) pair {
	if a.Name > b.Name {
		a, b = b, a
	}
	return pair{getEndpoint(a), getEndpoint(b)}
}

// A path holds the best of the results of a pair, since other traffic and busy hosts only make one worse.
type path struct {
	Result
	backoff

	sender      string // of the train
	isLong      bool   // only long trains count, since there has been one
	sampleCount int
	measuredAt  time.Time
}

// A backoff delays the next attempt after failures.
type backoff struct {
	delay   time.Duration
	retryAt time.Time
}

func (b *backoff) recordFailure(now time.Time) {
	if !now.Before(b.retryAt) { // The probes of one round count once.
		b.delay = min(max(retryFactor*b.delay, minRetryDelay), maxRetryDelay)
		b.retryAt = now.Add(b.delay)
	}
}

// Survey holds the results of probes.
type Survey struct {
	paths       map[pair]*path
	unreachable map[endpoint]backoff
	trials      map[trialKey]*trialHistory
}

// NewSurvey returns a Survey without results.
func NewSurvey() *Survey {
	return &Survey{paths: map[pair]*path{}, unreachable: map[endpoint]backoff{}, trials: map[trialKey]*trialHistory{}}
}

// AddResult records the result of probe.
func (s *Survey) AddResult(now time.Time, probe Probe, result Result) {
	from, key := getEndpoint(probe.From), newPair(probe.From, probe.To)
	if result.Outcome == OutcomeUnreachable {
		state := s.unreachable[from]
		state.recordFailure(now)
		s.unreachable[from] = state
		return
	}
	if delete(s.unreachable, from); probe.Kind >= KindFlow { // The load distorts its result.
		return
	}
	known := cmp.Or(s.paths[key], &path{})
	s.paths[key] = known
	if result.Outcome == OutcomePathFailed {
		known.recordFailure(now)
		return
	}
	if known.sampleCount > 0 {
		result.RoundTrip = min(result.RoundTrip, known.RoundTrip)
	}
	isLong, sender := probe.Kind == KindLongTrain, from.name
	if (probe.Kind == KindTrain && known.BytesPerSecond == 0) || (isLong && !known.isLong) {
		known.sampleCount, known.Train = 0, Train{}
	}
	if result.BytesPerSecond < known.BytesPerSecond || (known.isLong && !isLong) {
		result.Train, sender = known.Train, known.sender
	}
	*known = path{Result: result, sender: sender, isLong: isLong || known.isLong, sampleCount: known.sampleCount + 1, measuredAt: now}
}

// Plan is the next step of a survey.
type Plan struct {
	// Probes and Trials are due now. Their results change the next Plan.
	Probes []Probe
	Trials []Trial
	// Locations holds the location of each measured member, by name: zero if that is its label.
	// It is nil until the first results of all steps are known.
	Locations map[string]topology.Location
	// SiteLinks is valid if Locations is not nil. It is empty for a full mesh.
	SiteLinks topology.SiteLinkSet
	// DueAt is when a further probe becomes due, or zero.
	DueAt time.Time
}

// HasWork reports whether a probe or a trial is due now.
func (p Plan) HasWork() bool { return len(p.Probes)+len(p.Trials) > 0 }
