package fleetstatus

import (
	"cmp"
	"slices"

	"rackswarm/internal/format/record"
)

// outcomeTable has the outcomes of the rollouts of one channel. The servers' present state decides those
// of the record's releases, and the signed record.PastRollout those of earlier ones. Reports fill the gaps.
type outcomeTable struct {
	findOutcome OutcomeFinder
	// activated lists the releases that are or were active, newest first, except those of findRejectedRollouts.
	activated []*record.Release
	// The keys are the positions of releases.
	outcomes map[record.Position]Outcome
	isGood   map[record.Position]bool
	// isUnconfirmed marks a failure that no server has reported.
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
	for _, past := range collectPastRollouts(channel, records, channelName) {
		// A hook may have ended between the command's observation and its commit.
		signed, recorded := Outcome(past.Outcome), table.outcomes[past.Release.Position]
		hasHookFailed := recorded == OutcomeFailed && !findOutcome(&past.Release).IsFailureUnconfirmed
		isOutdated := signed == OutcomeSuperseded && (recorded == OutcomeSucceeded || !past.IsGood && hasHookFailed) ||
			signed == OutcomeRolledBack && hasHookFailed
		if signed == OutcomeUnknown && s.isSurvivalReported(channelName, past.Release.Position, recorded) {
			table.outcomes[past.Release.Position], table.isGood[past.Release.Position] = OutcomeSucceeded, true
		} else if signed != "" && !isOutdated {
			table.outcomes[past.Release.Position], table.isGood[past.Release.Position] = signed, past.IsGood
		}
	}
	for _, rollout := range s.DescribeChannel(channelName).Rollouts {
		position, recorded := rollout.Release.Position, findOutcome(rollout.Release)
		table.outcomes[position], table.isUnconfirmed[position] = rollout.selectOutcome(recorded), rollout.hasFailedOnlyBySilence()
		// A canary returns to the active release even if most servers have yet to get that.
		table.isGood[position] = rollout.isGood(recorded) || rollout.Outcome == OutcomeInProgress && rollout.countResults().failed == 0
	}
	return table
}

// isSurvivalReported reports whether enough servers have run the release at position without a crash for it to be good.
func (s *Snapshot) isSurvivalReported(channelName string, position record.Position, recorded Outcome) bool {
	servers := slices.DeleteFunc(s.ListServers(channelName), func(server *NodeStatus) bool { return s.State.IsCordoned(server.Name) })
	serverCount := len(servers)
	survivorCount := len(slices.DeleteFunc(servers, func(server *NodeStatus) bool {
		return cmp.Or(server.Report.FindChannel(channelName), &ChannelReport{}).SurvivedPosition != position
	}))
	return 2*survivorCount > serverCount && (recorded == OutcomeSucceeded || float64(survivorCount) >= minHaltedGoodShare*float64(serverCount))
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
		releases = append(releases, &past.Release)
	}
	for _, signed := range records {
		releases = append(releases, signed.State.GetChannel(channelName).Active)
	}
	releases = slices.DeleteFunc(releases, func(release *record.Release) bool { return release == nil })
	slices.SortStableFunc(releases, func(a, b *record.Release) int { return b.Position.Compare(a.Position) })
	return slices.CompactFunc(releases, func(a, b *record.Release) bool { return a.Position == b.Position })
}

func (t *outcomeTable) getOutcome(release *record.Release) Outcome {
	return cmp.Or(t.outcomes[release.Position], t.findOutcome(release).Outcome)
}
