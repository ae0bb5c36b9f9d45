package e2e

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/fleetstatus"
)

// waitForNodeChannel returns the only channel of status NODE --json, once that satisfies condition.
func (f *Fleet) waitForNodeChannel(nodeName string, condition func(fleetstatus.NodeChannel) bool) fleetstatus.NodeChannel {
	f.tb.Helper()
	var detail fleetstatus.NodeDetail
	WaitUntil(f.tb, "status "+nodeName+" has the expected state", func() bool {
		require.NoError(f.tb, json.Unmarshal([]byte(f.MustRun("status", nodeName, "--json").Stdout), &detail))
		return len(detail.Channels) == 1 && condition(detail.Channels[0])
	})
	return detail.Channels[0]
}

func TestStatusOfANodeExplainsASlowHookAndTheServerThatWaitsForIt(t *testing.T) {
	t.Parallel()
	gate := newGateFile(t)
	fleet := StartFleet(t, 2, "--health-check", "echo checked",
		"--activation-hook", `printf 'loading %s\033\n' "$1"; if [ "$1" = v2 ]; then `+gate.buildWait()+`; fi; echo loaded`)
	fleet.MustRun("publish", WriteRelease(t, 1, smallSize), "--name", "v1", "--wait")
	deploy := fleet.StartCommand("deploy", WriteRelease(t, 2, smallSize), "--name", "v2", "--step", "server=agent-1", "--bake", "0s")

	slow := fleet.waitForNodeChannel("agent-1", func(channel fleetstatus.NodeChannel) bool {
		return channel.HookOutput == "loading v2\x1b\n" && *channel.StateSeconds >= 1
	})
	require.Equal(t, []string{"v2", "v2", "v1", "running"}, []string{slow.ActiveRelease, slow.AssignedRelease, slow.FallbackRelease, string(slow.HookState)})
	require.Regexp(t, `(?s)State +activating for [1-9].*Hook output +loading v2\\x1b\n`, fleet.MustRun("status", "agent-1").Stdout)
	waiting := fleet.waitForNodeChannel("agent-2", func(channel fleetstatus.NodeChannel) bool {
		return strings.Contains(channel.Reason, "waiting for step 2") && channel.AssignedRelease == "v1"
	})
	require.Equal(t, []string{"v1", "v2", "healthy"}, []string{waiting.ActiveRelease, waiting.TargetRelease, string(waiting.Health)})

	gate.create(t)
	deploy.Wait().RequireSuccess(t)
	fleet.Agents[0].Kill()
	absent := fleet.waitForNodeChannel("agent-1", func(channel fleetstatus.NodeChannel) bool { return channel.State == fleetstatus.StateUnreachable })
	require.Contains(t, absent.HookOutput, "loading v2")
	require.NotContains(t, absent.HookOutput, "checked")
	fleet.waitForNodeChannel("origin-1", func(channel fleetstatus.NodeChannel) bool { return channel.State == fleetstatus.StateStaged })
	require.Regexp(t, `(?s)Origin +origin-1 in ams,.*State +stored`, fleet.MustRun("status", "origin-1").Stdout)
	fleet.Run("status", "agent-9").RequireFailure(t, 1, `no node has the name "agent-9"`)
	fleet.Run("status", "agent-2", "--channel", "asr").RequireFailure(t, 1, `does not subscribe to channel "asr"`)
}
