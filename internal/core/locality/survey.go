// Package locality finds the racks, pods and site links of a fleet by measurement, starting from its labels.
//
// A Survey holds the results of probes between pairs of members. Plan is a function of those results
// and the membership. It returns either the probes that it still needs, or a placement for each member:
//
//  1. Members with few routers between them form a segment (segment.go).
//  2. Members of a segment that reach each other far faster than the rest form a cluster (cluster.go).
//  3. Clusters split, join and move the labeled racks (rack.go).
//  4. The racks of a site with the fewest routers between them form a pod (pod.go).
//  5. Two sites are not linked if their path is that through a third site (link.go).
//
// Steps 1, 2 and 4 are one search (partition.go), with a bounded number of probes for each member.
// A label stands wherever the evidence is missing or unclear.
//
// A Survey does no I/O, reads no clock and iterates in a defined order. It is not safe for concurrent use.
package locality

import (
	"cmp"
	"maps"
	"net/netip"
	"slices"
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
	HasTrain bool // a short burst also measures the rate
}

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
}

// NewSurvey returns a Survey without results.
func NewSurvey() *Survey {
	return &Survey{paths: map[pair]*path{}, unreachable: map[endpoint]backoff{}}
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
	delete(s.unreachable, from)
	known := cmp.Or(s.paths[key], &path{})
	s.paths[key] = known
	if result.Outcome == OutcomePathFailed {
		known.recordFailure(now)
		return
	}
	if known.sampleCount > 0 {
		result.RoundTrip = min(result.RoundTrip, known.RoundTrip)
	}
	if probe.HasTrain && known.BytesPerSecond == 0 {
		known.sampleCount = 0
	}
	if result.BytesPerSecond < known.BytesPerSecond {
		result.Train = known.Train
	}
	*known = path{Result: result, sampleCount: known.sampleCount + 1, measuredAt: now}
}

// Plan is the next step of a survey.
type Plan struct {
	// Probes are due now. Their results change the next Plan.
	Probes []Probe
	// Locations holds the location of each measured member, by name: zero if that is its label.
	// It is nil until the first results of all steps are known.
	Locations map[string]topology.Location
	// SiteLinks is valid if Locations is not nil. It is empty for a full mesh.
	SiteLinks topology.SiteLinkSet
	// DueAt is when a further probe becomes due, or zero.
	DueAt time.Time
}

// A node is a member during one call of Plan.
type node struct {
	topology.Member

	host        netip.Addr // invalid for a host name
	edges       []edge     // its measured paths, by name of the peer
	isReachable bool
	trainCount  int // of the paths that have or await a train
}

type edge struct {
	*path

	peer *node
}

// A planner is the state of one call of Plan.
type planner struct {
	*Survey

	now        time.Time
	plan       Plan
	requested  map[pair]bool
	isAwaiting bool // a step lacks a first result
}

// Plan returns what to measure next, and what the results so far show. It forgets the members that fleet lacks.
func (s *Survey) Plan(now time.Time, fleet *topology.Fleet) Plan {
	p := &planner{Survey: s, now: now, requested: map[pair]bool{}}
	nodes := p.listNodes(fleet)
	segments := p.findSegments(slices.DeleteFunc(slices.Clone(nodes), (*node).IsCore))
	if p.isAwaiting {
		return p.plan
	}
	labels := countLabels(slices.Concat(segments...))
	clusters := p.findClusters(segments, labels)
	if p.isAwaiting {
		return p.plan
	}
	racks := buildRacks(clusters, labels)
	p.findPods(racks, labels)
	if len(fleet.ListSiteLinks()) == 0 {
		p.plan.SiteLinks = p.findSiteLinks(racks, nodes)
	}
	if !p.isAwaiting {
		p.plan.Locations = listLocations(racks)
	}
	return p.plan
}

// listNodes returns the members in the order of their addresses, in which those of one rack are usually adjacent.
// A member with a loopback address is on no network.
func (p *planner) listNodes(fleet *topology.Fleet) (nodes []*node) {
	byEndpoint := map[endpoint]*node{}
	for _, member := range fleet.ListMembers() {
		address, _ := netip.ParseAddrPort(member.Address)
		if member.HasHost() && !address.Addr().IsLoopback() {
			added := &node{Member: member, host: address.Addr(), isReachable: p.isDue(p.unreachable[getEndpoint(member)].retryAt)}
			nodes, byEndpoint[getEndpoint(member)] = append(nodes, added), added
		}
	}
	maps.DeleteFunc(p.unreachable, func(key endpoint, _ backoff) bool { return byEndpoint[key] == nil })
	maps.DeleteFunc(p.paths, func(key pair, _ *path) bool { return byEndpoint[key[0]] == nil || byEndpoint[key[1]] == nil })
	for key, known := range p.paths {
		if a, b := byEndpoint[key[0]], byEndpoint[key[1]]; known.sampleCount > 0 {
			a.addEdge(edge{known, b})
			b.addEdge(edge{known, a})
		}
	}
	for _, current := range nodes {
		slices.SortFunc(current.edges, func(a, b edge) int { return compareNames(a.peer, b.peer) })
	}
	slices.SortFunc(nodes, compareAddresses)
	return nodes
}

func (n *node) addEdge(added edge) {
	if n.edges = append(n.edges, added); added.BytesPerSecond > 0 {
		n.trainCount++
	}
}

func compareNames(a, b *node) int { return cmp.Compare(a.Name, b.Name) }

func compareAddresses(a, b *node) int { return cmp.Or(a.host.Compare(b.host), compareNames(a, b)) }

func compareLabels(a, b *node) int { return cmp.Or(a.Compare(b.Location), compareAddresses(a, b)) }

// isDue reports whether dueAt has passed, and otherwise makes the plan wait for it.
func (p *planner) isDue(dueAt time.Time) bool {
	if p.now.Before(dueAt) && (p.plan.DueAt.IsZero() || dueAt.Before(p.plan.DueAt)) {
		p.plan.DueAt = dueAt
	}
	return !p.now.Before(dueAt)
}

func (p *planner) getPath(a, b *node) *path {
	return cmp.Or(p.paths[newPair(a.Member, b.Member)], &path{})
}

// requestProbe reports whether the path between from and to lacks a result, and will get one.
func (p *planner) requestProbe(from, to *node, hasTrain bool) bool {
	known := p.getPath(from, to)
	if known.BytesPerSecond > 0 || (known.sampleCount > 0 && !hasTrain) {
		return false
	}
	isAdded := p.addProbe(from, to, hasTrain)
	p.isAwaiting = p.isAwaiting || isAdded
	return isAdded
}

// repeatProbe measures a known path again when that is due. The plan does not wait for the result.
func (p *planner) repeatProbe(from, to *node, hasTrain bool) {
	known := p.getPath(from, to)
	if index := known.sampleCount - 1; index >= 0 && index < len(repeatDelays) && p.isDue(known.measuredAt.Add(repeatDelays[index])) {
		p.addProbe(from, to, hasTrain)
	}
}

func (p *planner) addProbe(from, to *node, hasTrain bool) bool {
	if !from.isReachable || !to.isReachable || !p.isDue(p.getPath(from, to).retryAt) {
		return false
	}
	if key := newPair(from.Member, to.Member); !p.requested[key] {
		p.requested[key], p.plan.Probes = true, append(p.plan.Probes, Probe{From: from.Member, To: to.Member, HasTrain: hasTrain})
		if hasTrain {
			from.trainCount++
			to.trainCount++
		}
	}
	return true
}
