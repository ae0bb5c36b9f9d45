package runner

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/activation/agentstate"
)

type serverWithChannels struct {
	*testServer
	activators []*Activator
}

func (s serverWithChannels) ListActivators() []*Activator { return s.activators }

func TestSuccessfulHookEndsTheFailedUndrainOfAnotherChannel(t *testing.T) {
	for command, isExpected := range map[string]bool{"true": false, "false": true} {
		failed, server := newTestServer(t, "false").openActivator(), newTestServer(t, command)
		failed.machine.HasFailedUndrain = true
		failed.commitChanges()
		other := server.openActivator()
		other.config.Server = serverWithChannels{server, []*Activator{failed, other}}
		other.prepareAction(agentstate.Action{Kind: agentstate.ActionLoad})(t.Context(), make(chan agentstate.Result, 1))
		failed.decide()
		require.Equal(t, isExpected, failed.stored.State.HasFailedUndrain, command)
	}
}

func TestHookEndsTheDrainOfAChannelThatFailsMeanwhile(t *testing.T) {
	for _, isDrainLater := range []bool{false, true} {
		failed, server := newTestServer(t, "false").openActivator(), newTestServer(t, "true")
		other := server.openActivator()
		other.config.Server = serverWithChannels{server, []*Activator{failed, other}}
		steps := []func(){
			func() { require.NoError(t, failed.runHook(t.Context(), agentstate.ActionDrain, newHookInput(t))) },
			func() { require.NoError(t, other.runHook(t.Context(), agentstate.ActionLoad, newHookInput(t))) },
		}
		if isDrainLater {
			slices.Reverse(steps)
		}
		steps[0]()
		steps[1]()
		failed.machine.HasFailedUndrain = true
		failed.decide()
		require.Equal(t, isDrainLater, failed.machine.HasFailedUndrain)
	}
}
