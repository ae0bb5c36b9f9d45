//go:build !race

package simulator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rackswarm/test/lab/scenario"
)

// finishServer frees the disk of one server, and waits until the scheduler knows that it is complete.
func (f testFleet) finishServer(name string) {
	f.t.Helper()
	f.runStep(scenario.Step{Action: "set-disk", Mode: "healthy", Nodes: []string{name}})
	f.runStep(scenario.Step{Action: "wait", Nodes: []string{name}})
	f.advance(time.Second)
}

func TestLateServerImportsNothingThatItsRackPeerHolds(t *testing.T) {
	for name, finishEarlyServers := range map[string]func(testFleet){
		"the other rack is late too": func(f testFleet) { f.finishServer("s1-r1-01") },
		"the other rack finished first": func(f testFleet) {
			f.finishServer("s1-r2-01")
			f.finishServer("s1-r1-01")
		},
		"the origin has restarted": func(f testFleet) {
			f.finishServer("s1-r1-01")
			f.getOrigin().kill()
			f.advance(10 * time.Second)
			f.getOrigin().start()
			f.advance(2 * startupDuration)
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := startFleet(t, 1, "topology.sites = 1", "topology.racks_per_site = 2", "topology.servers_per_rack = 2",
				`topology.relative_rates = { "s*-r*-*" = 1 }`)
			f.runStep(scenario.Step{Action: "set-disk", Mode: "full", Nodes: []string{"s1-*"}})
			f.publishVersion("v1")
			finishEarlyServers(f)
			f.finishServer("s1-r1-02")
			require.Less(t, f.measurements[len(f.measurements)-1].RackIngressCopies, 1.05)
		})
	}
}
