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
)

func TestFailedChecksCountOnlyAfterTheReloadOfAnotherChannel(t *testing.T) {
	server := newTestServer(t, "true")
	other := newTestServer(t, "cd "+server.directory+"; touch down; until [ -e loaded ]; do sleep 0.01; done")
	server.hook.HealthCheck = HealthCheck{
		Command:  "cd " + server.directory + "; [ -e down ] || exit 0; mkdir first || mkdir second || mkdir third; exit 1",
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
	getHealth := func() rollout.Health { return activator.GetMachine().Evaluate(server.inputs).GetReport().Health }
	waitForHealth := func(expected rollout.Health) {
		for getHealth() != expected {
			require.True(t, server.changed.Wait(ctx), "expected %s", expected)
		}
	}
	running.Go(func() { activator.Run(ctx) })
	waitForHealth(rollout.HealthHealthy)
	running.Go(func() { server.others[0].Run(ctx) })
	waitForFile(t, filepath.Join(server.directory, "third"))
	require.NotEqual(t, rollout.HealthUnhealthy, getHealth())
	waitForHealth(rollout.HealthFailing)
	require.Zero(t, activator.GetMachine().Fault)

	require.NoError(t, os.WriteFile(filepath.Join(server.directory, "loaded"), nil, 0o600))
	waitForHealth(rollout.HealthUnhealthy)
	require.NotEqual(t, activationstate.Failure{}, activator.GetMachine().Fault)
}
