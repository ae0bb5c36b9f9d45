package fleetstatus

import (
	"maps"
	"slices"

	"rackswarm/internal/core/activation/rollout"
	"rackswarm/internal/format/record"
)

// The shares of the observed servers on which a release must have run to be good; see Rollout.isGood.
const (
	minGoodShare       = 0.75
	minHaltedGoodShare = 0.95
)

// RecordedOutcome is what the trackers' reports say about a rollout that the record has replaced.
type RecordedOutcome struct {
	Outcome Outcome
	// IsFailureUnconfirmed is set if Outcome is OutcomeFailed, but no server has reported a failure, or the tracker has missed the end.
	IsFailureUnconfirmed bool
	// HasPlanFailed is set if the plan had halted or rolled back when its release was replaced. A tolerated failure does not set it.
	HasPlanFailed bool
}

// OutcomeFinder returns the RecordedOutcome of the rollout of a release.
type OutcomeFinder func(*record.Release) RecordedOutcome

// HasSucceeded reports whether the controller has recorded the success of the rollout. Outcome still differs if most servers are unhealthy.
func (r *Rollout) HasSucceeded() bool { return r.controlled.hasSucceeded() }

// LacksHistory reports whether the rollout is halted because the trackers have lost its state.
func (r *Rollout) LacksHistory() bool { return r.controlled.lacksHistory() }

// IsHalted reports whether failures stop the activation in any rack until an operator's command.
func (r *Rollout) IsHalted() bool { return r.controlled.isHalted() }

// HasHalt is IsHalted, but includes a halt that a retry may end.
func (r *Rollout) HasHalt() bool {
	return r.controlled.state.HasHalt() && r.controlled.getMaxHalt() != rollout.HaltNone
}

// HasControllerState reports whether the controller has started the rollout.
func (r *Rollout) HasControllerState() bool { return r.controlled.state.Position == r.Release.Position }

// IsControlled reports whether any server needs a grant, so that only the controller can declare a success.
func (r *Rollout) IsControlled() bool {
	return r.Plan != nil || slices.ContainsFunc(r.Servers, func(server *Node) bool { return server.local.MaxReloadPercent > 0 })
}

// ListBlockingFailures returns the failures that keep the controller from recording a success until an
// operator's command. They include those of servers that have left the fleet.
func (r *Rollout) ListBlockingFailures() []rollout.Failure {
	if r.HasSucceeded() || r.Plan != nil && !r.IsHalted() {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(r.controlled.failures), func(failure rollout.Failure) bool {
		return r.Plan == nil && (failure.IsRetrying || r.controlled.isTolerated(failure))
	})
}

// selectOutcome takes a success from the servers' reports only if they need no grant, or the controller is not running.
func (r *Rollout) selectOutcome() Outcome {
	switch observed := SelectOutcome(r.Role, r.PhaseCounts); {
	case r.HasSucceeded() && r.isMostlyUnhealthy():
		return OutcomeFailed
	case r.HasSucceeded():
		return OutcomeSucceeded
	case len(r.ListBlockingFailures()) > 0, r.LacksHistory(), r.Plan == nil && hasFailures(r.PhaseCounts):
		return OutcomeFailed
	case r.Plan != nil, observed == OutcomeSucceeded && r.IsControlled() && r.controlled.snapshot.HasLeader():
		return OutcomeInProgress
	default:
		return observed
	}
}

// resultCounts divides the servers of a rollout by their results. It omits the cordoned ones
// that have none, and those that download their first release, since they may have joined after its end.
type resultCounts struct{ succeeded, failed, pending, unreachable int }

// hasShare reports whether the release has run on minShare of the observed servers, and on more than are unreachable.
func (c resultCounts) hasShare(minShare float64) bool {
	return c.succeeded > c.unreachable && float64(c.succeeded) >= minShare*float64(c.succeeded+c.failed+c.pending)
}

func (r *Rollout) countResults() (counts resultCounts) {
	for _, server := range r.Servers {
		switch {
		case server.IsDuplicate:
		case server.IsSwitched && server.IsReverted: // to its last good release; the later one may have broken that hook too
			counts.succeeded++
		case server.Phase == PhaseSilent:
			counts.unreachable++
		case server.HasFailed, server.local.FailedPosition == r.Release.Position:
			counts.failed++
		case server.IsSwitched && server.IsUnhealthy():
			if !server.IsCordoned || r.controlled.state.GetEntry(server.Name).Cause != "" { // Otherwise maintenance may have stopped the service.
				counts.failed++
			}
		case server.Phase == PhaseActive, server.hasLoadedRelease(), r.runsEarlierPosition(server):
			counts.succeeded++
		case server.IsCordoned, server.Source.IsReachable && server.ActiveRelease == "" && server.Phase == PhaseDownloading:
		case server.Source.IsReachable:
			counts.pending++
		default:
			counts.unreachable++
		}
	}
	return counts
}

// hasLoadedRelease reports whether the release is the server's current one, and its activation has succeeded.
func (n *Node) hasLoadedRelease() bool { return n.IsSwitched && n.local.ToControllerReport().IsLoaded }

// runsEarlierPosition reports whether server is healthy on the release, at a position from which a recovery has moved that.
func (r *Rollout) runsEarlierPosition(server *Node) bool {
	return server.Source.IsReachable && server.local.ActivePosition != r.Release.Position &&
		r.controlled.channel.TranslatePosition(server.local.ActivePosition) == r.Release.Position && server.local.ToControllerReport().IsHealthy()
}

// hasSucceededExceptOnCanaries reports whether the rollout has succeeded, if the servers that have skipped it count as unavailable.
func (r *Rollout) hasSucceededExceptOnCanaries() bool {
	counts := maps.Clone(r.PhaseCounts)
	counts[PhaseUnavailable], counts[PhaseSkipped] = counts[PhaseUnavailable]+counts[PhaseSkipped], 0
	return SelectOutcome(r.Role, counts) == OutcomeSucceeded
}

// isGood reports whether the active release is fit as the target of a rollback. A few broken servers do not discredit it.
func (r *Rollout) isGood() bool {
	counts := r.countResults()
	hasSucceeded := r.HasSucceeded() || r.repeatsGoodRollout
	switch {
	case r.Plan != nil, counts.failed > counts.succeeded && (!r.repeatsGoodRollout || counts.failed > counts.succeeded+counts.pending):
		return false
	case r.IsHalted(), counts.failed > 0 && r.PhaseCounts[PhaseSkipped] > 0 && !r.repeatsGoodRollout: // a halt may have stopped those canaries
		return counts.hasShare(minHaltedGoodShare) || hasSucceeded && counts.hasShare(minGoodShare)
	default:
		return hasSucceeded || r.hasSucceededExceptOnCanaries() || counts.hasShare(minGoodShare)
	}
}

// DescribeReplacement returns the rollout of the active release as it ends if successor replaces it now.
func (r *Rollout) DescribeReplacement(successor *record.Release) record.PastRollout {
	outcome, isGood := r.Outcome, r.isGood()
	if counts := r.countResults(); outcome == OutcomeInProgress {
		switch {
		case r.Plan != nil:
			outcome = OutcomeSuperseded
		case SelectOutcome(r.Role, r.PhaseCounts) == OutcomeSucceeded: // The controller was about to record that.
			outcome = OutcomeSucceeded
		case counts.failed > counts.succeeded:
			outcome = OutcomeFailed
		case len(r.Servers) == 0, counts.unreachable >= max(counts.succeeded+counts.failed+counts.pending, 1), !isGood && r.PhaseCounts[PhaseSilent] > 0:
			outcome = OutcomeUnknown
		default:
			outcome = OutcomeSuperseded
		}
	}
	if isRollbackFrom(r.Release, successor) && !r.precedesStagedRelease(successor.Name) {
		outcome, isGood = applyRollback(outcome), false
	}
	return record.PastRollout{Release: *r.Release, Outcome: string(outcome), IsGood: isGood}
}

// precedesStagedRelease reports whether the release called name was published after the rollout's own, and only staged. A rollback to it discredits nothing.
func (r *Rollout) precedesStagedRelease(name string) bool {
	c := r.controlled
	return c.snapshot.State.IsPublishedAfter(c.channelName, name, r.ReleaseName) &&
		slices.ContainsFunc(c.channel.Recent, func(release record.Release) bool { return release.Name == name && release.IsOnlyStaged })
}

func isRollbackFrom(release, successor *record.Release) bool {
	return successor.IsRollback && successor.Name != release.Name
}

// applyRollback returns the outcome of a rollout after a rollback from its release.
func applyRollback(outcome Outcome) Outcome {
	if outcome == OutcomeFailed {
		return outcome
	}
	return OutcomeRolledBack
}
