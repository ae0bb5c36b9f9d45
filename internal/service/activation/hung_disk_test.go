package activation

import (
	"context"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/activationstate"
	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/core/rollout"
	"rackswarm/internal/format/record"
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

func TestHungWriteAfterAHookFreesTheSlot(t *testing.T) {
	for _, isHistoryHung := range []bool{true, false} {
		server := newTestServer(t, "true")
		if server.publishRelease("v1"); !isHistoryHung {
			server.activateRelease("v1")
			server.hook.PreActivationCommand = "true" // OnHookEnd then precedes the second hook.
		}
		activator := server.openActivator()
		activator.disk.timeout = time.Second
		hangCtx, endHang := context.WithTimeout(t.Context(), time.Minute)
		if isHistoryHung {
			activator.writeHistory = func(next history, path string) error {
				if next.State.HookState == fleetstatus.HookSucceeded {
					<-hangCtx.Done()
				}
				return next.write(path)
			}
		} else {
			activator.machine.RequestReload()
			activator.commitChanges()
			activator.config.OnHookEnd = func() { <-hangCtx.Done() }
		}
		ctx, cancel := context.WithCancel(t.Context())
		var running sync.WaitGroup
		running.Go(func() { activator.Run(ctx) })
		for activator.GetMachine().HookState != fleetstatus.HookSucceeded && hangCtx.Err() == nil {
			server.changed.Wait(hangCtx)
		}
		report, hangError := activator.GetMachine().Evaluate(server.inputs).GetReport(), hangCtx.Err()
		endHang()
		cancel()
		running.Wait()
		require.NoError(t, hangError)
		require.Zero(t, report.AwaitedPosition)
		if isHistoryHung { // A crash would now look like a block snapshot, and not count.
			require.Contains(t, report.Fault, "could not be stored")
		}
		require.Equal(t, fleetstatus.HookSucceeded, server.openActivator().GetMachine().HookState)
	}
}

func TestSwitchWaitsForAHungWriteOnlyUntilItsTimeout(t *testing.T) {
	for hangDuration, expectsSwitch := range map[time.Duration]bool{hungWriteTimeout + 10*time.Second: true, time.Hour: false} {
		synctest.Test(t, func(t *testing.T) {
			server, startedAt := newTestServer(t, ""), time.Now()
			server.publishRelease("v1")
			channel := server.inputs.Fleet.Channels[record.DefaultChannel]
			channel.Plan = &record.Plan{ReleasePosition: channel.Active.Position} // The switch needs a grant.
			server.inputs.Fleet.Channels[record.DefaultChannel] = channel
			activator := server.openActivator()
			activator.writeHistory = func(next history, path string) error {
				time.Sleep(time.Until(startedAt.Add(hangDuration)))
				return next.write(path)
			}
			server.beforeSwitch = func() { assert.GreaterOrEqual(t, time.Since(startedAt), hangDuration) }
			ctx, cancel := context.WithCancel(t.Context())
			var running sync.WaitGroup
			running.Go(func() { activator.Run(ctx) })
			time.Sleep(hungWriteTimeout + grantedSwitchTimeout + 2*switchRetryDelay)
			machine := activator.GetMachine()
			assert.Equal(t, expectsSwitch, machine.Current.Name == "v1")
			assert.Equal(t, !expectsSwitch, machine.Failure.Cause == errHungWrite.Error())
			cancel()
			running.Wait()
			require.Equal(t, machine.Failure, server.openActivator().GetMachine().Failure)
		})
	}
}

func TestNoDrainStartsWhileItsWriteHangs(t *testing.T) {
	server, drainedPath := newTestServer(t, "true"), filepath.Join(t.TempDir(), "drained")
	server.publishRelease("v1")
	server.activateRelease("v1")
	server.hook.PreActivationCommand = "touch " + drainedPath
	activator := server.openActivator()
	activator.disk.timeout = 100 * time.Millisecond
	activator.machine.RequestReload()
	activator.commitChanges()
	ctx, cancel := context.WithCancel(t.Context())
	hangCtx, endHang := context.WithCancel(ctx)
	defer endHang()
	activator.writeHistory = func(next history, path string) error {
		<-hangCtx.Done()
		return next.write(path)
	}
	var running sync.WaitGroup
	running.Go(func() { activator.Run(ctx) })
	defer running.Wait()
	defer cancel()
	require.Eventually(t, func() bool {
		_, err := os.Stat(drainedPath)
		return err == nil || activator.GetSwitchError() != nil
	}, time.Minute, 10*time.Millisecond)
	require.NoFileExists(t, drainedPath)
	endHang()
	waitForFile(t, drainedPath)
}

func TestDrainThatHasNotStartedNeedsNoUndrain(t *testing.T) {
	server := newTestServer(t, "true")
	server.publishRelease("v1")
	server.activateRelease("v1")
	server.hook.PreActivationCommand = "true"
	activator := server.openActivator()
	activator.machine.RequestReload()
	activator.commitChanges()
	action := activator.decide()
	require.Equal(t, activationstate.ActionDrain, action.Kind)
	activator.saveError.Store(&errHungWrite)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	results := make(chan activationstate.Result, 1)
	activator.prepareAction(action)(ctx, results)
	activator.machine.FinishAction(<-results)
	require.False(t, activator.machine.IsDrained)
}

func TestSuccessWhoseWriteFailsIsAFaultUnlessTheDiskIsFull(t *testing.T) {
	for writeError, expectsFault := range map[error]bool{syscall.EROFS: true, syscall.EIO: true, syscall.ENOSPC: false} {
		server := newTestServer(t, "true")
		server.publishRelease("v1")
		activator := server.openActivator()
		activator.writeHistory = func(next history, path string) error {
			if next.State.HookState == fleetstatus.HookSucceeded {
				return writeError
			}
			return next.write(path)
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		var running sync.WaitGroup
		running.Go(func() { activator.Run(ctx) })
		for activator.GetMachine().HookState != fleetstatus.HookSucceeded && ctx.Err() == nil {
			server.changed.Wait(ctx)
		}
		report := activator.GetMachine().Evaluate(server.inputs).GetReport()
		cancel()
		running.Wait()
		require.Equal(t, fleetstatus.HookSucceeded, report.HookState)
		require.Equal(t, expectsFault, report.Fault != "", writeError)
	}
}

func TestNoDrainStartsAfterItsWriteHasFailedUnlessTheDiskIsFull(t *testing.T) {
	for writeError, expected := range map[error]error{syscall.EROFS: syscall.EROFS, syscall.ENOSPC: nil} {
		activator := newTestServer(t, "true").openActivator()
		activator.saveError.Store(&writeError)
		ctx, cancel := context.WithCancel(t.Context())
		cancel()
		require.Equal(t, expected, activator.waitForStoredDrain(ctx, activator.GetMachine()))
	}
}
