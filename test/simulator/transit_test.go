//go:build !race

package simulator

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rackswarm/test/lab/scenario"
)

// startFastChain returns a chain of four sites with 25 Gbit/s ports and uplinks, about 9 Gbit/s at 120 ms between sites, and a release of 60 GB.
func startFastChain(t *testing.T, seed uint64, settings ...string) testFleet {
	t.Helper()
	return startScaledFastChain(t, Options{Seed: seed, PieceScale: 8}, settings...)
}

func startScaledFastChain(t *testing.T, options Options, settings ...string) testFleet {
	t.Helper()
	description, err := scenario.Load("many-racks", "", append([]string{
		"topology.sites = 4", chainGraph, "topology.racks_per_site = 2", "topology.servers_per_rack = 3", `topology.uplink_rate = "25Gbit"`,
		`topology.relative_rates = { origin-1 = 1, "s*-r*-*" = 1, "s1:s2" = 0.4, "s*:s*" = 0.36 }`, `topology.site_round_trip = "120ms"`, `release.size = "60GB"`,
	}, settings...)...)
	require.NoError(t, err)
	return testFleet{startSimulation(description, options), t}
}

func TestModeratelySlowTransitSiteIsBypassed(t *testing.T) {
	t.Parallel()
	expectMissedMedian(t, maxPathBounds, func(seed uint64) []result {
		f := startFleet(t, seed, threeSites, chainGraph, "topology.racks_per_site = 1")
		f.links["s2-r1"].setShare(0.15)
		f.publishVersion("v1")
		f.waitForServers("s2-*")
		f.waitForServers()
		require.Less(t, f.measurements[1].Sites[1].PathBounds.Value, maxPathBounds)
		require.Less(t, f.measurements[1].Worst.SiteLinkCopies.Value, maxLinkCopies)
		return []result{{"floors behind the slow site", f.measurements[0].Floors, 1.7}}
	})
}

// measureSlowTransit returns the worst results with the uplinks of slowSites at 1.25 Gbit/s.
func measureSlowTransit(t *testing.T, seed uint64, slowSites string, settings ...string) Extremes {
	t.Helper()
	f := startFastChain(t, seed, append(settings, twoServersPerRack)...)
	f.runStep(scenario.Step{Action: "set-rate", Links: []string{slowSites + "-r*"}, Share: 0.05})
	f.publishVersion("v1")
	f.waitForServers()
	t.Log(f.measurements[0].Worst)
	return f.measurements[0].Worst
}

func TestSlowTransitSiteIsBypassedOnFastLongLinks(t *testing.T) {
	t.Parallel()
	requireMedians(t, func(seed uint64) []result {
		actual := measureSlowTransit(t, seed, "s2")
		return []result{{"path bounds", actual.PathBounds.Value, 1.25}, {"copies on a site link", actual.SiteLinkCopies.Value, maxLinkCopies}}
	})
}

func TestSlowHubIsBypassed(t *testing.T) {
	t.Parallel()
	requireMedians(t, func(seed uint64) []result {
		actual := measureSlowTransit(t, seed, "s2", `topology.site_links = ["s1:s2", "s2:s3", "s2:s4"]`)
		return []result{{"path bounds", actual.PathBounds.Value, 1.25}, {"copies on a site link", actual.SiteLinkCopies.Value, maxLinkCopies}}
	})
}

func TestTwoSlowTransitSitesInARowAreBypassed(t *testing.T) {
	t.Parallel()
	expectMissedMedian(t, maxPathBounds, func(seed uint64) []result {
		actual := measureSlowTransit(t, seed, "s[23]")
		return []result{{"path bounds", actual.PathBounds.Value, 1.5}, {"copies on a site link", actual.SiteLinkCopies.Value, maxLinkCopies}}
	})
}

func TestTransitSiteBehindASlowLinkIsNotBypassed(t *testing.T) {
	for rackCount, maxCopies := range map[int]float64{1: 1.1, 2: 1.02} { // one rack cannot show spare capacity, and gets a trial
		t.Run(fmt.Sprint(rackCount, " racks"), func(t *testing.T) {
			t.Parallel()
			f := startFastChain(t, 1, fmt.Sprint("topology.racks_per_site = ", rackCount))
			f.publishVersion("v1")
			f.waitForServers()
			t.Log(f.measurements[0])
			require.NoError(t, f.measurements[0].Worst.CheckTarget())
			require.Less(t, f.measurements[0].SiteIngressCopies, maxCopies)
			require.Less(t, f.measurements[0].RackIngressCopies, 1.01, "direct imports must not overtake the leases")
		})
	}
}

func TestSiteReturnsToItsNearestSiteAfterAnOutage(t *testing.T) {
	t.Parallel()
	f := startFastChain(t, 1, `topology.site_links = ["s1:s2", "s2:s3", "s2:s4"]`)
	f.publishVersion("v1")
	f.runStep(scenario.Step{Action: "set-rate", Links: []string{"s2:s3"}, AtProgress: 0.2})
	f.advance(time.Minute)
	f.partitionServers("s2-*", "s3-*") // so that the first import comes from a distant site
	f.runStep(scenario.Step{Action: "set-rate", Links: []string{"s2:s3"}, Share: 1})
	f.advance(time.Second)
	f.isDropped = nil
	f.waitForServers()
	t.Log(f.measurements[0].Worst)
	require.Less(t, f.measurements[0].SiteIngressCopies, maxLinkCopies)
}

func TestSitesBehindSlowLinksDoNotFillTheEgressWindowOfAHub(t *testing.T) {
	t.Parallel()
	const linkGigabytes = 8.6
	requireMedians(t, func(seed uint64) []result {
		f := startFastChain(t, seed, "topology.sites = 5", "topology.racks_per_site = 1", `topology.site_links = ["s1:s2", "s2:s3", "s2:s4", "s2:s5"]`,
			`topology.relative_rates = { origin-1 = 1, "s*-r*-*" = 1, "s2:s4" = 0.04, "s2:s5" = 0.04, "s*:s*" = 0.36 }`)
		f.publishVersion("v1")
		f.advance(10 * time.Second)
		f.serversByName[f.findScheduler("s2")].kill()
		f.resetClock()
		f.advance(8 * time.Second)
		return []result{{"unused GB of the link to the fast site", linkGigabytes - float64(f.countBytes(f.links["s2:s3"].in))/1e9, linkGigabytes - 6}}
	})
}

func TestLongLinkBetweenSplitSitesStartsAsFastAsAnyOther(t *testing.T) {
	t.Parallel()
	measureGigabytes := func(rackCount string) float64 {
		f := startFastChain(t, 1, twoSites, twoServersPerRack, "topology.racks_per_site = "+rackCount, `topology.site_round_trip = "150ms"`)
		f.publishVersion("v1")
		f.advance(12 * time.Second)
		return float64(f.countBytes(f.links["s1:s2"].in)) / 1e9
	}
	actual, expected := measureGigabytes("13"), measureGigabytes("2")
	require.Greater(t, actual, 0.8*expected, "GB in the first 12 s")
}

func TestDirectImportsOfALargeSiteDoNotStarveItsLeasesAfterAnOutage(t *testing.T) {
	t.Parallel()
	f := startScaledFastChain(t, Options{Seed: 1, PieceScale: 4}, twoSites, "topology.rack_counts = [1, 6]", "topology.rack_sizes = [2, 20, 20, 20, 20, 20, 20]", `release.size = "1TB"`,
		`topology.relative_rates = { origin-1 = 1, "s*-r*-*" = 1, "s1:s2" = 0.04 }`)
	f.publishVersion("v1")
	f.advance(10 * time.Second)
	f.links["s1:s2"].setShare(0)
	f.advance(10 * time.Second)
	f.links["s1:s2"].setShare(1)
	f.advance(40 * time.Second)
	gigabytes := 1000 * f.serversByName["s2-r1-01"].computeShare(f.newest.files)
	t.Log(gigabytes)
	require.Greater(t, gigabytes, 4.0, "the link can carry 6 GB")
}

func TestOnlyRackWithTheBaseIsNotLateBehindALongLink(t *testing.T) {
	t.Parallel()
	requireMedians(t, func(seed uint64) []result {
		f := startFleet(t, seed, "topology.rack_counts = [2, 2]", `fleet.offline = ["s2-r2-*"]`, `topology.site_round_trip = "300ms"`,
			`topology.site_link_rate = "20Mbit"`, `release.size = "200MiB"`, `release.piece_size = "1MiB"`)
		f.completeFirstRollout()
		f.publishToNewServers("delta")
		f.waitForServers("s2-r2-*")
		return []result{{"floors", f.measurements[1].Floors, 4}} // A late rack gets two transfers at a time, and takes over 5.
	})
}
