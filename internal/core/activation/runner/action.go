package runner

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"time"

	"rackswarm/internal/core/activation/agentstate"
	"rackswarm/internal/support/durable"
	"rackswarm/internal/support/wakeup"
)

const (
	// switchRetryDelay is the time between attempts to switch during a disk fault.
	switchRetryDelay = time.Second
	// grantedSwitchTimeout ends those attempts if they occupy a slot of the rack.
	grantedSwitchTimeout = time.Minute
)

// prepareAction returns the function that performs action, and sends one result.
func (a *Activator) prepareAction(action agentstate.Action) func(context.Context, chan<- agentstate.Result) {
	machine, input := a.GetMachine(), a.newHookInput(action.Release, action.PreviousName, a.hookRunID)
	input.onExit = a.storeHookExit
	return func(ctx context.Context, results chan<- agentstate.Result) {
		startedAt := time.Now()
		var err error
		isDrainSkipped := action.Kind == agentstate.ActionDrain
		if isDrainSkipped {
			input.onStart = func() { isDrainSkipped = false }
		}
		switch action.Kind {
		case agentstate.ActionSwitch:
			err = a.retrySwitch(ctx, machine)
		case agentstate.ActionDelegateDrain:
			err = a.delegateDrain(ctx, machine.IsDrained)
		default:
			if err = a.acquireHost(ctx); err == nil {
				startedAt, err = time.Now(), a.waitForBlockedHook(ctx)
			}
			if err == nil && action.Kind == agentstate.ActionDrain {
				err = a.waitForStoredDrain(ctx, machine)
			}
			if err == nil {
				err = a.runHook(ctx, action.Kind, input)
				a.recordBlockedHook(input.id, err)
			}
		}
		result := agentstate.Result{Duration: time.Since(startedAt), IsDrainSkipped: isDrainSkipped}
		if err != nil {
			result.FailureCause, result.IsCancelled = err.Error(), ctx.Err() != nil || errors.Is(err, ErrSuperseded)
		}
		results <- result
	}
}

// storeHookExit returns once the stored history no longer identifies the processes of the hook, or ctx has ended.
func (a *Activator) storeHookExit(ctx context.Context) {
	stored := make(chan struct{})
	select {
	case a.hookExits <- stored:
		<-stored
	case <-ctx.Done():
	}
}

func (a *Activator) newHookInput(release agentstate.Release, previousName, runID string) hookInput {
	return hookInput{
		id: a.computeHookID(a.machine.Current, runID), channel: a.config.Channel,
		releaseName: release.Name, releasePath: a.config.Server.GetReleasePath(release.GetID()), previousName: previousName, variant: release.Variant,
	}
}

// computeHookID differs between data directories, channels, positions and runs.
func (a *Activator) computeHookID(current agentstate.Release, runID string) string {
	return fmt.Sprintf("%.16x", sha256.Sum256(fmt.Appendf(nil, "%s %s %s%s", a.historyPath, current.Position, current.ManifestDigest, runID)))
}

// retrySwitch switches once machine.Attempt is stored, and repeats that during a disk fault.
func (a *Activator) retrySwitch(ctx context.Context, machine *agentstate.Machine) error {
	return a.retryDuringDiskFault(ctx, machine, func() error {
		// Copy-on-write defeats the reserve. An old history is safe, since a restarted server catches up first.
		err := *a.saveError.Load()
		if err == nil || durable.IsOutOfSpace(err) {
			err = a.config.Server.SwitchSymlink(machine)
		}
		if err == nil {
			a.logSwitch(machine.Attempt)
		}
		return err
	})
}

// waitForStoredDrain delays a drain while the write of machine hangs or fails, since a restarted server would not know that it is drained.
// A full disk delays no switch to a rollback: a restarted server repeats that activation even during a pause, which ends the drain.
func (a *Activator) waitForStoredDrain(ctx context.Context, machine *agentstate.Machine) error {
	return a.retryDuringDiskFault(ctx, machine, func() error {
		isRollback := machine.Attempt.Purpose == agentstate.PurposeActivate && machine.Attempt.Release.IsRollback
		if err := *a.saveError.Load(); !isRollback || !durable.IsOutOfSpace(err) {
			return err
		}
		return nil
	})
}

// retryDuringDiskFault repeats run until it succeeds, or machine.Attempt has occupied a slot for grantedSwitchTimeout.
func (a *Activator) retryDuringDiskFault(ctx context.Context, machine *agentstate.Machine, run func() error) error {
	defer a.switchError.Store(nil)
	for startedAt := time.Now(); ; {
		err := run()
		if err == nil || ctx.Err() != nil || errors.Is(err, ErrSuperseded) || machine.Attempt.NeedsGrant && time.Since(startedAt) >= grantedSwitchTimeout {
			return err
		}
		if a.switchError.Swap(&err) == nil {
			a.config.Logger.Warn("activation failed; retrying", "error", err)
			a.config.OnChange()
		}
		if a.Wake(); !wakeup.Sleep(ctx, switchRetryDelay) { // Run repeats a failed write.
			return err
		}
	}
}

func (a *Activator) logSwitch(attempt agentstate.Attempt) {
	switch logger := a.config.Logger.With("release", attempt.Release.Name, "path", a.config.Server.GetReleasePath(attempt.Release.GetID())); attempt.Purpose {
	case agentstate.PurposeRevert:
		logger.Warn("reverted to the last good release")
	case agentstate.PurposeRelink:
		logger.Warn("lost symlink restored")
	default:
		logger.Info("release activated")
	}
}

// recordBlockedHook makes the next hook wait if err reports a blocked process of the run with hookID. One of a health check delays nothing.
func (a *Activator) recordBlockedHook(hookID string, err error) {
	if blocked, isBlocked := errors.AsType[*blockedProcessError](err); isBlocked && blocked.hookID == hookID && *a.blockedHookID.Load() == "" {
		a.blockedHookID.Store(&hookID)
	}
}

// waitForBlockedHook precedes each hook, which the pending system call of an earlier one could undo.
func (a *Activator) waitForBlockedHook(ctx context.Context) error {
	hookID := *a.blockedHookID.Load()
	if hookID == "" {
		return nil
	}
	a.config.Logger.Warn("waiting for the blocked processes of a cancelled hook")
	err := hookProcesses{id: hookID}.killAll(ctx, a.config.Hook.Timeout)
	if err == nil {
		a.blockedHookID.Store(new(""))
	}
	return err
}

// runHook performs ActionDrain or ActionLoad.
func (a *Activator) runHook(ctx context.Context, kind agentstate.ActionKind, input hookInput) error {
	input.output = &outputRecorder{}
	a.hookOutput.Store(input.output)
	a.config.FlushReport(ctx)
	if a.config.Hook.Command != "" {
		defer a.config.Host.beginHook()()
	}
	logger := a.config.Logger.With("release", input.releaseName)
	if kind == agentstate.ActionDrain {
		err := a.config.Hook.drain(ctx, input)
		a.drainEvent.Store(eventCount.Add(1))
		if err != nil && ctx.Err() == nil {
			logger.Error("pre-activation hook failed", "error", err, "output", a.recordFailure(err))
		}
		return err
	}
	startEvent := eventCount.Add(1)
	err := a.config.Hook.load(ctx, input)
	switch {
	case err == nil:
		logger.Info("activation hook succeeded")
		for _, other := range a.config.Server.ListActivators() {
			if other != a && a.config.Hook.Command != "" {
				other.reportUndrain(startEvent)
			}
		}
	case ctx.Err() != nil:
		logger.Warn("activation hook interrupted")
	default:
		logger.Error("activation hook failed", "error", err, "output", a.recordFailure(err))
	}
	return err
}
