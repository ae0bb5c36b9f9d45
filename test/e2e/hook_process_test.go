package e2e

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestServerThatAHookStartedOutlivesTheAgent(t *testing.T) {
	t.Parallel()
	log, gate := newHookLog(t), newGateFile(t)
	fleet := StartFleet(t, 1, "--activation-hook", fmt.Sprintf("{ %s; seq 100000 && %s; } &", gate.buildWait(), log.buildCommand("alive")))
	defer gate.create(t) // so that the server exits after a failure too
	fleet.MustRun("publish", WriteRelease(t, 1, smallSize), "--name", "v1", "--wait")
	fleet.Agents[0].Kill()
	gate.create(t)
	log.waitForLineCount(t, 1)
}

func TestHookOfAKilledAgentDoesNotRunBesideItsRepetition(t *testing.T) {
	t.Parallel()
	for name, prefix := range map[string]string{"child": "", "child in a new session": "setsid --wait"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			log, gate := newHookLog(t), newGateFile(t)
			defer gate.create(t)
			lockPath := filepath.Join(t.TempDir(), "lock")
			child := fmt.Sprintf(`%s flock --nonblock '%s' sh -c "echo locked >> '%s'; %s"`, prefix, lockPath, log, gate.buildWait())
			fleet := StartFleet(t, 1, "--activation-hook", child+" || "+log.buildCommand("busy"))
			fleet.MustRun("publish", WriteRelease(t, 1, smallSize), "--name", "v1")
			log.waitForLineCount(t, 1)
			fleet.Agents[0].Kill()
			fleet.Agents[0].Start()
			log.waitForLineCount(t, 2)
			require.Equal(t, []string{"locked", "locked"}, log.readLines())

			// A child in a new session would poll forever if the cleanup deleted the gate before its next check.
			gate.create(t)
			WaitUntil(t, "the child has exited", func() bool {
				return exec.CommandContext(t.Context(), "flock", "--nonblock", lockPath, "true").Run() == nil
			})
		})
	}
}
