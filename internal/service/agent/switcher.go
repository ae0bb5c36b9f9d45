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
	actionRepeatHook              // run the pending hook of the last activation
)

// switchFacts are the inputs of one decision of a switcher.
type switchFacts struct {
	status                         activation.Status
	limits                         record.Limits
	target                         *record.Release // nil if the record selects none
	isTargetSealed, isTargetHalted bool
	isActiveSealed                 bool // the release of status
	isCaughtUp, hasCatchUpTimedOut bool
}

func (f switchFacts) selectAction() switchAction {
	status := f.status
	isSuperseded := f.target != nil && status.IsPending(f.target)
	isPending := isSuperseded && !f.limits.IsReleasePaused(f.target)
	// A symlink to another release may be newer than a history that was restored from a backup.
	isLatestKnown := status.LinkedDigest == manifest.Digest{} || f.target != nil && f.target.Position == status.Position
	canRestore := status.IsSymlinkLost() && isLatestKnown && f.isCaughtUp && f.isActiveSealed && (!isPending || f.isTargetHalted)
	// A hook that crashes the host at each start would keep it from downloading the fix.
	isHookWithheld := status.HasHookCrashed && (isSuperseded || f.target != nil && f.limits.IsReleasePaused(f.target))
	isHookUnfinished := !status.IsSymlinkLost() && status.HookState.IsUnfinished() && !isHookWithheld
	// A halt can last for days, so a server first repairs the release that it stays on.
	isRepairFirst := f.isTargetHalted && (canRestore || isHookUnfinished)
	switch {
	case isPending && f.isCaughtUp && f.isTargetSealed && !isRepairFirst:
		return actionActivate
	case isPending && f.target.IsRollback && !f.isTargetHalted:
		return actionNone // the operator has withdrawn the last activation
	case canRestore:
		return actionRestore
	case isHookUnfinished && status.HookState == fleetstatus.HookPending && (f.isCaughtUp || f.hasCatchUpTimedOut):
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
	store     *storage.Store
	ledger    *record.Ledger
	logger    *slog.Logger
	onChange  func()
	// catchUpTimedOut is closed catchUpTimeout after the start.
	catchUpTimedOut <-chan struct{}

	// switchError is the disk fault that keeps the task from switching.
	switchError atomic.Pointer[error]

	// Owned by the reconciler's goroutine.
	task              *task
	taskPosition      record.Position // of the release that task activates or repairs
	announcedPosition record.Position
}

func (s *switcher) reconcile(ctx context.Context, current *plan, channel *channelPlan, isCaughtUp bool) {
	// isRunning is read first: the status is then final unless a task still runs.
	isRunning, status, target := s.task.isRunning(), s.activator.GetStatus(), channel.target
	active := current.getStatus(status.ManifestDigest)
	facts := switchFacts{
		status: status, limits: current.state.Limits, target: target, isActiveSealed: active.isSealed(),
		isCaughtUp: isCaughtUp, hasCatchUpTimedOut: wakeup.IsClosed(s.catchUpTimedOut),
	}
	var local replicaStatus
	if target != nil {
		local = current.getStatus(target.ManifestDigest)
		facts.isTargetSealed, facts.isTargetHalted = local.isSealed(), s.isHalted(target)
	}
	s.announceReleases(channel)

	action, position := facts.selectAction(), status.Position
	if action == actionActivate {
		position = target.Position
	}
	if action == actionNone || isRunning && s.taskPosition == position {
		return
	}
	if s.task.stop(); s.activator.GetStatus().Position != status.Position {
		return // the task has switched meanwhile, which wakes the reconciler
	}
	s.taskPosition = position
	s.task = startTask(ctx, func(ctx context.Context) {
		context.AfterFunc(ctx, s.onChange)
		switch action {
		case actionActivate:
			s.retrySwitch(ctx, local.release, func(switchSymlink activation.SwitchFunc) error {
				return s.activator.Activate(ctx, activation.Candidate{Release: target, IsSelected: func() bool { return s.isSelected(target) }, Switch: switchSymlink})
			})
		case actionRestore:
			s.retrySwitch(ctx, active.release, s.activator.Restore)
		default:
			s.activator.RepeatHook(ctx, s.store.GetReleasePath(status.ManifestDigest))
		}
	})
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

func (s *switcher) isHalted(release *record.Release) bool {
	return s.group != nil && s.group.IsHalted(release.Position)
}

// isSelected reads the ledger, which is ahead of the plan.
func (s *switcher) isSelected(target *record.Release) bool {
	state := s.ledger.GetNewest().GetState()
	selected := state.GetChannel(s.channel).SelectRelease(s.self)
	return selected != nil && selected.Position == target.Position && !state.Limits.IsReleasePaused(selected)
}

// retrySwitch calls attempt until release is active, superseded or closed.
func (s *switcher) retrySwitch(ctx context.Context, release *storage.Release, attempt func(activation.SwitchFunc) error) {
	defer s.switchError.Store(nil)
	for release.WaitSealed(ctx) == nil {
		err := attempt(func() (string, error) { return s.store.Activate(s.channel, release) })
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
