//go:build !race

package simulator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rackswarm/test/lab/scenario"
)

const twoServersPerRack = "topology.servers_per_rack = 2"

// throttleServers sets the ports that match pattern to share of their rate after delay, and waits for the servers without a fault.
func (f testFleet) throttleServers(delay time.Duration, pattern string, share float64) Measurement {
	f.t.Helper()
	f.advance(delay)
	f.runStep(scenario.Step{Action: "set-rate", Nodes: []string{pattern}, Share: share, Label: "faulty"})
	f.waitForServers("@faulty")
	f.t.Log(f.measurements[0].Worst)
	return f.measurements[0]
}

func TestSlowRackDoesNotLimitTheSiteThatItSupplies(t *testing.T) {
	t.Parallel()
	f := startFastChain(t, 1, threeSites, twoServersPerRack, "topology.rack_counts = [1, 3, 1]",
		`topology.relative_rates = { origin-1 = 1, "s*-r*-*" = 1, "s1:s2" = 0.4, "s2:s3" = 0.13 }`)
	f.publishVersion("v1")
	f.advance(3 * time.Second)
	f.runStep(scenario.Step{Action: "pause", Nodes: []string{"s2-r3-*"}, Label: "faulty"})
	require.NoError(t, f.throttleServers(5*time.Second, "s2-r2-*", 0.05).Sites[2].CheckTarget())
}

// measureOriginSiteWithOneFastRack throttles one of the two racks that supply three slower sites, after delay.
func measureOriginSiteWithOneFastRack(t *testing.T, seed uint64, delay time.Duration) Extremes {
	t.Helper()
	f := startFastChain(t, seed, twoServersPerRack, "topology.rack_counts = [2, 1, 1, 1]", `topology.site_links = ["s1:s2", "s1:s3", "s1:s4"]`,
		`topology.relative_rates = { origin-1 = 1, "s*-r*-*" = 1, "s1:s2" = 0.16, "s1:s3" = 0.28, "s1:s4" = 0.32 }`)
	f.publishVersion("v1")
	return f.throttleServers(delay, "s1-r1-*", 0.01).Worst
}

func TestSiteRecoversAtOnceWhenOneOfItsTwoRacksBecomesSlow(t *testing.T) {
	t.Parallel()
	expectMissedMedian(t, maxPathBounds, func(seed uint64) []result {
		early, late := measureOriginSiteWithOneFastRack(t, seed, 3*time.Second), measureOriginSiteWithOneFastRack(t, seed, 7*time.Second)
		return append([]result{{"path bounds", max(early.PathBounds.Value, late.PathBounds.Value), 1.7}}, early.listResults()[1:]...)
	})
}

func TestTransitSiteThatBecomesSlowIsBypassed(t *testing.T) {
	t.Parallel()
	requireMedians(t, func(seed uint64) []result {
		f := startFastChain(t, seed, threeSites, twoServersPerRack)
		f.publishVersion("v1")
		return []result{{"path bounds", f.throttleServers(8*time.Second, "s2-*", 0.01).Worst.PathBounds.Value, 1.5}}
	})
}

func TestSitesWithSaturatedUplinksStartNoBypass(t *testing.T) {
	t.Parallel()
	requireMedians(t, func(seed uint64) []result {
		return []result{{"copies into a site", getSiteCopies(runSmallScenario(t, "topology/chain", Options{Seed: seed}, largeRelease)), 1.02}}
	})
}
