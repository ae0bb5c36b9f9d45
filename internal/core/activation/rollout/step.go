package rollout

import (
	"cmp"
	"maps"
	"slices"

	"rackswarm/internal/format/record"
)

// verdict is what one server contributes to the current step.
type verdict uint8

const (
	// verdictPending makes the step wait for the server's activation, its health or its return.
	verdictPending verdict = iota
	// verdictSilent is verdictMissing if the plan could tolerate the failure of every such server, and otherwise verdictPending.
	verdictSilent
	// verdictBaking makes the step wait for the rest of the server's bake.
	verdictBaking
	// verdictBaked is the only evidence for the release.
	verdictBaked
	// verdictMissing does not delay the step, but needs one verdictBaked beside it.
	verdictMissing
	// verdictLate is verdictBaking for a server that the step does not wait for.
	verdictLate
	// verdictNeutral is no evidence, and delays nothing.
	verdictNeutral
	verdictCount
)

// tally counts servers by verdict.
type tally [verdictCount]int

// countLacking returns how many more servers must have one of evidence: one in all, and one for each verdictMissing and verdictSilent.
func (t tally) countLacking(evidence ...verdict) int {
	count := max(t[verdictMissing]+t[verdictSilent], 1)
	for _, each := range evidence {
		count -= t[each]
	}
	return max(count, 0)
}

// advanceSteps moves rollout, that of the active release, past each finished step. Without a plan it has only the last.
func (p *pass) advanceSteps(rollout *Rollout) {
	s := p.newScope(rollout)
	for rollout.MissingCount = 0; rollout.Result == ResultNone && s.toleratesFailures(); {
		reached, own := s.tallyStep()
		if reached[verdictPending] > 0 || !s.toleratesSilence(reached[verdictSilent]) {
			return
		}
		lackingCount := own.countLacking(verdictBaked, verdictBaking, verdictLate)
		if rollout.IsBaking = lackingCount == 0; s.plan != nil {
			rollout.MissingCount = lackingCount
		}
		if reached[verdictBaking] > 0 || own.countLacking(verdictBaked) > 0 {
			return
		}
		if rollout.IsBaking = false; s.isLastStep() {
			p.markSucceeded(rollout)
		} else {
			rollout.StepIndex++
			p.updateHalts(rollout)
		}
	}
}

func (s *scope) getPlan() *record.Plan { return cmp.Or(s.plan, &record.Plan{}) }

func (s *scope) isLastStep() bool { return s.rollout.StepIndex >= len(s.getPlan().Steps) }

// toleratesFailures reports whether the failures let a step finish. Without a plan, no failed activation does.
func (s *scope) toleratesFailures() bool {
	if s.plan != nil || s.rollout.HasHalt() {
		return !s.rollout.HasHalt()
	}
	return !slices.ContainsFunc(s.rollout.listFailures(s.fleet), func(failure Failure) bool { return failure.Phase != PhaseFaulted })
}

// toleratesSilence reports whether the plan would continue even if silentCount more servers had failed.
func (s *scope) toleratesSilence(silentCount int) bool {
	return silentCount == 0 || silentCount+len(s.rollout.listFailures(s.fleet)) <= s.rollout.ToleratedCount
}

// tallyStep counts the uncordoned servers of the current and the earlier steps, and those that are evidence for the
// current one: the servers that it adds or, if there is none, all that it selects.
func (s *scope) tallyStep() (reached, own tally) {
	var selected tally
	plan, stepIndex := s.getPlan(), s.rollout.StepIndex
	for _, server := range s.servers {
		firstIndex, entry := plan.FindStepIndex(server.Member), s.rollout.Entries[server.Name]
		hasLeftUnused := server.Presence == PresenceRemoved && entry.Phase == PhaseNone
		if firstIndex > stepIndex || hasLeftUnused || s.fleet.IsCordoned(server.Name) {
			continue
		}
		result := s.judgeServer(server, entry)
		if reached[result]++; firstIndex == stepIndex {
			own[result]++
		}
		if plan.IsInStep(server.Member, stepIndex) {
			selected[result]++
		}
	}
	for name, entry := range s.rollout.Entries {
		if s.byName[name] == nil && s.isAwaited(entry) && !s.fleet.IsCordoned(name) {
			if reached[verdictSilent]++; entry.StepIndex == stepIndex { // An expiry is a silence like any other.
				own[verdictSilent]++
			}
		}
	}
	if own == (tally{}) {
		own = selected
	}
	return reached, own
}

// isAwaited reports whether the step waits for the return of a silent server with entry.
func (s *scope) isAwaited(entry Entry) bool {
	return s.isOpen && (entry.Phase == PhaseGranted || entry.Phase == PhaseLoaded && s.plan != nil)
}

func (s *scope) judgeServer(server *Server, entry Entry) verdict {
	position, report := s.rollout.Position, &server.Report
	isLate := s.plan != nil && s.plan.BakeDuration > 0 && (entry.IsLate || entry.Phase == PhaseNone && s.rollout.IsBaking)
	isHealthy := server.isHealthyOn(position) && entry.Phase != PhaseGranted
	isExcused := entry.Phase == PhaseExcused || !s.isOpen && report.RunningPosition == position && report.Health == HealthUnhealthy
	switch {
	case entry.isFailure() && (s.plan != nil || !isHealthy):
		return verdictMissing
	case isHealthy && server.HealthyTime >= s.getPlan().BakeDuration && report.Health != HealthFailing:
		return verdictBaked
	case isHealthy && isLate:
		return verdictLate
	case isHealthy:
		return verdictBaking
	case server.Presence == PresenceRemoved, isExcused && !s.isLastStep():
		return verdictNeutral
	case s.plan == nil && entry.HasLoaded() && server.hasPassed(position):
		return verdictBaked
	case s.release.IsRollback && server.isReporting() && IsCanaryOnRelease(s.channel, server.Member, *report, s.release):
		return verdictBaked
	case server.isAbsent() && s.isAwaited(entry):
		return verdictSilent
	case !server.isReporting() && s.isAwaited(entry):
		return verdictPending
	case isExcused, server.isAbsent(), !server.isReporting() && s.plan == nil:
		return verdictMissing
	case server.hasPassed(position), hasPassedMovedRelease(s.channel, s.release, server.Member, *report):
		return verdictMissing
	case isLate:
		return verdictNeutral
	case entry.Phase == PhaseNone && s.isNewServer(server):
		return verdictMissing
	default:
		return verdictPending
	}
}

// isNewServer reports whether server has no release, in a channel with earlier ones. Autoscaling would otherwise delay a step indefinitely.
func (s *scope) isNewServer(server *Server) bool {
	return server.isReporting() && server.Report.RunningName == "" && len(s.channel.PastRollouts) > 0
}

// markSucceeded ends rollout. The failures that it has tolerated halt nothing from now on, and those at earlier positions of its release end.
func (p *pass) markSucceeded(rollout *Rollout) {
	*rollout = Rollout{
		Position: rollout.Position, ReleaseName: rollout.ReleaseName, Result: ResultSucceeded,
		StepIndex: len(p.newScope(rollout).getPlan().Steps), Entries: rollout.Entries,
	}
	for name, entry := range rollout.Entries {
		if entry.Phase == PhaseFaulted {
			entry.Phase, entry.Cause = PhaseFormer, ""
		}
		entry.IsExempt = entry.IsExempt || entry.Cause != "" && !p.fleet.IsCordoned(name)
		rollout.Entries[name] = entry
	}
	for _, earlier := range p.Rollouts[:slices.Index(p.Rollouts, rollout)] {
		maps.DeleteFunc(earlier.Entries, func(_ string, entry Entry) bool {
			return entry.Phase == PhaseExcused || entry.Cause != "" && (entry.IsExempt || earlier.ReleaseName == rollout.ReleaseName)
		})
	}
}
