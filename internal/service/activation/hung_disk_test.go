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

func TestHealthIsReportedWhileTheDiskBlocksTheActivator(t *testing.T) {
	server := newTestServer(t, "true")
	downPath := filepath.Join(server.directory, "down")
	server.hook.HealthCheck = HealthCheck{Command: "[ ! -e " + downPath + " ]", Interval: time.Millisecond, Timeout: time.Minute, FailureThreshold: 3}
	server.publishRelease("v1")
	activator := server.openActivator()
	hangCtx, endHang := context.WithTimeout(t.Context(), time.Minute)
	activator.config.OnHookEnd = func() { <-hangCtx.Done() } // It writes to the data directory.
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	defer running.Wait()
	defer cancel()
	defer endHang()
	running.Go(func() { activator.Run(ctx) })
	waitForHealth := func(expected rollout.Health) (fault string) {
		for {
			if report := activator.GetMachine().Evaluate(server.inputs).GetReport(); report.Health == expected {
				return report.Fault
			}
			require.True(t, server.changed.Wait(hangCtx), "timeout before health %q", expected)
		}
	}
	require.Empty(t, waitForHealth(rollout.HealthHealthy))
	require.NoError(t, os.WriteFile(downPath, nil, 0o600))
	require.Contains(t, waitForHealth(rollout.HealthUnhealthy), "health check failed")
	require.NoError(t, os.Remove(downPath))
	require.Contains(t, waitForHealth(rollout.HealthHealthy), "health check failed")

	endHang()
	cancel()
	running.Wait()
	stored, err := readHistory(server.getHistoryPath(), server.linkedID)
	require.NoError(t, err)
	require.NotEqual(t, activationstate.Failure{}, stored.State.Fault)
}
