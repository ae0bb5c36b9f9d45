package e2e

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// runWithFailingStdout runs an operator command for which every write to stdout fails.
func (f *Fleet) runWithFailingStdout(args ...string) Result {
	f.tb.Helper()
	shellArgs := []string{"-c", `exec "$0" "$@" >/dev/full`, GetBinaryPath(f.tb)}
	return StartWith(f.tb, StartOptions{BinaryPath: "/bin/sh"}, slices.Concat(shellArgs, args, []string{"--credentials", f.OperatorCredentials}, f.listTrackerArgs())...).Wait()
}

func TestFailedOutputDoesNotFailACommittedCommand(t *testing.T) {
	t.Parallel()
	fleet := startHookedFleet(t, 1)
	source := WriteRelease(t, 1, smallSize)
	fleet.runWithFailingStdout("publish", source, "--name", "v1", "--dry-run").RequireFailure(t, 1, "no space left")
	result := fleet.runWithFailingStdout("publish", source, "--name", "v1", "--wait").RequireSuccess(t)
	require.Contains(t, result.Stderr, "the output is incomplete")
	fleet.RequireActive(source)
	fleet.runWithFailingStdout("limit", "--site-link", "1Gbit", "--json").RequireFailure(t, 1, "whose outcome is succeeded", "no space left")
	require.Contains(t, fleet.MustRun("limit").Stdout, "1 Gbit")
	for _, command := range []string{"limit", "status", "trackers"} {
		fleet.runWithFailingStdout(command).RequireFailure(t, 1, "no space left")
	}
	fleet.breakHooks("v2", 1)
	fleet.runWithFailingStdout("publish", WriteRelease(t, 2, smallSize), "--name", "v2", "--wait").RequireFailure(t, 1, "hook")
}
