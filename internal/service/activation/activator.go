// Package activation switches a server from one release to the next, in
// publication order, and runs the activation hook afterwards.
//
// The position of an activation is durable before the symlink changes, and no
// release at or below that position is activated later. A hook that has not
// succeeded runs again after a restart. Where a hook is configured, the servers
// of a rack take turns without a tracker or a coordinator (see lane.go).
//
// Activate and ResumeHook must not overlap each other. The other methods are
// safe for concurrent use.
package activation

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"

	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/format/manifest"
	"rackswarm/internal/format/record"
)

// ErrSuperseded reports that a newer record no longer selects the release.
var ErrSuperseded = errors.New("release is superseded")

// Config configures an Activator.
type Config struct {
	StateDirectory string
	// ActiveDigest identifies the release that the symlink names; zero if there is none.
	ActiveDigest manifest.Digest
	Hook         Hook
	Lane         *Lane // required if Hook has a command
	// OnChange is called, without locks held, after the Status has changed.
	OnChange func()
	Logger   *slog.Logger
}

// Status describes the last activation.
type Status struct {
	// Name and ManifestDigest are zero unless the symlink names the release.
	Name           string
	ManifestDigest manifest.Digest
	Position       record.Position
	HookState      fleetstatus.HookState
	HookError      error // set if HookState is HookFailed
	// PreviousDigest identifies the release to retain for a rollback.
	PreviousDigest manifest.Digest
}

// IsPending reports whether release is yet to be activated: it follows the
// last activation, or it is that activation and the symlink has been lost.
func (s Status) IsPending(release *record.Release) bool {
	order := release.Position.Compare(s.Position)
	return order > 0 || order == 0 && release.ManifestDigest != s.ManifestDigest
}

// Candidate is a sealed release that the newest record selects for this server.
type Candidate struct {
	Release *record.Release
	// IsSelected reports whether the newest record still selects Release.
	IsSelected func() bool
	// Switch points the symlink at the release and returns its resolved path.
	Switch func() (path string, err error)
}

// Activator holds the activation history of one server.
type Activator struct {
	config Config

	mutex        sync.Mutex
	history      history
	activeDigest manifest.Digest
	hookError    error
}

// Open loads the activation history. A damaged history is discarded, which is
// safe because a server catches up with the fleet before it activates.
func Open(config Config) (*Activator, error) {
	stored, err := readHistory(config.StateDirectory)
	if errors.Is(err, errDamagedHistory) {
		config.Logger.Warn("activation history discarded", "error", err)
	} else if err != nil {
		return nil, err
	}
	stored = stored.discardUnswitched(config.ActiveDigest)
	switch {
	case config.Hook.Command == "" || stored.Latest.ManifestDigest != config.ActiveDigest:
		stored.Latest.HookState = fleetstatus.HookNone
	case stored.Latest.HookState == fleetstatus.HookFailed:
		stored.Latest.HookState = fleetstatus.HookPending
	}
	return &Activator{config: config, history: stored, activeDigest: config.ActiveDigest}, nil
}

// GetStatus returns the state of the last activation.
func (a *Activator) GetStatus() Status {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	latest := a.history.Latest
	status := Status{Position: latest.Position, HookState: latest.HookState, HookError: a.hookError, PreviousDigest: a.history.Previous.ManifestDigest}
	if latest.ManifestDigest == a.activeDigest {
		status.Name, status.ManifestDigest = latest.Name, latest.ManifestDigest
	}
	return status
}

// Activate waits for this server's turn, switches to candidate and runs the
// hook. The result of the hook is reported by GetStatus, not returned.
func (a *Activator) Activate(ctx context.Context, candidate Candidate) error {
	release, status := candidate.Release, a.GetStatus()
	if !status.IsPending(release) {
		return ErrSuperseded
	}
	next := entry{Name: release.Name, ManifestDigest: release.ManifestDigest, Position: release.Position}
	switch {
	case a.config.Hook.Command == "":
	case status.Name == next.Name && status.ManifestDigest == next.ManifestDigest && status.HookState == fleetstatus.HookSucceeded:
		next.HookState = fleetstatus.HookSucceeded // a rollback to the release that the service already runs
		a.config.Lane.reportResult(hookResult{position: next.Position, isSuccess: true})
	default:
		next.HookState = fleetstatus.HookPending
		if err := a.config.Lane.acquire(ctx, &release.Position); err != nil {
			return err
		}
		defer a.config.Lane.release()
	}
	path, err := a.switchRelease(candidate, next)
	if err != nil {
		return err
	}
	a.config.Logger.Info("release activated", "release", release.Name, "path", path)
	if next.HookState == fleetstatus.HookPending {
		a.runHook(ctx, release.Name, release.Position, path)
	}
	return nil
}

// ResumeHook runs the hook for the active release at path, if the previous
// process was interrupted before the hook finished or saw it fail.
func (a *Activator) ResumeHook(ctx context.Context, path string) {
	status := a.GetStatus()
	if status.HookState == fleetstatus.HookPending && a.config.Lane.acquire(ctx, nil) == nil {
		defer a.config.Lane.release()
		a.runHook(ctx, status.Name, status.Position, path)
	}
}

func (a *Activator) switchRelease(candidate Candidate, next entry) (string, error) {
	if !candidate.IsSelected() {
		return "", ErrSuperseded
	}
	updated := a.getHistory().add(next)
	if err := updated.write(a.config.StateDirectory); err != nil {
		return "", err
	}
	// The write waits for the disk, which leaves time for a newer record.
	if !candidate.IsSelected() {
		return "", ErrSuperseded
	}
	path, err := candidate.Switch()
	if err != nil {
		return "", fmt.Errorf("switch to release %q: %w", next.Name, err)
	}
	a.mutex.Lock()
	a.history, a.activeDigest, a.hookError = updated, next.ManifestDigest, nil
	a.mutex.Unlock()
	a.config.OnChange()
	return path, nil
}

// runHook requires the lane. A cancelled hook stays pending.
func (a *Activator) runHook(ctx context.Context, name string, position record.Position, path string) {
	a.setHookState(fleetstatus.HookRunning, nil)
	err := a.config.Hook.run(ctx, name, path)
	switch {
	case err == nil:
		a.config.Logger.Info("activation hook succeeded", "release", name)
		a.config.Lane.reportResult(hookResult{position: position, isSuccess: true})
		a.setHookState(fleetstatus.HookSucceeded, nil)
	case ctx.Err() != nil:
		a.config.Logger.Warn("activation hook interrupted", "release", name)
		a.setHookState(fleetstatus.HookPending, nil)
		return
	default:
		a.config.Logger.Error("activation hook failed", "release", name, "error", err)
		a.config.Lane.reportResult(hookResult{position: position})
		a.setHookState(fleetstatus.HookFailed, err)
	}
	if err := a.getHistory().write(a.config.StateDirectory); err != nil {
		a.config.Logger.Warn("hook result not saved; the hook runs again after a restart", "error", err)
	}
}

func (a *Activator) setHookState(state fleetstatus.HookState, hookError error) {
	a.mutex.Lock()
	a.history.Latest.HookState, a.hookError = state, hookError
	a.mutex.Unlock()
	a.config.OnChange()
}

func (a *Activator) getHistory() history {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.history
}
