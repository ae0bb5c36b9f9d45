package fleetstatus

import (
	"cmp"
	"maps"
	"slices"

	"rackswarm/internal/core/rollout"
	"rackswarm/internal/format/record"
)

// The shares of the observed servers on which a release must have run to be good; see Rollout.isGood.
const (
	minSucceededShare  = 0.5 // while Rollout.awaitsEarlierServers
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

// HasSucceeded reports whether the controller has recorded the success of the rollout, and the servers that it
// may have omitted neither halt it nor are pending. Outcome may still differ; see applySilenceAfterSuccess.
func (r *Rollout) HasSucceeded() bool { return r.hasRecordedSuccess() && !r.awaitsEarlierServers() }

// hasRecordedSuccess reports whether the controller has recorded a success, and has restored no halt that precedes it.
func (r *Rollout) hasRecordedSuccess() bool {
	return r.controlled.hasSucceeded() && !r.hasRestoredHalt()
}

// awaitsEarlierServers reports whether the trackers lack the history of the rollout, and a server has yet to replace an earlier release.
// Emptied trackers may have recorded the success before they knew of that server.
func (r *Rollout) awaitsEarlierServers() bool {
	c := r.controlled
	return c.state.LacksHistory && slices.ContainsFunc(r.Servers, func(server *Node) bool {
		entry, loadedPosition := c.state.GetEntry(server.Name), c.snapshot.Controller.Channels[c.channelName].LoadedPositions[server.Name]
		runsEarlierRelease := server.ActiveRelease != "" && server.ActiveRelease != r.Release.Name
		runsFirstHook := entry.Phase == rollout.PhaseGranted && !entry.IsExempt && !entry.IsRetry && loadedPosition.Compare(r.Release.Position) < 0
		return (server.Phase == PhaseDownloading || server.Phase == PhaseActivating) && !server.IsDuplicate && (runsEarlierRelease || runsFirstHook)
	})
}

// hasRestoredHalt reports whether emptied trackers have recorded a success without the servers whose failures halt the release.
// A halt without a plan or a canary has no HaltingCount, so only the servers' results distinguish it from one that has followed a success.
func (r *Rollout) hasRestoredHalt() bool {
	state, plan := r.controlled.state, r.controlled.channel.GetPlan()
	isToleratedByPlan := plan != nil && plan.ReleasePosition == state.Position && !r.IsHalted() // A silent server may suspend its rack.
	return r.controlled.hasSucceeded() && r.HasHalt() && (state.HaltingCount > 0 || state.LacksHistory && !isToleratedByPlan && !r.countResults().hasShare(minGoodShare))
}

// IsHalted reports whether failures stop the activation in any rack until an operator's command.
func (r *Rollout) IsHalted() bool { return r.controlled.isHalted() }

// HasHalt is IsHalted, but includes a halt that the end of a silence or a retry may end.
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
	if r.hasRecordedSuccess() || r.Plan != nil && !r.IsHalted() {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(r.controlled.failures), func(failure rollout.Failure) bool {
		if r.Plan != nil {
			return !failure.IsDefinite()
		}
		repeatsHook := failure.Phase == rollout.PhaseGranted && !failure.IsSilent() && !r.controlled.isStrict()
		return !IsFinalFailure(failure) || r.controlled.isTolerated(failure) || repeatsHook
	})
}

// selectOutcome takes a success from the servers' reports only if they need no grant, or the controller is not running.
func (r *Rollout) selectOutcome() Outcome {
	switch observed := SelectOutcome(r.Role, r.PhaseCounts); {
	case r.hasRecordedSuccess() && r.isMostlyUnhealthy():
		return OutcomeFailed
	case r.HasSucceeded():
		return cmp.Or(r.silenceOutcome, OutcomeSucceeded)
	case r.hasRecordedSuccess():
		return cmp.Or(r.silenceOutcome, OutcomeInProgress)
	case len(r.ListBlockingFailures()) > 0, r.Plan == nil && hasFailures(r.PhaseCounts):
		return OutcomeFailed
	case r.Plan != nil, r.hasRestoredHalt(), observed == OutcomeSucceeded && r.IsControlled() && r.controlled.snapshot.HasLeader():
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
		case server.HasFailed, r.controlled.translateFailedPosition(server.local) == r.Release.Position:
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
	hasSucceeded := r.HasSucceeded() || r.repeatsGoodRollout || r.hasRecordedSuccess() && counts.hasShare(minSucceededShare)
	switch {
	case r.Plan != nil, r.silenceOutcome != "", counts.failed > counts.succeeded && (!r.repeatsGoodRollout || counts.failed > counts.succeeded+counts.pending):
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
	} else if r.silenceOutcome != "" {
		outcome = OutcomeUnknown // No later report could correct a signed failure.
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
