package rollout

import (
	"cmp"
	"slices"

	"rackswarm/internal/format/record"
	"rackswarm/internal/format/topology"
)

// stepCounts divides the uncordoned servers that a plan has reached.
type stepCounts struct {
	// pending and baking include the servers of earlier steps.
	pending, baking int
	// The others count only the servers that the step's own selectors match.
	healthy, excused, absent int
	// failed is the part of absent that has failed.
	failed int
}

// advanceSteps moves rollout, that of the active release, past each finished step. Without a plan it has only the last.
func (p *pass) advanceSteps(rollout *Rollout) {
	plan := cmp.Or(p.channel.GetPlan(), &record.Plan{})
	if p.channel.GetPlan() != nil && plan.BakeDuration == 0 {
		rollout.IsBaking = false // activate --skip-steps may have ended a bake, for which the servers of later steps would be late.
	}
	for rollout.MissingCount = 0; rollout.Result == ResultNone && p.toleratesFailures(rollout) && !p.awaitsEarlierServer(rollout); {
		counts, isLast := p.countStep(rollout, plan), rollout.StepIndex >= len(plan.Steps)
		if isLast {
			counts.absent, counts.excused = counts.absent+counts.excused, 0
		}
		missingCount := max(max(counts.absent, 1)-counts.healthy-counts.excused, p.countMissingAddedServers(rollout))
		if counts.pending == 0 && p.channel.GetPlan() != nil {
			rollout.MissingCount = max(missingCount, 0)
		}
		if rollout.MissingCount > 0 {
			rollout.IsBaking = false // The servers that return are not late.
		}
		if counts.pending > 0 || missingCount > 0 {
			return
		}
		if rollout.IsBaking = counts.baking > 0; rollout.IsBaking {
			return
		}
		if isLast {
			p.markSucceeded(rollout, len(plan.Steps))
		} else {
			rollout.StepIndex++
			p.updateHalts()
		}
	}
}

// toleratesFailures reports whether the failures of rollout let a step finish.
func (p *pass) toleratesFailures(rollout *Rollout) bool {
	if p.channel.GetPlan() != nil {
		return rollout.Halt == HaltNone
	}
	// A server that is only silent counts as absent. No further server remains to be protected from the release.
	return !rollout.IsHalted() && !slices.ContainsFunc(p.listFailures(p.fleet, p.name, rollout), func(failure Failure) bool {
		return failure.Phase == PhaseFailed || failure.Phase == PhaseGranted
	})
}

func (p *pass) countStep(rollout *Rollout, plan *record.Plan) (counts stepCounts) {
	hasPlan, lastBakedIndex := p.channel.GetPlan() != nil, -1
	for _, server := range p.servers {
		stepIndex := plan.FindStepIndex(server.Member)
		if stepIndex > rollout.StepIndex || !p.isCountedInSteps(server) {
			continue
		}
		entry, own := p.getEffectiveEntry(rollout, server.Name), &stepCounts{}
		if plan.IsInStep(server.Member, rollout.StepIndex) {
			own = &counts
		}
		if server.IsReachable && isRetiredNameReused(rollout, server, entry) {
			entry = Entry{}
		}
		isLate := entry.isLateForBake() || entry.Phase <= PhaseUnknown && rollout.IsBaking
		switch {
		case hasPlan && entry.isFailure():
			own.absent++
			own.failed++
		case entry.HasLostDisk:
			own.absent++
		case server.isHealthyOn(rollout.Position):
			if own.healthy++; (server.HealthyTime < plan.BakeDuration || server.Report.Health == HealthFailing) && !isLate {
				counts.baking++
			} else if server.HealthyTime >= plan.BakeDuration && own == &counts {
				lastBakedIndex = max(lastBakedIndex, stepIndex)
			}
		case entry.Phase == PhaseConfirmed && (!server.IsReachable || server.hasPassed(rollout.Position)) && !hasPlan:
			own.healthy++
		case entry.Phase == PhaseExcused, server.IsReachable && p.isUnhealthy(rollout, server.Name) && p.isTrusted(rollout):
			own.excused++
		case server.isAbsent(), server.hasPassed(rollout.Position), !server.IsReachable && !entry.isMonitored() && !hasPlan:
			own.absent++
		case hasPassedMovedRelease(p.channel, p.channel.Active, server.Member, server.Report):
			own.absent++
		case isLate:
		case !entry.isMonitored() && p.hasJoinedDuringRollout(server):
			own.absent++
		default:
			counts.pending++
		}
	}
	isInStep := func(member topology.Member) bool { return plan.IsInStep(member, rollout.StepIndex) }
	counts.absent += countFunc(p.listExpiredMembers(rollout), isInStep) - p.countOffsetFailures(rollout, counts.failed, isInStep)
	if hasPlan && counts.healthy > 0 && p.lacksBakedServer(rollout, plan, lastBakedIndex) {
		counts.baking++
	}
	return counts
}

// lacksBakedServer reports whether only late servers, or those of earlier steps, would end the bake of the current step.
// lastBakedIndex is the highest step that adds one of its servers with a whole bake, or -1.
func (p *pass) lacksBakedServer(rollout *Rollout, plan *record.Plan, lastBakedIndex int) bool {
	return lastBakedIndex < 0 || lastBakedIndex < rollout.StepIndex && plan.BakeDuration > 0 && p.expectsAddedServer(rollout, plan)
}

func (p *pass) isCountedInSteps(server *Server) bool {
	return !p.fleet.IsCordoned(server.Name) && !p.hasLeftBeforeRollout(server)
}

// expectsAddedServer reports whether one of the servers that the current step of plan adds may yet finish a bake.
// One that has left cleanly may be restarting, or may get a replacement, for LossTimeout. Late servers count only
// until more of them have left than the step had other servers, or than one, so that short-lived ones cannot prolong it indefinitely.
func (p *pass) expectsAddedServer(rollout *Rollout, plan *record.Plan) bool {
	isAdded := func(member topology.Member) bool {
		return plan.FindStepIndex(member) == rollout.StepIndex && !p.fleet.IsCordoned(member.Name)
	}
	originalCount, departedReplacementCount := 0, 0
	for name, entry := range rollout.Entries {
		if !isAdded(entry.toMember(name)) {
			continue
		}
		if departedReplacementCount += entry.countDepartedReplacements(); !entry.IsLate {
			originalCount++
		}
	}
	expectsReplacements := departedReplacementCount <= max(originalCount, 1)
	for name, entry := range rollout.Entries { // A new leader lacks p.leftServers.
		if entry.Presence == PresenceDeparted && p.byName[name] == nil && p.input.ListeningTime < LossTimeout &&
			isAdded(entry.toMember(name)) && (expectsReplacements || !entry.isLateForBake()) {
			return true
		}
	}
	return slices.ContainsFunc(slices.Concat(p.servers, p.leftServers), func(server *Server) bool {
		entry := p.getEffectiveEntry(rollout, server.Name)
		if isNew := entry.Phase == 0 && p.mayHaveJoined(server); isNew && server.HasLeft || (isNew || entry.isLateForBake()) && !expectsReplacements {
			return false
		}
		return isAdded(server.Member) && !p.hasLeftBeforeRollout(server) && !entry.isFailure() && entry.Phase != PhaseExcused && !server.hasPassed(rollout.Position)
	})
}

// hasLeftBeforeRollout reports whether server has left the fleet before the command that selected the active release.
func (p *pass) hasLeftBeforeRollout(server *Server) bool {
	active := p.channel.Active
	return active != nil && !server.IsReachable && server.RemovalPosition != record.Position{} &&
		(server.RemovalPosition.Compare(active.Position) < 0 || server.RemovalPosition.Compare(active.SelectedPosition) < 0)
}

// listExpiredMembers returns the uncordoned servers that have expired before their turn in a plan, in no defined order.
func (p *pass) listExpiredMembers(rollout *Rollout) (members []topology.Member) {
	for name, entry := range rollout.Entries {
		if entry.Phase == PhaseAbsent && p.byName[name] == nil && !p.fleet.IsCordoned(name) {
			members = append(members, entry.toMember(name))
		}
	}
	return members
}

// countMissingAddedServers returns the servers that are down or have failed, less the healthy ones, among
// those that the current step of a plan adds to the earlier steps. It omits the excused ones.
func (p *pass) countMissingAddedServers(rollout *Rollout) int {
	plan := p.channel.GetPlan()
	if plan == nil {
		return 0
	}
	isAdded := func(member topology.Member) bool { return plan.FindStepIndex(member) == rollout.StepIndex }
	count, failedCount := countFunc(p.listExpiredMembers(rollout), isAdded), 0
	for _, server := range p.servers {
		switch entry := p.getEffectiveEntry(rollout, server.Name); {
		case !isAdded(server.Member), !p.isCountedInSteps(server), entry.Phase == PhaseExcused:
		case entry.isFailure():
			failedCount++
		case server.isHealthyOn(rollout.Position):
			count--
		case server.isAbsent():
			count++
		}
	}
	return count + failedCount - p.countOffsetFailures(rollout, failedCount, isAdded)
}

// countOffsetFailures returns how many of failedCount the selected servers offset that
// have left without a replacement, as in listPlanHaltCauses. They offset no server that is down.
func (p *pass) countOffsetFailures(rollout *Rollout, failedCount int, isSelected func(topology.Member) bool) int {
	if failedCount == 0 {
		return 0
	}
	departedCount, replacedCount := p.countDepartures(rollout, isSelected)
	return min(failedCount, departedCount-replacedCount)
}

// countDepartures returns the number of selected servers that have activated the release and left the fleet by a clean exit.
// replacedCount is at most that: each selected server that is late, or has joined during the plan, replaces one.
// One that has joined before the bake and left again has replaced none if the servers from before the plan are all still there.
func (p *pass) countDepartures(rollout *Rollout, isSelected func(topology.Member) bool) (departedCount, replacedCount int) {
	originalCount, departedOriginalCount, departedEarlyCount := 0, 0, 0
	for name, entry := range p.mergeContinuedEntries(rollout) {
		if !isSelected(entry.toMember(name)) {
			continue
		}
		hasDeparted := p.byName[name] == nil && entry.Presence == PresenceDeparted && !entry.isFailure()
		if hasDeparted {
			departedCount++
		}
		switch {
		case !entry.isReplacement() && hasDeparted:
			departedOriginalCount++
		case p.fleet.IsCordoned(name):
		case !entry.isReplacement():
			originalCount++
		case hasDeparted && !entry.IsLate:
			departedEarlyCount++
		default:
			replacedCount++
		}
	}
	if departedOriginalCount > 0 || originalCount == 0 {
		replacedCount += departedEarlyCount
	}
	return departedCount, min(replacedCount, departedCount)
}

// hasJoinedDuringRollout reports whether server has joined a channel with an earlier release since the
// command that selected the active one, and has no release yet. Autoscaling would otherwise delay a step indefinitely.
func (p *pass) hasJoinedDuringRollout(server *Server) bool {
	return server.Report.RunningName == "" && len(p.channel.PastRollouts) > 0 && p.hasJoinedSinceSelection(server)
}

// mayHaveJoined returns Entry.HasJoined. A leader that has not seen the join of server infers it from the lack of a release.
func (p *pass) mayHaveJoined(server *Server) bool {
	if p.channel.Active == nil {
		return false
	}
	if server.JoinPosition == (record.Position{}) {
		return server.HasReport && server.Report.RunningName == "" && len(p.channel.PastRollouts) > 0
	}
	return p.hasJoinedSinceSelection(server)
}

// hasJoinedSinceSelection reports whether server has joined the fleet since the command that selected the active release.
func (p *pass) hasJoinedSinceSelection(server *Server) bool {
	active := p.channel.Active
	return server.JoinPosition.Compare(active.Position) >= 0 && server.JoinPosition.Compare(active.SelectedPosition) >= 0
}

// markSucceeded drops the failures that the release has overcome. The rest of an observation matters only to CountSilentServers.
func (p *pass) markSucceeded(rollout *Rollout, lastStepIndex int) {
	rollout.Result, rollout.StepIndex, rollout.IsBaking, rollout.HaltingCount = ResultSucceeded, lastStepIndex, false, 0
	for _, source := range p.listSources(rollout)[1:] {
		clear(source.Entries)
	}
	for name, entry := range rollout.Entries {
		switch entry.Phase {
		case PhaseObserved, PhaseConfirmed:
			rollout.Entries[name] = Entry{Phase: entry.Phase, Presence: entry.Presence, IsExempt: entry.Phase == PhaseObserved, Location: entry.Location}
		case PhaseUnknown:
			delete(rollout.Entries, name)
		default:
			entry.HasJoined = false // The success has tolerated its failure.
			rollout.Entries[name] = entry
		}
	}
	p.updateHalts()
}
