package order

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/test/e2e"
)

func TestRecoveryListsAndKeepsTheRollbackOfAPlan(t *testing.T) {
	t.Parallel()
	f := newFleet(t, oneSite)
	for _, agent := range f.agents {
		agent.args = append(agent.args, "--activation-hook", `test "$1" != bad`)
	}
	f.startWithFirstRelease()
	f.publish(0, "bad", "--stage", "--wait").RequireSuccess(t)
	f.runCommand(0, "deploy", "--name", "bad", "--on-failure", "rollback").RequireFailure(t, 1, `rolled back to release "v1"`)
	f.startUnrelatedHistory()

	e2e.WaitUntil(t, "a history has the active release v1", func() bool {
		return strings.Contains(f.runCommand(0, "trackers", "recover").Stdout, `Active in channel default: "v1~`)
	})
	requireRefused(t, f.runCommand(0, "trackers", "recover", "--release", "bad"), "has rolled back")
	for range 2 {
		f.runCommand(0, "trackers", "recover", "--release", "v1").RequireSuccess(t)
	}
	f.requireFinal("v1")
	require.Contains(t, f.runCommand(0, "releases", "--json").RequireSuccess(t).Stdout, `"active_release": "v1"`)
}
