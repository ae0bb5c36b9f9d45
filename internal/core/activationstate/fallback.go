package activationstate

import (
	"cmp"
	"fmt"
	"slices"

	"rackswarm/internal/core/rollout"
	"rackswarm/internal/format/record"
)

// A revert returns the service to the release that it ran before the attempt. A later release of the record takes precedence only if
// the server cannot rely on its own: a rollback has withdrawn that, or the disk is new or restored.
//
// A server keeps a withdrawn release if the rollback fails there, or is no usable fallback. State.SkippedPosition stores that
// decision, so it depends neither on Failure, which commands erase, nor on the controller's blocks, which a new process lacks.

// selectFallback returns the release to which a failed activation of target reverts, or zero.
func (v *View) selectFallback(target Release) Release {
	isUsable := func(release Release) bool {
		return release.Name != "" && release.Position.Compare(target.Position) < 0 && !release.hasNameAndIDOf(target) && !v.isWrongVariant(release)
	}
	own := v.LastGood
	if own.Name == "" {
		own = v.linked
	}
	if own.hasNameAndIDOf(target) {
		return Release{}
	}
	if !isUsable(own) {
		own = Release{}
	}
	isOwnSelectable := own != Release{} && !v.isWithdrawn(own, target.Position)
	if isOwnSelectable && !v.IsRestored {
		return own
	}
	for _, release := range []Release{newRelease(v.Channel.Active), newRelease(rollout.GetFallback(v.Channel))} {
		switch {
		case !isUsable(release), release.Position.Compare(v.SkippedPosition) <= 0, v.isBlockedFallback(release):
		case isOwnSelectable && release.Position.Compare(own.Position) <= 0:
		case isOwnSelectable && v.isUnobserved(release.Position):
			return Release{} // It may have failed here, or else own is older than the server's last good release.
		default:
			return release
		}
	}
	if v.isLastResort(own, target.Position) {
		return own
	}
	return Release{}
}

// isBlockedFallback reports whether the controller withholds release. That does not count if release has succeeded here since the state
// of an outdated disk: it would be LastGood on the lost one, and the block may stem from an earlier failure that the disk has reported again.
func (v *View) isBlockedFallback(release Release) bool {
	isLostLastGood := v.LastGood.Name != "" && release.Position == v.inputs.Assignment.LoadedPosition && v.hasLoadedAfterLastGood()
	return !isLostLastGood && slices.Contains(v.inputs.Assignment.BlockedPositions, release.Position)
}

// isLastResort reports whether a revert may go to own if no later release works. A withdrawn one must be the last that the service has loaded.
func (v *View) isLastResort(own Release, endPosition record.Position) bool {
	isLastLoaded := own == v.LastGood && !v.IsRestored && !v.hasLoadedAfterLastGood()
	return isLastLoaded || !v.isFallbackWithdrawn(own, endPosition)
}

// isFallbackWithdrawn is isWithdrawn without the rollbacks up to SkippedPosition.
func (v *View) isFallbackWithdrawn(kept Release, endPosition record.Position) bool {
	return v.findWithdrawalPosition(kept, endPosition).Compare(v.SkippedPosition) > 0
}

// setFallback makes fallback, which may be zero, that of the release at position, and skips any rollback between the two.
func (v *View) setFallback(fallback Release, position record.Position) {
	if v.Fallback = fallback; fallback != (Release{}) {
		v.SkippedPosition = getMaxPosition(v.SkippedPosition, v.findWithdrawalPosition(fallback, position))
	}
}

// updateSkippedPosition applies a Failure after which the server keeps a withdrawn release. It precedes the commands that erase Failure.
func (v *View) updateSkippedPosition() {
	if v.mayHaveLeftLastGood() {
		v.SkippedPosition = record.Position{}
		return
	}
	kept, failedPosition := cmp.Or(v.Fallback, v.Current), v.Failure.ReleasePosition
	isFailed := func(rollback *record.Release) bool { return rollback.Position == failedPosition }
	isWithdrawn := kept.Position.Compare(v.SkippedPosition) < 0 || slices.ContainsFunc(v.listRollbacks(), isFailed)
	if kept != (Release{}) && kept.Position.Compare(failedPosition) < 0 && isWithdrawn {
		v.SkippedPosition = getMaxPosition(v.SkippedPosition, failedPosition)
	}
}

// mayHaveLeftLastGood reports whether a release after LastGood has succeeded here without a trace on the disk, or may have.
func (v *View) mayHaveLeftLastGood() bool {
	return v.hasLoadedAfterLastGood() || v.IsRestored && v.inputs.Assignment.UnobservedPosition.Compare(v.LastGood.Position) > 0 && !v.hasOperatorConsent()
}

// hasLoadedAfterLastGood reports whether the controller has seen a success here that follows every one on the disk.
func (v *View) hasLoadedAfterLastGood() bool {
	return v.inputs.Assignment.LoadedPosition.Compare(getMaxPosition(v.LastGood.Position, v.AbandonedPosition)) > 0
}

// replaceWithdrawnFallback selects Fallback again before a revert. A plan's rollback may start after the attempt for Current, and yet precede its position.
func (v *View) replaceWithdrawnFallback() {
	if v.Fallback != (Release{}) && v.Attempt.Purpose != PurposeRevert && v.Failure.RevertCause == "" && v.isFallbackWithdrawn(v.Fallback, v.Current.Position) {
		v.Fallback = cmp.Or(v.selectFallback(v.Current), v.Fallback)
	}
}

// replaceFailedFallback follows a failed revert with one to the next older good release that the server retains, or else holds as the record's fallback.
// The latter comes last, since a switch to it removes a release from Retained.
func (v *View) replaceFailedFallback() {
	if v.Failure.RevertCause == "" || !v.config.RevertsOnFailure || !v.inputs.IsCaughtUp || v.IsRestored && v.IsPending(v.Selected) {
		return
	}
	next := v.selectOlderFallback(append([]Release{v.LastGood}, v.Retained...))
	if pinned := newRelease(rollout.GetFallback(v.Channel)); next == (Release{}) &&
		pinned.Position.Compare(v.SkippedPosition) > 0 && !v.isWrongVariant(pinned) && !v.isBlockedFallback(pinned) {
		next = v.selectOlderFallback([]Release{pinned})
	}
	if next != (Release{}) {
		v.Failure.Cause += fmt.Sprintf("; the revert to release %q failed: %s", v.Fallback.Name, v.Failure.RevertCause)
		v.Failure.RevertCause = ""
		v.setFallback(next, v.Failure.ReleasePosition)
	}
}

// selectOlderFallback returns the newest good release of candidates that precedes Fallback, or zero.
func (v *View) selectOlderFallback(candidates []Release) (next Release) {
	for _, release := range candidates {
		isGood := release == v.LastGood && v.isLastResort(release, v.Failure.ReleasePosition) ||
			slices.Contains(v.inputs.HeldDigests, release.ManifestDigest) && !v.isWithdrawn(release, v.Failure.ReleasePosition) &&
				slices.ContainsFunc(v.Channel.PastRollouts, func(past record.PastRollout) bool { return past.IsGood && past.Release.Position == release.Position })
		isOlder := release.Position.Compare(v.Fallback.Position) < 0 && !release.hasNameAndIDOf(v.Fallback) && release.Name != v.Failure.ReleaseName
		if release.Name != "" && isGood && isOlder && release.Position.Compare(next.Position) > 0 {
			next = release
		}
	}
	return next
}
