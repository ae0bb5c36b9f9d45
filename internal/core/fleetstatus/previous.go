package fleetstatus

import (
	"fmt"

	"rackswarm/internal/format/record"
)

// hasCanaries reports whether a server may run a release that channel has only staged.
func hasCanaries(channel record.Channel) bool {
	return channel.Staged != nil && len(channel.Canaries)+len(channel.EarlierCanaries) > 0
}

// IsRolledBack reports whether a rollback is the last activation that channel has requested of any server.
func IsRolledBack(channel record.Channel) bool {
	return channel.Active != nil && channel.Active.IsRollback && !hasCanaries(channel)
}

// FindPreviousRelease returns the target of "rollback --previous": the newest good release before the staged one if that has canaries,
// and otherwise before the active one. If IsRolledBack, it returns the active release, which makes the command idempotent.
// Its parameters are those of DescribeHistory.
func (s *Snapshot) FindPreviousRelease(records []*record.Record, channelName string, findOutcome OutcomeFinder) (*record.Release, error) {
	channel, table := s.State.GetChannel(channelName), s.newOutcomeTable(records, channelName, findOutcome)
	withdrawn := channel.Active
	switch {
	case hasCanaries(channel) && channel.Staged.Name != getReleaseName(channel.Active): // A plan may have rolled back to the staged release.
		withdrawn = channel.Staged
	case withdrawn == nil:
		return nil, fmt.Errorf("channel %q has no active release", channelName)
	case withdrawn.IsRollback && (table.getOutcome(withdrawn) == OutcomeFailed || s.DescribeRollout(channelName, withdrawn).isMostlyUnhealthy()):
		return nil, fmt.Errorf("the rollback to release %q has failed, and --previous never goes back twice; run rollback NAME", withdrawn.Name)
	case withdrawn.IsRollback:
		return channel.Active, nil
	}
	target, reason := s.findRollbackTarget(table, channelName, withdrawn.Name)
	if target == nil {
		return nil, fmt.Errorf("release %q has no previous release: %s; run rollback NAME, or publish a fix", withdrawn.Name, reason)
	}
	return target, nil
}
