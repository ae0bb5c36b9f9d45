package fleetstatus

import (
	"maps"
	"math"
	"slices"
	"time"

	"rackswarm/internal/format/record"
)

// The shares of the observed servers on which a release must have run to be good; see Rollout.isGood.
const (
	minGoodShare       = 0.75
	minHaltedGoodShare = 0.95
)

// RecordedOutcome is what the trackers' reports say about a rollout.
type RecordedOutcome struct {
	Outcome Outcome
	// HasSucceeded is set if Outcome is OutcomeSucceeded, or was before an absent server returned.
	HasSucceeded bool
	// IsFailureUnconfirmed is set if Outcome is OutcomeFailed, but no server has reported a failure, or the tracker has missed the end.
	IsFailureUnconfirmed bool
	// IsPartial is set if no report covers the start of the rollout.
	IsPartial bool
}

// OutcomeFinder returns the RecordedOutcome of the rollout of a release.
type OutcomeFinder func(*record.Release) RecordedOutcome

// resultCounts divides the servers of a rollout by their own results. It omits the cordoned
// ones that have none, and those that download their first release, since they may have joined after its end.
type resultCounts struct{ succeeded, failed, pending, unreachable int }

func (r *Rollout) countResults() (counts resultCounts) {
	hasLostMost := r.hasLostMostServers()
	for _, server := range r.Servers {
		switch result := server.local.FindResult(r.Release.Position); {
		case server.IsDuplicate:
		case server.IsSwitched && server.IsReverted: // to its last good release; the later one may have broken that hook too
			counts.succeeded++
		case server.HasFailed, result.HookState == HookFailed, server.isLost && hasLostMost:
			counts.failed++
		case result.IsSuccess():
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

// hasLostMostServers reports whether more servers went silent on the release than are reachable. No command excuses that.
func (r *Rollout) hasLostMostServers() bool {
	return len(r.ListServers(func(server *Node) bool { return server.isLost })) > len(r.listReachable(func(*Node) bool { return true }))
}

func (n *Node) isSilentOnProbation() bool {
	return n.IsSwitched && n.local.IsOnProbation && !n.Source.IsReachable
}

// hasTimedOutOnProbation reports whether the server went silent just after its hook, and is not known to have exited.
func (n *Node) hasTimedOutOnProbation() bool {
	return n.isSilentOnProbation() && !n.Source.HasClosedSession
}

// isSurvivalUnknown reports whether several servers have been absent since just after their hooks, and outnumber the
// reachable ones. If none has timed out, the trackers decide instead, since they can tell a crash from a clean exit.
func (r *Rollout) isSurvivalUnknown() bool {
	silent := r.ListServers(func(server *Node) bool {
		return server.isSilentOnProbation() && server.Source.SilentTime >= AbsenceTimeout
	})
	return slices.ContainsFunc(silent, (*Node).hasTimedOutOnProbation) && len(silent) > max(1, len(r.listReachable(func(*Node) bool { return true })))
}

// hasSucceededExceptOnCanaries reports whether the rollout has succeeded, if the servers that have skipped it count as unavailable.
func (r *Rollout) hasSucceededExceptOnCanaries() bool {
	counts := maps.Collect(maps.All(r.PhaseCounts))
	counts[PhaseUnavailable], counts[PhaseSkipped] = counts[PhaseUnavailable]+counts[PhaseSkipped], 0
	return SelectOutcome(r.Role, counts) == OutcomeSucceeded
}

// selectOutcome combines the present state of the servers with their past. A server that joins
// later neither reopens a rollout nor fails it, and its failure counts towards no halt.
func (r *Rollout) selectOutcome(recorded RecordedOutcome) Outcome {
	if r.hasListedFailure && r.hasLostMostServers() {
		return OutcomeFailed
	}
	hasSucceeded := recorded.Outcome == OutcomeSucceeded || recorded.Outcome == OutcomeUnknown && r.hasListedSuccess
	hasSucceeded = hasSucceeded && r.PhaseCounts[PhaseHalted] == 0 && r.PhaseCounts[PhaseLost] <= r.PhaseCounts[PhaseActive]
	if (hasSucceeded || r.Outcome != OutcomeFailed) && r.isSurvivalUnknown() {
		return OutcomeUnknown
	}
	if hasSucceeded {
		return OutcomeSucceeded
	}
	if r.hasFailedOnlyBySilence() && !r.hasListedFailure {
		return OutcomeInProgress // the trackers take those servers for cut off
	}
	return r.Outcome
}

// isGood reports whether the active release is fit as the target of a rollback. A few broken servers do not discredit it.
func (r *Rollout) isGood(recorded RecordedOutcome) bool {
	counts, hasSucceeded := r.countResults(), recorded.HasSucceeded || r.hasListedSuccess || r.repeatsGoodRollout
	hasShare := func(minShare float64) bool {
		return counts.succeeded > counts.unreachable && float64(counts.succeeded) >= minShare*float64(counts.succeeded+counts.failed+counts.pending)
	}
	switch {
	case r.isSurvivalUnknown(), counts.failed > counts.succeeded && (!r.repeatsGoodRollout || counts.failed > counts.succeeded+counts.pending):
		return false
	case r.PhaseCounts[PhaseHalted] > 0, counts.failed > 0 && r.PhaseCounts[PhaseSkipped] > 0 && !r.repeatsGoodRollout: // a halt may have stopped those canaries
		return hasShare(minHaltedGoodShare) || hasSucceeded && hasShare(minGoodShare)
	default:
		return hasSucceeded || r.hasSucceededExceptOnCanaries() || hasShare(minGoodShare)
	}
}

// hasFailedOnlyBySilence reports whether a network fault would explain every failure of the rollout.
func (r *Rollout) hasFailedOnlyBySilence() bool {
	return (r.PhaseCounts[PhaseLost] > 0 || r.hasLostMostServers()) && r.PhaseCounts[PhaseHalted]+r.PhaseCounts[PhaseFailed] == 0
}

// DescribeReplacement returns the rollout of the active release as it ends if successor replaces it now.
func (r *Rollout) DescribeReplacement(recorded RecordedOutcome, successor *record.Release) record.PastRollout {
	outcome, isGood := r.selectOutcome(recorded), r.isGood(recorded)
	if counts := r.countResults(); outcome == OutcomeInProgress {
		switch {
		case counts.failed > counts.succeeded:
			outcome = OutcomeFailed
		case counts.unreachable >= counts.succeeded+counts.failed+counts.pending:
			outcome = OutcomeUnknown
		case recorded.IsPartial && !isGood && counts.succeeded >= counts.pending+counts.unreachable:
			outcome = OutcomeUnknown // it may have succeeded while the other servers were absent
		default:
			outcome = OutcomeSuperseded
		}
	}
	if isRollbackFrom(r.Release, successor) {
		outcome, isGood = applyRollback(outcome), false
	} else if (outcome == OutcomeFailed || !isGood) && r.hasFailedOnlyBySilence() {
		outcome = OutcomeUnknown // no later report could correct a signed failure
	}
	return record.PastRollout{Release: *r.Release, Outcome: string(outcome), IsGood: isGood}
}

// IsHalted reports whether a server reports a halt of the active release of the channel
// called channelName, and has processed every command that may have ended that halt.
func (s *Snapshot) IsHalted(channelName string) bool {
	channel := s.State.GetChannel(channelName)
	minPosition := slices.MaxFunc([]record.Position{channel.Active.Position, channel.HaltClearedPosition, channel.HookRetryPosition}, record.Position.Compare)
	return slices.ContainsFunc(s.DescribeRollout(channelName, channel.Active).Servers, func(server *Node) bool {
		return server.Phase == PhaseHalted && server.RecordPosition.Compare(minPosition) >= 0 && !slices.ContainsFunc(server.local.HaltingNames, s.State.IsCordoned)
	})
}

// ListSurvivedPositions returns the positions of the past rollouts of the channel
// called channelName whose signed outcome is OutcomeUnknown, and has since become OutcomeSucceeded.
func (s *Snapshot) ListSurvivedPositions(channelName string, findOutcome OutcomeFinder) (positions []record.Position) {
	for _, past := range s.State.GetChannel(channelName).PastRollouts {
		if Outcome(past.Outcome) == OutcomeUnknown && s.isSurvivalReported(channelName, past.Release.Position, findOutcome(&past.Release).Outcome) {
			positions = append(positions, past.Release.Position)
		}
	}
	return positions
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

// IsSuccessObserved reports whether the rollout has succeeded, and the trackers were not themselves cut off from
// the servers that it excuses: at least half of all servers have reported since those became absent.
func (r *Rollout) IsSuccessObserved() bool {
	maxSilentTime := time.Duration(math.MaxInt64)
	for _, server := range r.ListServers(func(server *Node) bool { return server.Phase == PhaseUnavailable }) {
		maxSilentTime = min(maxSilentTime, server.Source.SilentTime-AbsenceTimeout)
	}
	witnesses := r.ListServers(func(server *Node) bool { return server.Source.SilentTime <= maxSilentTime })
	return r.Outcome == OutcomeSucceeded && 2*len(witnesses) >= len(r.Servers)-r.PhaseCounts[PhaseCordoned]
}

// ListFailedCanaries returns the servers whose failure to activate the staged release of the channel
// called channelName stands, in ascending order. That includes those that have left the fleet or the canaries.
func (s *Snapshot) ListFailedCanaries(channelName string) (names []string) {
	channel, isCanary := s.State.GetChannel(channelName), map[string]bool{}
	rollout, hasRestarted := s.DescribeRollout(channelName, channel.Staged), map[string]bool{}
	for _, server := range rollout.Servers {
		hasRestarted[server.Name] = server.local.HasRestarted
		if isCanary[server.Name] = server.isSelected; server.HasFailed {
			names = append(names, server.Name)
		}
	}
	var rebootedNames []string
	for failed, failedUnder := range s.Failures {
		switch {
		case failed.Channel != channelName, failed.ReleasePosition != channel.Staged.Position:
		case failedUnder.Compare(channel.HaltClearedPosition) < 0, s.State.IsCordoned(failed.NodeName):
		case !isCanary[failed.NodeName]:
			names = append(names, failed.NodeName)
		case hasRestarted[failed.NodeName]:
			rebootedNames = append(rebootedNames, failed.NodeName)
		}
	}
	// One canary that runs the release again after a crash recalls nothing.
	if len(rebootedNames) > 1 || rollout.PhaseCounts[PhaseHalted] > 0 {
		names = append(names, rebootedNames...)
	}
	return record.MergeNames(names)
}

// ListUnconfirmedCanaries returns the canaries of the channel called channelName that timed out or crashed just after their hooks,
// if they are several and outnumber the others. A network fault or a power loss has the same effect as such a release.
func (s *Snapshot) ListUnconfirmedCanaries(channelName string) (names []string) {
	channel := s.State.GetChannel(channelName)
	hasCrashed := func(server *Node) bool {
		return server.IsSwitched && !server.IsCordoned && server.local.HasCrashedOnProbation
	}
	canaries := s.DescribeRollout(channelName, channel.Staged).ListServers(func(server *Node) bool { return server.Phase == PhaseActive || hasCrashed(server) })
	hasAnyCrashed := slices.ContainsFunc(canaries, hasCrashed) // Others may still be rebooting.
	for _, canary := range canaries {
		isSuspected := canary.hasTimedOutOnProbation() || hasCrashed(canary) || hasAnyCrashed && canary.isSilentOnProbation()
		if isSuspected && canary.RecordPosition.Compare(channel.HaltClearedPosition) >= 0 {
			names = append(names, canary.Name)
		}
	}
	if len(names) < 2 || 2*len(names) <= len(canaries) {
		return nil
	}
	return names
}
