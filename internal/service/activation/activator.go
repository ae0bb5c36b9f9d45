// Package activation switches a server from one release of a channel to the
// next, in publication order, and runs the activation hook afterwards.
//
// The position of an activation is durable before the symlink changes, unless the disk
// is full, and no release at or below that position is activated later. A hook that has not
// succeeded runs again after a restart. Where a hook is configured, the servers
// of a rack take turns without a coordinator, and failures halt the rollout (see
// ReloadGroup and AttemptLog).
//
// An Activator's Activate, Restore and RepeatHook must not overlap each other.
// Everything else is safe for concurrent use.
package activation

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/format/manifest"
	"rackswarm/internal/format/record"
	"rackswarm/internal/support/durable"
)

// maxSwitchDuration is how long a server may hold its slot beyond the hook's timeout.
const maxSwitchDuration = time.Minute

// ErrSuperseded reports that a newer record no longer selects the release, or has paused its rollout.
var ErrSuperseded = errors.New("release is superseded")

// Config configures an Activator.
type Config struct {
	StateDirectory string
	Channel        string
	// ActiveDigest identifies the release that the symlink names; zero if there is none.
	ActiveDigest manifest.Digest
	// RetainedCount is the number of activated releases to retain, at least 1.
	RetainedCount int
	Hook          Hook
	Group         *ReloadGroup // required if Hook has a command
	// OnChange is called, without locks held, after the Status has changed.
	OnChange func()
	// OnHookStart is called once the Status shows HookRunning. The hook starts when it returns.
	OnHookStart func(context.Context)
	Logger      *slog.Logger
}

// Status describes the last activation.
type Status struct {
	Name           string
	ManifestDigest manifest.Digest // zero before the first activation
	Position       record.Position
	// LinkedDigest identifies the target of the symlink; zero if there is none.
	LinkedDigest manifest.Digest
	HookState    fleetstatus.HookState
	HookError    error // set if HookState is HookFailed
	// HasHookCrashed is set if an earlier process died during the pending hook, which may have been the cause.
	HasHookCrashed bool
	// LastGoodDigest identifies the last release whose hook succeeded, which the service may still run.
	LastGoodDigest manifest.Digest
	// RetainedDigests lists up to RetainedCount activated releases, from the most
	// useful: this one, the last good one, and the others newest first.
	RetainedDigests []manifest.Digest
}

// IsSymlinkLost reports whether another program removed or redirected the symlink before this process started.
func (s Status) IsSymlinkLost() bool {
	return s.ManifestDigest != (manifest.Digest{}) && s.ManifestDigest != s.LinkedDigest
}

// IsPending reports whether release follows the last activation.
func (s Status) IsPending(release *record.Release) bool {
	return release.Position.Compare(s.Position) > 0
}

// SwitchFunc points the symlink at a sealed release and returns its resolved path.
type SwitchFunc func() (path string, err error)

// Candidate is a sealed release that the newest record selects for this server.
type Candidate struct {
	Release *record.Release
	// IsSelected reports whether the newest record still requests the switch.
	IsSelected func() bool
	Switch     SwitchFunc
}

// Activator holds the activation history of one channel on one server.
type Activator struct {
	config      Config
	historyPath string

	mutex          sync.Mutex
	history        history
	linkedDigest   manifest.Digest
	hookError      error
	hasHookCrashed bool
}

// Open loads the activation history, and kills what an interrupted hook has left
// running. A damaged history is discarded, which is safe because a server catches
// up with the fleet before it activates.
func Open(config Config) (*Activator, error) {
	a := &Activator{config: config, linkedDigest: config.ActiveDigest, historyPath: getHistoryPath(config.StateDirectory, config.Channel)}
	var err error
	if a.history, err = readHistory(a.historyPath, config.ActiveDigest); errors.Is(err, errDamagedHistory) {
		config.Logger.Warn("activation history discarded", "error", err)
	} else if err != nil {
		return nil, err
	}
	if err := a.history.createReserve(a.historyPath, config.RetainedCount+1); err != nil {
		config.Logger.Warn("no space is reserved for the activation history", "error", err)
	}
	latest := a.history.getLatest()
	if latest == (entry{}) {
		a.history.LastGoodDigest = config.ActiveDigest // without a history, the service is taken to run it
		return a, nil
	}
	if latest.HookState.IsUnfinished() {
		if err := killHookProcesses(a.computeHookID(latest)); err != nil {
			config.Logger.Warn("interrupted activation hook not stopped", "error", err)
		}
	}
	switch {
	case config.Hook.Command == "" || latest.HookState == fleetstatus.HookNone:
		latest.HookState = fleetstatus.HookNone
	case latest.HookState == fleetstatus.HookSucceeded:
		config.Group.restoreOutcome(latest.Position, outcomeSucceeded)
	default:
		a.hasHookCrashed, latest.HookState = latest.HookState == fleetstatus.HookRunning, fleetstatus.HookPending
		if !latest.IsExemptFromHalt {
			config.Group.restoreOutcome(latest.Position, outcomeFailed)
		}
	}
	a.history = a.history.addEntry(latest)
	return a, nil
}

// GetStatus returns the state of the last activation.
func (a *Activator) GetStatus() Status {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	latest := a.history.getLatest()
	status := Status{
		Name: latest.Name, ManifestDigest: latest.ManifestDigest, Position: latest.Position, LinkedDigest: a.linkedDigest,
		HookState: latest.HookState, HookError: a.hookError, HasHookCrashed: a.hasHookCrashed, LastGoodDigest: a.history.LastGoodDigest,
	}
	addDigest := func(digest manifest.Digest) {
		if digest != (manifest.Digest{}) && !slices.Contains(status.RetainedDigests, digest) && len(status.RetainedDigests) < a.config.RetainedCount {
			status.RetainedDigests = append(status.RetainedDigests, digest)
		}
	}
	addDigest(latest.ManifestDigest)
	addDigest(a.history.LastGoodDigest)
	for _, earlier := range a.history.Activations {
		addDigest(earlier.ManifestDigest)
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
	case status.Name == next.Name && status.ManifestDigest == next.ManifestDigest && status.HookState == fleetstatus.HookSucceeded && !status.IsSymlinkLost():
		next.HookState = fleetstatus.HookSucceeded // a rollback to the release that the service already runs
	default:
		next.HookState = fleetstatus.HookPending
		next.IsExemptFromHalt = release.IsRollback && (status.HookState == fleetstatus.HookFailed || status.HookState.IsUnfinished())
		if err := a.config.Group.acquireSlot(ctx, next.Position, candidate.IsSelected); err != nil {
			return err
		}
		defer a.holdSlot(next.Position)()
	}
	path, err := a.switchRelease(next, candidate)
	if err != nil {
		return err
	}
	a.config.Logger.Info("release activated", "release", release.Name, "path", path)
	if next.HookState == fleetstatus.HookSucceeded {
		a.config.Group.recordOutcome(next.Position, outcomeSucceeded)
	}
	if next.HookState == fleetstatus.HookPending {
		a.runHook(ctx, path)
	}
	return nil
}

// Restore points a lost symlink at the last activated release again. A service
// that started meanwhile has no model, so the hook becomes pending.
func (a *Activator) Restore(switchSymlink SwitchFunc) error {
	latest := a.getHistory().getLatest()
	if a.config.Hook.Command != "" {
		latest.HookState = fleetstatus.HookPending
	}
	path, err := a.switchRelease(latest, Candidate{IsSelected: func() bool { return true }, Switch: switchSymlink})
	if err == nil {
		a.config.Logger.Warn("lost symlink restored", "release", latest.Name, "path", path)
	}
	return err
}

// RepeatHook waits for this server's turn, and runs a pending hook for the active release at path.
func (a *Activator) RepeatHook(ctx context.Context, path string) {
	status := a.GetStatus()
	if status.HookState == fleetstatus.HookPending && a.config.Group.acquireSlot(ctx, status.Position, nil) == nil {
		defer a.holdSlot(status.Position)()
		if err := a.prepareHistory(a.getHistory().getLatest()); err != nil {
			a.config.Logger.Warn("start of the activation hook not saved", "error", err)
		}
		a.runHook(ctx, path)
	}
}

// holdSlot returns the function that releases an acquired slot. A timer
// releases it too, so that a hung disk cannot block the rack.
func (a *Activator) holdSlot(position record.Position) func() {
	release := sync.OnceFunc(func() { a.config.Group.releaseSlot(position) })
	timer := time.AfterFunc(a.config.Hook.Timeout+maxSwitchDuration, release)
	return func() {
		timer.Stop()
		release()
	}
}

func (a *Activator) switchRelease(next entry, candidate Candidate) (string, error) {
	if !candidate.IsSelected() {
		return "", ErrSuperseded
	}
	if err := a.prepareHistory(next); durable.IsOutOfSpace(err) {
		// Copy-on-write defeats the reserve. An old history is safe, since a restarted server catches up first.
		a.config.Logger.Warn("activating without a saved history", "error", err)
	} else if err != nil {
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
	a.setLatest(next, nil)
	if next.HookState != fleetstatus.HookPending {
		a.saveHistory() // otherwise runHook saves it
	}
	return path, nil
}

// prepareHistory stores next before its switch or hook. Only a crash leaves HookRunning on the disk.
func (a *Activator) prepareHistory(next entry) error {
	prepared := a.getHistory()
	if prepared.Next = next; next.HookState == fleetstatus.HookPending {
		prepared.Next.HookState = fleetstatus.HookRunning
	}
	return prepared.write(a.historyPath)
}

// runHook requires a slot. A cancelled hook stays pending.
func (a *Activator) runHook(ctx context.Context, path string) {
	latest, group, logger := a.getHistory().getLatest(), a.config.Group, a.config.Logger
	latest.HookState = fleetstatus.HookRunning
	a.setLatest(latest, nil)
	var announcements sync.WaitGroup
	announcements.Go(func() { a.config.OnHookStart(ctx) })
	if !latest.IsExemptFromHalt {
		group.announceStart(ctx, latest.Position)
	}
	announcements.Wait()

	err := a.config.Hook.run(ctx, hookInput{id: a.computeHookID(latest), channel: a.config.Channel, releaseName: latest.Name, releasePath: path})
	outcome := outcomeFailed
	switch {
	case err == nil:
		logger.Info("activation hook succeeded", "release", latest.Name)
		latest.HookState, outcome = fleetstatus.HookSucceeded, outcomeSucceeded
	case ctx.Err() != nil:
		logger.Warn("activation hook interrupted", "release", latest.Name)
		latest.HookState, err = fleetstatus.HookPending, nil
	default:
		logger.Error("activation hook failed", "release", latest.Name, "error", err)
		latest.HookState = fleetstatus.HookFailed
	}
	if outcome == outcomeSucceeded || !latest.IsExemptFromHalt {
		group.recordOutcome(latest.Position, outcome)
	}
	a.setLatest(latest, err)
	a.saveHistory()
}

// computeHookID differs between data directories, channels and positions.
func (a *Activator) computeHookID(activated entry) string {
	return fmt.Sprintf("%.16x", sha256.Sum256(fmt.Appendf(nil, "%s %s %s", a.historyPath, activated.Position, activated.ManifestDigest)))
}

// setLatest records an activation whose release the symlink names.
func (a *Activator) setLatest(latest entry, hookError error) {
	a.mutex.Lock()
	a.history, a.linkedDigest, a.hookError = a.history.addEntry(latest), latest.ManifestDigest, hookError
	a.hasHookCrashed = false
	a.history.Activations = a.history.Activations[:min(len(a.history.Activations), a.config.RetainedCount)]
	a.mutex.Unlock()
	a.config.OnChange()
}

func (a *Activator) saveHistory() {
	if err := a.getHistory().write(a.historyPath); err != nil {
		a.config.Logger.Warn("activation history not saved; a hook runs again after a restart", "error", err)
	}
}

func (a *Activator) getHistory() history {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.history
}
