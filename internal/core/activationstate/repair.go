package activationstate

import "rackswarm/internal/core/fleetstatus"

// ApplyRepair follows a repair of bit rot in Current. It is RequestReload, but also makes a failed hook pending, since
// the rot may have caused the failure. A due revert takes precedence, and a hook that has crashed the host stays failed.
func (m *Machine) ApplyRepair() {
	m.RequestReload()
	if m.HookState != fleetstatus.HookFailed || m.NeedsRevert() || m.HasHookCrashed {
		return
	}
	m.HookState, m.IsRetryAfterRepair = fleetstatus.HookPending, true
	if m.IsBelowFailure() {
		m.Failure.RevertCause = "" // The release from which the server has reverted still needs retry-hook.
	} else {
		m.Failure = Failure{}
	}
}
