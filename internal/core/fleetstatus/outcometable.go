package fleetstatus

import (
	"slices"

	"rackswarm/internal/format/record"
)

// outcomeTable has the outcomes of the rollouts of one channel. The controller decides those
// of the record's releases, and the signed record.PastRollout those of earlier ones. Reports fill the gaps.
type outcomeTable struct {
	findOutcome OutcomeFinder
	// activated lists the releases that are or were active, newest first, except those of findRejectedRollouts.
	activated []*record.Release
	// The keys are the positions of releases.
	outcomes map[record.Position]Outcome
	isGood   map[record.Position]bool
	// isUnconfirmed marks a rollout in progress whose silent servers may have failed.
	isUnconfirmed map[record.Position]bool
}

func (s *Snapshot) newOutcomeTable(records []*record.Record, channelName string, findOutcome OutcomeFinder) *outcomeTable {
	channel := s.State.GetChannel(channelName)
	table := &outcomeTable{
		findOutcome: findOutcome, activated: listActivated(channel, records, channelName), outcomes: map[record.Position]Outcome{},
		isGood: map[record.Position]bool{}, isUnconfirmed: map[record.Position]bool{},
	}
	isRejected := findRejectedRollouts(records, channelName)
	table.activated = slices.DeleteFunc(table.activated, func(release *record.Release) bool { return release != channel.Active && isRejected[release.Position] })
	for index, signed := range records {
		if signed.State.Action != record.ActionRollback || signed.State.ActionChannel != channelName {
			continue
		}
		if previous := findPreviousState(records, index).GetChannel(channelName); previous.Staged != nil && len(previous.Canaries) > 0 {
			table.outcomes[previous.Staged.Position] = applyRollback(findOutcome(previous.Staged).Outcome)
		}
	}
	for index, release := range table.activated {
		outcome := findOutcome(release).Outcome
		if index > 0 && isRollbackFrom(release, table.activated[index-1]) {
			outcome = applyRollback(outcome)
		}
		table.outcomes[release.Position], table.isGood[release.Position] = outcome, outcome == OutcomeSucceeded
	}
	hasPlan := collectPlannedPositions(records, channelName) // A report may have ended before the last step had baked.
	for _, past := range collectPastRollouts(channel, records, channelName) {
		// A hook or a plan may have ended between the command's observation and its commit.
		signed, recorded := Outcome(past.Outcome), table.outcomes[past.Release.Position]
		hasHookFailed := recorded == OutcomeFailed && !findOutcome(&past.Release).IsFailureUnconfirmed
		isOutdated := signed == OutcomeSuperseded && !hasPlan[past.Release.Position] && (recorded == OutcomeSucceeded || !past.IsGood && hasHookFailed) ||
			signed == OutcomeSuperseded && findOutcome(&past.Release).HasPlanFailed || signed == OutcomeRolledBack && hasHookFailed
		if signed != "" && !isOutdated {
			table.outcomes[past.Release.Position], table.isGood[past.Release.Position] = signed, past.IsGood
		}
	}
	for _, rollout := range s.DescribeChannel(channelName).Rollouts {
		// A canary returns to the active release even if most servers have yet to get that, unless a plan withholds it from them.
		isFaultless := rollout.Outcome == OutcomeInProgress && rollout.Plan == nil && rollout.countResults().failed+rollout.PhaseCounts[PhaseSilent] == 0
		table.outcomes[rollout.Release.Position], table.isGood[rollout.Release.Position] = rollout.Outcome, rollout.isGood() || isFaultless
		table.isUnconfirmed[rollout.Release.Position] = rollout.Outcome == OutcomeInProgress && rollout.PhaseCounts[PhaseSilent] > 0
	}
	return table
}

// collectPlannedPositions returns the set of the positions of the releases that have a plan in records.
func collectPlannedPositions(records []*record.Record, channelName string) map[record.Position]bool {
	hasPlan := map[record.Position]bool{}
	for _, signed := range records {
		if plan := signed.State.GetChannel(channelName).GetPlan(); plan != nil {
			hasPlan[plan.ReleasePosition] = true
		}
	}
	return hasPlan
}

// collectPastRollouts returns the last signed outcome of each rollout in records and channel, by the position of its release.
func collectPastRollouts(channel record.Channel, records []*record.Record, channelName string) map[record.Position]record.PastRollout {
	rollouts := map[record.Position]record.PastRollout{}
	for _, signed := range records {
		for _, past := range signed.State.GetChannel(channelName).PastRollouts {
			rollouts[past.Release.Position] = past
		}
	}
	for _, past := range channel.PastRollouts {
		rollouts[past.Release.Position] = past
	}
	return rollouts
}

// listActivated returns the releases that channel or records show as active, newest first.
func listActivated(channel record.Channel, records []*record.Record, channelName string) []*record.Release {
	releases := []*record.Release{channel.Active}
	for _, past := range channel.PastRollouts {
		// A recovery repeats the last good rollout at a higher position, which is no activation.
		if !slices.ContainsFunc(channel.PastRollouts, func(other record.PastRollout) bool {
			return other.Release.Position == past.Release.ContinuedPosition && other.Release.SelectedPosition == past.Release.SelectedPosition
		}) {
			releases = append(releases, &past.Release)
		}
	}
	for _, signed := range records {
		releases = append(releases, signed.State.GetChannel(channelName).Active)
	}
	releases = slices.DeleteFunc(releases, func(release *record.Release) bool { return release == nil })
	slices.SortStableFunc(releases, func(a, b *record.Release) int { return b.Position.Compare(a.Position) })
	return slices.CompactFunc(releases, func(a, b *record.Release) bool { return a.Position == b.Position })
}

func (t *outcomeTable) getOutcome(release *record.Release) Outcome {
	if outcome := t.outcomes[release.Position]; outcome != "" {
		return outcome
	}
	outcome := t.findOutcome(release).Outcome
	if outcome != OutcomeUnknown {
		return outcome
	}
	// The report of a staged release follows it to the position that deploy gives it.
	for _, later := range slices.Backward(t.activated) {
		if later.Name == release.Name && !later.IsRollback && later.Position.Compare(release.Position) > 0 {
			return t.getOutcome(later)
		}
	}
	return outcome
}
