package rollout

import (
	"slices"
	"time"

	"rackswarm/internal/format/record"
)

// An agent that predates the controller claims a slot from its rack peers, and requests no grant; see package legacyreload.

// claimTimeout bounds the time from a rack peer's answer to such a claim until the report of the hook. The claim's calls time out after 9 s in all.
const claimTimeout = 10 * time.Second

func (s *Server) runsUngrantedHook() bool {
	return s.Report.PredatesController && s.Report.IsHookRunning
}

// awaitsUngrantedClaims reports whether a rack peer may have claimed a slot before the request of server, and has yet to report its hook.
func (p *pass) awaitsUngrantedClaims(server *Server) bool {
	return server.RequestTime < claimTimeout && slices.ContainsFunc(p.racks[server.Location], func(other *Server) bool {
		return other.Report.PredatesController && !other.isAbsent() && !p.fleet.IsCordoned(other.Name)
	})
}

// mayClaimSlotUnseen reports whether server predates the controller, and may activate the release of rollout
// behind a partition. A rollback to a good release does not wait for it.
func (p *pass) mayClaimSlotUnseen(rollout *Rollout, server *Server) bool {
	report := server.Report
	isPending := report.RunningPosition.Compare(rollout.Position) < 0 && report.FailedPosition.Compare(rollout.Position) < 0
	mayRun := !server.IsReachable && !server.HasDeparted && !server.HasExited
	return report.PredatesController && mayRun && isPending && rollout.PredatesController && p.isOpen(rollout) &&
		p.channel.SelectRelease(server.Member) == findRelease(p.channel, rollout.Position)
}

// HasLegacyRollout reports whether Server.HasExited may matter.
func (s State) HasLegacyRollout() bool {
	for _, channel := range s.Channels {
		if slices.ContainsFunc(channel.Rollouts, func(rollout *Rollout) bool { return rollout.PredatesController && rollout.Result == ResultNone }) {
			return true
		}
	}
	return false
}

// applyUngrantedActivation returns entry with the unfinished activation of an agent that predates the controller.
func (p *pass) applyUngrantedActivation(rollout *Rollout, server *Server, entry Entry) Entry {
	report := server.Report
	if !report.PredatesController || report.RunningPosition != rollout.Position || report.IsLoaded {
		return entry
	}
	mayBeExcused := !server.IsReachable && (!p.isOpen(rollout) || p.channel.HaltClearedPosition.Compare(rollout.Position) > 0)
	switch {
	case entry.Phase <= PhaseUnknown && report.IsHookRunning && !mayBeExcused:
		entry = p.newEntry(rollout, server)
		entry.Phase, entry.IsSelfGranted = PhaseGranted, true
	case entry.Phase == PhaseGranted && entry.IsSilent() && entry.Cause == "" && server.IsReachable: // Such an agent reports no Fault.
		entry.Cause, entry.RecordPosition, entry.IsRetry = "the agent restarted before the hook succeeded", rollout.Position, true
	}
	return entry
}

// PermitsRelease reports whether channel permits the release at position on any server.
func PermitsRelease(channel record.Channel, position record.Position) bool {
	return findRelease(channel, position) != nil
}
