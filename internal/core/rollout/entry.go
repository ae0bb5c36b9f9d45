package rollout

import (
	"cmp"
	"slices"
	"strings"

	"rackswarm/internal/format/record"
)

// maxCauseLength limits Entry.Cause, in bytes. A server's own report has the whole text.
const maxCauseLength = 200

// applyClearHalt excuses the failures and the silence that precede a new clear-halt.
func (p *pass) applyClearHalt() {
	cleared := p.channel.HaltClearedPosition
	if p.HaltClearedPosition == cleared {
		return
	}
	p.HaltClearedPosition = cleared
	for _, rollout := range p.Rollouts {
		if !p.isClearable(rollout.ReleaseName) {
			continue
		}
		rollout.HaltClearedPosition = cleared
		for name, entry := range rollout.Entries {
			if entry.RecordPosition.Compare(cleared) >= 0 || p.isUnaffectedByClearHalt(name, entry) {
				continue
			}
			if entry.Phase == PhaseAbsent && p.byName[name] == nil || entry.HasLostDisk && p.byName[name] != nil && p.byName[name].IsReachable {
				delete(rollout.Entries, name)
				continue
			}
			isUnreachable := entry.isMonitored() && (p.byName[name] == nil || !p.byName[name].IsReachable) && !p.hasDepartedWithoutFailure(name, entry)
			if entry.Phase == PhaseObserved && entry.Cause == "" && (entry.IsSilent() || isUnreachable) && !p.isUnhealthy(rollout, name) {
				entry.RecordPosition = record.Position{} // Its failure has ended, so isAcceptedFailure must be false.
			}
			if entry.Cause, entry.IsRetry = "", false; entry.Phase == PhaseFailed || entry.IsSilent() || isUnreachable || p.isUnhealthy(rollout, name) {
				entry.Phase, entry.Presence, entry.HasLostDisk = PhaseExcused, PresenceReporting, false
			}
			rollout.Entries[name] = entry
		}
	}
}

// isUnaffectedByClearHalt reports whether the observed server has applied its cordon without a failure or a silence,
// or is exempt, so that its entry matters only to CountSilentServers.
func (p *pass) isUnaffectedByClearHalt(nodeName string, entry Entry) bool {
	server := p.byName[nodeName]
	isUnderMaintenance := entry.Cause == "" && !entry.IsSilent() && server != nil && server.Report.IsCordoned
	return entry.Phase == PhaseObserved && (isUnderMaintenance || entry.IsExempt)
}

// hasDepartedWithoutFailure reports whether the server has exited cleanly after a successful activation, so that clear-halt has nothing to excuse.
func (p *pass) hasDepartedWithoutFailure(nodeName string, entry Entry) bool {
	server := p.byName[nodeName]
	return entry.Phase == PhaseObserved && entry.Cause == "" && (entry.Presence == PresenceDeparted || server != nil && server.HasDeparted)
}

// isClearable reports whether clear-halt concerns the release: it is active or staged, or the active rollback has replaced it.
func (p *pass) isClearable(releaseName string) bool {
	active, staged, past := p.channel.Active, p.channel.Staged, p.channel.PastRollouts
	return staged != nil && staged.Name == releaseName ||
		active != nil && (active.Name == releaseName || active.IsRollback && len(past) > 0 && past[0].Release.Name == releaseName)
}

func (p *pass) isUnhealthy(rollout *Rollout, nodeName string) bool {
	server := p.byName[nodeName]
	return server != nil && server.Report.RunningPosition == rollout.Position && server.Report.Health == HealthUnhealthy
}

// isMonitored reports whether the silence of the server counts against the release.
func (e Entry) isMonitored() bool { return e.Phase == PhaseGranted || e.Phase == PhaseObserved }

// applyReports updates the entries of rollout from the servers' reports, and from their absence.
func (p *pass) applyReports(rollout *Rollout) {
	hasPlan, isOpen := findPlan(p.channel, rollout.Position) != nil, p.isOpen(rollout)
	rollout.PredatesCluster = rollout.PredatesCluster || p.input.IsNewCluster
	rollout.PredatesController = rollout.PredatesController || p.input.PredatesController
	isLive := p.isUnproven(rollout) || findRelease(p.channel, rollout.Position) != nil
	for name, entry := range rollout.Entries {
		if server := p.byName[name]; server == nil {
			rollout.setEntry(name, p.applyRemoval(rollout, name, entry))
		} else {
			rollout.setEntry(name, p.applyReport(rollout, server, entry))
		}
	}
	if !isLive || !hasPlan && p.isHookless() {
		return
	}
	for _, server := range p.servers {
		if _, hasEntry := rollout.Entries[server.Name]; !hasEntry && (hasPlan || server.Report.HasHooks() || !server.HasReport) {
			rollout.setEntry(server.Name, p.applyReport(rollout, server, p.deriveEntry(rollout, server, isOpen, Entry{})))
		}
	}
}

// isHookless reports whether servers have reported, and none of them has hooks.
func (p *pass) isHookless() bool {
	return slices.ContainsFunc(p.servers, func(server *Server) bool { return server.HasReport }) &&
		!slices.ContainsFunc(p.servers, func(server *Server) bool { return server.Report.HasHooks() })
}

func (r *Rollout) setEntry(nodeName string, entry Entry) {
	if entry.Phase == 0 {
		delete(r.Entries, nodeName)
	} else {
		r.Entries[nodeName] = entry
	}
}

// newEntry returns an entry of server without a Phase.
func (p *pass) newEntry(rollout *Rollout, server *Server) Entry {
	staged := p.channel.Staged
	return Entry{
		Location: server.Location, IsLate: rollout.IsBaking, HasJoined: p.mayHaveJoined(server) || p.hasJoinedBeforeMove(rollout, server.Name),
		IsCanary: staged != nil && (staged.Position == rollout.Position || p.findHeir(rollout.ReleaseName, rollout.Position) == staged),
	}
}

// deriveEntry returns the entry of a server that has none, because it has needed no grant or an earlier cluster has granted it.
// previous is zero, or the entry in PhaseAbsent or PhaseUnknown that the server's report replaces.
func (p *pass) deriveEntry(rollout *Rollout, server *Server, isOpen bool, previous Entry) Entry {
	entry := p.newEntry(rollout, server)
	switch {
	case server.IsReachable && server.Report.IsActivating && server.Report.AwaitedPosition == rollout.Position:
		entry.Phase, entry.IsExempt = PhaseGranted, isExempt(rollout, server)
	case server.IsReachable && server.Report.RunningPosition == rollout.Position && server.Report.IsLoaded &&
		(isOpen || server.Report.Health == HealthUnhealthy && p.isUnproven(rollout)):
		entry.Phase, entry.IsLate = PhaseObserved, false
	case !isOpen:
	case server.IsReachable && p.mayHaveLostFailure(rollout, server, previous):
		entry.Phase, entry.HasLostDisk = PhaseUnknown, true
	case server.IsReachable:
	case p.mayHaveEarlierGrant(rollout, server) && (!entry.IsCanary || p.channel.SelectRelease(server.Member) == p.channel.Staged):
		entry.Phase = PhaseUnknown
	default:
		entry.Phase = PhaseAbsent
	}
	return entry
}

// applyReport returns the entry that follows from the last report of server.
func (p *pass) applyReport(rollout *Rollout, server *Server, entry Entry) Entry {
	entry = resolveImportedFailure(rollout, server, entry)
	if isRetiredNameReused(rollout, server, entry) {
		entry.HasSwitched = entry.HasSwitched && !server.IsReachable
		return entry // It describes the departed machine until server has a grant.
	}
	if server.IsReachable && (entry.Phase == PhaseAbsent || entry.Phase == PhaseUnknown) {
		entry = p.deriveEntry(rollout, server, p.isOpen(rollout), entry)
	}
	entry = p.applyFailures(rollout, server, applyActivationProgress(rollout, server, p.applyUngrantedActivation(rollout, server, entry)))
	if server.IsReachable {
		entry = p.applySuccess(rollout, server, p.countReplacement(rollout, server, entry))
		entry.HasReportedRestore = server.Report.MayHaveLostFault
	} else if entry.Phase == PhaseGranted && server.Report.RunningPosition == rollout.Position && server.Report.IsHealthy() && server.HasDeparted {
		entry.Phase = PhaseObserved // The report of the result has directly preceded the exit.
	}
	if entry.Labels = ""; entry.Phase != 0 && entry.Phase != PhaseConfirmed && !entry.IsExempt || entry.Cause != "" {
		entry.Labels = server.Labels
	}
	switch {
	case entry.Phase == PhaseAbsent && p.hasLeftBeforeRollout(server):
		return Entry{}
	case server.HasDeparted && entry.Phase == PhaseGranted && p.isTrusted(rollout): // A good release has not caused the exit.
		entry.Presence = PresenceReporting
		return revokeGrant(entry)
	case server.IsReachable, !entry.isMonitored():
		entry.Presence, entry.IsRestoredSilence = PresenceReporting, false
	case server.HasDeparted && entry.Phase == PhaseObserved, server.isAbsent() && isUngrantedReplacement(rollout, server.Report, entry):
		entry.Presence, entry.HadRelease = PresenceDeparted, false
	case server.isAbsent() && p.isObservedUnderCordon(server.Name, entry):
		entry.Phase, entry.Presence, entry.HasSwitched = PhaseAbsent, PresenceReporting, true
	case server.SilentTime >= LossTimeout:
		entry.Presence = PresenceLost
	case server.isAbsent():
		entry.Presence = max(entry.Presence, PresenceSilent)
	}
	return entry
}

// isRetiredNameReused reports whether entry is that of a machine which has left, and server lacks its activation.
// countReplacement handles an empty disk that directly follows a clean exit. Without HasSwitched, that was the exit of a replacement.
func isRetiredNameReused(rollout *Rollout, server *Server, entry Entry) bool {
	report := server.Report
	lacksRelease := report.RunningName != rollout.ReleaseName && report.RunningPosition.Compare(rollout.Position) < 0
	return entry.Phase == PhaseObserved && entry.Presence == PresenceDeparted && entry.Cause == "" &&
		lacksRelease && !server.HasDeparted && (report.RunningName != "" || !server.FollowsCleanExit || !entry.HasSwitched)
}

// countReplacement returns entry with a new server that has taken the name. After a crash, applyFailures has given entry a Cause.
func (p *pass) countReplacement(rollout *Rollout, server *Server, entry Entry) Entry {
	if entry.Phase == PhaseObserved && entry.Cause == "" && entry.HasSwitched && server.Report.RunningName == "" && server.FollowsCleanExit &&
		!p.fleet.IsCordoned(server.Name) && p.isInRunningPlan(p.channel, rollout.Position) {
		entry.ReplacementCount, entry.HasSwitched = entry.ReplacementCount+1, false
	}
	return entry
}

// isUngrantedReplacement reports whether countReplacement has counted the server, and entry still has the activation of its predecessor.
func isUngrantedReplacement(rollout *Rollout, report Report, entry Entry) bool {
	return entry.Phase == PhaseObserved && entry.Cause == "" && entry.ReplacementCount > 0 && !entry.HasSwitched && report.RunningPosition.Compare(rollout.Position) < 0
}

// isObservedUnderCordon reports whether a silence that begins now is maintenance. The server then counts like
// one that is down before its turn, also after uncordon. A silence during a hook, or from before the cordon, still counts.
func (p *pass) isObservedUnderCordon(nodeName string, entry Entry) bool {
	return entry.Phase == PhaseObserved && entry.Cause == "" && !entry.IsSilent() && !entry.IsExempt && p.fleet.IsCordoned(nodeName)
}

// applyActivationProgress records the switch of a granted server, and ends the grant of one that no pass has seen healthy after its hook.
func applyActivationProgress(rollout *Rollout, server *Server, entry Entry) Entry {
	report := server.Report
	if entry.Phase != PhaseGranted || report.RunningPosition != rollout.Position {
		return entry
	}
	if entry.HasSwitched = true; server.IsReachable && report.IsLoaded && report.Health == HealthUnhealthy && report.AwaitedPosition != rollout.Position {
		entry.Phase, entry.IsRetry = PhaseObserved, false
	}
	return entry
}

// applyFailures also applies to the last report of an unreachable server.
// Under a cordon, only a failed activation counts, a crash in its hook, and what explains a silence from before the cordon.
func (p *pass) applyFailures(rollout *Rollout, server *Server, entry Entry) Entry {
	report, isCordoned := server.Report, server.Report.IsCordoned || p.fleet.IsCordoned(server.Name)
	isRunning := report.RunningPosition == rollout.Position || report.hasWrongVariant() && report.RunningName == rollout.ReleaseName
	switch {
	case report.FailedPosition == rollout.Position && report.FailureRecordPosition.Compare(entry.RecordPosition) >= 0, p.hasUnlistedFailure(rollout, server, entry):
		if entry.Phase == 0 && rollout.Result == ResultSucceeded && rollout.LacksHistory && !report.FailureBackup.predatesSuccess(rollout.Position) {
			entry.HasJoined = false // An earlier cluster has granted the server, and its success has tolerated the failure.
		}
		entry.Phase, entry.Cause, entry.RecordPosition, entry.IsRetry = PhaseFailed, truncateCause(report.FailureCause), report.FailureRecordPosition, false
		entry.RevokedRetryPosition = record.Position{}
		if entry.RecordPosition.Compare(rollout.HaltClearedPosition) < 0 {
			entry.Phase, entry.Cause = PhaseExcused, ""
		}
	case isCordoned && (entry.IsExempt || !entry.IsSilent() && (entry.Phase != PhaseGranted || report.Fault == "")):
		entry.HadRelease = false
	case entry.Cause == "" && hasReturnedWithEarlierDisk(rollout, server, entry) && server.FollowsCleanExit &&
		(entry.Phase == PhaseObserved && entry.Presence != PresenceLost || p.isTrusted(rollout)): // See applyRemoval for PresenceLost.
		entry.HadRelease = false
	case entry.Cause == "" && hasReturnedWithEarlierDisk(rollout, server, entry):
		entry.Cause, entry.RecordPosition = "the server went silent, and returned with an earlier or empty disk", p.fleet.Position
	case !isRunning, entry.Phase == PhaseExcused, entry.Cause != "" && !entry.IsRetry:
	case report.Fault != "" && report.FaultRecordPosition.Compare(entry.RecordPosition) >= 0 && report.FaultRecordPosition.Compare(rollout.HaltClearedPosition) >= 0 &&
		entry.isMonitored() && (rollout.Result != ResultSucceeded || rollout.isHaltedBy(entry)) && !p.isTrusted(rollout):
		entry.Cause, entry.RecordPosition, entry.IsRetry = truncateCause(report.Fault), report.FaultRecordPosition, false
		entry.RevokedRetryPosition = record.Position{}
	case report.Health == HealthUnhealthy && !isCordoned && report.IsLoaded && !report.hasWrongVariant() && (entry.Phase == PhaseObserved || entry.Phase == PhaseConfirmed) && p.isUnproven(rollout):
		entry.Cause, entry.RecordPosition = "the health check fails", p.fleet.Position
	}
	return entry
}

// truncateCause keeps both ends, since the output of a hook ends with its error.
func truncateCause(cause string) string {
	if len(cause) > maxCauseLength {
		cause = cause[:maxCauseLength/3] + " ... " + cause[len(cause)-maxCauseLength*3/5:]
	}
	return cmp.Or(strings.ToValidUTF8(cause, ""), "the activation has failed")
}

// applySuccess applies the report of a reachable server.
func (p *pass) applySuccess(rollout *Rollout, server *Server, entry Entry) Entry {
	isHealthy := server.isHealthyOn(rollout.Position)
	if isHealthy && entry.Phase == PhaseObserved && !entry.IsExempt && !p.fleet.IsCordoned(server.Name) {
		entry.HadRelease = true
	}
	if isHealthy && entry.Phase == PhaseFailed && entry.IsSelfGranted { // An agent that predates the controller has repeated its hook.
		entry.Phase, entry.IsRetry = PhaseGranted, true
	}
	if isHealthy && (entry.Phase == PhaseGranted || entry.Phase == PhaseExcused) {
		if entry.Phase = PhaseObserved; entry.IsRetry {
			entry.Cause, entry.IsRetry = "", false
		}
	}
	if isHealthy && server.Report.Fault == "" && server.Report.AwaitedPosition != rollout.Position && isRetryRequested(p.channel, server.Member, entry) {
		entry.Phase, entry.Cause = PhaseObserved, "" // The server has nothing to repeat.
	}
	hasSucceeded := rollout.Result == ResultSucceeded
	isPlanned := p.isInRunningPlan(p.channel, rollout.Position)
	isProven := p.isTrusted(rollout) || server.Report.IsConfirmed && !hasSucceeded || server.HealthyTime >= ObservationPeriod && !isPlanned
	switch {
	case entry.Phase == PhaseObserved && isPlanned && server.hasPassed(rollout.Position):
		return revokeGrant(entry)
	case entry.Phase == PhaseObserved && (isHealthy && isProven || server.hasPassed(rollout.Position)):
		entry.Phase, entry.IsExempt = PhaseConfirmed, false
	case entry.Phase == PhaseObserved && hasSucceeded && entry.Cause != restoredCause && (entry.Cause == "" || !rollout.isHaltedBy(entry)):
		entry.IsExempt = true
	case entry.Phase == PhaseGranted && !p.canUseGrant(rollout, server):
		return revokeGrant(entry)
	}
	return entry
}

// canUseGrant reports whether server has switched to the release of rollout, or may yet do so.
func (p *pass) canUseGrant(rollout *Rollout, server *Server) bool {
	if server.Report.RunningPosition == rollout.Position && !server.hasPassed(rollout.Position) || server.Report.AwaitedPosition == rollout.Position {
		return true
	}
	assigned := p.selectRelease(server)
	return assigned != nil && assigned.Position == rollout.Position
}

// revokeGrant returns entry without its unfinished activation. A Cause stays.
func revokeGrant(entry Entry) Entry {
	if entry.Cause == "" {
		return Entry{}
	}
	if entry.IsRetry && !entry.IsSelfGranted && entry.Presence != PresenceLost && entry.Cause != restoredCause {
		entry.RevokedRetryPosition = entry.RecordPosition
	}
	entry.Phase, entry.IsRetry = PhaseFailed, false
	return entry
}
