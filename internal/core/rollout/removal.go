package rollout

import "rackswarm/internal/core/membership"

// applyRemoval returns the entry of a server that Input.Servers lacks. Its failure stays. Unless an operator
// or a clean exit has removed it, it may still run, so it counts like any other unreachable server.
func (p *pass) applyRemoval(rollout *Rollout, nodeName string, entry Entry) Entry {
	cause := p.findRemovalCause(nodeName)
	mayRun := mayRunAfter(cause)
	// After PresenceLost, the exit may be that of a later process, which has not reported in this channel.
	hasLeftCleanly := entry.Presence == PresenceDeparted ||
		entry.Phase == PhaseObserved && entry.Presence != PresenceLost && (cause == membership.RemovalDeparted || p.hasUnsubscribedCleanly(nodeName, entry))
	isRetiredUnderCordon := !mayRun && (entry.Phase == PhaseAbsent && entry.HasSwitched || p.isObservedUnderCordon(nodeName, entry))
	switch {
	case cause == membership.RemovalUnknown && p.input.ListeningTime < SilenceTimeout: // A new leader may lack the name.
		p.lacksServers = p.lacksServers || entry.isMonitored() && !entry.IsExempt && entry.Presence == PresenceReporting
	case entry.IsExempt:
		return Entry{}
	case entry.Cause != "":
		entry = revokeGrant(entry)
		entry.Presence = PresenceReporting
	case entry.Phase == PhaseGranted && cause == membership.RemovalDeparted && p.isTrusted(rollout):
		return Entry{}
	case (entry.Phase == PhaseObserved && hasLeftCleanly || isRetiredUnderCordon) && (p.isInRunningPlan(p.channel, rollout.Position) || p.continuesAsPlan(rollout)):
		entry.Phase, entry.Presence, entry.HadRelease = PhaseObserved, PresenceDeparted, false // It still counts among the servers of its step.
	case !hasLeftCleanly && p.isObservedUnderCordon(nodeName, entry):
		entry.Phase, entry.HasSwitched = PhaseAbsent, true
	case entry.isMonitored() && !hasLeftCleanly:
		if entry.Presence = max(entry.Presence, PresenceSilent); cause == membership.RemovalRequested || p.input.ListeningTime >= LossTimeout {
			entry.Presence = PresenceLost
		}
	case entry.Phase == PhaseUnknown && (entry.IsCanary || mayRun):
	case entry.Phase == PhaseAbsent && mayRun && p.isInRunningPlan(p.channel, rollout.Position):
	default:
		return Entry{}
	}
	return entry
}

// hasUnsubscribedCleanly reports whether the server has exited and started without the channel between two passes.
func (p *pass) hasUnsubscribedCleanly(nodeName string, entry Entry) bool {
	return !entry.IsSilent() && p.input.FollowsCleanExit != nil && p.input.FollowsCleanExit(nodeName)
}

func (p *pass) findRemovalCause(nodeName string) membership.RemovalCause {
	if p.input.FindRemovalCause == nil {
		return membership.RemovalUnknown
	}
	return p.input.FindRemovalCause(nodeName)
}

// mayRunAfter reports whether a server may still run after a removal with cause.
func mayRunAfter(cause membership.RemovalCause) bool {
	return cause == membership.RemovalUnknown || cause == membership.RemovalExpired
}
