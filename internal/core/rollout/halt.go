package rollout

import (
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

// IsDefinite is false if the failure rests on a silence that a short network fault would explain.
func (f Failure) IsDefinite() bool { return f.Cause != "" || f.Presence == PresenceLost }

// HasRecovered reports whether the server has activated the release, although it has crashed or failed a health check.
func (f Failure) HasRecovered() bool {
	return (f.Phase == PhaseObserved || f.Phase == PhaseConfirmed) && !f.IsSilent()
}

func (e Entry) isFailure() bool { return (e.Cause != "" || e.IsSilent()) && !e.IsExempt }

// listSources returns rollout, and then the earlier ones from which it inherits failures, newest first.
func (c Channel) listSources(rollout *Rollout) []*Rollout {
	sources := []*Rollout{rollout}
	for _, other := range slices.Backward(c.Rollouts) {
		if sources[len(sources)-1].InheritsFailures && other.ReleaseName == rollout.ReleaseName && other.Position.Compare(rollout.Position) < 0 {
			sources = append(sources, other)
		}
	}
	return sources
}

// getEffectiveEntry returns the server's activation in rollout, or else the failure that rollout inherits, or zero.
func (c Channel) getEffectiveEntry(rollout *Rollout, nodeName string) Entry {
	var unknown Entry
	for _, source := range c.listSources(rollout) {
		switch entry := source.Entries[nodeName]; {
		case entry.Phase == PhaseUnknown:
			unknown = entry
		case entry.isFailure(), entry.Phase > PhaseUnknown && source == rollout:
			return entry
		case entry.Phase > PhaseUnknown:
			return unknown
		}
	}
	return unknown
}

// ListFailures returns the servers that count against the release at position, in ascending order of name.
// It omits the cordoned ones. The failures of a release outlast its rollout, so position may be of an earlier one.
func (s State) ListFailures(fleet record.State, channelName string, position record.Position) []Failure {
	controlled := s.Channels[channelName]
	if rollout := controlled.FindRollout(position); rollout != nil {
		return controlled.listFailures(fleet, channelName, rollout)
	}
	return nil
}

func (c Channel) listFailures(fleet record.State, channelName string, rollout *Rollout) (failures []Failure) {
	names := map[string]bool{}
	for _, source := range c.listSources(rollout) {
		for name, entry := range source.Entries {
			if entry.isFailure() && !fleet.IsCordoned(name) {
				names[name] = true
			}
		}
	}
	for _, name := range slices.Sorted(maps.Keys(names)) {
		if entry := c.getEffectiveEntry(rollout, name); entry.isFailure() {
			isRequested := isRetryRequested(fleet.GetChannel(channelName), topology.Member{Location: entry.Location, Name: name}, entry)
			failures = append(failures, Failure{Entry: entry, NodeName: name, IsRetrying: entry.IsRetry || isRequested})
		}
	}
	return failures
}

// updateHalts derives the halts of each rollout from its failures.
func (p *pass) updateHalts() {
	for _, rollout := range p.Rollouts {
		if rollout.Result == ResultRolledBack {
			continue
		}
		rollout.Halt, rollout.RackHalts = HaltNone, nil
		if findRelease(p.channel, rollout.Position) == nil && !p.pinnedRollouts[rollout] || p.isTrusted(rollout) {
			continue
		}
		failures := slices.DeleteFunc(p.listFailures(p.fleet, p.name, rollout), func(failure Failure) bool { return p.awaitsStep(rollout, failure) })
		if !rollout.keepsHalt(failures) {
			rollout.HaltingCount = 0
		}
		if len(failures) > 0 {
			p.applyHalt(rollout, HaltSuspended, failures)
		}
		if failures = slices.DeleteFunc(failures, func(failure Failure) bool { return !p.isFinal(rollout, failure) }); len(failures) > 0 &&
			!p.awaitsLostProgress(rollout, failures) && !p.awaitsUnlistedServers(rollout, failures) {
			p.applyHalt(rollout, HaltFailed, failures)
		}
	}
}

// awaitsStep reports whether failure is a requested retry or a lost disk in a step that the plan has not reached. It counts from that step on.
func (p *pass) awaitsStep(rollout *Rollout, failure Failure) bool {
	plan, server := findPlan(p.channel, rollout.Position), p.byName[failure.NodeName]
	return (failure.IsRetrying && !failure.IsRetry || failure.HasLostDisk) && plan != nil && server != nil && plan.FindStepIndex(server.Member) > rollout.StepIndex
}

// isFinal reports whether neither the end of a short network fault nor a retry that its server can perform may end failure.
func (p *pass) isFinal(rollout *Rollout, failure Failure) bool {
	server := p.byName[failure.NodeName]
	canRetry := server != nil && failure.Presence != PresenceLost && (server.IsReachable || server.SilentTime < LossTimeout) &&
		!server.hasPassed(rollout.Position)
	return failure.IsDefinite() && (!failure.IsRetrying || !canRetry || !failure.IsRetry && p.skipsPlannedRelease(rollout, server))
}

// skipsPlannedRelease reports whether server runs a release below that of the plan of rollout, and is assigned one above it.
func (p *pass) skipsPlannedRelease(rollout *Rollout, server *Server) bool {
	if !p.isInRunningPlan(p.channel, rollout.Position) || server.Report.RunningPosition == rollout.Position {
		return false
	}
	assigned := p.selectRelease(server)
	return assigned != nil && assigned.Position.Compare(rollout.Position) > 0
}

// applyHalt sets halt wherever failures exceed a limit. A plan has its own limit, also after its success while it
// tolerates failures. Only that limit gives it HaltFailed, so a plan never fails in one rack alone.
func (p *pass) applyHalt(rollout *Rollout, halt Halt, failures []Failure) {
	plan, byRack := findPlan(p.channel, rollout.Position), map[topology.Location][]Failure{}
	isPlanned := plan != nil && rollout.Result == ResultNone || rollout.Result == ResultSucceeded && len(failures) <= rollout.ToleratedCount
	for _, failure := range failures {
		byRack[failure.Location] = append(byRack[failure.Location], failure)
	}
	for location, rackFailures := range byRack {
		maxCount := getMaxFailureCount(p.racks[location])
		silentCount := countFunc(rackFailures, func(failure Failure) bool {
			return failure.IsSilent() && (p.byName[failure.NodeName] != nil || failure.isMonitored() && mayRunAfter(p.findRemovalCause(failure.NodeName))) &&
				(!isPlanned || halt == HaltSuspended && failure.Presence != PresenceLost)
		})
		if maxCount > 0 && (!isPlanned && len(rackFailures) >= maxCount || silentCount >= p.computeSlotCount(rollout, location)) {
			rollout.setRackHalt(location, halt)
		}
	}
	var causes []Failure
	if isPlanned && plan != nil {
		causes = p.listPlanHaltCauses(rollout, failures)
	}
	if len(causes) > 0 || !isPlanned && p.exceedsFleetLimit(rollout, failures) ||
		rollout.Result == ResultSucceeded && rollout.keepsHalt(failures) {
		rollout.Halt = halt
	}
	if rollout.Halt == HaltFailed && plan != nil && rollout.Result == ResultNone && rollout.HaltingCount == 0 {
		p.markHalting(rollout, causes)
	}
}

// keepsHalt reports whether failures has every failure that has halted r.
func (r *Rollout) keepsHalt(failures []Failure) bool {
	return r.HaltingCount > 0 && countFunc(failures, func(failure Failure) bool { return failure.IsHalting }) >= r.HaltingCount
}

// isHaltedBy reports whether the failure of entry is one of those that have halted r.
func (r *Rollout) isHaltedBy(entry Entry) bool { return r.HaltingCount > 0 && entry.IsHalting }

// markHalting makes failures, and no others, those that have halted rollout.
func (c Channel) markHalting(rollout *Rollout, failures []Failure) {
	isHalting := map[string]bool{}
	for _, failure := range failures {
		isHalting[failure.NodeName] = true
	}
	for _, source := range c.listSources(rollout) {
		for name, entry := range source.Entries {
			entry.IsHalting = isHalting[name]
			source.Entries[name] = entry
		}
	}
	rollout.HaltingCount = len(isHalting)
}

// exceedsFleetLimit reports whether failures stop a rollout without a plan in every rack.
func (p *pass) exceedsFleetLimit(rollout *Rollout, failures []Failure) bool {
	isPromoted := p.channel.Active != nil && p.channel.Active.Position == rollout.Position && rollout.Result == ResultNone
	if isPromoted && slices.ContainsFunc(failures, func(failure Failure) bool { return failure.IsCanary }) {
		return true
	}
	// Silence counts in other racks only while it outweighs the evidence for the release, so that a site's outage stops no other.
	healthyCount := countFunc(p.servers, func(server *Server) bool { return server.Report.HasHooks() && server.isHealthyOn(rollout.Position) })
	countsSilence := countFunc(failures, Failure.IsSilent) > healthyCount
	racks := map[topology.Location]bool{}
	for _, failure := range failures {
		if failure.Cause != "" || countsSilence {
			racks[failure.Location] = true
		}
	}
	maxCount := getMaxFailureCount(p.servers)
	return maxCount > 0 && len(racks) >= max(maxCount, 2)
}

// listPlanHaltCauses returns all failures if they are more than the plan of rollout tolerates, or have halted it before.
// Otherwise it returns those that are most of its current step, or of the servers that this step adds to the earlier ones, or nil.
func (p *pass) listPlanHaltCauses(rollout *Rollout, failures []Failure) []Failure {
	plan := p.channel.GetPlan()
	if len(failures) > rollout.ToleratedCount || rollout.keepsHalt(failures) {
		return failures
	}
	// A server that has activated the release, or has failed, still counts after its removal or under a cordon.
	// A departed server and its replacement count as one.
	members := map[string]topology.Member{}
	for name, entry := range p.mergeContinuedEntries(rollout) {
		if (entry.Phase == PhaseObserved || entry.Phase == PhaseAbsent && entry.HasSwitched) && !entry.isFailure() || !p.fleet.IsCordoned(name) {
			members[name] = entry.toMember(name)
		}
	}
	for _, failure := range failures {
		members[failure.NodeName] = failure.toMember(failure.NodeName)
	}
	for _, server := range p.servers {
		if _, isCounted := members[server.Name]; isCounted || !p.fleet.IsCordoned(server.Name) || p.hasLostActivation(rollout, server.Name) {
			members[server.Name] = server.Member
		}
	}
	listMajority := func(isSelected func(topology.Member) bool) []Failure {
		selected := slices.DeleteFunc(slices.Clone(failures), func(failure Failure) bool {
			// After the success, only a scale-in would make a majority of the failures of servers that have not joined.
			return !isSelected(members[failure.NodeName]) || rollout.Result == ResultSucceeded && !failure.HasJoined
		})
		if len(selected) == 0 {
			return nil
		}
		if _, replacedCount := p.countDepartures(rollout, isSelected); 2*len(selected) <= countFunc(slices.Collect(maps.Values(members)), isSelected)-replacedCount {
			return nil
		}
		return selected
	}
	if rollout.Result == ResultNone {
		if causes := listMajority(func(member topology.Member) bool { return plan.FindStepIndex(member) == rollout.StepIndex }); causes != nil {
			return causes
		}
	}
	return listMajority(func(member topology.Member) bool { return plan.IsInStep(member, rollout.StepIndex) })
}

// hasLostActivation reports whether the server has activated the release of rollout without a failure, and has yet to repeat that after a loss of its disk.
func (p *pass) hasLostActivation(rollout *Rollout, nodeName string) bool {
	entry := rollout.Entries[nodeName]
	return p.LoadedPositions[nodeName] == rollout.Position && entry.Phase <= PhaseGranted && !entry.isFailure()
}

// updateToleratedCount applies the percentage of the plan to the highest number of servers so far.
func (p *pass) updateToleratedCount() {
	plan := p.channel.GetPlan()
	if plan == nil {
		return
	}
	rollout := p.FindRollout(plan.ReleasePosition)
	if plan.MaxFailurePercent == 0 {
		rollout.ToleratedCount = 0
	}
	rollout.ToleratedCount = max(rollout.ToleratedCount, plan.MaxFailureCount, len(p.servers)*plan.MaxFailurePercent/100)
}

// getMaxFailureCount returns the lowest positive Report.MaxFailureCount of servers, or 0.
func getMaxFailureCount(servers []*Server) (maxCount int) {
	for _, server := range servers {
		if own := server.Report.MaxFailureCount; own > 0 && server.Report.HasHooks() && (maxCount == 0 || own < maxCount) {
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
