//go:build !race

package simulator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/test/lab/scenario"
)

// Each site of splitSites has at least three scheduling groups.
var splitSites = []string{"topology.racks_per_site = 26", "topology.servers_per_rack = 2"}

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
	measurements, err := Run(description, Options{Seed: 1, PieceScale: 16})
	require.NoError(t, err)
	t.Log(measurements[0])
	require.Less(t, measurements[0].Floors, 1.2)
	require.Less(t, measurements[0].RackEgressCopies, 1.15)
	require.Less(t, measurements[0].NodeCores, 0.5)
}
