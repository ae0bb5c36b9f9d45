package order

import (
	"encoding/json"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/command/operator"
	"rackswarm/internal/core/fleetstatus"
	"rackswarm/test/e2e"
)

// selectHistoryByID starts isolated, and selects the history in which activeName is active. Unlike --release, that recalls no canary.
func (f *fleet) selectHistoryByID(isolated []*node, activeName string) {
	f.tb.Helper()
	startNodes(isolated...)
	f.waitForStatus("the fleet has two histories")
	var refusal struct{ Histories []operator.History }
	require.NoError(f.tb, json.Unmarshal([]byte(f.runCommand(1, "trackers", "recover", "--json").Stdout), &refusal))
	index := slices.IndexFunc(refusal.Histories, func(history operator.History) bool {
		return strings.HasPrefix(history.ActiveReleases["default"], activeName+"~")
	})
	require.GreaterOrEqual(f.tb, index, 0, refusal)
	f.runCommand(1, "trackers", "recover", "--history", refusal.Histories[index].ID).RequireSuccess(f.tb)
}

func TestRemovedCanaryKeepsItsReleaseAfterARecovery(t *testing.T) {
	t.Parallel()
	f, isolated := splitFleet(t, func(f *fleet) {
		canary := f.agents[0]
		f.publish(0, "v2", "--stage").RequireSuccess(t)
		f.runCommand(0, "activate", "v2", "--server", canary.name, "--wait").RequireSuccess(t)
		canary.Stop()
		e2e.WaitUntil(t, "the canary is removed", func() bool { return f.runCommand(0, "remove-node", canary.name).ExitCode == 0 })
		f.publish(0, "v3", "--stage", "--copies", "1").RequireSuccess(t)
		startNodes(canary)
	})
	f.publish(1, "discarded").RequireSuccess(t)
	f.waitUntilActive("discarded", f.agents[1:]...)
	f.selectHistoryByID(isolated, "v1")

	f.waitUntilActive("v1", f.agents[1:]...)
	e2e.WaitUntil(t, "the canary is done with the recovery's record", func() bool {
		var status fleetstatus.Fleet
		require.NoError(t, json.Unmarshal([]byte(f.runCommand(1, "status", "--json").RequireSuccess(t).Stdout), &status))
		return slices.ContainsFunc(status.Servers, func(server fleetstatus.Node) bool {
			return server.Name == f.agents[0].name && server.RecordPosition == status.RecordPosition
		})
	})
	f.runCommand(1, "activate", "v1", "--wait").RequireFailure(t, 1, "does not run on the canaries of a later release")
	require.Equal(t, "v2", f.agents[0].readActive())
}

func TestServersLeaveADiscardedPromotionBeforeTheirStep(t *testing.T) {
	t.Parallel()
	f := startFleet(t, splitLayout)
	f.publish(0, "v2", "--stage", "--wait").RequireSuccess(t)
	isolated := f.splitSites(func(f *fleet) {
		f.publish(0, "v3", "--stage").RequireSuccess(t)
		deploy := f.startCommand(0, 0, "deploy", "--name", "v3", "--step", "server="+f.agents[0].name, "--bake", "1h")
		f.waitUntilActive("v3", f.agents[0])
		deploy.Kill()
	})
	f.runCommand(1, "activate", "v2").RequireSuccess(t)
	f.waitUntilActive("v2", f.agents[1:]...)
	f.selectHistoryByID(isolated, "v3")

	f.waitUntilActive("v1", f.agents[1:]...)
	require.Equal(t, "v3", f.agents[0].readActive())
}
