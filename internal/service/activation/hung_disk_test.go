package activation

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/activationstate"
	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/core/rollout"
	"rackswarm/internal/format/manifest"
	"rackswarm/internal/format/record"
	"rackswarm/internal/support/wakeup"
	"rackswarm/test/knownissue"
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

func TestDrainThatIsCancelledAfterItsWriteNeedsAnUndrainOnlyIfItHasStarted(t *testing.T) {
	for _, hasStarted := range []bool{false, true} {
		server, drainedPath := newTestServer(t, "true"), filepath.Join(t.TempDir(), "drained")
		server.activateRelease("v1")
		server.hook.PreActivationCommand = "touch " + drainedPath + "; exec sleep 600"
		server.publishRelease("v2")
		activator := server.openActivator()
		action := activator.decide()
		require.Equal(t, activationstate.ActionDrain, action.Kind)
		ctx, cancel := context.WithCancel(t.Context())
		if !hasStarted {
			activator.config.FlushReport = func(context.Context) { cancel() }
		}
		results := make(chan activationstate.Result, 1)
		go activator.prepareAction(action)(ctx, results)
		if hasStarted {
			waitForFile(t, drainedPath)
			cancel()
		}
		activator.machine.FinishAction(<-results)
		cancel()
		require.Equal(t, hasStarted, activator.machine.IsDrained)
	}
}

func TestDrainWhoseGrantEndsDuringItsWriteIsNotAttempted(t *testing.T) {
	server := newTestServer(t, "true")
	server.activateRelease("v1")
	server.hook.PreActivationCommand = "exec sleep 600"
	server.publishRelease("v2")
	activator := server.openActivator()
	var isGrantEnded, isAttempted atomic.Bool
	activator.writeHistory = func(next history, path string) error {
		if next.State.IsDrained && !isGrantEnded.Load() {
			server.inputs.Assignment.GrantedPosition, server.inputs.Fleet.Limits.IsPaused = record.Position{}, true
			isGrantEnded.Store(true)
			activator.Wake()
		}
		return next.write(path)
	}
	hasEnded := make(chan struct{})
	activator.config.FlushReport = func(ctx context.Context) { // directly precedes the start of a hook
		if !isAttempted.Swap(true) {
			<-ctx.Done()
			close(hasEnded)
		}
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	var running sync.WaitGroup
	running.Go(func() { activator.Run(ctx) })
	wakeup.Signal(hasEnded).Wait(ctx)
	cancel()
	running.Wait()
	require.True(t, isGrantEnded.Load())
	knownissue.ExpectFailure(t, "the drain races with the decision that cancels it", isAttempted.Load())
}

// failedWriteCases are the activations of a server that has run v1. isTolerated is set if they proceed without a stored state.
var failedWriteCases = map[string]struct {
	writeError              error
	isRollback, isTolerated bool
}{
	"read-only disk":            {writeError: syscall.EROFS},
	"I/O error":                 {writeError: syscall.EIO},
	"full disk":                 {writeError: syscall.ENOSPC},
	"I/O error during rollback": {writeError: syscall.EIO, isRollback: true},
	"rollback on a full disk":   {writeError: syscall.ENOSPC, isRollback: true, isTolerated: true},
}

// openForSecondRelease activates v1, and returns a new process to which v2 is assigned.
func (s *testServer) openForSecondRelease(isRollback bool) *Activator {
	s.activateRelease("v1")
	s.publishRelease("v2")
	s.inputs.Fleet.Channels[record.DefaultChannel].Active.IsRollback = isRollback
	return s.openActivator()
}

// runWithoutStoringSuccess returns the Fault of the report after a hook whose success is not stored because of writeError.
func (s *testServer) runWithoutStoringSuccess(activator *Activator, writeError error) (fault string) {
	isDone := func(state activationstate.State) bool {
		return state.HookState == fleetstatus.HookSucceeded && state.Current.Position == s.inputs.Fleet.Position
	}
	activator.writeHistory = func(next history, path string) error {
		if isDone(next.State) {
			return writeError
		}
		return next.write(path)
	}
	ctx, cancel := context.WithTimeout(s.t.Context(), time.Minute)
	var running sync.WaitGroup
	defer running.Wait()
	defer cancel()
	running.Go(func() { activator.Run(ctx) })
	for !isDone(activator.GetMachine().State) {
		require.True(s.t, s.changed.Wait(ctx), "timeout before the success of the hook")
	}
	return activator.GetMachine().Evaluate(s.inputs).GetReport().Fault
}

func TestSuccessWhoseWriteFailsIsAFault(t *testing.T) {
	for name, test := range failedWriteCases {
		server := newTestServer(t, "true")
		fault := server.runWithoutStoringSuccess(server.openForSecondRelease(test.isRollback), test.writeError)
		require.Equal(t, test.isTolerated, fault == "", name)
	}
}

func TestRepeatedSuccessThatAFullDiskCannotStoreIsNoFault(t *testing.T) {
	server := newTestServer(t, "true")
	server.activateRelease("v1")
	activator := server.openActivator()
	activator.machine.RequestReload()
	activator.commitChanges()
	require.Empty(t, server.runWithoutStoringSuccess(activator, syscall.ENOSPC))
}

func TestNoDrainStartsAfterItsWriteHasFailed(t *testing.T) {
	for name, test := range failedWriteCases {
		server := newTestServer(t, "true")
		server.hook.PreActivationCommand = "true"
		activator := server.openForSecondRelease(test.isRollback)
		activator.writeHistory = func(history, string) error { return test.writeError }
		require.Equal(t, activationstate.ActionDrain, activator.decide().Kind)
		ctx, cancel := context.WithCancel(t.Context())
		cancel()
		if err := activator.waitForStoredDrain(ctx, activator.GetMachine()); test.isTolerated {
			require.NoError(t, err, name)
		} else {
			require.ErrorIs(t, err, test.writeError, name)
		}
	}
}

func TestRenameThatHangsDoesNotFinishAfterARollback(t *testing.T) {
	var switchedIDs []manifest.Digest
	synctest.Test(t, func(t *testing.T) {
		server, diskResumed := newTestServer(t, ""), make(chan struct{})
		activator := server.openForSecondRelease(false)
		server.beforeSwitch = func() { <-diskResumed } // A system call ignores the cancellation.
		activator.config.OnChange = func() {
			if id := activator.GetMachine().GetLinkedID(); !slices.Contains(switchedIDs, id) && wakeup.IsClosed(diskResumed) {
				switchedIDs = append(switchedIDs, id)
			}
		}
		ctx, cancel := context.WithCancel(t.Context())
		var running sync.WaitGroup
		running.Go(func() { activator.Run(ctx) })
		synctest.Wait()
		server.publishRelease("v1")
		server.inputs.Fleet.Channels[record.DefaultChannel].Active.IsRollback = true
		activator.Wake()
		synctest.Wait()
		close(diskResumed)
		synctest.Wait()
		cancel()
		running.Wait()
		require.Equal(t, computeID("v1"), server.linkedID, "the server follows the rollback afterwards")
	})
	knownissue.ExpectFailure(t, "a switch that is blocked in the kernel briefly links a release that a rollback has withdrawn", slices.Contains(switchedIDs, computeID("v2")))
}
