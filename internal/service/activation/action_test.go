package activation

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/activationstate"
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
		other.prepareAction(activationstate.Action{Kind: activationstate.ActionLoad})(t.Context(), make(chan activationstate.Result, 1))
		failed.decide()
		require.Equal(t, isExpected, failed.stored.State.HasFailedUndrain, command)
	}
}
