//go:build !race

package simulator

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/swarm"
	"rackswarm/internal/format/topology"
	"rackswarm/test/lab/scenario"
)

var degradedSeedCount = flag.Uint64("degraded-seed-count", 3, "number of seeds for each case of a degraded network")

// A testFleet is a simulation that a test drives step by step. Unless its settings differ, it has two
// sites of three racks of three servers, 100 Mbit/s uplinks, and releases of 200 pieces with a floor of 4 s.
type testFleet struct {
	*simulation

	t *testing.T
}

func startFleet(t *testing.T, seed uint64, settings ...string) testFleet {
	t.Helper()
	description, err := scenario.Load("wide", "", append([]string{
		"topology.sites = 2", "topology.servers_per_rack = 3", `topology.uplink_rate = "100Mbit"`, "topology.shape_ports = true",
		`release.size = "50MiB"`, `release.piece_size = "256KiB"`, `timeout = "3m"`, `derived.delta = { parent = "v1", change = "light" }`,
	}, settings...)...)
	require.NoError(t, err)
	return testFleet{startSimulation(description, Options{Seed: seed}), t}
}

func (f testFleet) runStep(step scenario.Step) {
	f.t.Helper()
	require.NoError(f.t, f.executeStep(step))
}

func (f testFleet) publishVersion(name string) {
	f.runStep(scenario.Step{Action: "publish", Release: name})
}

// waitForServers waits until every server that matches no pattern of except has the newest release.
func (f testFleet) waitForServers(except ...string) {
	f.t.Helper()
	f.runStep(scenario.Step{Action: "wait", Except: except})
}

// completeFirstRollout gives the running servers a delta base, and the schedulers their rates.
func (f testFleet) completeFirstRollout() {
	f.t.Helper()
	f.publishVersion("v1")
	f.waitForServers(f.Fleet.Offline...)
	f.advance(time.Second)
}

// publishToNewServers starts the offline servers once name is the newest release.
func (f testFleet) publishToNewServers(name string) {
	f.runStep(scenario.Step{Action: "command", Args: []string{"pause"}})
	f.publishVersion(name)
	f.runStep(scenario.Step{Action: "start"})
	f.advance(startupDuration)
	f.runStep(scenario.Step{Action: "command", Args: []string{"resume"}})
	f.resetClock()
}

func (f testFleet) findScheduler(site string) string {
	index := slices.IndexFunc(f.servers, func(s *server) bool { return s.Site == site && s.node != nil && s.node.IsScheduler() })
	require.GreaterOrEqual(f.t, index, 0, "site %s has no scheduler", site)
	return f.servers[index].Name
}

// connects reports whether one end of c matches each pattern.
func (c *connection) connects(first, second string) bool {
	matches := func(pattern string, end int) bool { return scenario.MatchName([]string{pattern}, c.ends[end].Name) }
	return (matches(first, 0) && matches(second, 1)) || (matches(first, 1) && matches(second, 0))
}

func (f testFleet) partitionServers(first, second string) {
	f.isDropped = func(c *connection, _ int) bool { return c.connects(first, second) }
}

// A degradedCase ends with a wait for the healthy servers, which may take maxSeconds.
type degradedCase struct {
	settings   []string
	maxSeconds float64
	run        func(testFleet)
}

func runDegradedCases(t *testing.T, cases map[string]degradedCase) {
	t.Helper()
	for name, test := range cases {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var seconds, siteCopies []float64
			for seed := range *degradedSeedCount {
				f := startFleet(t, seed+1, test.settings...)
				test.run(f)
				last := f.measurements[len(f.measurements)-1]
				seconds, siteCopies = append(seconds, last.Seconds), append(siteCopies, last.SiteIngressCopies)
			}
			t.Logf("seconds by seed: %.1f; at most %.2f copies into a site", seconds, slices.Max(siteCopies))
			require.Less(t, slices.Max(seconds), test.maxSeconds)
		})
	}
}

// degradeLink reduces the directions "in", "out" or "both" of d to share of their rate.
func degradeLink(d duplex, direction string, share float64) {
	if direction != "out" {
		d.in.share = share
	}
	if direction != "in" {
		d.out.share = share
	}
}

var linkDirections = []string{"in", "out", "both"}

func TestSlowUplinkDelaysNoOtherRack(t *testing.T) {
	cases := map[string]degradedCase{}
	for _, rack := range []string{"s1-r2", "s2-r1", "s2-r2"} {
		for _, direction := range linkDirections {
			for _, onset := range []string{"first rollout", "second rollout", "mid-rollout"} {
				for _, rackCount := range []int{2, 3} {
					name := fmt.Sprintf("%s of %d, %s, %s", rack, rackCount, direction, onset)
					cases[name] = degradedCase{[]string{fmt.Sprint("topology.racks_per_site = ", rackCount)}, 20, func(f testFleet) {
						if onset == "second rollout" {
							f.completeFirstRollout()
						}
						if f.publishVersion("v2"); onset == "mid-rollout" {
							f.advance(2 * time.Second)
						}
						degradeLink(f.links[rack], direction, 0.005)
						f.waitForServers(rack + "-*")
					}}
				}
			}
		}
	}
	runDegradedCases(t, cases)
}

const (
	threeSites = "topology.sites = 3"
	chainGraph = `topology.site_graph = "chain"`
)

func TestSiteWithoutBaseRelays(t *testing.T) {
	settings := []string{threeSites, "topology.rack_counts = [3, 1, 1]", `fleet.offline = ["s2-*"]`}
	runWithLinkShare := func(share float64) func(testFleet) {
		return func(f testFleet) {
			f.completeFirstRollout()
			f.runStep(scenario.Step{Action: "set-rate", Links: []string{"s1:s3"}, Share: share})
			f.publishToNewServers("delta")
			f.waitForServers()
		}
	}
	runDegradedCases(t, map[string]degradedCase{
		"chain":         {append([]string{chainGraph}, settings...), 7, runWithLinkShare(1)},
		"chain of four": {slices.Concat(settings, []string{chainGraph, "topology.sites = 4"}), 7, runWithLinkShare(1)},
		"cut link":      {settings, 7, runWithLinkShare(0)},
		"slow link":     {settings, 15, runWithLinkShare(0.005)},
	})
}

func TestPartlyReachableSchedulerServesItsSite(t *testing.T) {
	runWithPartition := func(site string, selectPeers func(f testFleet) string) func(testFleet) {
		return func(f testFleet) {
			name := f.findScheduler(site)
			f.partitionServers(name, selectPeers(f))
			f.publishVersion("v1")
			f.waitForServers()
		}
	}
	runDegradedCases(t, map[string]degradedCase{
		"cut from the other site":      {nil, 20, runWithPartition("s2", func(testFleet) string { return "[so][1r]*" })},
		"cut from the other scheduler": {nil, 20, runWithPartition("s2", func(f testFleet) string { return f.findScheduler("s1") })},
		"cut from the origin": {[]string{"topology.sites = 1", `fleet.offline = ["origin-1"]`}, 20, func(f testFleet) {
			f.getOrigin().start()
			f.advance(2 * startupDuration)
			runWithPartition("s1", func(testFleet) string { return scenario.OriginName })(f)
		}},
		"unaware of the origin": {[]string{"topology.sites = 1", `fleet.offline = ["origin-1"]`}, 30, func(f testFleet) {
			members := slices.DeleteFunc(slices.Clone(f.fleet.ListMembers()), func(m topology.Member) bool { return m.IsOrigin })
			f.serversByName[f.findScheduler("s1")].handleEvent(swarm.FleetChanged{Fleet: topology.NewFleet(members, nil)})
			f.getOrigin().start()
			f.publishVersion("v1")
			f.waitForServers()
		}},
		"its rack cut from another": {[]string{"topology.sites = 1"}, 20, func(f testFleet) {
			own := f.serversByName[f.findScheduler("s1")].rack
			other := f.racks[slices.IndexFunc(f.racks, func(r *rack) bool { return r != own })]
			f.partitionServers(own.name+"-*", other.name+"-*")
			f.publishVersion("v1")
			f.waitForServers()
		}},
	})
}

func TestHalfFailedSiteLinkIsBypassed(t *testing.T) {
	cases := map[string]degradedCase{}
	crossesLink := func(c *connection) bool { return c.connects("[so][1r]*", "s3-*") }
	for name, injectFault := range map[string]func(testFleet){
		"new connections dropped": func(f testFleet) {
			f.isDropped = func(c *connection, _ int) bool { return !c.isEstablished && crossesLink(c) }
		},
		"large packets dropped": func(f testFleet) {
			f.isDropped = func(c *connection, byteCount int) bool { return byteCount > 1400 && crossesLink(c) }
		},
		"slow": func(f testFleet) { f.links["s1:s3"].setShare(0.005) },
	} {
		for _, hasHistory := range []bool{false, true} {
			cases[fmt.Sprintf("%s, history %t", name, hasHistory)] = degradedCase{[]string{threeSites, "topology.racks_per_site = 2"}, 15, func(f testFleet) {
				if hasHistory {
					f.completeFirstRollout()
				}
				injectFault(f)
				f.publishVersion("v2")
				f.waitForServers()
			}}
		}
	}
	runDegradedCases(t, cases)
}

func TestServerThatNoRackPeerServesImports(t *testing.T) {
	settings := []string{"topology.sites = 1", "topology.servers_per_rack = 4", `channels.extra = { subscribers = ["s1-r1-0[12]", "s1-r2-01"] }`}
	cases := map[string]degradedCase{}
	for _, name := range []string{"s1-r1-01", "s1-r1-02"} {
		cases["firewall on one of two subscribers, "+name] = degradedCase{settings, 20, func(f testFleet) {
			f.isDropped = func(c *connection, _ int) bool { return !c.isEstablished && c.ends[1].Name == name }
			f.runStep(scenario.Step{Action: "publish-channel", Release: "extra"})
			f.runStep(scenario.Step{Action: "wait-channel", Release: "extra"})
		}}
		cases["cut from its rack, "+name] = degradedCase{settings, 25, func(f testFleet) {
			f.partitionServers(name, "s1-r1-*")
			f.publishVersion("v1")
			f.waitForServers()
		}}
	}
	runDegradedCases(t, cases)
}

func TestLateRackAvoidsSlowOrigin(t *testing.T) {
	cases := map[string]degradedCase{}
	for _, rack := range []string{"s1-r1", "s2-r1"} {
		for _, hasHistory := range []bool{false, true} {
			settings := []string{"topology.rack_counts = [3, 1]", `fleet.offline = ["s?-r1-*"]`}
			cases[fmt.Sprintf("%s, history %t", rack, hasHistory)] = degradedCase{settings, 12, func(f testFleet) {
				if f.completeFirstRollout(); !hasHistory {
					f.runStep(scenario.Step{Action: "kill", Nodes: []string{"@schedulers"}})
					f.advance(startupDuration)
				}
				degradeLink(f.getOrigin().port, "out", 0.004)
				f.resetClock()
				f.runStep(scenario.Step{Action: "start", Nodes: []string{rack + "-*"}})
				f.runStep(scenario.Step{Action: "wait", Nodes: []string{rack + "-*"}})
			}}
		}
	}
	cases["a complete rack returns"] = degradedCase{[]string{"topology.sites = 1", "topology.racks_per_site = 2", `fleet.offline = ["s1-r2-*"]`}, 20, func(f testFleet) {
		f.completeFirstRollout()
		f.runStep(scenario.Step{Action: "kill"})
		degradeLink(f.getOrigin().port, "out", 0.0003)
		f.resetClock()
		f.runStep(scenario.Step{Action: "start", Nodes: []string{"s1-r2-01"}})
		f.advance(2 * startupDuration)
		f.runStep(scenario.Step{Action: "start"})
		f.waitForServers()
	}}
	for _, share := range []float64{0.0003, 0.004} {
		settings := []string{"topology.racks_per_site = 1", "topology.servers_per_rack = 1", `release.piece_size = "64KiB"`, `fleet.offline = ["s1-*"]`}
		cases[fmt.Sprint("only another site is complete, ", share)] = degradedCase{settings, 20, func(f testFleet) {
			f.completeFirstRollout()
			degradeLink(f.getOrigin().port, "out", share)
			f.resetClock()
			f.runStep(scenario.Step{Action: "start"})
			f.waitForServers()
		}}
	}
	runDegradedCases(t, cases)
}

func TestSlowServerIsBypassed(t *testing.T) {
	const slowServer = "s2-r1-01"
	cases := map[string]degradedCase{}
	for _, direction := range linkDirections {
		for name, settings := range map[string][]string{
			"site":        {"topology.rack_counts = [1, 2]", "topology.rack_sizes = [2, 1, 2]", `fleet.offline = ["s2-r2-*"]`},
			"rack of two": {"topology.servers_per_rack = 2", `fleet.offline = ["s2-r1-02"]`},
			"rack":        {`fleet.offline = ["s2-r1-0[23]"]`},
		} {
			cases[fmt.Sprintf("only base holder of its %s, %s", name, direction)] = degradedCase{settings, 20, func(f testFleet) {
				f.completeFirstRollout()
				degradeLink(f.serversByName[slowServer].port, direction, 0.001)
				f.publishToNewServers("delta")
				f.waitForServers(slowServer)
			}}
		}
		settings := []string{threeSites, chainGraph, "topology.racks_per_site = 1", "topology.rack_sizes = [2, 1, 3]"}
		cases["only server of a transit site, "+direction] = degradedCase{settings, 20, func(f testFleet) {
			degradeLink(f.serversByName[slowServer].port, direction, 0.001)
			f.publishVersion("v1")
			f.waitForServers(slowServer)
		}}
	}
	runDegradedCases(t, cases)
}

func TestBypassEndsWhenTransitSiteRecovers(t *testing.T) {
	t.Parallel()
	requireMedians(t, func(seed uint64) []result {
		f := startFleet(t, seed, threeSites, chainGraph, "topology.racks_per_site = 1", "topology.rack_sizes = [2, 1, 3]", `release.size = "500MiB"`)
		slowPort := f.serversByName["s2-r1-01"].port
		degradeLink(slowPort, "in", 0.001)
		f.publishVersion("v1")
		f.advance(6 * time.Second)
		require.Greater(t, f.serversByName["s3-r1-01"].computeShare(f.newest.files), 0.03, "share imported through the bypass")
		slowPort.setShare(1)
		f.waitForServers()
		return []result{{"copies into a site", f.measurements[0].SiteIngressCopies, 1.3}}
	})
}

func TestBypassTrialsCostFewCopies(t *testing.T) {
	t.Parallel()
	f := startFleet(t, 1, threeSites, chainGraph, "topology.racks_per_site = 1", "topology.servers_per_rack = 1", `release.size = "2GB"`, `timeout = "10m"`)
	f.publishVersion("v1")
	f.waitForServers()
	require.Less(t, f.measurements[0].SiteIngressCopies, 1.02)
}

func TestQueuedDownloadIsNotImportedAgain(t *testing.T) {
	t.Parallel()
	f := startFleet(t, 1, "topology.sites = 1", "topology.racks_per_site = 1", `fleet.offline = ["s1-r1-03"]`,
		`topology.relative_rates = { s1-r1-03 = 0.5 }`, `channels.extra = { subscribers = ["*"] }`)
	f.runStep(scenario.Step{Action: "publish-channel", Release: "extra"})
	f.advance(2 * startupDuration)
	f.completeFirstRollout()
	f.resetClock()
	f.runStep(scenario.Step{Action: "start"})
	f.runStep(scenario.Step{Action: "wait-channel", Release: "extra"})
	f.waitForServers()
	require.Less(t, getLastRackCopies(f.measurements), 0.01)
}

func TestServerWithoutDataConnectionsDelaysNoRackPeer(t *testing.T) {
	cases := map[string]degradedCase{}
	for _, name := range []string{"s1-r1-01", "s1-r1-02", "s1-r1-03"} {
		cases[name] = degradedCase{[]string{"topology.sites = 1", "topology.racks_per_site = 1"}, 15, func(f testFleet) {
			f.publishVersion("v1")
			f.advance(time.Second)
			f.isDropped = func(c *connection, byteCount int) bool { return byteCount > 1400 && c.connects(name, "*") }
			f.getOrigin().kill() // every server of the rack then reports starvation
			f.advance(2 * startupDuration)
			f.resetClock()
			f.getOrigin().start()
			f.waitForServers(name)
		}}
	}
	runDegradedCases(t, cases)
}

func TestSchedulerBehindSlowUplinkHandsOver(t *testing.T) {
	runDegradedCases(t, map[string]degradedCase{"reports wait in its queue": {[]string{`release.piece_size = "64KiB"`, `release.size = "150MiB"`}, 25, func(f testFleet) {
		f.publishVersion("v1")
		slowRack := f.serversByName[f.findScheduler("s2")].rack
		// The queue grows gradually, so the timeouts of the standbys follow it.
		for slowRack.uplink.in.share = 0.02; slowRack.uplink.in.delay < 800*time.Millisecond; f.advance(pollInterval) {
			slowRack.uplink.in.delay += 10 * time.Millisecond
		}
		f.waitForServers(slowRack.name + "-*")
		require.NotEqual(f.t, slowRack.name, f.serversByName[f.findScheduler("s2")].rack.name)
	}}})
}

func TestUnequalUplinksCauseNoDuplicateImports(t *testing.T) {
	t.Parallel()
	description, err := scenario.Load("random/5155", "", "topology.rack_sizes = [2, 1, 3]")
	require.NoError(t, err)
	require.Less(t, runScenario(t, description, 1).SiteIngressCopies, 1.1)
}

func TestSlowServerKeepsFetchingFromItsSolePeer(t *testing.T) {
	t.Parallel()
	f := startFleet(t, 1, "topology.sites = 1", "topology.racks_per_site = 2", "topology.servers_per_rack = 2", `fleet.offline = ["s1-r1-02"]`,
		`topology.relative_rates = { s1-r1-02 = 0.5 }`, `release.size = "600MiB"`, `release.piece_size = "1MiB"`)
	f.completeFirstRollout()
	f.resetClock()
	f.runStep(scenario.Step{Action: "start"})
	f.waitForServers()
	require.Less(t, getLastRackCopies(f.measurements), 0.1)
}

func TestIncompleteSlowPeerIsBypassed(t *testing.T) {
	cases := map[string]degradedCase{}
	for slowServer, lateServer := range map[string]string{"s1-r1-01": "s1-r1-02", "s1-r1-02": "s1-r1-01"} {
		settings := []string{"topology.sites = 1", "topology.servers_per_rack = 2", fmt.Sprintf("fleet.offline = [%q]", lateServer)}
		cases[slowServer] = degradedCase{settings, 25, func(f testFleet) {
			f.publishVersion("v1")
			f.advance(2 * time.Second)
			f.serversByName[slowServer].port.setShare(0.001)
			f.runStep(scenario.Step{Action: "start"})
			f.waitForServers(slowServer)
		}}
	}
	runDegradedCases(t, cases)
}

func TestSmallReleaseCrossesARingAboutOnce(t *testing.T) {
	t.Parallel()
	description, err := scenario.Load("network/slow-uplinks", "", "topology.servers_per_rack = 4", `release.size = "200KB"`)
	require.NoError(t, err)
	copyCount := runScenario(t, description, 1).SiteIngressCopies
	expectMissedTarget(t, "copies into a site", copyCount, 1.1, 1.5)
}
