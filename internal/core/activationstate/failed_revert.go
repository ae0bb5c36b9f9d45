package activationstate

import "fmt"

// replaceFailedFallback lets a restored server return to the release of its backup after the revert to the channel's last good one has failed.
func (v *View) replaceFailedFallback() {
	own := v.LastGood
	isUsable := own.Name != "" && own.Position.Compare(v.Fallback.Position) < 0 && !own.hasNameAndIDOf(v.Fallback)
	if v.Failure.RevertCause != "" && v.inputs.IsCaughtUp && isUsable && !v.isWithdrawn(own, v.Failure.ReleasePosition) && !v.IsPending(v.Selected) {
		v.Failure.Cause += fmt.Sprintf("; the revert to release %q failed: %s", v.Fallback.Name, v.Failure.RevertCause)
		v.Fallback, v.Failure.RevertCause = own, ""
	}
}
