package locality

import (
	"cmp"
	"maps"
	"net/netip"
	"slices"
	"time"

	"rackswarm/internal/format/topology"
)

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

	now       time.Time
	plan      Plan
	requested map[pair]bool
	// usedTrials are those whose results the plan has read, and requestedTrials those that it has.
	usedTrials, requestedTrials map[trialKey]bool
	isAwaiting                  bool // a step lacks a first result
	// allowsRetries permits the probes that have failed before. hasDueRetry is set if one was omitted.
	allowsRetries, hasDueRetry bool
}

// Plan returns what to measure next, and what the results so far show. It forgets the members that fleet lacks.
func (s *Survey) Plan(now time.Time, fleet *topology.Fleet) Plan {
	usedTrials := map[trialKey]bool{}
	newPlanner := func(allowsRetries bool) *planner {
		return &planner{Survey: s, now: now, requested: map[pair]bool{}, usedTrials: usedTrials, requestedTrials: map[trialKey]bool{}, allowsRetries: allowsRetries}
	}
	p := newPlanner(false)
	plan := p.buildPlan(fleet)
	if plan.Locations == nil {
		return plan
	}
	if p.hasDueRetry { // A retry may take a whole timeout, so no result waits for one.
		retries := newPlanner(true).buildPlan(fleet)
		plan.Probes, plan.Trials = retries.Probes, retries.Trials
	}
	maps.DeleteFunc(s.trials, func(key trialKey, _ *trialHistory) bool { return !usedTrials[key] })
	return plan
}

func (p *planner) buildPlan(fleet *topology.Fleet) Plan {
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
	if len(fleet.ListSiteLinks()) == 0 && !p.isAwaiting {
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
			added := &node{Member: member, host: address.Addr(), isReachable: p.canAttempt(p.unreachable[getEndpoint(member)])}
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

// canAttempt reports whether state permits a probe in this plan.
func (p *planner) canAttempt(state backoff) bool {
	if state.retryAt.IsZero() {
		return true
	}
	isDue := p.isDue(state.retryAt)
	p.hasDueRetry = p.hasDueRetry || isDue
	return isDue && p.allowsRetries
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
	isAdded := p.addProbe(from, to, selectKind(hasTrain))
	p.isAwaiting = p.isAwaiting || isAdded
	return isAdded
}

// repeatProbe measures a known path again when that is due. The plan does not wait for the result.
func (p *planner) repeatProbe(from, to *node, hasTrain bool) {
	known := p.getPath(from, to)
	if index := known.sampleCount - 1; index >= 0 && index < len(repeatDelays) && p.isDue(known.measuredAt.Add(repeatDelays[index])) {
		p.addProbe(from, to, selectKind(hasTrain))
	}
}

// addProbe reports whether the plan has the probe. It makes a train long if the path's last was.
func (p *planner) addProbe(from, to *node, kind Kind) bool {
	known := p.getPath(from, to)
	if !from.isReachable || !to.isReachable || !p.canAttempt(known.backoff) {
		return false
	}
	if kind == KindTrain && known.isLong {
		kind = KindLongTrain
	}
	if key := newPair(from.Member, to.Member); !p.requested[key] {
		if p.requested[key], p.plan.Probes = true, append(p.plan.Probes, newProbe(kind, from, to)); kind != KindHops {
			from.trainCount++
			to.trainCount++
		}
	}
	return true
}

func selectKind(hasTrain bool) Kind {
	if hasTrain {
		return KindTrain
	}
	return KindHops
}

func newProbe(kind Kind, from, to *node) Probe {
	return Probe{From: from.Member, To: to.Member, Kind: kind}
}
