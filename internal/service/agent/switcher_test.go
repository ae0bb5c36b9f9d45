package agent

import (
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/activation/agentstate"
	"rackswarm/internal/core/activation/rollout"
	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/format/record"
)

type mockRepairedRelease struct{ isCleared bool }

func (*mockRepairedRelease) GetOldDamageCount() int64 { return 1 }

func (m *mockRepairedRelease) ClearOldDamage() { m.isCleared = true }

func TestRunningHookOrCordonDefersTheHookAfterARepair(t *testing.T) {
	active, release, observer := newRelease("v1", 1), &mockRepairedRelease{}, repairObserver{logger: slog.New(slog.DiscardHandler)}
	idle := newView(newState(active, active), record.Channel{}, rollout.Assignment{}).Machine
	running := idle
	running.Attempt.Action, running.HookState = agentstate.ActionLoad, fleetstatus.HookRunning
	for range 2 {
		observer.reloadAfterRepair(&running, release, false)
		observer.reloadAfterRepair(&idle, release, true)
	}
	require.Equal(t, fleetstatus.HookSucceeded, idle.HookState)
	for range 2 {
		observer.reloadAfterRepair(&idle, release, false)
	}
	require.Equal(t, fleetstatus.HookPending, idle.HookState)
	require.False(t, release.isCleared)
}
