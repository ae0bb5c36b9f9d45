//go:build !race

// A small simulation uses one goroutine, so the race detector would only slow these tests.

package simulator

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"rackswarm/test/lab/scenario"
)

// A ruleCase is a scenario that meets limit, and is worse by minGain once a rule of the scheduler is disabled.
type ruleCase struct {
	disablingTuning string
	scenario        string
	settings        []string
	getMetric       func([]Measurement) float64
	limit           float64
}

func getFirstBounds(measurements []Measurement) float64 { return measurements[0].Bounds }
func getLastBounds(measurements []Measurement) float64 {
	return measurements[len(measurements)-1].Bounds
}
func getSecondBounds(measurements []Measurement) float64     { return measurements[1].Bounds }
func getSingleCopyBounds(measurements []Measurement) float64 { return measurements[0].SingleCopyBounds }
func getLastFloors(measurements []Measurement) float64 {
	return measurements[len(measurements)-1].Floors
}
func getPathBounds(measurements []Measurement) float64 {
	worst := measurements[len(measurements)-1].Worst
	return max(worst.PathBounds.Value, worst.LatePathBounds.Value)
}
func getRackCopies(measurements []Measurement) float64 { return measurements[0].RackIngressCopies }

func getSiteCopies(measurements []Measurement) float64 { return measurements[0].SiteIngressCopies }
func getLastSiteCopies(measurements []Measurement) float64 {
	return measurements[len(measurements)-1].SiteIngressCopies
}
func getLastRackCopies(measurements []Measurement) float64 {
	return measurements[len(measurements)-1].RackIngressCopies
}

const (
	minGain = 0.01
	// A run without a rule that is clearGainRatio times as bad is not repeated with other seeds.
	clearGainRatio = 1.15

	largeRelease     = `release.size = "100MB"`
	earlyUrgentSteps = `steps = [
		{ action = "publish", release = "v1" },
		{ action = "publish-channel", release = "urgent", at_progress = 0.15 },
		{ action = "wait-channel", release = "urgent" },
	]`
	twoSites  = "topology.sites = 2"
	wideRacks = "topology.servers_per_rack = 12"
	longLinks = `topology.site_round_trip = "60ms"`
)

var (
	// slowHubLinks is a larger star, in which the origin's link and one other are slow.
	slowHubLinks = []string{"topology.sites = 6", "topology.rack_counts = [1, 2, 2, 2, 2, 2]", `topology.relative_rates = { "s1:s2" = 0.5, "s1:s3" = 0.5 }`}
	oneRack      = []string{"topology.sites = 1", "topology.racks_per_site = 1"}
	// unevenHub is a star whose hub has racks of different rates.
	unevenHub = []string{"topology.rack_counts = [4, 1, 1, 1]", `topology.relative_rates = { s1-r1 = 0.8, s1-r2 = 1.25 }`}
	// slowHub is a star whose hub has one rack, which cannot send a copy to each leaf.
	slowHub = []string{"topology.rack_counts = [1, 1, 1, 1, 1]", "topology.sites = 5", `topology.relative_rates = { "s*:s*" = 8 }`}
)

var ruleCases = map[string]ruleCase{
	"rarest piece first":                   {"LookaheadWordCount=0", "network/origin-one-uplink", nil, getFirstBounds, 1.3},
	"site link windows":                    {"PathGain=100", "wide", []string{`topology.relative_rates = { "s1:s2" = 0.05, "s1:s3" = 0.3 }`}, getFirstBounds, 1.25},
	"queue follows the remaining time":     {"QueueTimeShare=0", "network/slow-ports", []string{twoSites, wideRacks}, getFirstBounds, 1.35},
	"queue and timeouts follow stalls":     {"DelayFactor=0", "network/stalled-agents", []string{largeRelease, twoSites, "fleet.stall_share = 0.3"}, getFirstBounds, 1.58},
	"a sole holder is not its site's copy": {"MinUnreplicatedPieceCount=1000000", "network/sole-holder", []string{twoSites}, getLastBounds, 1.55},
	"racks share the new pieces":           {"ImportShare=0", "network/slow-uplinks", []string{`release.size = "25MB"`}, getFirstBounds, 1.3},
	"an empty queue adds importers":        {"MaxFlowCount=3", "network/host-pair-policer", append([]string{wideRacks, `release.size = "300MB"`}, oneRack...), getFirstBounds, 1.2},
	"offers are requested early":           {"OfferLeadTime=0s", "topology/chain", nil, getFirstBounds, 1.19},
	"congested racks add importers":        {"MaxFlowCount=3", "network/slow-ports", []string{twoSites, wideRacks}, getFirstBounds, 1.35},
	"mixed ports add neighbors":            {"MaxNeighborCount=4", "cloud/mixed-ports", []string{"topology.servers_per_rack = 24", `release.size = "150MB"`}, getPathBounds, 1.2},
	"duplicates wait":                      {"DuplicateDelayShare=0", "network/stalled-agents", []string{largeRelease, twoSites}, getRackCopies, 1.1},
	"late transfers are replaced":          {"LateFactor=1000", "faults/senders-throttled", nil, getFirstBounds, 1.5},
	"standbys take over":                   {"StandbyCount=0", "faults/scheduler-killed", nil, getFirstBounds, 1.25},
	"large content yields":                 {"UrgentRatio=1e9", "channels/urgent", []string{largeRelease, twoSites}, getFirstBounds, 0.07},
	"last pieces are announced at once":    {"EndgamePieceCount=0", "reuse/fix", []string{twoSites, wideRacks}, getLastBounds, 0.05},
}

// runSmallScenario simulates the named scenario with 4 servers per rack and about 600 pieces, unless settings differ.
func runSmallScenario(t *testing.T, name string, options Options, settings ...string) []Measurement {
	t.Helper()
	description, err := scenario.Load(name, "", append([]string{"topology.servers_per_rack = 4", `release.size = "40MB"`}, settings...)...)
	require.NoError(t, err)
	measurements, err := Run(description, options)
	require.NoError(t, err)
	return measurements
}

// TestScenariosMeetLimits covers the rules that no parameter disables, and streaming.
func TestScenariosMeetLimits(t *testing.T) {
	for name, test := range map[string]struct {
		scenario        string
		settings        []string
		hashingDuration time.Duration
		getMetric       func([]Measurement) float64
		limit           float64
	}{
		"a slow rack brings in no new pieces":          {"faults/uplink-tenth", []string{largeRelease}, 0, getFirstBounds, 1.105},
		"slow links of a star are kept busy":           {"network/star-leaf", slowHubLinks, 0, getSingleCopyBounds, 1.22},
		"suspected sources are avoided":                {"faults/senders-throttled", []string{largeRelease}, 0, getFirstBounds, 1.17},
		"mistaken suspicion imports nothing":           {"faults/senders-throttled", []string{"topology.servers_per_rack = 3"}, 0, getLastRackCopies, 0.02},
		"a chain keeps its uplinks busy":               {"topology/chain", nil, 0, getFirstBounds, 1.35},
		"racks turn from an origin that slows":         {"network/rate-change", []string{largeRelease}, 0, getFirstBounds, 1.15},
		"a mesh fills its uplinks":                     {"wide", []string{largeRelease}, 0, getFirstBounds, 1.1},
		"throttled senders do not delay the end":       {"faults/senders-throttled", []string{"topology.servers_per_rack = 6"}, 0, getFirstBounds, 1.35},
		"a star imports each piece once":               {"network/star-leaf", nil, 0, getSiteCopies, 1.05},
		"a star keeps its hub busy":                    {"network/star-leaf", []string{largeRelease}, 0, getSingleCopyBounds, 1.1},
		"a slow hub is not bypassed":                   {"network/star-leaf", slowHub, 0, getSiteCopies, 1.05},
		"an uneven hub is kept busy":                   {"network/star-leaf", unevenHub, 0, getSingleCopyBounds, 1.2},
		"racks with the base finish first":             {"delta/missing-base", nil, 0, getSecondBounds, 0.385},
		"a blocked rack is bypassed":                   {"faults/holder-throttled", []string{twoSites}, 0, getLastFloors, 1.5},
		"a blocked rack causes no direct imports":      {"faults/holder-throttled", []string{twoSites}, 0, getLastSiteCopies, 1.1},
		"a slow hub is kept busy":                      {"network/star-leaf", slowHub, 0, getSingleCopyBounds, 1.15},
		"a hub with the origin is not bypassed":        {"topology/star", []string{"topology.racks_per_site = 1", `topology.origin = "s1-r1"`}, 0, getSiteCopies, 1.05},
		"an uneven chain imports each piece once":      {"topology/uneven-chain", nil, 0, getSiteCopies, 1.05},
		"an uneven chain keeps its uplinks busy":       {"topology/uneven-chain", []string{largeRelease}, 0, getFirstBounds, 1.18},
		"a slow publisher causes no transit":           {"topology/chain", []string{`release.size = "10MB"`}, 3 * time.Minute, getSiteCopies, 1.1},
		"late sites avoid a slow origin":               {"network/late-sites", []string{`release.size = "200MB"`, `release.piece_size = "256KiB"`}, 0, getLastFloors, 1.2},
		"a slow origin is kept busy":                   {"network/origin-two-uplinks", nil, 0, getFirstBounds, 1.25},
		"long links are kept busy":                     {"wide", []string{longLinks}, 0, getFirstBounds, 1.19},
		"a slow origin causes no transit":              {"topology/chain", []string{`release.size = "500MB"`, `release.piece_size = "2MiB"`, `timeout = "2h"`, "topology.racks_per_site = 1", "topology.servers_per_rack = 1", "topology.relative_rates = { origin-1 = 0.2 }"}, 0, getSiteCopies, 1.1},
		"a cut ring causes no transit":                 {"faults/site-link-cut", []string{`topology.site_graph = "ring"`, "topology.sites = 5"}, 0, getSiteCopies, 1.05},
		"a greedy flow does not starve a rack":         {"service/greedy", append([]string{`release.size = "1GB"`, `release.piece_size = "256KiB"`}, oneRack...), 0, getLastFloors, 4},
		"a sole holder's site imports each piece once": {"network/sole-holder", nil, 0, getLastSiteCopies, 1.05},
		"busy relays starve no site":                   {"random/5009", []string{"topology.rack_sizes = [2, 1, 3]", `release.size = "800MB"`, `release.piece_size = "256KiB"`}, 0, getSingleCopyBounds, 1.15},
		"a finished content delays no other":           {"channels/urgent", []string{"topology.racks_per_site = 1", largeRelease, earlyUrgentSteps}, 0, getFirstBounds, 0.08},
		"busy sites do not overload each other":        {"wide", []string{"topology.sites = 14", "topology.racks_per_site = 8", "topology.servers_per_rack = 1"}, 0, getSiteCopies, 1.1},
		"two channels share the links":                 {"channels/concurrent", nil, 0, getFirstBounds, 2.3},
		"a stream keeps the links full":                {"wide", nil, 8 * time.Second, getFirstBounds, 1.15},
		"a stream imports no reused piece":             {"reuse/fix", nil, 2 * time.Second, getLastRackCopies, 0.025},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			measure := func(seed uint64) []result {
				actual := test.getMetric(runSmallScenario(t, test.scenario, Options{Seed: seed, HashingDuration: test.hashingDuration}, test.settings...))
				t.Logf("%s: %.3f", test.scenario, actual)
				return []result{{test.scenario, actual, test.limit}}
			}
			if strings.HasPrefix(test.scenario, "faults/") || strings.Contains(name, "uneven") {
				requireMedians(t, measure)
			} else { // These vary little between seeds.
				assertResults(t, measure(*firstSeed))
			}
		})
	}
}

func TestStalledAgentsCauseNoTransit(t *testing.T) {
	t.Parallel()
	var copies []float64
	for seed := range uint64(10) {
		copies = append(copies, getSiteCopies(runSmallScenario(t, "network/stalled-agents", Options{Seed: *firstSeed + seed}, `topology.site_graph = "chain"`)))
	}
	slices.Sort(copies)
	assert.Less(t, copies[len(copies)-2], 1.1, "the second highest of %.3f", copies) // one seed in 30 has a trial
	assert.Less(t, slices.Max(copies), 1.3)
}

// The limits of these cases look like a full uplink, or are not in the network at all.
func TestOneSourceFillsAnUplink(t *testing.T) {
	for name, test := range map[string]struct {
		scenario, setting string
		options           Options
		maxFloors         float64
	}{
		"host pairs queue at a fifth of it": {"wide", "topology.host_pair_share = 0.2", Options{HasPairQueues: true}, 1.15},
		"importers decode a tenth of it":    {"delta/light", "", Options{DecodeBytesPerSecond: 40e6}, 0.4},
		"pieces shrink to 0.08":             {"delta/light", `derived.v2 = { parent = "v1", change = "checkpoint" }`, Options{}, 0.1},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			settings := []string{wideRacks, `topology.uplink_rate = "1Gbit"`, `release.size = "4GB"`, `release.piece_size = "1MiB"`, test.setting}
			assert.Less(t, getLastFloors(runSmallScenario(t, test.scenario, test.options, append(settings, oneRack...)...)), test.maxFloors)
		})
	}
}

func TestRackCapIsUsedButNotExceeded(t *testing.T) {
	t.Parallel()
	measurements := runSmallScenario(t, "operations/bandwidth-cap", Options{Seed: 1}, largeRelease)
	// The holds are at the first cap, during a failover of every scheduler, and at the second cap.
	for index, expectedShare := range map[int]float64{1: 0.5, 2: 0.5, 4: 0.25} {
		actual := measurements[index]
		assert.InEpsilon(t, expectedShare, actual.RackIngressCopies*wireOverhead/actual.Floors, 0.05, "ingress of hold %d", index)
		assert.Less(t, actual.RackEgressCopies*wireOverhead/actual.Floors, 1.05*expectedShare, "egress of hold %d", index)
	}
}

// TestEachRuleGains logs the figures of journal/site-scheduler.md.
func TestEachRuleGains(t *testing.T) {
	for name, test := range ruleCases {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			disabled, err := ParseTuning(strings.Fields(test.disablingTuning)...)
			require.NoError(t, err)
			var withoutRule float64
			requireMedians(t, func(seed uint64) []result {
				withRule := test.getMetric(runSmallScenario(t, test.scenario, Options{Seed: seed}, test.settings...))
				if seed == *firstSeed || withoutRule < clearGainRatio*withRule {
					withoutRule = test.getMetric(runSmallScenario(t, test.scenario, Options{Seed: seed, Tuning: disabled}, test.settings...))
				}
				return []result{{"with the rule", withRule, test.limit}, {"difference to " + test.disablingTuning, withRule - withoutRule, -minGain}}
			})
		})
	}
}
