package operator

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/format/record"
	"rackswarm/internal/service/trackerclient"
)

const (
	// holderTimeout is how long a rollback waits for the report of a node that has just stored the release.
	holderTimeout = time.Second
	// holderConfirmationTimeout is how long it waits for a node whose last report has the release.
	holderConfirmationTimeout = fleetstatus.AbsenceTimeout
)

// holderWait waits until a node that has applied the record at position confirms that it holds release.
type holderWait struct {
	channel  string
	release  *record.Release
	position record.Position
	// positions has the retention position of each channel. A node may keep the content for any that it serves.
	positions map[string]record.Position

	snapshot    *fleetstatus.Snapshot // the last, or nil
	isConfirmed bool
}

// run fails only if ctx ends or no tracker answers.
func (w *holderWait) run(ctx context.Context, trackers snapshotWatcher) error {
	watchCtx, cancel := context.WithTimeout(ctx, holderConfirmationTimeout)
	defer cancel()
	startTime := time.Now()
	err := trackers.WatchSnapshots(watchCtx, trackerclient.WatchOptions{}, func(snapshot *fleetstatus.Snapshot) (bool, error) {
		holders := snapshot.ListChannelHolders(w.channel, w.release.ManifestDigest)
		w.snapshot, w.isConfirmed = snapshot, slices.ContainsFunc(holders, w.hasCurrentReport)
		return w.isConfirmed || time.Since(startTime) >= holderTimeout && !w.hasUndecidedNode(), nil
	})
	if ctx.Err() != nil {
		return context.Cause(ctx)
	} else if w.snapshot == nil {
		return fmt.Errorf("no tracker has listed the holders of release %q within %s: %s", w.release.Name, holderConfirmationTimeout, err) //nolint:errorlint // It is not the command's timeout.
	}
	return nil
}

func (w *holderWait) hasCurrentReport(node *fleetstatus.NodeStatus) bool {
	return node.HasConfirmedRecord(w.position) && w.hasAppliedRecords(node)
}

// hasAppliedRecords reports whether node has applied every record that can have displaced the release.
func (w *holderWait) hasAppliedRecords(node *fleetstatus.NodeStatus) bool {
	for channel, position := range w.positions {
		if node.ServesChannel(channel) && node.Report.RecordPosition.Compare(position) < 0 {
			return false
		}
	}
	return true
}

// hasUndecidedNode reports whether a node that is not absent has yet to report, or is reading its copy.
func (w *holderWait) hasUndecidedNode() bool {
	return w.hasPresentNode(func(node *fleetstatus.NodeStatus) bool { return !w.hasCurrentReport(node) || w.isVerifying(node) })
}

// hasPossibleHolder is hasUndecidedNode without the nodes whose last report lacks the release.
func (w *holderWait) hasPossibleHolder() bool {
	return w.hasPresentNode(func(node *fleetstatus.NodeStatus) bool {
		return !node.HasReport || node.IsHolder(w.channel, w.release.ManifestDigest) || w.isVerifying(node)
	})
}

func (w *holderWait) hasPresentNode(isMatch func(*fleetstatus.NodeStatus) bool) bool {
	for index := range w.snapshot.Nodes {
		if node := &w.snapshot.Nodes[index]; node.ServesChannel(w.channel) && !w.snapshot.IsAbsent(node) && isMatch(node) {
			return true
		}
	}
	return false
}

func (w *holderWait) isVerifying(node *fleetstatus.NodeStatus) bool {
	local := cmp.Or(node.Report.FindChannel(w.channel), &fleetstatus.ChannelReport{}).FindRelease(w.release.ManifestDigest)
	return local != nil && local.State == fleetstatus.StateVerifying
}

// getRetentionPosition returns the position of the last record that can have displaced a release of channel.
func getRetentionPosition(channel record.Channel) (position record.Position) {
	for _, release := range []*record.Release{channel.Active, channel.Staged} {
		if release == nil {
			continue
		}
		position = slices.MaxFunc([]record.Position{position, release.SelectedPosition}, record.Position.Compare)
		// No record has the position of a plan's rollback, so no node reports it.
		if release.Position != release.SelectedPosition.GetPlanRollbackPosition() {
			position = slices.MaxFunc([]record.Position{position, release.Position}, record.Position.Compare)
		}
	}
	return position
}

// listRetentionPositions returns the result of getRetentionPosition for each channel of state that has a release.
func listRetentionPositions(state *record.State) map[string]record.Position {
	positions := map[string]record.Position{}
	for name, channel := range state.Channels {
		if position := getRetentionPosition(channel); position != (record.Position{}) {
			positions[name] = position
		}
	}
	return positions
}

// checkHeld returns an error unless a holder of release confirms that it keeps it under the records
// at positions. Nodes that together retain every piece count as a holder.
func (o *Operator) checkHeld(ctx context.Context, release *record.Release, positions map[string]record.Position) error {
	wait := &holderWait{channel: o.channel, release: release, position: positions[o.channel], positions: positions}
	if err := wait.run(ctx, o.trackers); err != nil || wait.isConfirmed || wait.findPartialHolders(ctx, o.dialer) != nil {
		return err
	}
	return wait.explainMissingHolder()
}

// explainMissingHolder returns the refusal of a rollback after a run that found no holder.
func (w *holderWait) explainMissingHolder() error {
	var silentNames []string
	for index := range w.snapshot.Nodes {
		if node := &w.snapshot.Nodes[index]; node.IsHolder(w.channel, w.release.ManifestDigest) {
			silentNames = append(silentNames, node.Name)
		}
	}
	if len(silentNames) > 0 {
		return fmt.Errorf("cannot roll back to release %q: none of the nodes that last held it (%s) confirms that it still does; "+
			"repeat the command once one is reachable and ready", w.release.Name, fleetstatus.EscapeText(fleetstatus.JoinNames(silentNames, statusNameCount)))
	}
	return fmt.Errorf("cannot roll back to release %q: no node is known to hold it among the origins and the servers of channel %q; "+
		"`rackswarm releases` lists those that are held, and publish --stage distributes this one again", w.release.Name, w.channel)
}

// confirmHeld follows the commit of a rollback to release, which pins it. A holder may have failed
// meanwhile, or have deleted a release that the record did not list. Its reread may find damage.
func (o *Operator) confirmHeld(ctx context.Context, release *record.Release) error {
	wait := &holderWait{channel: o.channel, release: release, position: release.Position}
	err := wait.run(ctx, o.trackers)
	if wait.isConfirmed && wait.awaitsReread(wait.snapshot) {
		stopStatus := o.progress.showStatus(func() string {
			return fmt.Sprintf("Committed; waiting for a holder to reread release %q", release.Name)
		})
		wait.waitForReread(ctx, o.trackers)
		stopStatus()
		wait.isConfirmed = false
		err = wait.run(ctx, o.trackers)
	}
	switch {
	case wait.isConfirmed && wait.awaitsReread(wait.snapshot):
		o.progress.warnf("no holder has finished rereading release %q", release.Name)
	case wait.isConfirmed || err == nil && getRetentionPosition(wait.snapshot.State.GetChannel(o.channel)).Compare(release.Position) > 0:
	case err != nil || wait.hasPossibleHolder():
		return fmt.Errorf("the rollback to release %q is committed, but no node has confirmed since that it holds it: %w", release.Name, ErrOutcomeUnknown)
	case wait.findPartialHolders(ctx, o.dialer) == nil:
		return fmt.Errorf("the rollback to release %q is committed, but its last holder was lost or has found damage, so the servers keep what they run; "+
			"roll back to another release, or publish this one again: %w", release.Name, ErrOutcomeUnknown)
	}
	return nil
}
