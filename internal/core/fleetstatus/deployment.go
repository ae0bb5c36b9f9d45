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
	case isActive && table.getOutcome(channel.Active) != OutcomeFailed:
		deployment.Reason = fmt.Sprintf("its outcome is %q", table.getOutcome(channel.Active))
	default:
		deployment.RollbackTarget, deployment.Reason = s.findRollbackTarget(table, channelName, name)
	}
	return deployment
}

// findRollbackTarget returns the newest good release other than the one called name, or else the reason why there is none.
func (s *Snapshot) findRollbackTarget(table *outcomeTable, channelName, name string) (target, reason string) {
	isRejected := map[string]bool{name: true}
	rollbackNames := map[string]bool{} // until the search reaches the earlier rollout of each
	for _, release := range table.activated {
		delete(rollbackNames, release.Name)
		isWithdrawn := len(rollbackNames) > 0
		if release.IsRollback {
			rollbackNames[release.Name] = true
		}
		if isWithdrawn {
			continue
		}
		switch outcome := table.getOutcome(release); {
		case isRejected[release.Name]:
		case table.isGood[release.Position]:
			if canRollBack(s.State.GetChannel(channelName), release.Name, len(s.ListChannelHolders(channelName, release.ManifestDigest))) {
				return release.Name, ""
			}
		case outcome == OutcomeUnknown, table.isUnconfirmed[release.Position]:
			return "", fmt.Sprintf("the outcome of the earlier release %q is unknown", release.Name)
		case outcome != OutcomeSuperseded:
			isRejected[release.Name] = true // which overrides an earlier success
		}
	}
	return "", "no node holds an earlier release that is known to be good"
}
