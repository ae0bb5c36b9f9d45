package activation

import (
	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/format/manifest"
)

// ReloadRepairedRelease makes a finished hook pending again if the release with the given ID is active and needs no revert,
// since the service may have loaded its damaged bytes. A failure that follows a success halts no rollout.
func (a *Activator) ReloadRepairedRelease(id manifest.Digest) {
	a.config.Logger.Warn("bit rot in the active release was repaired; the service may have loaded it", "release_id", id.String())
	status := a.GetStatus()
	hasSucceeded := status.HookState == fleetstatus.HookSucceeded
	if !hasSucceeded && (status.HookState != fleetstatus.HookFailed || status.NeedsRevert) {
		return
	}
	a.updateHistory(func(latest *entry) {
		if latest.getID() == id && latest.Position == status.Position && latest.HookState == status.HookState {
			latest.HookState, latest.IsExemptFromHalt = fleetstatus.HookPending, latest.IsExemptFromHalt || hasSucceeded
			a.isRepairHookPending = true
		}
	})
}
