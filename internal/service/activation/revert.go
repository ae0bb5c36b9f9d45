package activation

import (
	"cmp"
	"context"
	"slices"

	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/format/manifest"
	"rackswarm/internal/format/record"
)

// Revert switches back to the release of Status.LastGoodDigest, which is id, and runs its hook, if Status.NeedsRevert is set.
// It takes no turn, since the failed hook may have stopped the service. The failure stands.
func (a *Activator) Revert(ctx context.Context, id manifest.Digest, switchSymlink SwitchFunc) error {
	stored := a.getHistory()
	target, _ := a.findRevertTarget(stored, stored.getLatest())
	target.HookState, target.IsExemptFromHalt = fleetstatus.HookPending, true
	path, err := a.switchRelease(target, Candidate{IsSelected: func() bool { return target.getID() == id && a.GetStatus().NeedsRevert }, Switch: switchSymlink})
	if err == nil {
		a.config.Logger.Warn("reverted to the last good release", "release", target.Name, "path", path)
		a.runHook(ctx, path)
	}
	return err
}

// canRevert reports whether a failure of latest leads to Revert. It requires a.mutex.
func (a *Activator) canRevert(latest entry) bool {
	if isReverted := a.history.Failure.ReleasePosition.Compare(latest.Position) > 0; isReverted || !a.config.Hook.RevertsOnFailure || a.config.Hook.Command == "" {
		return false
	}
	target, _ := a.findRevertTarget(a.history, latest)
	return target.Name != "" && (target.Name != latest.Name || target.ManifestDigest != latest.ManifestDigest)
}

// findRevertTarget returns stored.LastGood, unless findMissedRollback or findRolloutAfterBackup replaces it with a release of the record.
func (a *Activator) findRevertTarget(stored history, failed entry) (target entry, isFromRecord bool) {
	state := a.config.Group.getState()
	channel, target := state.GetChannel(a.config.Channel), stored.LastGood
	if target.Name == "" {
		target = findEarlierEntry(channel, target.getID(), failed.Position) // without a history, only the symlink's ID is known
	}
	if target.Name == "" {
		return target, false
	}
	isUsable := func(release *record.Release) bool {
		return release != nil && stored.findResult(release.Position).HookState != fleetstatus.HookFailed &&
			slices.ContainsFunc(channel.Recent, func(recent record.Release) bool { return recent.Name == release.Name })
	}
	if rollout := findRolloutAfterBackup(state, a.config.Channel, stored, failed); a.avoidsBackup(stored, failed) && isUsable(rollout) {
		target, isFromRecord = newEntry(rollout), true
	}
	if rollback := findMissedRollback(state, a.config.Channel, target, failed); isUsable(rollback) {
		return newEntry(rollback), true
	}
	return target, isFromRecord
}

// findMissedRollback returns the newest rollback between lastGood and failed, if it selects lastGood, or if it or
// an earlier one has withdrawn lastGood. Otherwise it returns nil. The fleet may have deleted the release of an earlier one.
func findMissedRollback(state record.State, channelName string, lastGood, failed entry) *record.Release {
	var newest *record.Release
	channel, failedRollbackName := state.GetChannel(channelName), ""
	for _, release := range channel.ListFallbackCandidates() {
		if release.IsRollback && release.Position == failed.Position {
			failedRollbackName = release.Name
		}
		isInRange := release.Position.Compare(lastGood.Position) > 0 && release.Position.Compare(failed.Position) < 0
		if isInRange && release.Name != failedRollbackName && (release.IsRollback || release == channel.ReplacedRollback) {
			newest = cmp.Or(newest, release)
			if release == newest && !state.IsPublishedAfter(channelName, release.Name, lastGood.Name) ||
				release.Name != lastGood.Name && state.IsFallback(channelName, lastGood.Name, release) {
				return newest
			}
		}
		if release.Name == lastGood.Name {
			break // it undoes any earlier rollback from lastGood
		}
	}
	return nil
}

// PermitRevertToBackup lets the revert from the activation at failedPosition go to the release of Status.BackupDigest, unless a rollback has withdrawn that.
func (a *Activator) PermitRevertToBackup(failedPosition record.Position) {
	a.backupRevertPosition.Store(&failedPosition)
	a.config.OnChange()
}

// avoidsBackup reports whether stored.LastGood is from a backup, and the revert from failed prefers a later rollout.
func (a *Activator) avoidsBackup(stored history, failed entry) bool {
	permitted := a.backupRevertPosition.Load()
	return failed.HookState == fleetstatus.HookFailed && stored.LastGood.Name != "" &&
		stored.LastGood.Position.Compare(stored.RestoredPosition) <= 0 && (permitted == nil || *permitted != failed.Position)
}

// findRolloutAfterBackup returns the newest good past rollout between stored.LastGood and failed, if any of
// those preceded the restore. Otherwise it returns nil. The fleet may have deleted the release of an older one.
func findRolloutAfterBackup(state record.State, channelName string, stored history, failed entry) *record.Release {
	var newest *record.Release
	channel := state.GetChannel(channelName)
	for index := range channel.PastRollouts {
		past := &channel.PastRollouts[index]
		position := past.Release.Position
		isInRange := position.Compare(stored.LastGood.Position) > 0 && position.Compare(failed.Position) < 0
		isWithdrawn := slices.ContainsFunc(channel.ListFallbackCandidates(), func(later *record.Release) bool {
			return later.Name != past.Release.Name && later.Position.Compare(position) > 0 && state.IsFallback(channelName, past.Release.Name, later)
		})
		if isInRange && past.IsGood && !isWithdrawn && past.Release.Name != failed.Name && stored.findResult(position).HookState != fleetstatus.HookFailed {
			newest = cmp.Or(newest, &past.Release)
			if stored.CompletePosition == nil || position.Compare(*stored.CompletePosition) <= 0 {
				return newest
			}
		}
	}
	return nil
}

// findEarlierEntry returns an entry for the release of channel with id that precedes position, or zero.
func findEarlierEntry(channel record.Channel, id manifest.Digest, position record.Position) entry {
	var releases []record.Release
	for _, past := range channel.PastRollouts {
		releases = append(releases, past.Release)
	}
	for _, release := range slices.Concat(channel.Recent, releases) {
		if release.GetID() == id && release.Position.Compare(position) < 0 {
			return newEntry(&release)
		}
	}
	return entry{}
}
