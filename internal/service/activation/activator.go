// Package activation switches a server from one release of a channel to the
// next, in publication order, and runs the activation hook afterwards.
//
// The position of an activation is durable before the symlink changes, unless the disk
// is full, and no release at or below that position is activated later, except by Revert. A hook
// that has not succeeded runs again after a restart. Where a hook is configured, the servers
// of a rack take turns without a coordinator, and failures halt the rollout (see
// ReloadGroup and AttemptLog).
//
// An Activator's Activate, Restore, Revert and RepeatHook must not overlap each other.
// Everything else is safe for concurrent use.
package activation

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/format/manifest"
	"rackswarm/internal/format/record"
	"rackswarm/internal/support/durable"
)

// maxSwitchDuration is how long a server may hold its slot beyond the hook's timeout.
const maxSwitchDuration = time.Minute

// ErrSuperseded reports that a newer record no longer selects the release, or has paused its rollout.
// As the cause of a cancellation, it says that the hook is not to count as failed.
var ErrSuperseded = errors.New("release is superseded")

// Config configures an Activator.
type Config struct {
	StateDirectory string
	Channel        string
	// ActiveDigest is the record.Release.GetID of the release that the symlink names; zero if there is none.
	ActiveDigest manifest.Digest
	// IsRestored is set if StateDirectory may have been restored from a backup.
	IsRestored bool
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

// Status describes the last activation. Each digest other than ManifestDigest is a record.Release.GetID.
type Status struct {
	Name           string
	ManifestDigest manifest.Digest // zero before the first activation
	ReleaseID      manifest.Digest
	Position       record.Position
	// LinkedDigest identifies the target of the symlink; zero if there is none.
	LinkedDigest manifest.Digest
	HookState    fleetstatus.HookState
	// Failure is that of this activation, or of the later one from which the server has reverted to it.
	Failure Failure
	// HasHookCrashed is set if an earlier process died during the pending hook, which may have been the cause.
	// A pending hook of a restored history sets it too. A hook that is repeated instead of a revert does not.
	HasHookCrashed bool
	// IsHookRepeatedAfterCrash is set with HasHookCrashed, and stays so until a hook has ended.
	IsHookRepeatedAfterCrash bool
	// IsRepairHookPending is set from Activator.ReloadRepairedRelease until its hook starts.
	IsRepairHookPending bool
	// IsFromBackup is set if this activation was the last of a restored history, so that later ones may be missing.
	IsFromBackup bool
	// NeedsRevert is set if the hook has failed, and Activator.Revert applies.
	NeedsRevert bool
	// RevertPosition is that of the element of record.Channel.ListFallbackCandidates to which a revert
	// would go, and which the server may lack. It is zero if the target is the history's last good release.
	RevertPosition record.Position
	// BackupDigest identifies the last good release of a restored history while Activator.PermitRevertToBackup may select it, or is zero.
	BackupDigest manifest.Digest
	// LastGoodDigest identifies the last release whose hook succeeded, which the service may still run.
	// With NeedsRevert, it identifies the target of the revert.
	LastGoodDigest manifest.Digest
	// HookDuration is that of the last successful hook, or zero.
	HookDuration time.Duration
	// RetainedDigests lists up to RetainedCount activated releases, from the most
	// useful: this one, the last good one, and the others newest first.
	RetainedDigests []manifest.Digest
}

// IsSymlinkLost reports whether another program removed or redirected the symlink before this process started.
func (s Status) IsSymlinkLost() bool {
	return s.ReleaseID != (manifest.Digest{}) && s.ReleaseID != s.LinkedDigest
}

// IsPending reports whether release follows the last activation, and any that was reverted.
func (s Status) IsPending(release *record.Release) bool {
	return release.Position.Compare(s.Position) > 0 && release.Position.Compare(s.Failure.ReleasePosition) > 0
}

// IsReverted reports whether the server has returned to this release from that of Failure.
func (s Status) IsReverted() bool { return s.Failure.ReleasePosition.Compare(s.Position) > 0 }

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
	probation   probation
	// crashedProbation is the marker that an earlier process has left, or zero.
	crashedProbation probationMarker
	// backupRevertPosition is the last argument of PermitRevertToBackup.
	backupRevertPosition atomic.Pointer[record.Position]

	mutex                    sync.Mutex
	history                  history
	linkedDigest             manifest.Digest
	hasHookCrashed           bool
	isHookRepeatedAfterCrash bool
	isRepairHookPending      bool
	retriedPosition          record.Position // of the release whose failure RetryHook has cleared
	// loadedPosition is that of the activation which the service is known to run. The history
	// does not prove that, since it may have been restored from a backup.
	loadedPosition record.Position
	// succeededPositions are those of the last hooks that have succeeded in this process.
	succeededPositions []record.Position
}

// Open loads the activation history, and kills what an interrupted hook has left
// running. A damaged history is discarded, which is safe because a server catches
// up with the fleet before it activates.
func Open(config Config) (*Activator, error) {
	a := &Activator{config: config, linkedDigest: config.ActiveDigest, historyPath: getHistoryPath(config.StateDirectory, config.Channel)}
	a.loadProbationMarker()
	var err error
	if a.history, err = readHistory(a.historyPath, config.ActiveDigest); errors.Is(err, errDamagedHistory) {
		config.Logger.Warn("activation history discarded", "error", err)
	} else if err != nil {
		return nil, err
	}
	if config.IsRestored && (a.history.CompletePosition != nil || len(a.history.Activations) > 0) {
		a.history = a.history.markRestored()
		a.saveHistory() // IsRestored is unset in the next process.
	}
	if err := a.history.createReserve(a.historyPath, config.RetainedCount); err != nil {
		config.Logger.Warn("no space is reserved for the activation history", "error", err)
	}
	latest := a.history.getLatest()
	if latest == (entry{}) {
		a.history.LastGood = entry{ManifestDigest: config.ActiveDigest} // without a history, the service is taken to run it
		return a, nil
	}
	if latest.HookState.IsUnfinished() {
		if err := killHookProcesses(a.computeHookID(latest)); err != nil {
			config.Logger.Warn("interrupted activation hook not stopped", "error", err)
		}
	}
	a.resumeHook(latest)
	a.hasHookCrashed = a.hasHookCrashed || config.IsRestored && latest.HookState.IsUnfinished()
	return a, nil
}

// resumeHook derives the state of the hook from the one that the previous process stored in latest.
func (a *Activator) resumeHook(latest entry) {
	group := a.config.Group
	switch {
	case a.config.Hook.Command == "":
		latest.HookState, a.history.Failure = fleetstatus.HookNone, Failure{}
	case latest.HookState == fleetstatus.HookNone:
	case latest.HookState == fleetstatus.HookSucceeded:
		group.restoreOutcome(latest.Position, outcomeSucceeded)
	default:
		if group.setFailedPosition(latest.Position); !latest.IsExemptFromHalt {
			group.restoreOutcome(latest.Position, outcomeFailed)
		}
		hasCrashed := latest.HookState == fleetstatus.HookRunning
		// During a rollback, the withdrawn release is the likelier cause of a crash.
		isExcused := hasCrashed && !latest.IsCrashExcused && slices.Contains(a.history.ProvenIDs, latest.ManifestDigest.GetContentID())
		latest.IsCrashExcused = latest.IsCrashExcused || isExcused
		if latest.HookState == fleetstatus.HookPending || isExcused || !a.canRevert(latest) {
			replacesRevert := isExcused && a.canRevert(latest) // Like a revert, that hook waits for no pause or halt.
			a.hasHookCrashed, a.isHookRepeatedAfterCrash, latest.HookState = hasCrashed && !replacesRevert, hasCrashed, fleetstatus.HookPending
		} else if hasCrashed || a.history.Failure == (Failure{}) {
			a.history.Failure, latest.HookState = a.newFailure(latest, "the agent restarted before the hook succeeded"), fleetstatus.HookFailed
		}
	}
	a.history = a.history.addEntry(latest)
	if reverted := a.history.Failure.ReleasePosition; reverted.Compare(latest.Position) > 0 {
		group.setFailedPosition(reverted)
		group.restoreOutcome(reverted, outcomeFailed)
	}
}

func (a *Activator) newFailure(failed entry, cause string) Failure {
	channel := a.config.Group.getState().GetChannel(a.config.Channel)
	position := slices.MaxFunc([]record.Position{failed.Position, channel.HookRetryPosition, channel.HaltClearedPosition}, record.Position.Compare)
	return Failure{ReleaseName: failed.Name, ReleasePosition: failed.Position, RecordPosition: position, Cause: cause}
}

// GetStatus returns the state of the last activation.
func (a *Activator) GetStatus() Status {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	latest, lastGood := a.history.getLatest(), a.history.LastGood
	status := Status{
		Name: latest.Name, ManifestDigest: latest.ManifestDigest, ReleaseID: latest.getID(), Position: latest.Position, LinkedDigest: a.linkedDigest,
		HookState: latest.HookState, Failure: a.history.Failure, HasHookCrashed: a.hasHookCrashed, IsHookRepeatedAfterCrash: a.isHookRepeatedAfterCrash,
		NeedsRevert: latest.HookState == fleetstatus.HookFailed && a.canRevert(latest), LastGoodDigest: lastGood.getID(), HookDuration: lastGood.HookDuration,
		IsFromBackup: latest.Position == a.history.RestoredPosition && latest.Position != record.Position{}, IsRepairHookPending: a.isRepairHookPending,
	}
	if a.canRevert(latest) {
		target, isFromRecord := a.findRevertTarget(a.history, latest)
		if isFromRecord {
			status.RevertPosition = target.Position
		}
		if isFromRecord && a.avoidsBackup(a.history, latest) {
			status.BackupDigest = lastGood.getID()
		}
		if status.NeedsRevert {
			status.LastGoodDigest = target.getID()
		}
	}
	for _, activated := range append([]entry{latest, lastGood}, a.history.Activations...) {
		if id := activated.getID(); id != (manifest.Digest{}) && !slices.Contains(status.RetainedDigests, id) && len(status.RetainedDigests) < a.config.RetainedCount {
			status.RetainedDigests = append(status.RetainedDigests, id)
		}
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
	next := newEntry(release)
	switch {
	case a.config.Hook.Command == "":
	case status.Name == next.Name && status.ReleaseID == next.getID() && a.isLoaded(status):
		next.HookState, next.HookDuration = fleetstatus.HookSucceeded, status.HookDuration // a rollback to the release that the service already runs
	default:
		request := a.newTurn(candidate)
		if err := a.config.Group.acquireSlot(ctx, request); err != nil {
			return err
		}
		defer a.holdSlot(ctx, next.Position)()
		next.HookState = fleetstatus.HookPending
		next.IsExemptFromHalt = a.config.Group.isLateJoin(request) ||
			release.IsRollback && (status.HookState == fleetstatus.HookFailed || status.HookState.IsUnfinished())
	}
	path, err := a.switchRelease(next, candidate)
	if err != nil {
		return err
	}
	a.config.Logger.Info("release activated", "release", release.Name, "path", path)
	if next.HookState == fleetstatus.HookSucceeded {
		a.ConfirmLoaded(next.Position)
		a.config.Group.setFailedPosition(record.Position{})
		a.config.Group.recordOutcome(next.Position, outcomeSucceeded)
	}
	if next.HookState == fleetstatus.HookPending {
		a.runHook(ctx, path)
	}
	return nil
}

// ConfirmLoaded notes that the service was given no release after the one at position.
func (a *Activator) ConfirmLoaded(position record.Position) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.loadedPosition = position
}

// isLoaded reports whether the service is known to run the release of status.
func (a *Activator) isLoaded(status Status) bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return status.HookState == fleetstatus.HookSucceeded && !status.IsSymlinkLost() && status.Position == a.loadedPosition
}

// FindResult returns how the activation of the release at position has ended, or zero.
func (a *Activator) FindResult(position record.Position) fleetstatus.HookResult {
	return a.getHistory().findResult(position)
}

// HasSurvived reports whether the hook of the release at position has succeeded in this process.
func (a *Activator) HasSurvived(position record.Position) bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return slices.Contains(a.succeededPositions, position)
}

// IsHalted reports whether the failures known so far keep this server from activating release.
func (a *Activator) IsHalted(release *record.Release) bool {
	return a.config.Hook.Command != "" && a.config.Group.isHalted(a.newTurn(Candidate{Release: release, IsSelected: func() bool { return true }}))
}

func (a *Activator) newTurn(candidate Candidate) turn {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	release := candidate.Release
	return turn{
		key: a.config.Group.getKey(release.Position), isSelected: candidate.IsSelected, isFirst: a.history.LastGood == entry{},
		ignoresHalt: release.Position == a.retriedPosition || release.IsRollback && slices.Contains(a.history.ProvenIDs, release.ManifestDigest.GetContentID()),
	}
}

// Restore points a lost symlink at the last activated release again. A service
// that started meanwhile has no model, so the hook becomes pending.
func (a *Activator) Restore(switchSymlink SwitchFunc) error {
	latest := a.getHistory().getLatest()
	if a.config.Hook.Command != "" {
		latest.HookState = fleetstatus.HookPending
	}
	return a.restoreSymlink(latest, switchSymlink)
}

// RestoreWithoutHook is Restore for a service that may run a later release. The caller withholds the pending hook, which halts no rollout.
func (a *Activator) RestoreWithoutHook(switchSymlink SwitchFunc) error {
	defer a.saveHistory() // switchRelease stores a pending hook as running.
	latest := a.getHistory().getLatest()
	if latest.HookState == fleetstatus.HookSucceeded {
		latest.HookState, latest.IsExemptFromHalt = fleetstatus.HookPending, true
	}
	return a.restoreSymlink(latest, switchSymlink)
}

func (a *Activator) restoreSymlink(latest entry, switchSymlink SwitchFunc) error {
	path, err := a.switchRelease(latest, Candidate{IsSelected: func() bool { return true }, Switch: switchSymlink})
	if err == nil {
		a.config.Logger.Warn("lost symlink restored", "release", latest.Name, "path", path)
	}
	return err
}

// RetryHook clears the Failure. Its hook becomes pending or, after a revert, its release does.
func (a *Activator) RetryHook() {
	a.updateHistory(func(latest *entry) {
		a.retriedPosition, a.history.Failure = a.history.Failure.ReleasePosition, Failure{}
		if latest.HookState == fleetstatus.HookFailed {
			latest.HookState = fleetstatus.HookPending
		}
	})
}

// RepeatHook waits for this server's turn, and runs a pending hook for the active release at path, if isPermitted then reports true.
func (a *Activator) RepeatHook(ctx context.Context, path string, isPermitted func() bool) {
	status, group := a.GetStatus(), a.config.Group
	if status.HookState == fleetstatus.HookPending && group.acquireSlot(ctx, turn{key: group.getKey(status.Position)}) == nil {
		defer a.holdSlot(ctx, status.Position)()
		if !isPermitted() {
			return
		}
		a.updateHistory(func(latest *entry) { latest.HookRunID = rand.Text() })
		if err := a.prepareHistory(a.getHistory().getLatest()); err != nil {
			a.config.Logger.Warn("start of the activation hook not saved", "error", err)
		}
		a.runHook(ctx, path)
	}
}

// holdSlot returns the function that releases an acquired slot. A timer
// releases it too, so that a hung disk cannot block the rack.
func (a *Activator) holdSlot(ctx context.Context, position record.Position) func() {
	release := sync.OnceFunc(func() {
		if isCancelledForLaterRelease(ctx) && a.GetStatus().HookState.IsUnfinished() {
			a.config.Group.keepSlot(position)
		} else {
			a.config.Group.releaseSlot(position)
		}
	})
	timer := time.AfterFunc(a.config.Hook.Timeout+maxSwitchDuration, release)
	return func() {
		timer.Stop()
		release()
	}
}

func isCancelledForLaterRelease(ctx context.Context) bool {
	return errors.Is(context.Cause(ctx), ErrSuperseded)
}

func (a *Activator) switchRelease(next entry, candidate Candidate) (string, error) {
	if !candidate.IsSelected() {
		return "", ErrSuperseded
	}
	if next.HookState == fleetstatus.HookPending {
		next.HookRunID = rand.Text()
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
	a.updateHistory(func(latest *entry) { *latest, a.linkedDigest = next, next.getID() })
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

// runHook runs the hook of the last activation. A cancelled hook stays pending.
func (a *Activator) runHook(ctx context.Context, path string) {
	activated, group, logger := a.getHistory().getLatest(), a.config.Group, a.config.Logger
	a.updateHistory(func(latest *entry) { latest.HookState = fleetstatus.HookRunning })
	var announcements sync.WaitGroup
	announcements.Go(func() { a.config.OnHookStart(ctx) })
	if activated.IsExemptFromHalt {
		group.confirmReport(ctx, activated.Position)
	} else {
		group.announceStart(ctx, activated.Position)
	}
	announcements.Wait()

	startedAt := time.Now()
	err := a.config.Hook.run(ctx, hookInput{id: a.computeHookID(activated), channel: a.config.Channel, releaseName: activated.Name, releasePath: path})
	failure := a.getHistory().Failure // set during a revert
	if err == nil {
		a.ConfirmLoaded(activated.Position)
		group.setFailedPosition(failure.ReleasePosition)
		group.recordOutcome(activated.Position, outcomeSucceeded)
	} else if group.setFailedPosition(cmp.Or(failure.ReleasePosition, activated.Position)); isCancelledForLaterRelease(ctx) {
		group.recordUnlessFailed(activated.Position, outcomeCancelled)
	} else if !activated.IsExemptFromHalt {
		group.recordOutcome(activated.Position, outcomeFailed)
	}
	a.updateHistory(func(latest *entry) {
		switch a.isHookRepeatedAfterCrash = false; {
		case err == nil:
			logger.Info("activation hook succeeded", "release", latest.Name)
			a.succeededPositions = prependUnique(a.succeededPositions, latest.Position, maxResultCount, func(other record.Position) bool { return other == latest.Position })
			latest.HookState, latest.HookDuration = fleetstatus.HookSucceeded, time.Since(startedAt)
		case ctx.Err() != nil:
			logger.Warn("activation hook interrupted", "release", latest.Name)
			latest.HookState = fleetstatus.HookPending
		default:
			logger.Error("activation hook failed", "release", latest.Name, "error", err)
			latest.HookState, a.history.Failure = fleetstatus.HookFailed, cmp.Or(a.history.Failure, a.newFailure(activated, err.Error()))
		}
	})
	if err == nil {
		a.startProbation(activated.Position)
	}
	a.saveHistory()
}

// computeHookID differs between data directories, channels, positions and runs.
func (a *Activator) computeHookID(activated entry) string {
	return fmt.Sprintf("%.16x", sha256.Sum256(fmt.Appendf(nil, "%s %s %s%s", a.historyPath, activated.Position, activated.ManifestDigest, activated.HookRunID)))
}

// updateHistory calls update with a.mutex held, and records the result as the last activation.
func (a *Activator) updateHistory(update func(latest *entry)) {
	a.mutex.Lock()
	latest := a.history.getLatest()
	a.isRepairHookPending = false
	update(&latest)
	a.history, a.hasHookCrashed = a.history.addEntry(latest), false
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
