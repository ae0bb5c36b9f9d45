package agent

import (
	"context"
	"errors"
	"log/slog"
	"sync/atomic"
	"time"

	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/core/storage"
	"rackswarm/internal/format/record"
	"rackswarm/internal/format/topology"
	"rackswarm/internal/service/activation"
	"rackswarm/internal/support/wakeup"
)

// switchRetryDelay is the time between attempts to activate during a disk fault.
const switchRetryDelay = time.Second

// switcher decides when an agent activates. It runs at most one task, which
// waits for the server's turn, switches and runs the hook. A newer release that
// is ready cancels the task, so a hung hook never blocks it.
type switcher struct {
	self      topology.Member
	activator *activation.Activator
	lane      *activation.Lane
	store     *storage.Store
	ledger    *record.Ledger
	logger    *slog.Logger
	onChange  func()

	// switchError is the disk fault that keeps the task from switching.
	switchError atomic.Pointer[error]

	// Owned by the reconciler's goroutine.
	task         *task
	taskPosition record.Position // of the release that task activates or reloads
}

func (s *switcher) reconcile(ctx context.Context, current *plan, isCaughtUp bool) {
	status, target := s.activator.GetStatus(), current.target
	if target != nil && s.task.isRunning() && s.taskPosition == target.Position {
		return
	}
	if target != nil && isCaughtUp && status.IsPending(target) {
		if local := current.getReplica(target).getStatus(); local.isSealed() {
			s.replaceTask(ctx, target.Position, func(ctx context.Context) { s.activateRelease(ctx, target, local.release) })
			return
		}
	}
	if s.taskPosition != status.Position {
		s.task.stop() // it still waits to activate a release that is no longer the target
	}
	if !s.task.isRunning() && status.HookState == fleetstatus.HookPending {
		path := s.store.GetReleasePath(status.ManifestDigest)
		s.replaceTask(ctx, status.Position, func(ctx context.Context) { s.activator.ResumeHook(ctx, path) })
	}
}

func (s *switcher) replaceTask(ctx context.Context, position record.Position, run func(context.Context)) {
	s.task.stop()
	s.taskPosition = position
	s.task = startTask(ctx, func(ctx context.Context) {
		context.AfterFunc(ctx, s.onChange)
		run(ctx)
	})
}

// activateRelease returns once target is active and its hook has ended, or target is superseded.
func (s *switcher) activateRelease(ctx context.Context, target *record.Release, release *storage.Release) {
	candidate := activation.Candidate{
		Release: target,
		IsSelected: func() bool {
			selected := s.ledger.GetNewest().State.GetChannel(record.DefaultChannel).SelectRelease(s.self)
			return selected != nil && selected.Position == target.Position
		},
		Switch: func() (string, error) { return s.store.Activate(storage.DefaultChannel, release) },
	}
	defer s.switchError.Store(nil)
	for release.WaitSealed(ctx) == nil {
		err := s.activator.Activate(ctx, candidate)
		switch {
		case err == nil, ctx.Err() != nil, errors.Is(err, activation.ErrSuperseded), errors.Is(err, storage.ErrClosed):
			return
		case errors.Is(err, storage.ErrNotSealed):
			continue
		}
		if s.switchError.Swap(&err) == nil {
			s.logger.Warn("activation failed; retrying", "release", target.Name, "error", err)
			s.onChange()
		}
		wakeup.Sleep(ctx, switchRetryDelay)
	}
}
