package scenario

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"rackswarm/test/synthetic"
)

// MixPrefix and a seed name a rollout on a small generated network with a random mix of adverse conditions.
const MixPrefix = "mix/"

const (
	// mixFleetRate is the sum of the rates of all servers, which four cores carry.
	mixFleetRate = 600e6
	// mixRolloutSeconds is the bound of a rollout.
	mixRolloutSeconds = 24
	// minMixPieceCount lengthens a rollout with large pieces, since each hop delays a pipeline by at least one.
	minMixPieceCount = 150
	// mixCleanTarget is the allowed multiple of the limit without any condition.
	mixCleanTarget = 1.2
)

// A mix is a scenario while its conditions are applied.
type mix struct {
	*Scenario

	random *rand.Rand
	layout Layout
}

// A condition applies to a share of the seeds, unless an earlier one of its group does.
type condition struct {
	group  string
	share  float64
	target float64 // the allowed multiple of the limit; the highest of a mix applies
	// apply returns the description, or "" if the condition does not fit the scenario.
	apply func(*mix) string
}

var conditions = []condition{
	{"sites", 0.2, 1.5, (*mix).addSpine},
	{"sites", 0.6, mixCleanTarget, (*mix).addDelay},
	{"loss", 0.15, 1.3, func(m *mix) string { return m.addLoss(0.01) }},
	{"loss", 0.5, mixCleanTarget, func(m *mix) string { return m.addLoss(chooseOne(m.random, 0.0001, 0.001)) }},
	{"jitter", 0.4, mixCleanTarget, (*mix).addJitter},
	{"links", 0.5, 1.3, (*mix).omitSiteLinks},
	{"labels", 0.15, 1.5, func(m *mix) string { return m.relabelServers("s*", "{site}/zone", "one rack label") }},
	{"labels", 0.15, 1.5, func(m *mix) string { return m.relabelServers("s*", "{site}/{name}", "own rack labels") }},
	{"labels", 0.2, 1.3, (*mix).mislabelServer},
	{"routers", 0.3, mixCleanTarget, func(m *mix) string { m.Topology.HidesRouters = true; return "hidden routers" }},
	{"ports", 0.2, mixCleanTarget, (*mix).mixPortRates},
	{"ports", 0.1, mixCleanTarget, func(m *mix) string { m.Topology.RelativeRates["s*-r*-*"] = 0.5; return "slow ports" }},
	{"firewall", 0.25, 1.3, (*mix).closeSourceSite},
	{"pieces", 0.35, mixCleanTarget, func(m *mix) string { m.Release.PieceSize = 1 << 20; return "1 MiB pieces" }},
	{"disks", 0.2, mixCleanTarget, (*mix).addLateServers},
	{"disks", 0.15, 1.3, (*mix).addDeltaWithoutBase},
}

func chooseOne[T any](random *rand.Rand, values ...T) T { return values[random.IntN(len(values))] }

// generateMix replaces the network, the fleet, the release and the steps of s with those that seed determines.
func (s *Scenario) generateMix(seed uint64) {
	m, t := &mix{Scenario: s, random: rand.New(rand.NewPCG(seed, 1))}, &s.Topology
	t.Origin, t.RackCounts, t.RackSizes = "s1", nil, nil
	t.Sites, t.SiteGraph = 2+m.random.IntN(3), chooseOne(m.random, "mesh", "chain", "star")
	serverCount := 0
	for range t.Sites {
		t.RackCounts = append(t.RackCounts, 2+m.random.IntN(5-t.Sites))
		for range t.RackCounts[len(t.RackCounts)-1] {
			t.RackSizes = append(t.RackSizes, 2+m.random.IntN(5-t.Sites))
			serverCount += t.RackSizes[len(t.RackSizes)-1]
		}
	}
	t.UplinkRate = Rate(math.Round(mixFleetRate/1e6/float64(serverCount)) * 1e6)
	t.RelativeRates, s.Fleet.Locations = map[string]float64{"s?:s?": chooseOne(m.random, 1.0, siteLinkRateFactor)}, map[string]string{}
	m.layout, s.Fleet.AgentThreads, s.Timeout = t.BuildLayout(), 2, Duration{5 * time.Minute}
	s.Steps = []Step{{Action: "publish", Release: "v1", After: Duration{3 * time.Second}}, {Action: "wait", Release: "v1", Max: limitPathBounds(1)}}

	target, isApplied := mixCleanTarget, map[string]bool{}
	descriptions := []string{fmt.Sprintf("%s of %d sites", t.SiteGraph, t.Sites)}
	for _, current := range conditions {
		if m.random.Float64() >= current.share || isApplied[current.group] {
			continue
		}
		if description := current.apply(m); description != "" {
			descriptions, target, isApplied[current.group] = append(descriptions, description), max(target, current.target), true
		}
	}
	s.Description, s.Release.Size = strings.Join(descriptions, ", "), max(Size(t.ComputeMaxSingleCopyRate()*mixRolloutSeconds/8), minMixPieceCount*s.Release.PieceSize)
	// The slowest path may be faster than what the links can supply to all servers together.
	var rates RateHistory
	rates.AddPeriod(*t, 0, func(string) float64 { return 1 })
	slowestRate := math.Inf(1)
	for _, server := range m.listServers() {
		slowestRate = min(slowestRate, rates.GetInitialRate(server))
	}
	for _, step := range s.Steps {
		for metric := range step.Max {
			step.Max[metric] = math.Round(100*step.Max[metric]*target*slowestRate/float64(t.ComputeMaxSingleCopyRate())) / 100
		}
	}
}

// limitPathBounds returns the limit of a step in which each server receives wireShare of the release.
func limitPathBounds(wireShare float64) map[string]float64 {
	return map[string]float64{"path_bounds": wireShare}
}

func (m *mix) listServers() (names []string) {
	for _, rack := range m.layout.Racks {
		names = append(names, rack.Servers...)
	}
	return names
}

// addSpine makes the other sites pods of the first, which no label names.
func (m *mix) addSpine() string {
	if m.Topology.Sites < 3 || m.Topology.SiteGraph == "chain" {
		return ""
	}
	m.Topology.SiteGraph, m.Topology.RelativeRates["s?:s?"], m.Fleet.OmitsSiteLinks = "star", 1, true
	m.Fleet.Locations["s[2-9]-*"] = "s1/{site}-{rack}"
	return "unlabeled spine"
}

func (m *mix) addDelay() string {
	m.Topology.SiteRoundTrip.Duration = time.Duration(chooseOne(m.random, 10, 20, 40, 80, 150)) * time.Millisecond
	return m.Topology.SiteRoundTrip.String()
}

func (m *mix) addLoss(probability float64) string {
	if m.Topology.SiteRoundTrip.Duration == 0 {
		return ""
	}
	m.Topology.SiteLoss = probability
	return fmt.Sprintf("%g%% loss", 100*probability)
}

func (m *mix) addJitter() string {
	if m.Topology.SiteRoundTrip.Duration == 0 {
		return ""
	}
	m.Topology.SiteJitter.Duration = time.Duration(chooseOne(m.random, 5, 10, 20)) * time.Millisecond
	return m.Topology.SiteJitter.String() + " of jitter"
}

func (m *mix) omitSiteLinks() string {
	if m.Topology.SiteGraph == "mesh" || m.Topology.Sites < 3 || m.Fleet.OmitsSiteLinks {
		return ""
	}
	m.Fleet.OmitsSiteLinks = true
	return "undeclared links"
}

// relabelServers keeps the site label of a pod.
func (m *mix) relabelServers(pattern, template, description string) string {
	if len(m.Fleet.Locations) > 0 {
		template = strings.Replace(template, "{site}/", "s1/", 1)
		clear(m.Fleet.Locations)
	}
	m.Fleet.Locations[pattern] = template
	return description
}

func (m *mix) mislabelServer() string {
	server, other := chooseOne(m.random, m.listServers()...), chooseOne(m.random, m.layout.Racks...)
	if slices.Contains(other.Servers, server) {
		return ""
	}
	site, rack, _ := strings.Cut(other.Name, "-")
	site, rack = m.Fleet.GetLabels(other.Servers[0], site, rack)
	m.Fleet.Locations[server] = site + "/" + rack
	return fmt.Sprintf("%s labeled as %s", server, other.Name)
}

// mixPortRates leaves each rack one fast server, so that each server's own limit is attainable.
func (m *mix) mixPortRates() string {
	for _, rack := range m.layout.Racks {
		for _, server := range rack.Servers[1:] {
			m.Topology.RelativeRates[server] = chooseOne(m.random, 0.5, 1, 2, portRateFactor)
		}
	}
	return "mixed ports"
}

func (m *mix) closeSourceSite() string {
	m.Topology.DialOutOnly, m.Topology.RejectsDials = []string{"s1"}, m.random.IntN(2) == 0
	if m.Topology.TranslatesAddresses = m.random.IntN(2) == 0; m.Topology.TranslatesAddresses {
		return "source behind NAT"
	}
	return "source only dials out"
}

func (m *mix) addLateServers() string {
	m.Fleet.Offline = []string{"s*-r*-0[24]"}
	m.Steps = slices.Insert(m.Steps, 1, Step{Action: "start", Nodes: m.Fleet.Offline, After: Duration{mixRolloutSeconds * time.Second / 3}})
	return "late empty servers"
}

// addDeltaWithoutBase starts the even racks only with a fine-tune of what the others have. It measures the former, which need the most.
func (m *mix) addDeltaWithoutBase() string {
	offline := []string{"s*-r[24]-*"}
	m.Fleet.Offline, m.Release.Kind = offline, string(synthetic.KindBF16)
	m.Derived = map[string]Derived{"v2": {Parent: "v1", Change: string(synthetic.ChangeLight)}}
	m.Steps = []Step{
		m.Steps[0], {Action: "wait", Release: "v1", Except: offline},
		{Action: "publish", Release: "v2"}, {Action: "start", Nodes: offline}, {Action: "wait", Release: "v2", Max: limitPathBounds(plainShare)},
	}
	return "racks without the delta base"
}
