package rollout

import (
	"maps"
	"slices"

	"rackswarm/internal/format/record"
)

// hasReturnedWithEarlierDisk reports whether server has lost the disk with its activation, and so its own record of a crash.
func hasReturnedWithEarlierDisk(rollout *Rollout, server *Server, entry Entry) bool {
	if !server.IsReachable || !entry.isMonitored() {
		return false
	}
	// Without a silence, a lower position may be that of a delayed report.
	hasSwitched := entry.Phase == PhaseObserved || entry.HasSwitched
	return entry.HadRelease && server.Report.RunningName == "" ||
		hasSwitched && entry.IsSilent() && server.Report.RunningPosition.Compare(rollout.Position) < 0 ||
		entry.Phase == PhaseObserved && entry.IsSilent() && server.Report.MayHaveLostFault && !entry.HasReportedRestore && rollout.Result == ResultNone
}

// mayHaveLostFailure reports whether both server and the trackers may have lost the evidence of a failure in rollout.
func (p *pass) mayHaveLostFailure(rollout *Rollout, server *Server, previous Entry) bool {
	isEmpty := server.Report.RunningName == "" && server.Report.FailedPosition == record.Position{}
	return previous.HasLostDisk || rollout.LacksHistory && !p.isUnobservedPromotion(rollout) && isEmpty && (p.input.IsNewCluster || previous.Phase == PhaseUnknown)
}

// dropLostDisks deletes the entries with HasLostDisk once a halt would protect no other server from the release.
func (p *pass) dropLostDisks(rollout *Rollout) {
	if !rollout.LacksHistory {
		return
	}
	isProtected := func(server *Server) bool {
		report := server.Report
		switch {
		case rollout.Entries[server.Name].HasLostDisk, p.fleet.IsCordoned(server.Name):
			return false
		case !server.HasReport:
			return !server.isAbsent()
		default:
			return report.RunningName != "" && report.RunningPosition.Compare(rollout.Position) < 0 && report.FailedPosition.Compare(rollout.Position) < 0 &&
				(report.HasHooks() || findPlan(p.channel, rollout.Position) != nil)
		}
	}
	if !slices.ContainsFunc(p.servers, isProtected) {
		maps.DeleteFunc(rollout.Entries, func(_ string, entry Entry) bool { return entry.HasLostDisk })
	}
}

// canResumeLostGrant reports whether server has crashed in a hook whose grant the trackers have lost, and only unreachable servers
// could keep it from repeating that. It is out of service until then, and reverts only at a second crash.
func (p *pass) canResumeLostGrant(rollout *Rollout, server *Server) bool {
	report := server.Report
	if rollout.Position.Compare(p.UnobservedPosition) > 0 || report.RunningPosition != rollout.Position || report.IsLoaded || report.Fault == "" {
		return false
	}
	return countFunc(p.racks[server.Location], func(other *Server) bool { return other.IsReachable && p.occupiesSlot(rollout, other) }) <
		p.computeSlotCount(rollout, server.Location)
}

// markUnobservedPromotion sets LacksHistory if the active release was staged when the trackers lost their disks, or had been
// replaced without a good rollout, and they have received no FailureBackup since, so that its earlier failures may be unknown.
func (p *pass) markUnobservedPromotion() {
	if p.channel.Active == nil || p.FailureBackup.decode().GetEpoch() >= minIntactEpoch {
		return
	}
	rollout := p.FindRollout(p.channel.Active.Position)
	if rollout.Result != ResultNone || p.channel.Active.IsMoved() {
		return
	}
	wasStaged := slices.ContainsFunc(p.listSources(rollout), func(source *Rollout) bool { return source.Position == p.UnobservedPosition && !source.LacksHistory })
	wasReplaced := rollout.InheritsFailures && slices.ContainsFunc(p.channel.PastRollouts, func(past record.PastRollout) bool {
		return past.Release.Name == rollout.ReleaseName && !past.IsGood && past.Release.Position.Compare(p.UnobservedPosition) < 0
	})
	rollout.LacksHistory = rollout.LacksHistory || wasStaged || wasReplaced
}

// isUnobservedPromotion reports whether markUnobservedPromotion has marked rollout, and that has another position than the staged or replaced release.
func (p *pass) isUnobservedPromotion(rollout *Rollout) bool {
	return rollout.LacksHistory && rollout.Position.Compare(p.UnobservedPosition) > 0
}

// findUnobservedSuccess returns the successful isUnobservedPromotion that inherits the failures of source, or nil.
func (p *pass) findUnobservedSuccess(source *Rollout) *Rollout {
	for _, heir := range p.Rollouts {
		if heir.Result == ResultSucceeded && p.isUnobservedPromotion(heir) && slices.Contains(p.listSources(heir)[1:], source) {
			return heir
		}
	}
	return nil
}

// awaitsEarlierServer reports whether emptied trackers have heard only new servers, while those with the FailureBackup may yet reconnect.
func (p *pass) awaitsEarlierServer(rollout *Rollout) bool {
	return rollout.LacksHistory && p.input.ListeningTime < LossTimeout && len(rollout.Entries) > 0 &&
		!slices.ContainsFunc(p.servers, func(server *Server) bool { return server.IsReachable && !rollout.Entries[server.Name].HasJoined })
}

// awaitsUnlistedServers reports whether emptied trackers may yet learn of the servers among which the plan of rollout tolerates failures,
// or of one whose newer FailureBackup ends a restored failure that has not halted the plan.
func (p *pass) awaitsUnlistedServers(rollout *Rollout, failures []Failure) bool {
	plan := findPlan(p.channel, rollout.Position)
	return plan != nil && rollout.LacksHistory && rollout.Result == ResultNone && rollout.HaltingCount == 0 && p.input.ListeningTime < LossTimeout &&
		(len(failures) <= rollout.ToleratedCount || plan.MaxFailurePercent > 0 || plan.RollsBack && slices.ContainsFunc(failures, Failure.isRestored))
}
