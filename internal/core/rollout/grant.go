package rollout

import (
	"slices"
	"time"

	"rackswarm/internal/format/record"
	"rackswarm/internal/format/topology"
)

// In a rack of at least minSoakRackSize, the second half of the servers waits until
// one has been healthy for soakTimePerServer for each, or for maxSoakTime.
const (
	minSoakRackSize   = 10
	soakTimePerServer = 500 * time.Millisecond
	maxSoakTime       = 30 * time.Second
)

// priorityTimeout is how long a request waits for a server of its rack that is out of service, and still verifies the release.
const priorityTimeout = 3 * time.Second

func (p *pass) selectRelease(server *Server) *record.Release {
	blocked := p.listBlockedPositions(p.channel, server.Member, server.Report)
	assignment := Assignment{BlockedPositions: append(blocked, listDeclinedPositions(p.channel, server.Member, server.Report)...)}
	return SelectRelease(p.fleet, p.name, server.Member, server.Report, assignment)
}

// findRequest returns the rollout in which server requests a grant that only a slot may withhold, or nil.
func (p *pass) findRequest(server *Server) *Rollout {
	rollout := p.FindRollout(server.Report.AwaitedPosition)
	if rollout == nil || !server.IsReachable || rollout.Entries[server.Name].hasGrant() || rollout.Result == ResultRolledBack {
		return nil
	}
	if server.Report.RunningPosition == rollout.Position { // to repeat its hook
		if entry := rollout.Entries[server.Name]; entry.Phase == PhaseFailed && !isRetryRequested(p.channel, server.Member, entry) && !server.Report.IsRetryAfterRepair {
			return nil
		}
	} else if assigned := p.selectRelease(server); assigned == nil || assigned.Position != rollout.Position && !p.mayFinishPinnedRelease(server, assigned) {
		return nil
	}
	return rollout
}

// grantActivations serves the requests for which there are slots, first those of the servers that are out of service.
func (p *pass) grantActivations() {
	type rackRollout struct {
		location   topology.Location
		rollout    *Rollout
		isTransfer bool
	}
	isFull := map[rackRollout]bool{}
	servers := p.listServersInGrantOrder()
	for _, isOutOfService := range []bool{true, false} {
		for _, server := range servers {
			if server.isOutOfService() != isOutOfService {
				continue
			}
			rollout := p.findRequest(server)
			if rollout == nil {
				continue
			}
			key := rackRollout{server.Location, rollout, p.occupiesSlot(rollout, server)}
			if !p.needsSlot(rollout, server) || p.canResumeLostGrant(rollout, server) {
				p.grantActivation(rollout, server)
			} else if isFull[key] = isFull[key] || !p.hasFreeSlot(rollout, server.Location, key.isTransfer); !isFull[key] &&
				!p.awaitsSoak(rollout, server) && !p.yieldsSlot(rollout, server) && !p.awaitsUngrantedClaims(server) {
				p.grantActivation(rollout, server)
			}
		}
	}
}

// yieldsSlot reports whether server leaves the next slot to one that is out of service.
func (p *pass) yieldsSlot(rollout *Rollout, server *Server) bool {
	return server.RequestTime < priorityTimeout && !server.isOutOfService() && slices.ContainsFunc(p.racks[server.Location], func(other *Server) bool {
		if !other.IsReachable || !other.isOutOfService() || rollout.Entries[other.Name].Phase > PhaseUnknown || p.fleet.IsCordoned(other.Name) {
			return false
		}
		assigned := p.selectRelease(other)
		return assigned != nil && assigned.Position == rollout.Position
	})
}

func isExempt(rollout *Rollout, server *Server) bool {
	return rollout.Result == ResultSucceeded && server.Report.RunningName == ""
}

// needsSlot is false for a server whose activation takes no capacity from the service.
func (p *pass) needsSlot(rollout *Rollout, server *Server) bool {
	return server.Report.HasHooks() && !isExempt(rollout, server) && !p.fleet.IsCordoned(server.Name) &&
		(server.Report.Health != HealthUnhealthy || !p.isTrusted(rollout))
}

func (p *pass) grantActivation(rollout *Rollout, server *Server) {
	entry, previous := p.newEntry(rollout, server), p.getEffectiveEntry(rollout, server.Name)
	if own := rollout.Entries[server.Name]; own.Phase > PhaseUnknown {
		entry = own
	}
	if isRetryRequested(p.channel, server.Member, previous) {
		entry.Cause, entry.RecordPosition, entry.IsRetry = previous.Cause, p.channel.FindHookRetry(server.Member), true
		entry.IsCanary, entry.IsHalting = entry.IsCanary || previous.IsCanary, previous.IsHalting
	} else if entry.Phase == PhaseFailed && server.Report.IsRetryAfterRepair {
		entry.IsRetry = true // Its Cause, and so any halt, stands until the hook succeeds.
	}
	entry.Labels = server.Labels
	entry.IsSelfGranted, entry.HadRelease, entry.HasSwitched = false, server.Report.RunningName != "", false
	entry.Phase, entry.IsExempt = PhaseGranted, entry.IsExempt && entry.Phase != PhaseObserved || isExempt(rollout, server)
	for _, other := range p.Rollouts {
		if earlier := other.Entries[server.Name]; earlier.Phase == PhaseGranted {
			other.setEntry(server.Name, revokeGrant(earlier))
		}
	}
	rollout.Entries[server.Name] = entry
}

// occupiesSlot reports whether server counts towards the limit of its rack in rollout. A server that has
// gone silent holds a slot only against the release that may have caused that, and only if failures halt it.
// A plan counts a lost server among its failures instead.
func (p *pass) occupiesSlot(rollout *Rollout, server *Server) bool {
	if p.fleet.IsCordoned(server.Name) {
		return false
	}
	if server.Report.PredatesController && (server.IsReachable || server.Report.IsHookRunning && !server.isAbsent()) {
		return server.Report.IsHookRunning
	}
	if p.mayClaimSlotUnseen(rollout, server) {
		return true
	}
	if !server.IsReachable {
		entry := p.getEffectiveEntry(rollout, server.Name)
		isSuspected := entry.IsSilent() || entry.isMonitored() && entry.Presence != PresenceDeparted
		isCountedByPlan := entry.Presence == PresenceLost && (findPlan(p.channel, rollout.Position) != nil || rollout.Result == ResultSucceeded && rollout.ToleratedCount > 0)
		if isSuspected && !isCountedByPlan && !entry.IsExempt && !p.isTrusted(rollout) && getMaxFailureCount(p.racks[server.Location]) > 0 {
			return true
		}
	}
	return !server.isAbsent() && slices.ContainsFunc(p.Rollouts, func(other *Rollout) bool {
		entry := other.Entries[server.Name]
		return entry.Phase == PhaseGranted && !entry.IsExempt && (other == rollout || server.Report.AwaitedPosition != record.Position{})
	})
}

// hasFreeSlot disregards the grants of other rollouts if isTransfer is set, for a server that gives up such a grant.
func (p *pass) hasFreeSlot(rollout *Rollout, location topology.Location, isTransfer bool) bool {
	return p.computeSlotCount(rollout, location) > countFunc(p.racks[location], func(server *Server) bool {
		return p.occupiesSlot(rollout, server) && (!isTransfer || !server.IsReachable || server.runsUngrantedHook() || rollout.Entries[server.Name].hasGrant())
	})
}

// computeSlotCount returns the number of grants that the rack at location may have. It is 1 until one of its servers is healthy.
func (p *pass) computeSlotCount(rollout *Rollout, location topology.Location) int {
	servers := p.racks[location]
	if p.startsSlowly(rollout, servers) && !slices.ContainsFunc(servers, func(server *Server) bool { return isEvidence(rollout, server) }) {
		return 1
	}
	return max(len(servers)*getMaxReloadPercent(servers)/100, 1)
}

// isEvidence reports whether server shows that the release of rollout works.
func isEvidence(rollout *Rollout, server *Server) bool {
	return server.isHealthyOn(rollout.Position) && rollout.Entries[server.Name].Cause == ""
}

func (p *pass) startsSlowly(rollout *Rollout, servers []*Server) bool {
	return !p.isTrusted(rollout) && getMaxReloadPercent(servers) < 100 && getMaxFailureCount(servers) > 0
}

// getMaxReloadPercent returns the lowest value that any of servers has reported.
func getMaxReloadPercent(servers []*Server) int {
	percent := 100
	for _, server := range servers {
		if server.Report.HasHooks() {
			percent = min(percent, server.Report.MaxReloadPercent)
		}
	}
	return percent
}

// awaitsSoak reports whether half of the rack of server has switched, and none of it has been healthy for the soak time.
func (p *pass) awaitsSoak(rollout *Rollout, server *Server) bool {
	servers := p.racks[server.Location]
	if len(servers) < minSoakRackSize || server.Report.RunningName == "" || server.Report.RunningPosition == rollout.Position || !p.startsSlowly(rollout, servers) {
		return false
	}
	soakTime, switchedCount, waitingCount := min(time.Duration(len(servers))*soakTimePerServer, maxSoakTime), 0, 0
	for _, other := range servers {
		switch {
		case p.fleet.IsCordoned(other.Name):
		case isEvidence(rollout, other) && other.HealthyTime >= soakTime:
			return false
		case rollout.Entries[other.Name].Phase > PhaseUnknown:
			switchedCount++
		case other.IsReachable:
			waitingCount++
		}
	}
	return switchedCount >= waitingCount && slices.ContainsFunc(servers, func(other *Server) bool { return isEvidence(rollout, other) })
}
