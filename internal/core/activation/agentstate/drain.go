package agentstate

import (
	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/format/manifest"
)

// A drain takes the whole server out of service, so the activation hook of any channel ends it.

// CanAdoptDrain reports whether the hook of Current can end a drain of another channel, once Attempt has ended.
func (m *Machine) CanAdoptDrain() bool {
	return m.config.HasPreActivationHook && m.Current != Release{} && m.HookState != fleetstatus.HookFailed && !m.isChannelRemoved
}

// AdoptDrain completes the ActionDelegateDrain of another channel. Attempt must be zero. Unless isRecent
// is set, an overlapping hook or an operator may have returned the server to service, so its hooks need a grant.
func (m *Machine) AdoptDrain(isRecent bool) {
	if isRecent {
		m.IsDrained = true
	} else {
		m.HasFailedUndrain = true // The channel may be removed before its grant.
		m.RequestReload()
	}
}

// hasNoRelease reports whether the channel has nothing for which its hook could run.
func (m *Machine) hasNoRelease() bool {
	return m.Current == Release{} && m.linkedID == manifest.Digest{}
}

// HasOrphanedDrain reports whether the server is drained, although no release of this channel has failed, or the channel is removed.
func (m *Machine) HasOrphanedDrain() bool {
	return m.HasFailedUndrain && m.Attempt == Attempt{} && (m.isChannelRemoved || m.hasNoRelease() || m.hasSucceeded())
}

// resolveOrphanedDrain lets the channel's own hook end it. Under a cordon, the operator ends one that no hook can.
func (v *View) resolveOrphanedDrain() {
	switch {
	case !v.HasOrphanedDrain() || !v.inputs.IsCaughtUp:
	case v.CanAdoptDrain():
		v.AdoptDrain(false)
	case !v.inputs.HasDrainAdopter && v.inputs.Fleet.IsCordoned(v.config.Self.Name):
		v.HasFailedUndrain = false
	}
}

// isDelegationDue reports whether ActionDelegateDrain is next. isUndrainDue is set if no activation is about to end the drain.
func (v *View) isDelegationDue(isUndrainDue bool) bool {
	return isUndrainDue && v.hasNoRelease() || v.isChannelRemoved && v.IsDrained || v.HasOrphanedDrain() && v.inputs.HasDrainAdopter
}
