package fleetstatus

import (
	"fmt"
	"slices"

	"rackswarm/internal/format/record"
)

// Deployment holds what a deployment script needs to know about the release that it deploys.
type Deployment struct {
	Name string `json:"name"`
	// IsConfirmed is set by the caller if the other fields reflect every command that was committed before its own.
	IsConfirmed bool `json:"is_confirmed"`
	// IsReplaced is set if the release was committed, and is neither active nor staged.
	IsReplaced bool `json:"is_replaced"`
	// RollbackTarget is the release to roll back to if the activation has failed. If it is empty, Reason says why.
	RollbackTarget string `json:"rollback_target"`
	Reason         string `json:"reason"`
}

// String returns one sentence.
func (d *Deployment) String() string {
	if d.RollbackTarget == "" {
		return fmt.Sprintf("Release %q has no rollback target: %s.", d.Name, d.Reason)
	}
	return fmt.Sprintf("The rollback target of release %q is %q.", d.Name, d.RollbackTarget)
}

// DescribeDeployment describes the release called name. Its other parameters are those of DescribeHistory.
func (s *Snapshot) DescribeDeployment(records []*record.Record, channelName, name string, findOutcome OutcomeFinder) *Deployment {
	channel, table := s.State.GetChannel(channelName), s.newOutcomeTable(records, channelName, findOutcome)
	deployment := &Deployment{Name: name}
	switch isActive := name == getReleaseName(channel.Active); {
	case !isActive && name != getReleaseName(channel.Staged):
		binding, _ := s.State.Names.FindBinding(channelName, name)
		deployment.IsReplaced = binding.HasContent() ||
			slices.ContainsFunc(slices.Concat(table.activated, listPointers(channel.Recent)), func(release *record.Release) bool { return release.Name == name })
		deployment.Reason = "it is neither active nor staged"
	case isActive && table.getOutcome(channel.Active) != OutcomeFailed && !s.DescribeRollout(channelName, channel.Active).isMostlyUnhealthy():
		deployment.Reason = fmt.Sprintf("its outcome is %q", table.getOutcome(channel.Active))
	default:
		target, reason := s.findRollbackTarget(table, channelName, name)
		deployment.RollbackTarget, deployment.Reason = getReleaseName(target), reason
	}
	return deployment
}

// isMostlyUnhealthy reports whether the health check fails on more of the release's servers than it passes on.
func (r *Rollout) isMostlyUnhealthy() bool { return r.UnhealthyCount > r.PhaseCounts[PhaseActive] }

// findRollbackTarget returns the newest good release other than the one called name, or else the reason why there is none.
func (s *Snapshot) findRollbackTarget(table *outcomeTable, channelName, name string) (target *record.Release, reason string) {
	isRejected := map[string]bool{name: true}
	for _, release := range s.omitWithdrawn(table.activated, channelName) {
		switch outcome := table.getOutcome(release); {
		case isRejected[release.Name]:
		case table.isGood[release.Position]:
			channel, holderCount := s.State.GetChannel(channelName), s.countHolders(channelName, release)
			if canRollBack(channel, release.Name, holderCount) {
				return release, ""
			}
			if holderCount > 0 && release.Name == getReleaseName(channel.Staged) {
				return nil, fmt.Sprintf("the earlier release %q is staged, so only activate switches to it", release.Name)
			}
		case outcome == OutcomeUnknown, table.isUnconfirmed[release.Position]:
			return nil, fmt.Sprintf("the outcome of the earlier release %q is unknown", release.Name)
		case outcome != OutcomeSuperseded:
			isRejected[release.Name] = true // which overrides an earlier success
		}
	}
	return nil, "no node holds an earlier release that is known to be good"
}

// omitWithdrawn returns those of activated, which is ordered newest first, that no later rollback has withdrawn. A rollback withdraws
// the rollouts since the last one of its release or, if that was only staged, those of the releases that were published after it.
func (s *Snapshot) omitWithdrawn(activated []*record.Release, channelName string) (kept []*record.Release) {
	endIndex := 0 // of the withdrawn rollouts
	for index, release := range activated {
		if index >= endIndex {
			kept = append(kept, release)
		}
		if !release.IsRollback {
			continue
		}
		earlier := activated[index+1:]
		count := slices.IndexFunc(earlier, func(other *record.Release) bool { return other.Name == release.Name })
		if count < 0 {
			count = slices.IndexFunc(earlier, func(other *record.Release) bool {
				return s.State.IsPublishedAfter(channelName, release.Name, other.Name)
			})
		}
		if count < 0 {
			count = len(earlier)
		}
		endIndex = max(endIndex, index+1+count)
	}
	return kept
}

// FindFallback returns the record.Plan.Fallback for the active release of the channel called channelName: the
// newest of its past rollouts that is good, that no rollback has withdrawn, and that a node holds. It may be nil.
func (s *Snapshot) FindFallback(channelName string) *record.Release {
	channel := s.State.GetChannel(channelName)
	table := &outcomeTable{
		activated: listActivated(channel, nil, channelName), outcomes: map[record.Position]Outcome{}, isGood: map[record.Position]bool{},
		findOutcome: func(*record.Release) RecordedOutcome { return RecordedOutcome{Outcome: OutcomeSuperseded} },
	}
	for _, past := range channel.PastRollouts {
		if table.isGood[past.Release.Position] = past.IsGood; Outcome(past.Outcome) != OutcomeUnknown {
			table.outcomes[past.Release.Position] = Outcome(past.Outcome)
		}
	}
	fallback, _ := s.findRollbackTarget(table, channelName, channel.Active.Name)
	return fallback
}
