package locality

import (
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/format/topology"
)

const (
	portRate   = 1e9
	uplinkRate = 1e8
	queueDelay = 20 * time.Millisecond
)

// A host is a member with its real position.
type host struct {
	topology.Member

	site, pod, rack int
	portRate        float64
	ingressRate     float64 // of its port, if lower than portRate
	isDown          bool
}

// A mockNetwork answers probes in virtual time. Its sites form a chain, or a full mesh.
type mockNetwork struct {
	hosts         []*host
	isChain       bool
	hidesRouters  bool
	siteRoundTrip time.Duration
	uplinkRate    float64
	// The rates of a pod's link to the spine, and of a site link. Zero is unlimited.
	spineRate, siteLinkRate float64
	roundDuration           time.Duration
	// hasFullBucket, if not nil, reports whether the policers let a short train pass.
	hasFullBucket func() bool
	// distortResult, if not nil, adds noise to a result.
	distortResult func(*Result)

	survey                       *Survey
	now                          time.Time
	siteLinks                    topology.SiteLinkSet
	roundCount, probeCount       int
	trainCount, uplinkTrainCount int
	flowCount                    int
}

// newNetwork returns correctly labeled hosts called sS-pP-rR-H, with consecutive addresses.
func newNetwork(siteCount, podCount, rackCount, hostCount int) *mockNetwork {
	n := &mockNetwork{survey: NewSurvey(), now: time.Unix(1e9, 0), uplinkRate: uplinkRate}
	for index := range siteCount * podCount * rackCount {
		for range hostCount {
			n.addHost(index/rackCount/podCount, index/rackCount%podCount, index%rackCount)
		}
	}
	return n
}

func (n *mockNetwork) addHost(site, pod, rack int) *host {
	added, index := &host{site: site, pod: pod, rack: rack, portRate: portRate}, len(n.hosts)
	added.Location = topology.Location{Site: fmt.Sprint("s", site), Rack: fmt.Sprintf("p%d-r%d", pod, rack)}
	added.Name, added.Address = fmt.Sprintf("%s-%s-%d", added.Site, added.Rack, index), fmt.Sprintf("10.0.%d.%d:7071", index/256, index%256)
	n.hosts = append(n.hosts, added)
	return added
}

func (n *mockNetwork) relabelRacks(getRack func(*host) string) *mockNetwork {
	for _, current := range n.hosts {
		current.Rack = getRack(current)
	}
	return n
}

func getZone(*host) string { return "zone" }

func getName(current *host) string { return current.Name }

func (n *mockNetwork) shuffleAddresses(random *rand.Rand) {
	random.Shuffle(len(n.hosts), func(a, b int) { n.hosts[a].Address, n.hosts[b].Address = n.hosts[b].Address, n.hosts[a].Address })
}

// A mockLink is one direction of a port, an uplink, a spine link or a site link.
type mockLink struct {
	name string
	rate float64
}

func (n *mockNetwork) listLinks(from, to *host) []mockLink {
	links := []mockLink{{"out of " + from.Name, from.portRate}}
	addLink := func(isCrossed bool, rate float64, name ...any) {
		if isCrossed && rate > 0 {
			links = append(links, mockLink{fmt.Sprintln(name...), rate})
		}
	}
	leavesPod := from.site != to.site || from.pod != to.pod
	addLink(leavesPod || from.rack != to.rack, n.uplinkRate, "out of", from.site, from.pod, from.rack)
	addLink(leavesPod, n.spineRate, "out of", from.site, from.pod)
	for site := from.site; site != to.site; {
		next := to.site
		if n.isChain {
			next = site + cmp.Compare(to.site, site)
		}
		addLink(true, n.siteLinkRate, site, "to", next)
		site = next
	}
	addLink(leavesPod, n.spineRate, "into", to.site, to.pod)
	addLink(leavesPod || from.rack != to.rack, n.uplinkRate, "into", to.site, to.pod, to.rack)
	return append(links, mockLink{"into " + to.Name, cmp.Or(to.ingressRate, to.portRate)})
}

// findQueues returns the first of the tightest links of each of routes, under max-min fair sharing.
func findQueues(routes [][]mockLink) map[mockLink]bool {
	hasQueue, usedRates := map[mockLink]bool{}, map[mockLink]float64{}
	for len(routes) > 0 {
		links, flowCounts := slices.Concat(routes...), map[mockLink]float64{}
		for _, current := range links {
			flowCounts[current]++
		}
		getShare := func(current mockLink) float64 { return (current.rate - usedRates[current]) / flowCounts[current] }
		tightest := slices.MinFunc(links, func(a, b mockLink) int { return cmp.Compare(getShare(a), getShare(b)) })
		share := getShare(tightest)
		hasQueue[tightest] = true
		routes = slices.DeleteFunc(routes, func(route []mockLink) bool {
			for _, current := range route {
				usedRates[current] += share * float64(countIf(slices.Contains(route, tightest)))
			}
			return slices.Contains(route, tightest)
		})
	}
	return hasQueue
}

func (n *mockNetwork) runStep(probes []Probe, byName map[string]*host) (results []Result) {
	var routes [][]mockLink
	for _, probe := range probes {
		if from, to := byName[probe.From.Name], byName[probe.To.Name]; probe.Kind == KindFlow && !from.isDown && !to.isDown {
			routes, n.flowCount = append(routes, n.listLinks(from, to)), n.flowCount+1
		}
	}
	hasQueue := findQueues(routes)
	for _, probe := range probes {
		results = append(results, n.runProbe(byName[probe.From.Name], byName[probe.To.Name], probe.Kind, hasQueue))
	}
	return results
}

func (n *mockNetwork) runProbe(from, to *host, kind Kind, hasQueue map[mockLink]bool) Result {
	if from.isDown {
		return Result{Outcome: OutcomeUnreachable}
	}
	if to.isDown {
		return Result{Outcome: OutcomePathFailed}
	}
	result := Result{RoundTrip: 100 * time.Microsecond}
	switch linkCount := 1; {
	case from.site != to.site:
		if n.isChain {
			linkCount = max(from.site-to.site, to.site-from.site)
		}
		result.HopCount, result.RoundTrip = 5+linkCount, result.RoundTrip+time.Duration(linkCount)*n.siteRoundTrip
	case from.pod != to.pod:
		result.HopCount = 5
	case from.rack != to.rack:
		result.HopCount = 3
	}
	if n.probeCount++; kind == KindTrain || kind == KindLongTrain {
		tightest := slices.MinFunc(n.listLinks(from, to), func(a, b mockLink) int { return cmp.Compare(a.rate, b.rate) })
		result.Train = Train{BytesPerSecond: tightest.rate, IsSaturated: true}
		if kind == KindTrain && n.hasFullBucket != nil && n.hasFullBucket() {
			result.BytesPerSecond = min(from.portRate, to.portRate)
		}
		n.trainCount++
		n.uplinkTrainCount += min(result.HopCount, 1)
	}
	if len(hasQueue) > 0 {
		for _, current := range slices.Concat(n.listLinks(from, to), n.listLinks(to, from)) {
			result.RoundTrip += queueDelay * time.Duration(countIf(hasQueue[current]))
		}
	}
	if n.hidesRouters {
		result.HopCount = 0
	}
	if n.distortResult != nil {
		n.distortResult(&result)
	}
	return result
}

// runSurvey runs the probes that become due within duration, and applies each plan as the members would.
func (n *mockNetwork) runSurvey(tb testing.TB, duration time.Duration) {
	tb.Helper()
	byName := map[string]*host{}
	for _, current := range n.hosts {
		byName[current.Name] = current
	}
	for end := n.now.Add(duration); ; n.roundCount++ {
		require.Less(tb, n.roundCount, 1000, "the survey does not end")
		var members []topology.Member
		for _, current := range n.hosts {
			members = append(members, current.Member)
		}
		plan := n.survey.Plan(n.now, topology.NewFleet(members, nil))
		for name, location := range plan.Locations {
			byName[name].Measured.Location = location
		}
		if plan.Locations != nil {
			n.siteLinks = plan.SiteLinks
		}
		for _, trial := range plan.Trials {
			var attempt Attempt
			for _, step := range trial.Steps {
				attempt = append(attempt, n.runStep(step, byName))
			}
			n.survey.AddAttempt(n.now, trial, attempt)
		}
		for index, result := range n.runStep(plan.Probes, byName) {
			n.survey.AddResult(n.now, plan.Probes[index], result)
		}
		if n.now = n.now.Add(n.roundDuration); plan.Locations != nil && n.now.After(end) {
			return
		}
		if !plan.HasWork() {
			if plan.DueAt.IsZero() || plan.DueAt.After(end) {
				return
			}
			n.now = plan.DueAt
		}
	}
}

// listSets returns the names of the running hosts, grouped by key, in a canonical order.
func (n *mockNetwork) listSets(getKey func(*host) string) []string {
	sets := map[string]string{}
	for _, current := range n.hosts {
		if !current.isDown {
			sets[getKey(current)] += current.Name + " "
		}
	}
	return slices.Sorted(maps.Values(sets))
}

// requireRealRacks checks that each host's effective location has its real site, and exactly the hosts of its real rack.
func (n *mockNetwork) requireRealRacks(tb testing.TB, messageAndArgs ...any) {
	tb.Helper()
	expected := n.listSets(func(current *host) string { return fmt.Sprint(current.site, current.pod, current.rack) })
	require.Equal(tb, expected, n.listSets(func(current *host) string { return current.GetEffectiveLocation().String() }), messageAndArgs...)
	for _, current := range n.hosts {
		require.Equal(tb, fmt.Sprint("s", current.site), current.GetEffectiveLocation().Site, messageAndArgs...)
	}
}

func (n *mockNetwork) listPlacedNames() (names []string) {
	for _, current := range n.hosts {
		if current.Measured != (topology.Placement{}) {
			names = append(names, current.Name)
		}
	}
	return names
}

func (n *mockNetwork) formatSiteLinks() string {
	return strings.NewReplacer("\t", ":", "\n", " ").Replace(string(n.siteLinks))
}

func countIf(condition bool) int {
	if condition {
		return 1
	}
	return 0
}
