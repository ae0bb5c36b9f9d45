package activation

import (
	"context"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/activationstate"
	"rackswarm/internal/core/rollout"
	"rackswarm/test/knownissue"
)

// getFaultDuringOtherReload returns the fault of a channel whose checks have failed during the hook of another.
func getFaultDuringOtherReload(t *testing.T) activationstate.Failure {
	t.Helper()
	server := newTestServer(t, "true")
	other := newTestServer(t, "cd "+server.directory+"; touch down; until [ -e loaded ]; do sleep 0.01; done")
	server.hook.HealthCheck = HealthCheck{
		Command:  "cd " + server.directory + "; [ -e down ] || exit 0; mkdir first || mkdir second || mkdir third || mkdir fourth; exit 1",
		Interval: time.Millisecond, Timeout: time.Minute, FailureThreshold: 1,
	}
	server.activateRelease("v1")
	other.publishRelease("e1")
	server.others = []*Activator{other.openActivator()}
	activator := server.openActivator()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	var running sync.WaitGroup
	defer running.Wait()
	defer cancel()
	running.Go(func() { activator.Run(ctx) })
	for activator.GetMachine().Evaluate(server.inputs).GetReport().Health != rollout.HealthHealthy {
		require.True(t, server.changed.Wait(ctx))
	}
	running.Go(func() { server.others[0].Run(ctx) })
	waitForFile(t, filepath.Join(server.directory, "fourth"))
	fault := activator.GetMachine().Fault
	require.NoError(t, os.WriteFile(filepath.Join(server.directory, "loaded"), nil, 0o600))
	return fault
}

func TestFailedChecksCountDuringTheReloadOfAnotherChannel(t *testing.T) {
	require.Equal(t, "v1", getFaultDuringOtherReload(t).ReleaseName)
}

func TestReloadOfASharedServiceFailsNoOtherChannel(t *testing.T) {
	knownissue.ExpectFailure(t, "the reload of a shared service fails the health check of another channel", getFaultDuringOtherReload(t) != activationstate.Failure{})
}
