package operator

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/format/record"
)

// observationTimeout bounds the snapshot of recordReplacement, which must leave most of commandTimeout to the commit.
const observationTimeout = 4 * time.Second

// recordReplacement adds to channel how the rollout of the active release of previous has ended, if channel replaces that, and the fallback of
// a new plan. The record keeps the outcome, because the controller does not. Without an answer, it is left to the trackers' reports.
func (o *Operator) recordReplacement(ctx context.Context, previous record.State, channel *channelEdit, cache *rolloutCache) error {
	replaced, hasNewPlan := previous.GetChannel(o.channel).Active, channel.next.Action == record.ActionDeploy
	if replaced == nil || replaced.Position == channel.Active.Position {
		return nil
	}
	if cache.selectRollouts(previous.GetChannel(o.channel)) || cache.snapshot == nil && hasNewPlan {
		ctx, cancel := context.WithTimeout(ctx, observationTimeout)
		defer cancel()
		var err error
		if cache.snapshot, err = o.trackers.GetSnapshot(ctx); err != nil && hasNewPlan {
			return fmt.Errorf("%w: cannot select the fallback of release %q: %w", ErrUnchanged, channel.Active.Name, err)
		}
	}
	hadNoPlan := previous.GetChannel(o.channel).GetPlan() == nil
	if cache.snapshot == nil {
		channel.AddPastRollout(record.PastRollout{Release: *replaced, HadNoPlan: hadNoPlan})
		channel.UpdateReselections(previous, o.channel, []record.RunningRelease{{}})
		return nil
	}
	snapshot := *cache.snapshot
	snapshot.State = previous // A rollback that has started since is replaced too.
	status := snapshot.DescribeRollout(o.channel, replaced)
	past := status.DescribeReplacement(channel.Active)
	past.HadNoPlan = hadNoPlan
	channel.AddPastRollout(past)
	if channel.UpdateReselections(previous, o.channel, listRunningReleases(&snapshot, o.channel)); hasNewPlan {
		return channel.selectFallback(&snapshot)
	}
	return checkRepetition(status, past, previous.GetChannel(o.channel), channel.Active)
}

// listRunningReleases returns the distinct releases of the servers of the channel. It has the
// zero value if one has no report, or if a cordoned name has no node, as after the expiry of an ephemeral server.
func listRunningReleases(snapshot *fleetstatus.Snapshot, channelName string) []record.RunningRelease {
	isRunning := map[record.RunningRelease]bool{}
	for _, server := range snapshot.ListServers(channelName) {
		if report := server.Report.FindChannel(channelName); report == nil || server.HasNeverReported {
			isRunning[record.RunningRelease{}] = true
		} else if report.ActiveRelease != "" {
			isRunning[record.RunningRelease{Name: report.ActiveRelease, Position: report.ActivePosition}] = true
		}
	}
	listedCount := 0
	for index := range snapshot.Nodes {
		if snapshot.State.IsCordoned(snapshot.Nodes[index].Name) {
			listedCount++
		}
	}
	if listedCount < len(snapshot.State.CordonedNames) {
		isRunning[record.RunningRelease{}] = true
	}
	return slices.Collect(maps.Keys(isRunning))
}

// checkRepetition refuses a rollback to the active release of channel while that is halted, may be so, or has an unfinished plan, since its new position would have
// neither failures nor steps. It accepts one to a good release that withdraws a staged release or a publication, as the recall of a canary does.
func checkRepetition(status *fleetstatus.Rollout, past record.PastRollout, channel record.Channel, successor *record.Release) error {
	switch isRecall := past.IsGood && (channel.Staged != nil || len(channel.Publications) > 0); {
	case !successor.IsRollback, !isSameRelease(channel.Active, successor), isRecall:
		return nil
	case status.HasHalt():
		return fmt.Errorf("cannot roll back to release %q: it is already active, and its activation has halted; "+
			"roll back to another release, publish a fix, or run retry-hook, cordon or clear-halt", successor.Name)
	case status.Plan != nil:
		return fmt.Errorf("cannot roll back to release %q: its plan is at %s; roll back to another release, or run activate --skip-steps",
			successor.Name, fleetstatus.EscapeText(status.Plan.DescribeStep()))
	case !past.IsGood && status.IsControlled() && !status.HasControllerState():
		return fmt.Errorf("cannot roll back to release %q: it is already active, and the trackers have yet to learn whether its activation has halted; repeat the command", successor.Name)
	default:
		return nil
	}
}
