package activation

import (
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

// findRevertTarget returns stored.LastGood, unless a rollback that precedes failed has
// withdrawn it. It then returns that rollback, if it is recent and its hook has not failed here.
func (a *Activator) findRevertTarget(stored history, failed entry) (target entry, isRollback bool) {
	state := a.config.Group.getState()
	channel, lastGood := state.GetChannel(a.config.Channel), stored.LastGood
	if lastGood.Name == "" {
		lastGood = findEarlierEntry(channel, lastGood.getID(), failed.Position) // without a history, only the symlink's ID is known
	}
	rollback := channel.FindLastRollback(lastGood.Name)
	if lastGood.Name == "" || rollback == nil || rollback.Position.Compare(lastGood.Position) <= 0 || rollback.Position.Compare(failed.Position) >= 0 ||
		stored.findResult(rollback.Position).HookState == fleetstatus.HookFailed {
		return lastGood, false
	}
	isRetained := slices.ContainsFunc(channel.Recent, func(release record.Release) bool { return release.Name == rollback.Name })
	if !isRetained || state.IsPublishedAfter(a.config.Channel, rollback.Name, lastGood.Name) && !state.IsFallback(a.config.Channel, lastGood.Name, rollback) {
		return lastGood, false
	}
	return newEntry(rollback), true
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
