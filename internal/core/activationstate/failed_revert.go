package activationstate

import (
	"fmt"
	"slices"

	"rackswarm/internal/format/record"
)

// replaceFailedFallback follows a failed revert with one to the next older good release that the server has run and retains.
func (v *View) replaceFailedFallback() {
	if v.Failure.RevertCause == "" || !v.config.RevertsOnFailure || !v.inputs.IsCaughtUp || v.IsRestored && v.IsPending(v.Selected) {
		return
	}
	var next Release
	for _, release := range append([]Release{v.LastGood}, v.Retained...) {
		isGood := release == v.LastGood || slices.Contains(v.inputs.HeldDigests, release.ManifestDigest) &&
			slices.ContainsFunc(v.Channel.PastRollouts, func(past record.PastRollout) bool { return past.IsGood && past.Release.Position == release.Position })
		isOlder := release.Position.Compare(v.Fallback.Position) < 0 && !release.hasNameAndIDOf(v.Fallback) && release.Name != v.Failure.ReleaseName
		if release.Name != "" && isGood && isOlder && !v.isWithdrawn(release, v.Failure.ReleasePosition) && release.Position.Compare(next.Position) > 0 {
			next = release
		}
	}
	if next != (Release{}) {
		v.Failure.Cause += fmt.Sprintf("; the revert to release %q failed: %s", v.Fallback.Name, v.Failure.RevertCause)
		v.Fallback, v.Failure.RevertCause = next, ""
	}
}
