package operator

import (
	"context"
	"fmt"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/format/manifest"
	"rackswarm/internal/format/record"
	"rackswarm/internal/service/replica"
	"rackswarm/internal/service/trackerclient"
	"rackswarm/internal/service/transport"
	"rackswarm/internal/support/parallel"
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

// rollbackRereads tracks the rereads that precede the commit of one rollback.
type rollbackRereads struct {
	verifiedAt map[manifest.Digest]time.Time
	pending    []*record.Release // the contents that the last checkVerified has found unverified
	position   record.Position   // the retention position of the channel at that call

	// The first deferChange sets these.
	initial       record.Channel
	startPosition record.Position // separates the records that initial includes from later ones
	startTime     time.Time
}

// checkVerified returns errDeferred unless verifyRollbackCopies has succeeded for each of contents. channel is about to select them.
func (r *rollbackRereads) checkVerified(channel *channelEdit, contents []*record.Release) error {
	r.pending = slices.DeleteFunc(slices.Clone(contents), func(content *record.Release) bool { return !r.verifiedAt[content.ManifestDigest].IsZero() })
	if len(r.pending) == 0 {
		return nil
	}
	return r.deferChange(channel, time.Now())
}

// deferChange returns errDeferred for an edit of channel that began at startTime.
func (r *rollbackRereads) deferChange(channel *channelEdit, startTime time.Time) error {
	if r.position = getRetentionPosition(channel.Channel); r.verifiedAt == nil {
		r.verifiedAt, r.initial, r.startPosition, r.startTime = map[manifest.Digest]time.Time{}, channel.Channel, channel.next.Position, startTime
		r.startPosition.Sequence, r.startPosition.Nonce = r.startPosition.Sequence-1, math.MaxUint64
	}
	return errDeferred
}

// verifyRollbackCopies makes one holder of each of rereads.pending, which belong to the release called name, reread it.
// It fails unless a holder confirms an intact copy of each for which isStillNeeded then holds.
func (o *Operator) verifyRollbackCopies(ctx context.Context, name string, rereads *rollbackRereads, isStillNeeded func(*record.Release) bool) error {
	defer o.progress.showStatus(func() string {
		return fmt.Sprintf("Waiting for a holder to reread release %q (--skip-rehash omits this)", name)
	})()
	for _, content := range rereads.pending {
		wait := &holderWait{channel: o.channel, release: content, position: rereads.position}
		if err := o.findIntactCopy(ctx, wait); err == nil {
			rereads.verifiedAt[content.ManifestDigest] = time.Now()
		} else if isStillNeeded(content) {
			return addVariantName(content.Variant, err)
		}
	}
	// A long reread must not let the rollback replace a fix that was published after it.
	if time.Since(rereads.startTime) > commandTimeout {
		head, err := o.trackers.GetHead(ctx)
		if err != nil {
			return fmt.Errorf("%w: %w", ErrUnchanged, err)
		}
		if later := findLaterRelease(rereads.initial, head.Newest.GetState().GetChannel(o.channel), rereads.startPosition, name); later != nil {
			return fmt.Errorf("%w: a later command selected release %q during the reread of release %q; repeat the rollback if it is still needed, "+
				"with --skip-rehash to omit the reread", ErrUnchanged, later.Name, name)
		}
	}
	return nil
}

// findLaterRelease returns the release of current to which a rollback to targetName yields, or nil: another that servers may run, and whose
// command began after the record at startPosition. initial is the channel in that record.
func findLaterRelease(initial, current record.Channel, startPosition record.Position, targetName string) *record.Release {
	releases := []*record.Release{current.Active}
	if len(current.Canaries) > 0 {
		releases = append(releases, current.Staged)
	}
	for index := range current.EarlierCanaries {
		releases = append(releases, &current.EarlierCanaries[index].Release)
	}
	for _, release := range releases {
		if release != nil && release.Name != targetName && release.SelectedPosition.Compare(startPosition) > 0 && !isSelectedByPublication(initial, current, release) {
			return release
		}
	}
	return nil
}

// isSelectedByPublication reports whether the last command to have selected release, which is nil or one of current, is
// a publication that initial lists, or a repetition that is known to have its files and so keeps its rank.
func isSelectedByPublication(initial, current record.Channel, release *record.Release) bool {
	if release == nil {
		return false
	}
	// The activation of a staged release inherits no rank, and the record does not show whether a plan's release was staged.
	mayBePromoted := release.SelectedPosition.Compare(release.Position) >= 0 || current.Plan != nil && current.Plan.ReleasePosition == release.Position
	return slices.ContainsFunc(initial.Publications, func(publication record.Publication) bool {
		hasEqualFiles, _ := compareFiles(publication.Upload, *release)
		return publication.Position == release.SelectedPosition || publication.ReleaseName == release.Name && hasEqualFiles && !mayBePromoted
	})
}

// findIntactCopy asks the reachable holders to reread, origins first, until one is intact.
func (o *Operator) findIntactCopy(ctx context.Context, wait *holderWait) error {
	if err := wait.run(ctx, o.trackers); err != nil {
		return err
	}
	reread := replica.Reread{ManifestDigest: wait.release.ManifestDigest, PrecedesRollback: true}
	search := &copySearch{
		wait: wait, getMerged: o.trackers.GetSufficientSnapshot,
		findPartialHolders: func() []*fleetstatus.NodeStatus { return wait.findPartialHolders(ctx, o.dialer) },
		reread: func(ctx context.Context, holder *fleetstatus.NodeStatus) (bool, error) {
			forwarderAddresses := listForwarderAddresses(wait.snapshot)
			ctx, cancel := context.WithTimeout(ctx, computeRollbackRereadTimeout(wait.release.SizeBytes, len(forwarderAddresses)))
			defer cancel()
			return requestReread(holder, forwarderAddresses, newRereadSender(ctx, o.dialer, reread))
		},
	}
	return search.findCopy(ctx)
}

// computeRollbackRereadTimeout ends only a reread that hangs: it allows for a twentieth of minRereadBytesPerSecond, since its expiry may refuse the rollback.
// Each request that is dropped uses up the probe timeout before the next of forwarderCount starts.
func computeRollbackRereadTimeout(sizeBytes int64, forwarderCount int) time.Duration {
	return time.Duration(max(1, forwarderCount))*replica.RereadProbeTimeout + estimateRereadDuration(20*sizeBytes)
}

// listForwarderAddresses returns the addresses of the reachable origins, and then those of the trackers.
func listForwarderAddresses(snapshot *fleetstatus.Snapshot) (addresses []string) {
	for index := range snapshot.Nodes {
		if node := &snapshot.Nodes[index]; node.IsOrigin && node.IsReachable {
			addresses = append(addresses, node.Address)
		}
	}
	otherMembers := slices.Clone(snapshot.State.Trackers.Addresses) // The snapshot may be that of one tracker.
	for _, tracker := range snapshot.Trackers {
		addresses = append(addresses, tracker.Address)
		otherMembers = slices.DeleteFunc(otherMembers, func(member string) bool { return member == tracker.Address || member == tracker.MemberAddress })
	}
	return append(addresses, otherMembers...)
}

// rereadUntilIntact calls reread for maxAskedServerCount of holders at a time. It stops
// at the first intact copy, and starts no further call once as many have failed.
func rereadUntilIntact(ctx context.Context, holders []*fleetstatus.NodeStatus, reread func(context.Context, *fleetstatus.NodeStatus) (isIntact bool, err error)) (hasIntactCopy bool, damagedCount int) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var intactCopies, damagedCopies, failedCalls atomic.Int64
	_ = parallel.RunJobs(ctx, maxAskedServerCount, len(holders), func(_, index int) error { // It fails only once ctx has ended.
		if failedCalls.Load() >= maxAskedServerCount {
			return nil
		}
		switch isIntact, err := reread(ctx, holders[index]); {
		case err != nil:
			failedCalls.Add(1)
		case isIntact:
			intactCopies.Add(1)
			cancel()
		default:
			damagedCopies.Add(1)
		}
		return nil
	})
	return intactCopies.Load() > 0, int(damagedCopies.Load())
}

// rereadSender sends a request to address. Unless forwardedNodeName is empty, that origin or tracker passes it on.
type rereadSender func(address, forwardedNodeName string) (isIntact bool, err error)

func newRereadSender(ctx context.Context, dialer *transport.Dialer, reread replica.Reread) rereadSender {
	return func(address, forwardedNodeName string) (bool, error) {
		return replica.RequestReread(ctx, dialer, address, forwardedNodeName, reread)
	}
}

// requestReread returns once holder has read its copy. Each of forwarderAddresses can forward the request.
func requestReread(holder *fleetstatus.NodeStatus, forwarderAddresses []string, send rereadSender) (isIntact bool, err error) {
	isIntact, err = send(holder.Address, "")
	// A firewall may admit the operator only to trackers and some origins.
	for _, address := range forwarderAddresses {
		if err != nil && address != holder.Address {
			isIntact, err = send(address, holder.Name)
		}
	}
	return isIntact, err
}
