package operator

import (
	"context"
	"slices"

	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/service/trackerclient"
)

// awaitsReread reports whether the rollback depends on copies that are still being reread. One fault
// can damage a sole copy, or those of all servers, but hardly an origin's and another node's.
func (w *holderWait) awaitsReread(snapshot *fleetstatus.Snapshot) bool {
	digest := w.release.ManifestDigest
	holders := snapshot.ListChannelHolders(w.channel, digest)
	if len(holders) > 1 && slices.ContainsFunc(holders, func(node *fleetstatus.NodeStatus) bool { return node.IsOrigin }) {
		return false
	}
	isReading := false
	for _, holder := range holders {
		channel := holder.Report.FindChannel(w.channel)
		if channel == nil || !holder.IsReachable || holder.Report.RecordPosition.Compare(w.position) < 0 {
			continue
		}
		if holder.Report.HoldsRelease(digest) {
			return false
		}
		isReading = isReading || channel.FindRelease(digest) != nil
	}
	return isReading
}

// waitForReread returns once awaitsReread is false, the reread is overdue, or no tracker answers.
func (w *holderWait) waitForReread(ctx context.Context, trackers snapshotWatcher) {
	ctx, cancel := context.WithTimeout(ctx, estimateRereadDuration(w.release.SizeBytes)+rereadErrorTimeout)
	defer cancel()
	_ = trackers.WatchSnapshots(ctx, trackerclient.WatchOptions{}, func(snapshot *fleetstatus.Snapshot) (bool, error) { // The next run reports a failure.
		return !w.awaitsReread(snapshot), nil
	})
}
