package operator

import (
	"context"
	"fmt"
	"slices"

	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/format/record"
)

// planEvidence holds the snapshots of the trackers of every history. Only they show the result of a plan, since no record follows its rollback.
type planEvidence []*fleetstatus.Snapshot

// readPlanEvidence returns nil unless one of heads has a plan that may have rolled back, or hasChoice is set for a --release.
func (d *trackerDiscovery) readPlanEvidence(ctx context.Context, heads []*record.Record, hasChoice bool) planEvidence {
	if !hasChoice && !slices.ContainsFunc(heads, func(head *record.Record) bool { return len(planEvidence{}.listPossibleRollbacks(head)) > 0 }) {
		return nil
	}
	return d.client.ListSnapshots(ctx, d.answered)
}

// describeReplacement returns how the active rollout of selected ends if successor replaces it. It has no outcome unless a tracker of that history has answered.
func (e planEvidence) describeReplacement(selected *record.Record, channelName string, successor *record.Release) record.PastRollout {
	replaced := selected.State.GetChannel(channelName).Active
	past := record.PastRollout{Release: *replaced}
	for _, snapshot := range e {
		if snapshot.State.Trackers.ID == selected.State.Trackers.ID && !past.IsGood {
			copied := *snapshot
			copied.State = selected.State
			past = copied.DescribeRollout(channelName, replaced).DescribeReplacement(successor)
		}
	}
	return past
}

// hasRolledBack reports whether a controller or a server shows the rollback of the plan of release.
func (e planEvidence) hasRolledBack(channelName string, release *record.Release) bool {
	isRollback := func(position record.Position) bool {
		return position == release.Position.GetPlanRollbackPosition() || position == release.ContinuedPosition.GetPlanRollbackPosition()
	}
	hasAttemptedRollback := func(server *fleetstatus.NodeStatus) bool {
		report := server.Report.FindChannel(channelName)
		return report != nil && slices.ContainsFunc([]record.Position{report.ActivePosition, report.AwaitedPosition, report.FailedPosition}, isRollback)
	}
	return slices.ContainsFunc(e, func(snapshot *fleetstatus.Snapshot) bool {
		return isRollback(snapshot.Controller.Channels[channelName].RollbackPosition) || slices.ContainsFunc(snapshot.ListServers(channelName), hasAttemptedRollback)
	})
}

// applyRollbacks returns copies of heads whose states have the rollbacks that their plans are known to have started.
// A plan that has succeeded in its own history loses its consent instead, so that the rollback of another side undoes nothing.
func (e planEvidence) applyRollbacks(heads []*record.Record) (resolved []*record.Record) {
	for _, head := range heads {
		copied := *head
		copied.State = head.State.Clone()
		for name, channel := range copied.State.Channels {
			hasSucceeded := func(snapshot *fleetstatus.Snapshot) bool {
				return snapshot.State.Trackers.ID == head.State.Trackers.ID && snapshot.HasRolloutSucceeded(name, channel.Active.Position) &&
					snapshot.Controller.Channels[name].RollbackPosition != channel.GetPlanRollback().Position
			}
			switch {
			case channel.GetPlanRollback() == nil || !e.hasRolledBack(name, channel.Active):
			case slices.ContainsFunc(e, hasSucceeded):
				channel.Plan = new(*channel.Plan)
				channel.Plan.RollsBack, copied.State.Channels[name] = false, channel
			default:
				copied.State.ActionChannel = name
				edit := &channelEdit{Channel: channel, next: &copied.State}
				edit.addPlanRollback()
				copied.State.Channels[name], copied.State.ActionChannel = edit.Channel, head.State.ActionChannel
			}
		}
		resolved = append(resolved, &copied)
	}
	return resolved
}

// listPossibleRollbacks returns History.PossibleRollbacks for head, which is a result of applyRollbacks.
func (e planEvidence) listPossibleRollbacks(head *record.Record) map[string]string {
	fallbacks := map[string]string{}
	for name, channel := range head.State.Channels {
		hasSucceeded := func(snapshot *fleetstatus.Snapshot) bool {
			return snapshot.HasRolloutSucceeded(name, channel.Active.Position)
		}
		if rollback := channel.GetPlanRollback(); rollback != nil && !slices.ContainsFunc(e, hasSucceeded) {
			fallbacks[name] = qualifyName(rollback)
		}
	}
	return fallbacks
}

// checkReleaseChoices refuses a --release from which a plan of heads has rolled back or may have, unless it is active in selected, which may be nil.
func (e planEvidence) checkReleaseChoices(heads []*record.Record, selected *record.Record, choices []string) error {
	names, err := parseReleaseChoices(listChannelNames(heads), choices)
	for channelName, name := range names {
		for _, head := range heads {
			switch channel := head.State.GetChannel(channelName); {
			case matchesName(selected.GetState().GetChannel(channelName).Active, name):
			case matchesName(fleetstatus.FindRolledBackRelease(channel, channel.Active), name):
				return fmt.Errorf("--release %q: its plan has failed in history %s, and has rolled back to %q; select another release", name, head.GetHistoryID(), channel.Active.Name)
			case selected != nil && matchesName(channel.Active, name) && e.listPossibleRollbacks(head)[channelName] != "":
				return fmt.Errorf("--release %q: its plan in history %s is not known to have succeeded; select that history, which continues the plan, or another release",
					name, head.GetHistoryID())
			}
		}
	}
	return err
}
