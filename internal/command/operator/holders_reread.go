package operator

import (
	"context"
	"fmt"
	"slices"
	"time"

	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/format/manifest"
	"rackswarm/internal/service/replica"
	"rackswarm/internal/service/trackerclient"
	"rackswarm/internal/service/transport"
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

// checkSoleCopy makes the only holder of the release called name reread it, and fails if pieces are lost. The checks
// around the commit report every other problem, so it succeeds if it cannot find the release or ask the holder.
func (o *Operator) checkSoleCopy(ctx context.Context, name string) error {
	snapshot, err := o.fetchOptionalSnapshot(ctx)
	if err != nil {
		return nil //nolint:nilerr // as documented
	}
	channel := snapshot.State.GetChannel(o.channel)
	release, _ := o.findReleaseIn(ctx, channel, name) // nil after an error
	if release == nil || isSameRelease(release, channel.Active) || isSameRelease(release, channel.Staged) {
		return nil
	}
	for _, content := range snapshot.ListNeededContents(o.channel, release) {
		holders := slices.DeleteFunc(snapshot.ListChannelHolders(o.channel, content.ManifestDigest), func(node *fleetstatus.NodeStatus) bool { return !node.IsReachable })
		if len(holders) != 1 {
			continue
		}
		wait := &holderWait{channel: o.channel, release: content, position: getRetentionPosition(channel), snapshot: snapshot}
		if err := o.rereadSoleCopy(ctx, wait, holders[0]); err != nil {
			return addVariantName(content.Variant, err)
		}
	}
	return nil
}

func (o *Operator) rereadSoleCopy(ctx context.Context, wait *holderWait, holder *fleetstatus.NodeStatus) error {
	name := wait.release.Name
	var origin *fleetstatus.NodeStatus
	if index := slices.IndexFunc(wait.snapshot.Nodes, func(node fleetstatus.NodeStatus) bool { return node.IsOrigin && node.IsReachable }); index >= 0 {
		origin = &wait.snapshot.Nodes[index]
	}
	defer o.progress.showStatus(func() string {
		return fmt.Sprintf("Waiting for %s to reread the only copy of release %q", holder.Name, name)
	})()
	rereadCtx, cancel := context.WithTimeout(ctx, estimateRereadDuration(wait.release.SizeBytes))
	defer cancel()
	startTime := time.Now()
	isIntact, err := requestReread(rereadCtx, o.dialer, holder, origin, wait.release.ManifestDigest)
	if err == nil && !isIntact && wait.findPartialHolders(ctx, o.dialer) == nil {
		return fmt.Errorf("cannot roll back to release %q: its only copy, on node %q, is damaged; roll back to another release, or publish this one again", name, holder.Name)
	}
	// A long reread must not let the rollback replace a fix that was published after it.
	if time.Since(startTime) > commandTimeout {
		head, err := o.trackers.GetHead(ctx)
		if err != nil {
			return fmt.Errorf("%w: %w", ErrUnchanged, err)
		}
		if getRetentionPosition(head.Newest.GetState().GetChannel(o.channel)).Compare(wait.position) > 0 {
			return fmt.Errorf("%w: another command changed channel %q during the reread of release %q; repeat the rollback if it is still needed", ErrUnchanged, o.channel, name)
		}
	}
	return nil
}

// requestReread returns once holder has read its copy. origin, which may be nil, can forward the request.
func requestReread(ctx context.Context, dialer *transport.Dialer, holder, origin *fleetstatus.NodeStatus, digest manifest.Digest) (isIntact bool, err error) {
	isIntact, err = replica.RequestReread(ctx, dialer, holder.Address, "", digest)
	if err == nil || origin == nil || origin == holder {
		return isIntact, err
	}
	// A firewall may admit the operator only to trackers and origins.
	return replica.RequestReread(ctx, dialer, origin.Address, holder.Name, digest)
}
