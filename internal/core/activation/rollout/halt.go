package rollout

import (
	"cmp"
	"maps"
	"slices"

	"rackswarm/internal/format/record"
	"rackswarm/internal/format/topology"
)

// Failure is a server that counts against a rollout. It may have left the fleet.
type Failure struct {
	Entry
	NodeName string
	// IsRetrying is set from a retry-hook until its result.
	IsRetrying bool
}

// ListFailures returns the uncordoned servers that count against the release at position, in ascending order of name.
// The failures of a release outlast its rollout, so position may be of an earlier one.
func (s State) ListFailures(fleet record.State, channelName string, position record.Position) []Failure {
	if rollout := s.Channels[channelName].FindRollout(position); rollout != nil {
		return rollout.listFailures(fleet)
	}
	return nil
}

func (r *Rollout) listFailures(fleet record.State) (failures []Failure) {
	for name, entry := range r.Entries {
		if entry.isFailure() && !fleet.IsCordoned(name) {
			failures = append(failures, Failure{Entry: entry, NodeName: name, IsRetrying: entry.Phase == PhaseRetrying || entry.Phase == PhaseGranted})
		}
	}
	slices.SortFunc(failures, func(a, b Failure) int { return cmp.Compare(a.NodeName, b.NodeName) })
	return failures
}

// updateLacksHistory sets or clears Rollout.LacksHistory. A server that has stored the success of the rollout supplies its history,
// unless that contradicts a known failure, as the discarded side of a recovery can.
func (p *pass) updateLacksHistory(rollout *Rollout, isIncomplete bool) {
	if isIncomplete && p.mayHaveFailed(rollout) {
		rollout.LacksHistory = true
	}
	switch {
	case !rollout.LacksHistory:
	case rollout.FailureCount == 0 && slices.ContainsFunc(p.servers, func(server *Server) bool { return server.Report.SucceededPosition == rollout.Position }):
		p.markSucceeded(rollout)
	case p.hasNewClearHalt && p.isClearable(rollout.ReleaseName):
		rollout.LacksHistory, rollout.Halt = false, HaltNone
	}
}

// mayHaveFailed reports whether rollout is unfinished, and any server may have attempted its release.
func (p *pass) mayHaveFailed(rollout *Rollout) bool {
	isOnlyStaged := hasPosition(p.channel.Staged, rollout.Position) && len(p.channel.Canaries) == 0
	return p.isRunning(rollout) && !p.isTrusted(rollout) && !isOnlyStaged
}

// isHookless reports whether rollout has no plan, and no server has reported a hook, so that nothing can fail.
func (p *pass) isHookless(rollout *Rollout) bool {
	return findPlan(p.channel, rollout.Position) == nil && !slices.ContainsFunc(p.servers, func(server *Server) bool { return server.Report.HasHooks() })
}

// resetDepartureCount ends Rollout.AwaitsFirstLoad at the first successful activation, or at a clear-halt.
func (p *pass) resetDepartureCount(rollout *Rollout) {
	if rollout.DepartureCount > 0 && (p.hasNewClearHalt || slices.ContainsFunc(slices.Collect(maps.Values(rollout.Entries)), Entry.HasLoaded)) {
		rollout.DepartureCount = 0
	}
}

// updateHalts raises the halts of rollout. It derives HaltFailed anew only after a command has removed a failure.
func (p *pass) updateHalts(rollout *Rollout) {
	s := p.newScope(rollout)
	if rollout.Result == ResultRolledBack || p.isTrusted(rollout) {
		return
	}
	failures := slices.DeleteFunc(rollout.listFailures(p.fleet), s.awaitsStep)
	finalFailures := slices.DeleteFunc(slices.Clone(failures), func(failure Failure) bool { return failure.IsRetrying })
	isEnded := func(_ topology.Location, halt Halt) bool {
		return halt == HaltSuspended || len(finalFailures) < rollout.FailureCount
	}
	if maps.DeleteFunc(rollout.RackHalts, isEnded); isEnded(topology.Location{}, rollout.Halt) {
		rollout.Halt = HaltNone
	}
	if rollout.FailureCount = len(finalFailures); len(rollout.RackHalts) == 0 {
		rollout.RackHalts = nil
	}
	if s.release == nil {
		return
	}
	if s.plan != nil && s.isLive {
		rollout.HasPlan = true
		rollout.ToleratedCount = max(rollout.ToleratedCount, s.plan.MaxFailureCount, len(p.servers)*s.plan.MaxFailurePercent/100)
	}
	if rollout.LacksHistory && !p.isHookless(rollout) {
		rollout.Halt = HaltFailed
	}
	s.raiseHalts(HaltSuspended, failures)
	s.raiseHalts(HaltFailed, finalFailures)
}

// awaitsStep reports whether failure is a retry in a step that the plan has not reached. It counts from that step on.
func (s *scope) awaitsStep(failure Failure) bool {
	return failure.Phase == PhaseRetrying && s.plan != nil && failure.StepIndex > s.rollout.StepIndex
}

// raiseHalts sets halt wherever failures exceed a limit.
func (s *scope) raiseHalts(halt Halt, failures []Failure) {
	if len(failures) == 0 {
		return
	}
	var isExceeded bool
	if s.plan != nil && s.isLive {
		isExceeded = len(failures) > s.rollout.ToleratedCount || s.isMostOfStep(failures)
	} else {
		countByRack := map[topology.Location]int{}
		for _, failure := range failures {
			countByRack[failure.Location]++
		}
		for location, count := range countByRack {
			if maxCount := getMaxFailureCount(s.racks[location]); maxCount > 0 && count >= maxCount {
				s.rollout.raiseRackHalt(location, halt)
			}
		}
		maxCount, isPromoted := getMaxFailureCount(s.servers), s.isLive && s.release == s.channel.Active
		hasFailedCanary := slices.ContainsFunc(failures, func(failure Failure) bool { return failure.IsCanary })
		isExceeded = maxCount > 0 && len(countByRack) >= max(maxCount, 2) || isPromoted && hasFailedCanary
	}
	if isExceeded {
		s.rollout.Halt = max(s.rollout.Halt, halt)
	}
}

// isMostOfStep reports whether failures are more than half of the servers that the current step adds.
// A server that has activated the release counts also after it has left.
func (s *scope) isMostOfStep(failures []Failure) bool {
	stepIndex := s.rollout.StepIndex
	serverCount := countFunc(s.servers, func(server *Server) bool {
		isEligible := server.Presence != PresenceRemoved && !s.fleet.IsCordoned(server.Name)
		return isEligible && s.rollout.Entries[server.Name].Phase == PhaseNone && s.plan.FindStepIndex(server.Member) == stepIndex
	})
	for name, entry := range s.rollout.Entries {
		if entry.StepIndex == stepIndex && (entry.Phase == PhaseFormer || !s.fleet.IsCordoned(name)) {
			serverCount++
		}
	}
	return 2*countFunc(failures, func(failure Failure) bool { return failure.StepIndex == stepIndex }) > serverCount
}

// getMaxFailureCount returns the lowest positive Report.MaxFailureCount of servers, or 0.
func getMaxFailureCount(servers []*Server) (maxCount int) {
	for _, server := range servers {
		if own := server.Report.MaxFailureCount; own > 0 && (maxCount == 0 || own < maxCount) {
			maxCount = own
		}
	}
	return maxCount
}

func countFunc[T any](values []T, isCounted func(T) bool) (count int) {
	for _, value := range values {
		if isCounted(value) {
			count++
		}
	}
	return count
}
