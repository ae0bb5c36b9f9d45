package runner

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

	"rackswarm/internal/core/activation/agentstate"
	"rackswarm/internal/core/activation/rollout"
	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/format/manifest"
	"rackswarm/internal/format/record"
	"rackswarm/internal/support/wakeup"
	"rackswarm/test/knownissue"
)

// blockingServer calls block before each decision.
type blockingServer struct {
	*testServer
	block func()
}

func (s *blockingServer) PrepareDecision(machine *agentstate.Machine) agentstate.Inputs {
	s.block()
	return s.testServer.PrepareDecision(machine)
}

func TestHealthIsReportedWhileTheDiskBlocksTheActivator(t *testing.T) {
	server := newTestServer(t, "true")
	downPath := filepath.Join(server.directory, "down")
	server.hook.HealthCheck = HealthCheck{Command: "[ ! -e " + downPath + " ]", Interval: time.Millisecond, Timeout: time.Minute, FailureThreshold: 3}
	server.publishRelease("v1")
	activator := server.openActivator()
	hangCtx, endHang := context.WithTimeout(t.Context(), time.Minute)
	var isHung atomic.Bool
	activator.config.Server = &blockingServer{testServer: server, block: func() {
		if isHung.Load() {
			<-hangCtx.Done()
		}
	}}
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	defer running.Wait()
	defer cancel()
	defer endHang()
	running.Go(func() { activator.Run(ctx) })
	waitForHealth := func(expected rollout.Health) {
		for {
			if report := activator.GetMachine().Evaluate(server.inputs).GetReport(); report.Health == expected {
				return
			}
			require.True(t, server.changed.Wait(hangCtx), "timeout before health %q", expected)
		}
	}
	waitForHealth(rollout.HealthHealthy)
	isHung.Store(true)
	require.NoError(t, os.WriteFile(downPath, nil, 0o600))
	waitForHealth(rollout.HealthUnhealthy)
	require.NoError(t, os.Remove(downPath))
	waitForHealth(rollout.HealthHealthy)
}

func TestHungWriteAfterAHookFreesTheSlot(t *testing.T) {
	server := newTestServer(t, "true")
	server.publishRelease("v1")
	activator := server.openActivator()
	activator.disk.timeout = time.Second
	hangCtx, endHang := context.WithTimeout(t.Context(), time.Minute)
	activator.writeHistory = func(next history, path string) error {
		if next.State.HookState == fleetstatus.HookSucceeded {
			<-hangCtx.Done()
		}
		return next.write(path)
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
	require.Equal(t, fleetstatus.HookSucceeded, server.openActivator().GetMachine().HookState)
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
	require.Equal(t, agentstate.ActionDrain, action.Kind)
	activator.saveError.Store(&errHungWrite)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	results := make(chan agentstate.Result, 1)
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
		require.Equal(t, agentstate.ActionDrain, action.Kind)
		ctx, cancel := context.WithCancel(t.Context())
		if !hasStarted {
			activator.config.FlushReport = func(context.Context) { cancel() }
		}
		results := make(chan agentstate.Result, 1)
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
			server.inputs.Assignment.Grant.Position, server.inputs.Fleet.Limits.IsPaused = record.Position{}, true
			isGrantEnded.Store(true)
			activator.Wake()
		}
		return next.write(path)
	}
	activator.config.FlushReport = func(context.Context) { isAttempted.Store(true) } // directly precedes the start of a hook
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	var running sync.WaitGroup
	running.Go(func() { activator.Run(ctx) })
	for !isGrantEnded.Load() || activator.GetMachine().Attempt != (agentstate.Attempt{}) {
		require.True(t, server.changed.Wait(ctx))
	}
	cancel()
	running.Wait()
	require.True(t, isGrantEnded.Load())
	require.False(t, isAttempted.Load())
	require.False(t, activator.GetMachine().IsDrained)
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

func TestNoDrainStartsAfterItsWriteHasFailed(t *testing.T) {
	for name, test := range failedWriteCases {
		server := newTestServer(t, "true")
		server.hook.PreActivationCommand = "true"
		activator := server.openForSecondRelease(test.isRollback)
		activator.writeHistory = func(history, string) error { return test.writeError }
		require.Equal(t, agentstate.ActionDrain, activator.decide().Kind)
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
