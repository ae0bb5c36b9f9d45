//go:build !race

package simulator

import (
	"testing"

	"rackswarm/test/lab/scenario"
)

func TestRacksWithFullDisksPassOnTheirImports(t *testing.T) {
	runWithFullDisks := func(release, fullServers string) func(testFleet) {
		return func(f testFleet) {
			f.completeFirstRollout()
			f.publishToNewServers(release)
			// A server shares the release only once it has the manifest.
			f.runStep(scenario.Step{Action: "set-disk", Mode: "full", Nodes: []string{fullServers}, AtProgress: 0.1})
			f.waitForServers(fullServers)
		}
	}
	settings := []string{"topology.racks_per_site = 2", "topology.servers_per_rack = 8", `fleet.offline = ["s2-r?-08"]`, `topology.uplink_rate = "20Mbit"`,
		`release.size = "12MB"`, `release.piece_size = "64KiB"`}
	runDegradedCases(t, map[string]degradedCase{
		"on every holder of the base": {settings, 10, runWithFullDisks("delta", "s2-r?-0[1-7]")},
		"on the preferred servers":    {settings, 10, runWithFullDisks("v2", "s2-r?-0[1-7]")},
	})
}
