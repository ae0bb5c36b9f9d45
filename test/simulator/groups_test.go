//go:build !race

package simulator

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/swarm/scheduler"
	"rackswarm/test/lab/scenario"
)

// Each site of splitSites has at least three scheduling groups.
var splitSites = []string{"topology.racks_per_site = 26", "topology.servers_per_rack = 2"}

// longRelease has a floor of 34 s.
var longRelease = []string{`release.size = "400MiB"`, `release.piece_size = "512KiB"`}

func TestSplitSitesImportOneCopy(t *testing.T) {
	for name, fault := range map[string]scenario.Step{
		"no fault":          {Action: "wait-ready"},
		"schedulers killed": {Action: "kill", Nodes: []string{"@schedulers"}, Except: []string{scenario.OriginName}, Label: "faulty", AtProgress: 0.3},
		"racks paused":      {Action: "pause", Nodes: []string{"s?-r1?-*"}, Label: "faulty", AtProgress: 0.3},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := startFleet(t, 1, append([]string{`release.size = "200MiB"`}, splitSites...)...)
			f.publishVersion("v1")
			f.runStep(fault)
			f.waitForServers("@faulty")
			actual := f.measurements[0]
			t.Log(actual)
			require.Less(t, actual.RackIngressCopies, 1.15)
			require.Less(t, actual.SiteIngressCopies, 1.15)
		})
	}
}

func TestSparseChannelEntersASplitSiteOnce(t *testing.T) {
	t.Parallel()
	f := startFleet(t, 1, append([]string{`channels.extra = { subscribers = ["s2-r*5-01", "s2-r*2-01"] }`}, splitSites...)...)
	f.runStep(scenario.Step{Action: "publish-channel", Release: "extra"})
	f.runStep(scenario.Step{Action: "wait-channel", Release: "extra"})
	t.Log(f.measurements[0])
	require.Less(t, f.measurements[0].SiteIngressCopies, 1.15)
}

func TestSplitSiteObeysSiteLinkCap(t *testing.T) {
	t.Parallel()
	f := startFleet(t, 1, splitSites...)
	f.runStep(scenario.Step{Action: "command", Args: []string{"limit", "--site-link"}, Share: capShare})
	f.publishVersion("v1")
	f.waitForFirstPieces()
	f.requireRateAtCap(f.links["s1:s2"].in)
}

func TestNodeCPUDoesNotGrowWithRacks(t *testing.T) {
	t.Parallel()
	measureCPUSeconds := func(rackCount string) float64 {
		f := startFleet(t, 1, "topology.sites = 1", "topology.servers_per_rack = 1", "topology.racks_per_site = "+rackCount)
		f.completeFirstRollout()
		return f.measurements[0].NodeCores * f.measurements[0].Seconds
	}
	require.Less(t, measureCPUSeconds("110"), 2*measureCPUSeconds("11"))
}

// A node of a version without groups behaves like one with an unlimited MaxGroupRackCount.
func TestSplitSitesFinishWithNodesThatKnowNoGroups(t *testing.T) {
	for _, pattern := range []string{"s1-*", "s2-*", "*-01", "s?-r1*"} {
		t.Run(pattern, func(t *testing.T) {
			t.Parallel()
			f := startFleet(t, 1, append([]string{`fleet.offline = ["` + pattern + `"]`}, splitSites...)...)
			ungrouped := *f.options.Tuning
			ungrouped.MaxGroupRackCount, f.options.Tuning = len(f.racks), &ungrouped
			f.publishToNewServers("v1")
			f.waitForServers()
			t.Log(f.measurements[0])
		})
	}
}

func TestSplitSiteWithPortsAtTheUplinkRateIsNearItsFloor(t *testing.T) {
	t.Parallel()
	description, err := scenario.Load("many-racks", "", "topology.racks_per_site = 32", "topology.servers_per_rack = 2",
		`topology.uplink_rate = "25Gbit"`, `topology.relative_rates = { origin-1 = 1, "s*-r*-*" = 1 }`, `release.size = "60GB"`)
	require.NoError(t, err)
	for _, pieceScale := range []int{16, 64} {
		t.Run(fmt.Sprint("pieceScale=", pieceScale), func(t *testing.T) {
			t.Parallel()
			measurements, err := Run(description, Options{Seed: 1, PieceScale: pieceScale})
			require.NoError(t, err)
			t.Log(measurements[0])
			require.Less(t, measurements[0].Floors, 1.2)
			require.Less(t, measurements[0].RackEgressCopies, 1.15)
			require.Less(t, measurements[0].NodeCores, 0.5)
		})
	}
}

// setMembership lists every server but those that match pattern, and tells the running ones.
func (f testFleet) setMembership(unlistedPatterns ...string) {
	for _, machine := range f.servers {
		machine.isUnlisted = scenario.MatchName(unlistedPatterns, machine.Name)
	}
	f.joinServers(nil)
}

func TestSiteSplitsAndMergesDuringARollout(t *testing.T) {
	scaledRacks := []string{"s?-r1?-*", "s?-r2?-*"}
	for _, test := range []struct {
		isGrowing bool
		seed      uint64
	}{{true, 1}, {true, 2}, {false, 1}} {
		isGrowing := test.isGrowing
		t.Run(fmt.Sprint("isGrowing=", isGrowing, ",seed=", test.seed), func(t *testing.T) {
			t.Parallel()
			f := startFleet(t, test.seed, slices.Concat(longRelease, splitSites)...)
			setScaled := func(isPresent bool) {
				if isPresent {
					f.runStep(scenario.Step{Action: "start", IsJoin: true, Nodes: scaledRacks})
				} else {
					f.runStep(scenario.Step{Action: "kill", Nodes: scaledRacks})
					f.setMembership(scaledRacks...)
				}
			}
			setScaled(!isGrowing)
			f.advance(startupDuration)
			f.publishVersion("v1")
			f.advance(f.computeFloor() / 2)
			setScaled(isGrowing)
			f.waitForServers(scaledRacks...)
			if isGrowing {
				f.waitForServers()
			}
			t.Log(f.measurements)
			last := f.measurements[len(f.measurements)-1]
			require.Less(t, last.Floors, 0.5+1.3)
			require.Less(t, last.RackIngressCopies, 1.15)
			require.Less(t, last.SiteIngressCopies, 1.15)
			const maxEarlyFloors = 1.4 // The site triples, and its new racks are served first.
			require.Less(t, f.measurements[0].Floors, maxEarlyFloors)
		})
	}
}

func TestEntryGroupThatCannotReachOtherSitesIsReplaced(t *testing.T) {
	t.Parallel()
	startFleet(t, 1, slices.Concat(longRelease, splitSites)...).requireEntryGroupReplacement()
}

func TestEntryGroupIsReplacedUnderACap(t *testing.T) {
	t.Parallel()
	f := startFleet(t, 1, slices.Concat(longRelease, splitSites)...)
	f.runStep(scenario.Step{Action: "command", Args: []string{"limit", "--site-link"}, Share: 1.5})
	f.requireEntryGroupReplacement()
}

// requireEntryGroupReplacement completes a rollout while the first group of s2 reaches no other site.
func (f testFleet) requireEntryGroupReplacement() {
	t := f.t
	t.Helper()
	entryRacks := scheduler.ListGroups(f.fleet, "s2", f.options.Tuning.MaxGroupRackCount)[0].Racks
	f.isDropped = func(c *connection, _ int) bool {
		return c.ends[0].Site != c.ends[1].Site && (slices.Contains(entryRacks, c.ends[0].Location) || slices.Contains(entryRacks, c.ends[1].Location))
	}
	f.completeFirstRollout()
	t.Log(f.measurements[0])
	require.Less(t, f.measurements[0].Floors, 1.5)
	require.Less(t, f.measurements[0].SiteIngressCopies, 1.15)
}

func TestSplitSitesExchangeDeltas(t *testing.T) {
	// A delta has 0.3 of the size. The racks without the base need a plain copy, which their own site has.
	for _, name := range []string{"no rack lacks the base", "some racks lack it", "the entry group lacks it"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := startFleet(t, 1, append([]string{`release.size = "200MiB"`}, splitSites...)...)
			switch name {
			case "the entry group lacks it":
				for _, location := range scheduler.ListGroups(f.fleet, "s2", f.options.Tuning.MaxGroupRackCount)[0].Racks {
					f.Fleet.Offline = append(f.Fleet.Offline, "s2-"+location.Rack+"-*")
				}
			case "some racks lack it":
				f.Fleet.Offline = []string{"s?-r1?-*"}
			}
			if len(f.Fleet.Offline) > 0 {
				f.runStep(scenario.Step{Action: "kill", Nodes: f.Fleet.Offline})
			}
			f.completeFirstRollout()
			f.publishToNewServers("delta")
			f.waitForServers(f.Fleet.Offline...)
			f.waitForServers()
			t.Log(f.measurements[1:])
			require.Less(t, f.measurements[1].Floors, 0.6)
			require.Less(t, f.measurements[2].Floors, 1.5, "the racks without the base yield until the others finish")
			require.Less(t, f.measurements[2].SiteIngressCopies, 0.4)
		})
	}
}
