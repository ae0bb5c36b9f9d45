package locality

import (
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
)

// A host is a member with its real position.
type host struct {
	topology.Member

	site, pod, rack int
	portRate        float64
	isDown          bool
}

// A mockNetwork answers probes in virtual time. Its sites form a chain, or a full mesh.
type mockNetwork struct {
	hosts         []*host
	isChain       bool
	hidesRouters  bool
	siteRoundTrip time.Duration
	uplinkRate    float64
	roundDuration time.Duration
	// distortResult, if not nil, adds noise to a result.
	distortResult func(*Result)

	survey                       *Survey
	now                          time.Time
	siteLinks                    topology.SiteLinkSet
	roundCount, probeCount       int
	trainCount, uplinkTrainCount int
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

func (n *mockNetwork) runProbe(from, to *host, hasTrain bool) Result {
	if from.isDown {
		return Result{Outcome: OutcomeUnreachable}
	}
	if to.isDown {
		return Result{Outcome: OutcomePathFailed}
	}
	result, rate := Result{RoundTrip: 100 * time.Microsecond}, min(from.portRate, to.portRate)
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
	if n.probeCount++; result.HopCount > 0 {
		rate = min(rate, n.uplinkRate)
	}
	if hasTrain {
		result.Train = Train{BytesPerSecond: rate, IsSaturated: true}
		n.trainCount++
		n.uplinkTrainCount += min(result.HopCount, 1)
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
		for _, probe := range plan.Probes {
			n.survey.AddResult(n.now, probe, n.runProbe(byName[probe.From.Name], byName[probe.To.Name], probe.HasTrain))
		}
		if n.now = n.now.Add(n.roundDuration); plan.Locations != nil && n.now.After(end) {
			return
		}
		if len(plan.Probes) == 0 {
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
