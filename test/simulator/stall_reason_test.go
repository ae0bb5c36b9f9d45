//go:build !race

package simulator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/swarm"
	"rackswarm/test/lab/scenario"
)

func (f testFleet) explainStall(server string) string {
	return f.serversByName[server].node.ExplainStall(epoch.Add(f.now), f.newest.files.id)
}

func TestEverySiteReportsAPieceThatTheOriginLacks(t *testing.T) {
	t.Parallel()
	f := startFleet(t, 1)
	f.publishVersion("v1")
	f.advance(500 * time.Millisecond)
	files := f.newest.files
	f.getOrigin().held[files.id].Clear(uint(files.pieceCount - 1))
	f.getOrigin().handleEvent(swarm.PiecesLost{Content: files.id, Pieces: []int{files.pieceCount - 1}})
	f.advance(30 * time.Second)
	for _, server := range []string{"s1-r1-01", "s2-r1-01"} {
		require.Equal(t, "no reachable peer holds the 1 missing pieces", f.explainStall(server), server)
	}
}

func TestDownloadFromARemoteOriginReportsThatItIsQueued(t *testing.T) {
	t.Parallel()
	f := startFleet(t, 1, "topology.racks_per_site = 1", `fleet.offline = ["s1-*"]`, `channels.extra = { subscribers = ["s2-r1-0[23]"], size_share = 0.8 }`)
	f.runStep(scenario.Step{Action: "command", Args: []string{"limit", "--rack-uplink"}, Share: 0.2})
	f.publishVersion("v1")
	f.runStep(scenario.Step{Action: "publish-channel", Release: "extra"})
	var reasons []string
	for range 15 * time.Second / pollInterval {
		f.advance(pollInterval)
		reasons = append(reasons, f.explainStall("s2-r1-01"))
		require.NotContains(t, reasons[len(reasons)-1], "no reachable peer")
	}
	require.Contains(t, reasons, "waiting for its turn behind other transfers")
}

func TestDownloadFromRackPeersReportsThatItIsQueued(t *testing.T) {
	t.Parallel()
	f := startFleet(t, 1, "topology.sites = 1", "topology.racks_per_site = 1", `fleet.offline = ["s1-r1-03"]`, `channels.extra = { subscribers = ["*"], size_share = 0.8 }`)
	f.runStep(scenario.Step{Action: "publish-channel", Release: "extra"})
	f.completeFirstRollout()
	f.runStep(scenario.Step{Action: "set-rate", Nodes: []string{"s1-r1-03"}, Share: 0.1})
	f.runStep(scenario.Step{Action: "start"})
	var reasons []string
	for range 10 * time.Second / pollInterval {
		f.advance(pollInterval)
		reasons = append(reasons, f.explainStall("s1-r1-03"))
		require.NotContains(t, reasons[len(reasons)-1], "no reachable peer")
	}
	require.Contains(t, reasons, "waiting for its turn behind other transfers")
}
