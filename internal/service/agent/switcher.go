package agent

import (
	"context"
	"errors"
	"log/slog"
	"sync/atomic"
	"time"

	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/core/storage"
	"rackswarm/internal/format/manifest"
	"rackswarm/internal/format/record"
	"rackswarm/internal/format/topology"
	"rackswarm/internal/service/activation"
	"rackswarm/internal/support/wakeup"
)

const (
	// switchRetryDelay is the time between attempts to activate during a disk fault.
	switchRetryDelay = time.Second
	// catchUpTimeout is how long a starting agent holds back a pending hook in
	// order to learn of a rollback. That hook may have crashed the host.
	catchUpTimeout = 10 * time.Second
)

// switchAction is what a switcher does next.
type switchAction uint8

const (
	actionNone       switchAction = iota
	actionActivate                // wait for the server's turn, switch to the target and run the hook
	actionRestore                 // point a lost symlink at the last activated release
	actionRevert                  // switch back to the last good release and run its hook
	actionRepeatHook              // run the pending hook of the last activation
)

// activationInputs are the inputs of one decision of a switcher.
type activationInputs struct {
	status                         activation.Status
	limits                         record.Limits
	target                         *record.Release // nil if the record selects none
	isTargetSealed, isTargetHalted bool
	isActiveSealed                 bool // the release of status
	isLastGoodSealed               bool
	isBlockedByCordon              bool // the target
	isCordoned                     bool
	isLinkOutdated                 bool
	isHistoryComplete              bool // it has missed no activation after that of status
	hasPendingFromBeforeCatchUp    bool // see switcher.hasPendingFromBeforeCatchUp
	hasEverCaughtUp                bool // with the present history
	isWithdrawn                    bool // the release of status, by a rollback that the server has not followed
	isRetryRequested               bool // by a record that follows status.Failure
	isCaughtUp, hasCatchUpTimedOut bool
}

// mayRunLaterRelease reports whether the service may have loaded a later release than that of status
// between a backup and its restore. The hook of status, or a revert from it, would then move the service backwards.
func (i activationInputs) mayRunLaterRelease() bool {
	return i.status.IsFromBackup && (!i.isCaughtUp && !i.hasEverCaughtUp || i.target != nil && i.status.IsPending(i.target) && i.hasPendingFromBeforeCatchUp)
}

func (i activationInputs) selectAction() switchAction {
	status := i.status
	isSuperseded := i.target != nil && status.IsPending(i.target)
	isPending := isSuperseded && !i.limits.IsReleasePaused(i.target) && !i.isBlockedByCordon
	// A symlink to another release may be newer than a history that was restored from a backup.
	isLatestKnown := status.LinkedDigest == manifest.Digest{} || i.isLinkOutdated || i.target != nil && i.target.Position == status.Position
	canRestore := status.IsSymlinkLost() && isLatestKnown && i.isCaughtUp && i.isActiveSealed && (!isPending || i.isTargetHalted || i.isHistoryComplete)
	// A hook that crashes the host at each start would keep it from downloading the fix.
	isHookWithheld := status.HasHookCrashed && (isSuperseded || i.target != nil && i.limits.IsReleasePaused(i.target)) || i.mayRunLaterRelease() ||
		status.IsRepairHookPending && i.isCordoned
	isHookUnfinished := !status.IsSymlinkLost() && status.HookState.IsUnfinished() && !isHookWithheld
	canRevert := status.NeedsRevert && i.isCaughtUp && i.isLastGoodSealed && !i.mayRunLaterRelease()
	// A halt can last for days, so a server first repairs the release that it stays on.
	isRepairFirst := i.isTargetHalted && (canRevert || canRestore || isHookUnfinished)
	switch {
	case isPending && i.isCaughtUp && i.isTargetSealed && !isRepairFirst:
		return actionActivate
	case canRevert:
		return actionRevert
	case isPending && (i.target.IsRollback || i.isWithdrawn) && !i.isTargetHalted:
		return actionNone // the operator has withdrawn the last activation
	case canRestore:
		return actionRestore
	case isHookUnfinished && status.HookState == fleetstatus.HookPending && i.isActiveSealed && (i.isCaughtUp || i.hasCatchUpTimedOut):
		return actionRepeatHook
	default:
		return actionNone
	}
}

// switcher decides when an agent activates a release of one channel. It runs at
// most one task. A newer release that is ready cancels the task, so a hung hook
// never blocks it.
type switcher struct {
	channel   string
	self      topology.Member
	activator *activation.Activator
	group     *activation.ReloadGroup // nil without a hook
	gate      *switchGate
	store     *storage.Store
	ledger    *record.Ledger
	logger    *slog.Logger
	onChange  func()
	// maxReloadPercent is that of group.
	maxReloadPercent int
	// catchUpTimedOut is closed catchUpTimeout after the start.
	catchUpTimedOut <-chan struct{}
	// isRestored is activation.Config.IsRestored.
	isRestored bool
	// renewRestoreToken follows each task, so that a backup from during its hook does not look like a crash.
	renewRestoreToken func()
	// completePosition is activation.Activator.GetCompletePosition at the start.
	completePosition *record.Position

	// switchError is the disk fault that keeps the task from switching.
	switchError atomic.Pointer[error]
	// caughtUpPosition is that of the newest record when the process caught up.
	caughtUpPosition atomic.Pointer[record.Position]
	// lostPosition is that of the earlier canary release that no node holds.
	lostPosition atomic.Pointer[record.Position]

	// Owned by the reconciler's goroutine.
	task                *task
	taskPosition        record.Position // of the release that task activates or repairs
	announcedPosition   record.Position
	reloadedDamageCount int64 // the storage.Release.GetOldDamageCount for which the service was reloaded
}

// readInputs returns the inputs that depend only on the record and the activator.
func (s *switcher) readInputs(state record.State, target *record.Release) activationInputs {
	status, channel := s.activator.GetStatus(), state.GetChannel(s.channel)
	return activationInputs{
		status: status, limits: state.Limits, target: target, isLinkOutdated: isLinkOutdated(channel, status),
		isHistoryComplete: s.completePosition != nil && s.completePosition.Compare(status.Position) <= 0,
		isBlockedByCordon: target != nil && state.IsBlockedByCordon(s.self.Name, s.channel, status.Name, target),
		isCordoned:        state.IsCordoned(s.self.Name),
		isWithdrawn:       s.isWithdrawn(state, status),
		isRetryRequested:  status.Failure != activation.Failure{} && channel.FindHookRetry(s.self).Compare(status.Failure.RecordPosition) > 0,
		hasEverCaughtUp:   s.completePosition != nil, hasPendingFromBeforeCatchUp: s.hasPendingFromBeforeCatchUp(state, status),
	}
}

func (s *switcher) reconcile(ctx context.Context, current *plan, channel *channelPlan, isCaughtUp bool) {
	// isRunning is read first: the status is then final unless a task still runs.
	isRunning, inputs := s.task.isRunning(), s.readInputs(current.state, channel.target)
	if inputs.isRetryRequested && !inputs.status.HookState.IsUnfinished() {
		s.task.stop()
		s.activator.RetryHook() // wakes the reconciler
		return
	}
	status, target := inputs.status, channel.target
	if status.BackupDigest != (manifest.Digest{}) && isCaughtUp && current.isDownloadStalled(status.LastGoodDigest) {
		s.activator.PermitRevertToBackup(status.Position) // wakes the reconciler
	}
	active, lastGood := current.getStatus(status.ReleaseID), current.getStatus(status.LastGoodDigest)
	inputs.isActiveSealed, inputs.isLastGoodSealed = active.isSealed(), lastGood.isSealed()
	inputs.isCaughtUp, inputs.hasCatchUpTimedOut = isCaughtUp, wakeup.IsClosed(s.catchUpTimedOut)
	var candidate *storage.Release
	if target != nil {
		local := current.getStatus(target.GetID())
		candidate, inputs.isTargetSealed, inputs.isTargetHalted = local.release, local.isSealed(), s.activator.IsHalted(target)
	}
	if isCaughtUp {
		s.confirmHistory(current.state, status)
		if !isRunning {
			s.activator.StoreCompletePosition(*s.caughtUpPosition.Load())
		}
	}
	s.announceReleases(channel)
	if active.isSealed() {
		s.reloadAfterRepair(current.state, status, active.release)
	}

	action, position := inputs.selectAction(), status.Position
	if action == actionActivate {
		position = target.Position
	} else if status.IsReverted() {
		position = status.Failure.ReleasePosition // the task that has reverted continues
	}
	if action == actionNone || isRunning && s.taskPosition == position {
		return
	}
	if s.task.stopWithCause(activation.ErrSuperseded); s.activator.GetStatus().Position != status.Position {
		return // the task has switched meanwhile, which wakes the reconciler
	}
	s.taskPosition = position
	s.task = startTask(ctx, func(ctx context.Context) {
		context.AfterFunc(ctx, s.onChange)
		defer s.renewRestoreToken()
		switch action {
		case actionActivate:
			s.retrySwitch(ctx, candidate, func(switchSymlink activation.SwitchFunc) error {
				return s.activator.Activate(ctx, activation.Candidate{Release: target, IsSelected: func() bool { return s.isSelected(target) }, Switch: switchSymlink})
			})
		case actionRestore:
			if inputs.mayRunLaterRelease() {
				s.retrySwitch(ctx, active.release, s.activator.RestoreWithoutHook)
			} else {
				s.retrySwitch(ctx, active.release, s.activator.Restore)
			}
		case actionRevert:
			s.retrySwitch(ctx, lastGood.release, func(switchSymlink activation.SwitchFunc) error {
				return s.activator.Revert(ctx, status.LastGoodDigest, switchSymlink)
			})
		default:
			s.activator.RepeatHook(ctx, s.store.GetReleasePath(status.ReleaseID), func() bool { return active.isSealed() && s.mayRepeatHook(inputs) })
		}
	})
}

// repairedRelease is the part of storage.Release that reloadAfterRepair needs.
type repairedRelease interface {
	GetOldDamageCount() int64
	ClearOldDamage()
}

// reloadAfterRepair repeats the hook if the service may have loaded damaged bytes of active. A cordon or a running hook defers that.
func (s *switcher) reloadAfterRepair(state record.State, status activation.Status, active repairedRelease) {
	switch damageCount := active.GetOldDamageCount(); {
	case state.IsCordoned(s.self.Name), status.HookState == fleetstatus.HookRunning:
	case damageCount > s.reloadedDamageCount:
		s.reloadedDamageCount = damageCount
		s.activator.ReloadRepairedRelease(status.ReleaseID) // wakes the reconciler
	case s.reloadedDamageCount > 0 && !status.HookState.IsUnfinished():
		active.ClearOldDamage()
	}
}

// announceReleases contacts the reload group once for each new release, so that
// dead peers and earlier failures are known by the end of the download.
func (s *switcher) announceReleases(channel *channelPlan) {
	for _, release := range channel.releases {
		if s.group != nil && release.Position.Compare(s.announcedPosition) > 0 {
			s.announcedPosition = release.Position
			s.group.Announce(release.Position)
		}
	}
}

// retrySwitch calls attempt until release is active, superseded or closed.
func (s *switcher) retrySwitch(ctx context.Context, release *storage.Release, attempt func(activation.SwitchFunc) error) {
	defer s.switchError.Store(nil)
	for release.WaitSealed(ctx) == nil {
		err := attempt(func() (string, error) {
			if !s.gate.isPermitted(release) {
				return "", activation.ErrSuperseded
			}
			return s.store.Activate(s.channel, release)
		})
		switch {
		case err == nil, ctx.Err() != nil, errors.Is(err, activation.ErrSuperseded), errors.Is(err, storage.ErrClosed):
			return
		case errors.Is(err, storage.ErrNotSealed):
			continue
		}
		if s.switchError.Swap(&err) == nil {
			s.logger.Warn("activation failed; retrying", "error", err)
			s.onChange()
		}
		wakeup.Sleep(ctx, switchRetryDelay)
	}
}

// runProbationUpdates calls activation.Activator.UpdateProbation after each new record, until ctx ends.
func (s *switcher) runProbationUpdates(ctx context.Context) {
	for ctx.Err() == nil {
		changed := s.ledger.WatchChanges()
		s.activator.UpdateProbation()
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
}
