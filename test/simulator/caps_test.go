//go:build !race

package simulator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rackswarm/test/lab/scenario"
)

const (
	capShare  = 0.2 // of the uplink rate
	capPeriod = 10 * time.Second
)

// requireRateAtCap checks the mean rate of capped over the next capPeriod.
func (f testFleet) requireRateAtCap(capped *link) {
	f.t.Helper()
	actual := f.measureCapMultiple(capped)
	require.InEpsilon(f.t, 1, actual, 0.1, "%.2f times the cap", actual)
}

// measureCapMultiple returns the rate of capped during the next capPeriod, as a multiple of its cap.
func (f testFleet) measureCapMultiple(capped *link) float64 {
	f.resetClock()
	f.advance(capPeriod)
	bitsPerSecond := 8 * wireOverhead * float64(f.countBytes(capped)) / capPeriod.Seconds()
	return bitsPerSecond / (capShare * float64(f.Topology.UplinkRate))
}

func TestSiteLinkCapCoversTransit(t *testing.T) {
	t.Parallel()
	for _, areLeavesSeparated := range []bool{false, true} {
		f := startFleet(t, 1, "topology.sites = 5", "topology.racks_per_site = 1", `topology.site_graph = "star"`, `topology.origin = "s2"`,
			`channels.extra = { subscribers = ["s[345]-*"] }`)
		f.isDropped = func(c *connection, _ int) bool {
			return areLeavesSeparated && c.ends[0].Site != c.ends[1].Site && c.connects("s[345]-*", "s[345]-*")
		}
		f.advance(capPeriod)
		f.runStep(scenario.Step{Action: "command", Args: []string{"limit", "--site-link"}, Share: capShare})
		f.runStep(scenario.Step{Action: "publish-channel", Release: "extra"})
		f.requireRateAtCap(f.links["s1:s2"].out)
		f.runStep(scenario.Step{Action: "wait-channel", Release: "extra"})
	}
}

func TestStallReasonDistinguishesQueuedFromLostPieces(t *testing.T) {
	t.Parallel()
	f := startFleet(t, 1, "topology.sites = 1", "topology.racks_per_site = 1", `channels.extra = { subscribers = ["s1-r1-0[23]"], size_share = 0.8 }`)
	f.runStep(scenario.Step{Action: "command", Args: []string{"limit", "--rack-uplink"}, Share: 0.2})
	f.publishVersion("v1")
	f.runStep(scenario.Step{Action: "publish-channel", Release: "extra"})
	explainStall := func() string {
		return f.serversByName["s1-r1-01"].node.ExplainStall(epoch.Add(f.now), f.newest.files.id)
	}
	for range 15 * time.Second / pollInterval {
		f.advance(pollInterval)
		require.NotContains(t, explainStall(), "no reachable peer")
	}
	require.Contains(t, explainStall(), "behind other transfers")

	f.getOrigin().kill()
	f.advance(2 * f.options.Tuning.IdleInterval)
	require.Contains(t, explainStall(), "no reachable peer")
}

func TestSiteLinkCapCoversTransitFromSeveralSources(t *testing.T) {
	t.Parallel()
	f := startFleet(t, 1, "topology.sites = 4", "topology.racks_per_site = 1", chainGraph, `fleet.offline = ["s3-*"]`,
		`channels.near = { subscribers = ["s[23]-*"] }`, `channels.far = { subscribers = ["s4-*"] }`)
	f.runStep(scenario.Step{Action: "publish-channel", Release: "near"})
	f.advance(capPeriod)
	f.runStep(scenario.Step{Action: "command", Args: []string{"limit", "--site-link"}, Share: capShare})
	f.runStep(scenario.Step{Action: "start"})
	f.runStep(scenario.Step{Action: "publish-channel", Release: "far"})
	f.requireRateAtCap(f.links["s2:s3"].in)
}

func TestStallReasonCoversFailuresOfOtherDownloads(t *testing.T) {
	t.Parallel()
	f := startFleet(t, 1, "topology.racks_per_site = 1", "topology.servers_per_rack = 1", `channels.extra = { subscribers = ["*"], size_share = 0.8 }`)
	f.isDropped = func(c *connection, _ int) bool { return !c.isEstablished && c.ends[0].Site != c.ends[1].Site }
	f.publishVersion("v1")
	f.runStep(scenario.Step{Action: "publish-channel", Release: "extra"})
	f.advance(capPeriod)
	for range 60 {
		f.advance(time.Second)
		for _, published := range f.current {
			require.NotContains(t, f.serversByName["s2-r1-01"].node.ExplainStall(epoch.Add(f.now), published.manifest.id), "behind other transfers")
		}
	}
}

func TestDirectImportsObeyCaps(t *testing.T) {
	const peers = "s2-r?-0[2-9]"
	for name, test := range map[string]struct {
		flag, origin string
		getLink      func(testFleet) *link
	}{
		"rack ingress":              {"--rack-uplink", "s1", func(f testFleet) *link { return f.links["s2-r1"].in }},
		"egress of the origin rack": {"--rack-uplink", "s1-r1", func(f testFleet) *link { return f.links["s1-r1"].out }},
		"site link":                 {"--site-link", "s1", func(f testFleet) *link { return f.links["s1:s2"].in }},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := startFleet(t, *firstSeed, "topology.rack_counts = [1, 3]", "topology.servers_per_rack = 5", `release.size = "100MiB"`, `topology.origin = "`+test.origin+`"`)
			f.runStep(scenario.Step{Action: "command", Args: []string{"limit", test.flag}, Share: capShare})
			f.publishVersion("v1")
			f.waitForFirstPieces()
			f.isDropped = func(c *connection, _ int) bool { return c.ends[0].rack != c.ends[1].rack && c.connects(peers, "*") }
			for range 3 {
				f.resetClock()
				f.advance(capPeriod)
				actualShare := 8 * wireOverhead * float64(f.countBytes(test.getLink(f))) / capPeriod.Seconds() / float64(f.Topology.UplinkRate)
				t.Logf("share of the uplink rate: %.3f", actualShare)
				require.Less(t, actualShare, 1.1*capShare)
			}
			f.waitForServers(peers)
		})
	}
}

// startLateServersUnderCap completes a release on the running servers, caps the site links and starts the offline servers.
func (f testFleet) startLateServersUnderCap() {
	f.t.Helper()
	f.runStep(scenario.Step{Action: "command", Args: []string{"limit", "--site-link"}, Share: capShare})
	f.runStep(scenario.Step{Action: "start", IsJoin: true, Nodes: f.Fleet.Offline})
	f.advance(3 * time.Second)
}

func TestSiteLinkCapCoversSourcesBehindAHubWithoutNodes(t *testing.T) {
	t.Parallel()
	f := startFleet(t, 1, "topology.sites = 5", "topology.racks_per_site = 1", `topology.site_graph = "star"`, `topology.origin = "s2"`, `fleet.offline = ["s5-*"]`)
	f.runStep(scenario.Step{Action: "kill", Nodes: []string{"s1-*"}})
	f.setMembership("s1-*")
	f.publishVersion("v1")
	f.waitForServers("s[15]-*")
	f.startLateServersUnderCap()
	f.requireRateAtCap(f.links["s1:s5"].in)
}

func TestSiteLinkCapCoversSeveralExportersAndImporters(t *testing.T) {
	t.Parallel()
	f := startFleet(t, 1, "topology.sites = 8", "topology.racks_per_site = 1", `topology.origin = "s3"`, `fleet.offline = ["s[678]-*"]`,
		`topology.site_links = ["s1:s2", "s1:s3", "s1:s4", "s1:s5", "s2:s6", "s2:s7", "s2:s8"]`, `channels.extra = { subscribers = ["s[3-8]-*"] }`)
	f.runStep(scenario.Step{Action: "publish-channel", Release: "extra"})
	f.advance(3 * capPeriod)
	f.startLateServersUnderCap()
	f.requireRateAtCap(f.links["s1:s2"].in)
}

func TestSiteLinkCapCoversSeparatedImportersOfASplitSite(t *testing.T) {
	t.Parallel()
	f := startFleet(t, 1, "topology.sites = 4", "topology.rack_counts = [1, 13, 1, 1]", "topology.servers_per_rack = 1", `topology.site_graph = "star"`,
		`topology.origin = "s2"`, `fleet.offline = ["s[34]-*"]`, `channels.extra = { subscribers = ["s[234]-*"] }`)
	f.partitionServers("s3-*", "s4-*")
	f.runStep(scenario.Step{Action: "publish-channel", Release: "extra"})
	f.advance(3 * capPeriod)
	f.getOrigin().kill()
	f.startLateServersUnderCap()
	f.requireRateAtCap(f.links["s1:s2"].out)
}

// expectDoubledCap is requireRateAtCap as the expected failure of a link with two schedulers.
func (f testFleet) expectDoubledCap(capped *link) {
	f.t.Helper()
	capMultiple := f.measureCapMultiple(capped)
	require.Greater(f.t, capMultiple, 0.9)
	expectMissedTarget(f.t, "times the cap", capMultiple, 1.1, 2.1)
}

func TestCapsCoverBothSchedulersOfAPartitionedRack(t *testing.T) {
	for flag, linkName := range map[string]string{"--rack-uplink": "s2-r1", "--site-link": "s1:s2"} {
		t.Run(flag, func(t *testing.T) {
			t.Parallel()
			f := startFleet(t, 1, "topology.rack_counts = [2, 1]", "topology.servers_per_rack = 4", `fleet.offline = ["s2-*"]`, `release.size = "100MiB"`)
			f.completeFirstRollout()
			f.runStep(scenario.Step{Action: "command", Args: []string{"limit", flag}, Share: capShare})
			f.runStep(scenario.Step{Action: "start"})
			f.advance(2 * time.Second)
			isSeparated := func(end *server) bool { return scenario.MatchName([]string{"s1-r2-*", "s2-r1-0[34]"}, end.Name) }
			f.isDropped = func(c *connection, _ int) bool { return isSeparated(c.ends[0]) != isSeparated(c.ends[1]) }
			f.advance(2 * capPeriod)
			f.expectDoubledCap(f.links[linkName].in)
		})
	}
}

// The schedulers restart too, so none has seen the exits.
func TestCappedLinksAreFullAfterServersAndTheirSchedulerExit(t *testing.T) {
	for name, test := range map[string]struct{ flag, stoppedServers, linkName string }{
		"egress of the origin rack": {"--rack-uplink", "s1-r1-0[234]", "s2-r1"},
		"rack ingress":              {"--rack-uplink", "s2-r1-0[234]", "s2-r1"},
		"site link":                 {"--site-link", "s2-r1-0[234]", "s1:s2"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := startFleet(t, 1, "topology.racks_per_site = 1", "topology.servers_per_rack = 4", `topology.origin = "s1-r1"`, `release.size = "100MiB"`)
			f.runStep(scenario.Step{Action: "command", Args: []string{"limit", test.flag}, Share: capShare})
			f.advance(capPeriod)
			schedulers := []string{f.findScheduler("s1"), f.findScheduler("s2")}
			f.runStep(scenario.Step{Action: "kill", Nodes: append([]string{test.stoppedServers}, schedulers...)})
			for _, scheduler := range schedulers {
				if !scenario.MatchName([]string{test.stoppedServers}, scheduler) {
					f.runStep(scenario.Step{Action: "start", Nodes: []string{scheduler}})
				}
			}
			f.advance(capPeriod)
			f.publishVersion("v1")
			f.advance(capPeriod)
			f.requireRateAtCap(f.links[test.linkName].in)
		})
	}
}

func TestRackUsesItsWholeCapAfterServersExit(t *testing.T) {
	t.Parallel()
	f := startFleet(t, 1, "topology.sites = 1", "topology.racks_per_site = 2", "topology.servers_per_rack = 4", `release.size = "100MiB"`)
	f.runStep(scenario.Step{Action: "command", Args: []string{"limit", "--rack-uplink"}, Share: capShare})
	f.publishVersion("v1")
	for _, machine := range f.servers {
		if scenario.MatchName([]string{"s1-r2-0[234]"}, machine.Name) && !machine.node.IsScheduler() {
			machine.kill()
		}
	}
	f.advance(capPeriod)
	f.requireRateAtCap(f.links["s1-r2"].in)
}

func TestCapCoversServersThatRestartBehindAPartition(t *testing.T) {
	t.Parallel()
	f := startFleet(t, 1, "topology.sites = 1", "topology.racks_per_site = 3", "topology.servers_per_rack = 4", `fleet.offline = ["s1-r2-*"]`, `release.size = "100MiB"`)
	f.completeFirstRollout()
	f.runStep(scenario.Step{Action: "command", Args: []string{"limit", "--rack-uplink"}, Share: capShare})
	f.runStep(scenario.Step{Action: "start"})
	f.advance(2 * time.Second)
	// Half of s1-r2 exits, and restarts on the side of the partition without the scheduler.
	separatedRack := "s1-r3-*"
	if scenario.MatchName([]string{separatedRack}, f.findScheduler("s1")) {
		separatedRack = "s1-r1-*"
	}
	isSeparated := func(end *server) bool { return scenario.MatchName([]string{separatedRack, "s1-r2-0[34]"}, end.Name) }
	require.False(t, isSeparated(f.serversByName[f.findScheduler("s1")]))
	f.serversByName["s1-r2-03"].kill()
	f.serversByName["s1-r2-04"].kill()
	f.advance(time.Second)
	f.isDropped = func(c *connection, _ int) bool { return isSeparated(c.ends[0]) != isSeparated(c.ends[1]) }
	f.runStep(scenario.Step{Action: "start"})
	f.advance(2 * capPeriod)
	f.expectDoubledCap(f.links["s1-r2"].in)
}
