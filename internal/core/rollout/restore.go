package rollout

import (
	"cmp"
	"maps"
	"slices"

	"rackswarm/internal/format/record"
	"rackswarm/internal/format/topology"
)

// The functions of this file restore what the trackers have lost with their disks, or a recovery has moved.

// continueSuccess gives a moved release without a plan the success of its earlier rollout, whose later failures still count.
// A moved fallback also keeps the limit of failures of its earlier plan.
func (p *pass) continueSuccess() {
	if fallback := GetFallback(p.channel); fallback != nil && fallback.IsMoved() {
		if moved, earlier := p.FindRollout(fallback.Position), p.FindRollout(fallback.ContinuedPosition); earlier.Result == ResultSucceeded {
			moved.Result, moved.ToleratedCount = ResultSucceeded, max(moved.ToleratedCount, earlier.ToleratedCount)
		}
	}
	if active := p.channel.Active; active != nil && active.IsMoved() && p.channel.GetPlan() == nil && p.FindRollout(active.ContinuedPosition).Result == ResultSucceeded {
		p.FindRollout(active.Position).Result = ResultSucceeded
	}
}

// continuePlanLimits gives a moved plan the limit of failures and the halt of its earlier rollout, so that neither depends on the present servers.
func (p *pass) continuePlanLimits() {
	if p.channel.GetPlan() == nil {
		return
	}
	moved, earlier := p.FindRollout(p.channel.Active.Position), p.FindRollout(p.channel.Active.ContinuedPosition)
	if earlier == nil {
		return
	}
	if moved.ToleratedCount = max(moved.ToleratedCount, earlier.ToleratedCount); moved.Result != ResultNone {
		return
	}
	// updateHalts ends only the halt of moved, so earlier must not keep the count.
	moved.HaltingCount, earlier.HaltingCount = cmp.Or(moved.HaltingCount, earlier.HaltingCount), 0
}

// predatesRecovery reports whether a recovery has followed the start of rollout, so that omitted members may have continued it.
func (p *pass) predatesRecovery(rollout *Rollout) bool {
	return isRecoveredAfter(p.fleet.Position, rollout.Position)
}

// isRecoveredAfter reports whether the generation and the epoch of position have begun after earlier.
func isRecoveredAfter(position, earlier record.Position) bool {
	return record.Position{Generation: position.Generation, Epoch: position.Epoch}.Compare(earlier) > 0
}

// keepsMovedHalt reports whether the failures that have halted earlier still halt its moved plan.
func (p *pass) keepsMovedHalt(earlier *Rollout) bool {
	if p.channel.GetPlan() == nil || p.channel.Active.ContinuedPosition != earlier.Position {
		return false
	}
	moved := p.FindRollout(p.channel.Active.Position)
	return moved.keepsHalt(p.listFailures(p.fleet, p.name, moved))
}

// restorePlan derives the success or the step of the plan from the servers' reports.
func (p *pass) restorePlan() {
	plan := p.channel.GetPlan()
	if plan == nil || p.FindRollout(plan.ReleasePosition).Result != ResultNone {
		return
	}
	rollout, continued := p.FindRollout(plan.ReleasePosition), p.FindRollout(p.channel.Active.ContinuedPosition)
	// Only the success confirms a server under its plan. That of a discarded history ends no halt.
	showsSuccess := func(server *Server) bool {
		report := server.Report
		isContinued := continued != nil && report.RunningPosition == continued.Position && !continued.IsHalted() && !rollout.IsHalted()
		return report.IsConfirmed && !report.IsConfirmedWithoutPlan && (report.RunningPosition == rollout.Position || isContinued)
	}
	if continued != nil && continued.Result == ResultSucceeded || slices.ContainsFunc(p.servers, showsSuccess) {
		p.continueFailures(p.channel.Active, func(entry Entry) bool { // markSucceeded drops the earlier entries.
			return continued != nil && continued.Result == ResultSucceeded && (entry.Phase == PhaseFailed || entry.isAcceptedFailure())
		})
		p.markSucceeded(rollout, len(plan.Steps))
		return
	}
	if continued != nil {
		rollout.StepIndex = max(rollout.StepIndex, continued.StepIndex)
	}
	if rollout.LacksHistory {
		p.restoreStep(rollout, plan)
	}
}

// restoreStep advances rollout to the step of the servers that an earlier cluster has granted. It stops at a step that has
// evidently not begun, since a server may have been relabeled.
func (p *pass) restoreStep(rollout *Rollout, plan *record.Plan) {
	hasAttempted := func(server *Server) bool {
		report := server.Report
		return report.RunningPosition == rollout.Position || report.FailedPosition == rollout.Position || report.IsActivating && report.AwaitedPosition == rollout.Position
	}
	reachedIndex := 0
	for _, server := range p.servers {
		// A server that joins later may have a copy of another's disk.
		if phase := rollout.Entries[server.Name].Phase; hasAttempted(server) && (phase == PhaseUnknown || phase == 0 && (p.input.IsNewCluster || p.isEarlyMember(server))) {
			reachedIndex = max(reachedIndex, plan.FindStepIndex(server.Member))
		}
	}
	for ; rollout.StepIndex < reachedIndex; rollout.StepIndex, rollout.IsBaking = rollout.StepIndex+1, false {
		servers := slices.DeleteFunc(slices.Clone(p.servers), func(server *Server) bool {
			return plan.FindStepIndex(server.Member) != rollout.StepIndex || p.fleet.IsCordoned(server.Name)
		})
		if len(servers) > 0 && !slices.ContainsFunc(servers, func(server *Server) bool { return hasAttempted(server) || !server.IsReachable }) {
			return
		}
	}
}

// isEarlyMember reports whether the leader has found server while its list of servers was still incomplete.
func (p *pass) isEarlyMember(server *Server) bool {
	return server.JoinPosition == record.Position{} && p.input.ListeningTime < LossTimeout
}

// mayHaveEarlierGrant reports whether an earlier cluster may have granted server, which is unreachable and has no entry.
func (p *pass) mayHaveEarlierGrant(rollout *Rollout, server *Server) bool {
	plan := findPlan(p.channel, rollout.Position)
	isStepKnown := plan != nil && (!rollout.LacksHistory || p.isUnobservedPromotion(rollout)) && p.channel.Active.ContinuedPosition == record.Position{}
	return (p.input.IsNewCluster || rollout.PredatesCluster && !server.HasReport) && !server.hasPassed(rollout.Position) &&
		(!isStepKnown || plan.FindStepIndex(server.Member) <= rollout.StepIndex || p.hasReachedStep(rollout, plan, plan.FindStepIndex(server.Member)))
}

// hasReachedStep reports whether a server of stepIndex or a later step runs the release. The StepIndex of a restored tracker may be lower.
func (p *pass) hasReachedStep(rollout *Rollout, plan *record.Plan, stepIndex int) bool {
	return slices.ContainsFunc(p.servers, func(server *Server) bool {
		return server.Report.RunningPosition == rollout.Position && plan.FindStepIndex(server.Member) >= stepIndex
	})
}

// awaitsLostProgress reports whether the trackers have lost the state of the plan of rollout, and unheard servers may show that
// failures do not fail it: by its success, which has confirmed half of the servers, or by a later step, in which it tolerates them.
func (p *pass) awaitsLostProgress(rollout *Rollout, failures []Failure) bool {
	plan := findPlan(p.channel, rollout.Position)
	if !rollout.LacksHistory || rollout.Result != ResultNone || plan == nil {
		return false
	}
	unheardCount := countFunc(p.servers, func(server *Server) bool {
		return !server.IsReachable && rollout.Entries[server.Name].Phase == PhaseUnknown && !p.fleet.IsCordoned(server.Name)
	})
	return unheardCount > 0 && (2*unheardCount >= len(p.servers) || len(failures) <= rollout.ToleratedCount)
}

// renameRollouts applies the names that a recovery has given to discarded releases, so that no other release inherits their failures.
func (p *pass) renameRollouts() {
	for _, release := range p.channel.Recent {
		if rollout := p.FindRollout(release.Position); rollout != nil {
			rollout.ReleaseName = release.Name
		}
	}
}

// RankActivation is channel.TranslatePosition for an activation on member. A promotion or a new canary keeps the position of a
// staged release, so an activation above all candidates of member may be that of a discarded history. It then keeps its position.
func RankActivation(channel record.Channel, member topology.Member, position record.Position) record.Position {
	rank := channel.TranslatePosition(position)
	isAtOrAboveRank := func(release *record.Release) bool { return release.Position.Compare(rank) >= 0 }
	if rank != position && (channel.IsRankUnconditional(position) || slices.ContainsFunc(ListCandidates(channel, member), isAtOrAboveRank)) {
		return rank
	}
	return position
}

// hasPassedMovedRelease reports whether the server runs a release of the selected history that followed release before a recovery moved that,
// or runs release itself and needs it only as a fallback.
func hasPassedMovedRelease(channel record.Channel, release *record.Release, member topology.Member, report Report) bool {
	rank := RankActivation(channel, member, report.RunningPosition)
	// A plan's rollback has the rank of the activations that followed the plan's release, and no ContinuedPosition.
	isRepeated := release.ContinuedPosition != record.Position{} && (channel.Active == nil || release.Position.Compare(channel.Active.Position) >= 0)
	return rank != report.RunningPosition && (rank.Compare(release.Position) > 0 || rank == release.Position && !isRepeated)
}

// continuesRollout reports whether a recovery has moved release, and no command has started another rollout of it. A promotion starts none.
func continuesRollout(release *record.Release) bool {
	return release.IsMoved() || release.ContinuedPosition != record.Position{} && !release.IsRollback && release.SelectedPosition.Compare(release.Position) > 0
}

// isAcceptedFailure reports whether clear-halt has excused a failure of the server, and not only its silence.
func (e Entry) isAcceptedFailure() bool {
	return e.Phase == PhaseExcused && e.RecordPosition != record.Position{}
}

// continueAcceptedFailures gives the moved active and staged releases the accepted failures of their earlier positions.
func (p *pass) continueAcceptedFailures() {
	for _, release := range []*record.Release{p.channel.Active, p.channel.Staged} {
		p.continueFailures(release, Entry.isAcceptedFailure)
	}
}

// continueFailures copies the last entry of each server from the earlier positions of a moved release, if isSelected accepts it. release may be nil.
func (p *pass) continueFailures(release *record.Release, isSelected func(Entry) bool) {
	if release == nil || !continuesRollout(release) {
		return
	}
	moved, hasLaterEntry := p.FindRollout(release.Position), map[string]bool{}
	for _, source := range p.listSources(moved)[1:] {
		isContinued := p.isMovedFrom(release, source)
		for name, entry := range source.Entries {
			if isContinued && isSelected(entry) && moved.Entries[name].Phase <= PhaseUnknown && !hasLaterEntry[name] {
				moved.Entries[name] = entry
			}
			hasLaterEntry[name] = hasLaterEntry[name] || entry.Phase > PhaseUnknown
		}
	}
}

// isMovedFrom reports whether one or more recoveries have moved release from the position of source.
func (p *pass) isMovedFrom(release *record.Release, source *Rollout) bool {
	return source.Position != release.Position && (source.Position == release.ContinuedPosition || p.channel.TranslatePosition(source.Position) == release.Position)
}

// continuesAsPlan reports whether a recovery has moved the release of the running plan from the position of source.
func (p *pass) continuesAsPlan(source *Rollout) bool {
	active := p.channel.Active
	return active != nil && continuesRollout(active) && p.isInRunningPlan(p.channel, active.Position) && source.ReleaseName == active.Name && p.isMovedFrom(active, source)
}

// listContinuedRollouts returns the earlier rollouts of the running plan of rollout, newest first. Without a move there is none.
func (p *pass) listContinuedRollouts(rollout *Rollout) []*Rollout {
	if findPlan(p.channel, rollout.Position) == nil || !continuesRollout(p.channel.Active) {
		return nil
	}
	return slices.DeleteFunc(p.listSources(rollout), func(source *Rollout) bool { return !p.continuesAsPlan(source) })
}

// mergeContinuedEntries returns the entries of rollout, and for each other server its last one in listContinuedRollouts.
// So a server that has left before a move still counts in its step. The caller must not modify the result.
func (p *pass) mergeContinuedEntries(rollout *Rollout) map[string]Entry {
	sources := p.listContinuedRollouts(rollout)
	if len(sources) == 0 {
		return rollout.Entries
	}
	entries := map[string]Entry{}
	for _, source := range slices.Backward(sources) {
		maps.Copy(entries, source.Entries)
	}
	maps.Copy(entries, rollout.Entries)
	return entries
}

// hasJoinedBeforeMove reports whether the server may have replaced one that had left the plan of rollout before a recovery moved that.
func (p *pass) hasJoinedBeforeMove(rollout *Rollout, nodeName string) bool {
	return slices.ContainsFunc(p.listContinuedRollouts(rollout), func(source *Rollout) bool { return source.Entries[nodeName].isReplacement() })
}

// AwaitsRetryAfterMove reports whether only a retry-hook lets member activate the moved release, since clear-halt has accepted
// its failure there. report may not show that failure: it has none for a health check, and a later activation erases it.
func (r *Rollout) AwaitsRetryAfterMove(channel record.Channel, release *record.Release, member topology.Member, report Report) bool {
	entry := r.GetEntry(member.Name)
	hasRecovered := report.RunningName == release.Name && report.IsHealthy()
	return entry.isAcceptedFailure() && continuesRollout(release) && channel.FindHookRetry(member).Compare(entry.RecordPosition) <= 0 &&
		report.RunningName != "" && report.RunningPosition != release.Position && report.FailedPosition != release.Position && !hasRecovered
}

// TranslateFailedPosition returns failedPosition, or the position to which a recovery has moved its release.
func TranslateFailedPosition(channel record.Channel, failedPosition record.Position) record.Position {
	if rank := channel.TranslatePosition(failedPosition); rank != failedPosition {
		if release := findRelease(channel, rank); release != nil && continuesRollout(release) {
			return rank
		}
	}
	return failedPosition
}

// hasUnlistedFailure reports whether the release of rollout has failed on server before a recovery moved it, and no entry shows that.
// One that clear-halt has accepted is not inherited, and still counts in its step.
func (p *pass) hasUnlistedFailure(rollout *Rollout, server *Server, entry Entry) bool {
	return entry.Phase <= PhaseUnknown && TranslateFailedPosition(p.channel, server.Report.FailedPosition) == rollout.Position &&
		p.getEffectiveEntry(rollout, server.Name).Cause == ""
}

// resolveRunningName returns the name that channel has for the server's release. A recovery renames a discarded one whose name is taken.
func resolveRunningName(channel record.Channel, report Report) string {
	if index := slices.IndexFunc(channel.Recent, func(release record.Release) bool { return release.Position == report.RunningPosition }); index >= 0 && report.RunningName != "" {
		return channel.Recent[index].Name
	}
	return report.RunningName
}
