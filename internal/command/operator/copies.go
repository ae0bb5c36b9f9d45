package operator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/service/trackerclient"
)

// defaultCopyCount lets a confirmed release survive the loss of any one disk.
const defaultCopyCount = 2

// Copies are the holders of a published release.
type Copies struct {
	// HolderNames has one holder for each machine, or for each node on a loopback address.
	HolderNames []string
	// IsOnOneMachine is set if the holders share one machine, although the command has not asked for only one copy.
	IsOnOneMachine bool
}

// WaitForCopies returns the holders of the release, once there are PublishRequest.CopyCount. It fails if the
// release is superseded first. If ctx has a deadline, that bounds an outage of the trackers.
// With variants, it waits for the copies of each, and returns the shortest list.
func (p *Publication) WaitForCopies(ctx context.Context) (copies Copies, err error) {
	for index, part := range p.parts {
		partCopies, err := part.waitForCopies(ctx)
		if err != nil {
			return partCopies, addVariantName(part.publisher.variantName, err)
		}
		if index == 0 || len(partCopies.HolderNames) < len(copies.HolderNames) {
			copies.HolderNames = partCopies.HolderNames
		}
		copies.IsOnOneMachine = copies.IsOnOneMachine || partCopies.IsOnOneMachine
	}
	return copies, nil
}

func (p *publishedPart) waitForCopies(ctx context.Context) (Copies, error) {
	// The confirmation does not cover the pieces of ReplicatedDigests, which the origin rereads after the commit.
	if p.publisher.request.CopyCount == 1 && (len(p.publisher.transfer.ReplicatedDigests) == 0 || p.publisher.request.SkipsRehash) {
		if originName, isConfirmed := <-p.confirmation; isConfirmed {
			return Copies{HolderNames: []string{originName}}, nil
		}
		// A server may have received the release before the origin failed.
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeoutCause(ctx, trackerclient.RetryTimeout, errors.New("no origin or server has confirmed a copy"))
		defer cancel()
	}
	wait := &copiesWait{
		rollout: p.rollout, requestedCount: p.publisher.request.CopyCount, printer: p.publisher.operator.progress,
		hosts: newHostResolver(),
	}
	if !p.publisher.request.SkipsRehash {
		rereadCtx, cancel := context.WithCancel(ctx)
		wait.rereads = p.newCopyRereads(rereadCtx)
		defer wait.rereads.requests.Wait()
		defer cancel()
	}
	holderNames, err := wait.run(ctx, p.publisher.operator.trackers)
	return Copies{holderNames, wait.isOnOneMachine && wait.requestedCount != 1}, err
}

// copiesWait is the state of one call of WaitForCopies.
type copiesWait struct {
	rollout        *Rollout
	requestedCount int // zero for the default
	printer        *progressPrinter
	hosts          *hostResolver
	rereads        *copyRereads // nil if no holder is asked to reread

	// These two never fall once isSelected is set, since a tracker that restarts may know fewer nodes.
	requiredCount, requiredHostCount int
	isSelected                       bool // A snapshot has had a server that needs the content.

	knownCount, knownHostCount, missingCount int
	holders                                  []string
	pending                                  atomic.Pointer[string] // describes what the wait is for
	hasPrintedPending, isOnOneMachine        bool
}

func (w *copiesWait) run(ctx context.Context, trackers snapshotWatcher) ([]string, error) {
	w.pending.Store(new("a tracker to confirm the copies"))
	var options trackerclient.WatchOptions
	if _, hasDeadline := ctx.Deadline(); hasDeadline {
		options.OnOutage = func(err error) { w.pending.Store(new("a tracker: " + err.Error())) }
	}
	stopStatus := w.printer.showStatus(func() string { return "Waiting for " + *w.pending.Load() })
	err := trackers.WatchSnapshots(ctx, options, w.handleSnapshot)
	stopStatus()
	switch {
	case err == nil:
		return w.holders, nil
	case errors.Is(err, ErrSuperseded):
		return w.holders, err
	case ctx.Err() != nil:
		err = context.Cause(ctx)
	case errors.Is(err, trackerclient.ErrUnreachable):
		err = fmt.Errorf("%w; %w", err, ErrOutcomeUnknown)
	}
	return w.holders, fmt.Errorf("release %q is committed, but keep its source: %w; was waiting for %s", w.rollout.Release.Name, err, *w.pending.Load())
}

// handleSnapshot counts one holder on each host, since an origin and an agent there may share a disk. It counts only
// reports that live nodes made after the wait began and under the committed record. Unless the command is a
// repetition, those nodes have reread their copies, or report that they have not.
func (w *copiesWait) handleSnapshot(snapshot *fleetstatus.Snapshot) (isDone bool, err error) {
	var known, holders, unverified, others []*fleetstatus.NodeStatus
	var origin *fleetstatus.NodeStatus
	position := w.rollout.Release.Position
	if (w.rereads == nil || w.rereads.followsSelection()) && w.rollout.Release.SelectedPosition.Compare(position) > 0 {
		position = w.rollout.position // A promoted release keeps the position of its staging, which precedes the reread.
	}
	for index := range snapshot.Nodes {
		node := &snapshot.Nodes[index]
		if !node.ServesChannel(w.rollout.Channel) || !node.NeedsContent(&w.rollout.Release) {
			continue
		}
		if known = append(known, node); node.IsOrigin && node.IsConfirmed && node.IsReachable {
			origin = node
		}
		switch {
		case !node.HasConfirmedRecord(position) || !node.Report.HoldsRelease(w.rollout.Release.ManifestDigest):
			others = append(others, node)
		case w.rereads.isVerified(node, &w.rollout.Release):
			holders = append(holders, node)
		default:
			others, unverified = append(others, node), append(unverified, node)
		}
	}
	w.holders = []string{}
	for _, node := range w.hosts.selectDistinct(holders, len(holders)) {
		w.holders = append(w.holders, node.Name)
	}
	w.isSelected = w.isSelected || slices.ContainsFunc(known, func(node *fleetstatus.NodeStatus) bool { return !node.IsOrigin })
	// Only origins download a variant that no server selects, so no other node could replace an absent one.
	if w.requestedCount == 0 && w.rollout.Release.HasVariants() && !w.isSelected && len(holders) > 0 && len(snapshot.ListServers(w.rollout.Channel)) > 0 {
		known, w.requiredCount, w.requiredHostCount = slices.DeleteFunc(known, snapshot.IsAbsent), 0, 0
	}
	w.knownCount, w.knownHostCount = len(known), len(w.hosts.selectDistinct(known, max(w.requestedCount, defaultCopyCount)))
	w.requiredCount = cmp.Or(w.requestedCount, max(w.requiredCount, min(w.knownCount, defaultCopyCount), 1))
	w.requiredHostCount = cmp.Or(w.requestedCount, max(w.requiredHostCount, min(w.knownHostCount, defaultCopyCount)))
	w.missingCount = max(w.requiredCount-len(holders), w.requiredHostCount-len(w.holders))
	if w.missingCount <= 0 {
		w.isOnOneMachine = len(w.holders) == 1 || !slices.ContainsFunc(holders, func(node *fleetstatus.NodeStatus) bool { return !isOnLoopback(node) })
		if len(w.holders) < w.requiredCount {
			w.printer.warnf("all nodes of channel %q are on one machine, so release %q would not survive its loss", w.rollout.Channel, w.rollout.Release.Name)
		} else if w.knownCount == 1 && w.rollout.Release.HasVariants() {
			w.printer.warnf("no server selects variant %s, so only the origin holds it", w.rollout.Release.Variant)
		}
		return true, nil
	}
	progress, err := w.rollout.measureProgress(snapshot)
	if progress == nil {
		return false, err
	}
	w.pending.Store(new(w.describePending(progress, others)))
	if err := w.requestRereads(unverified, others, origin); err != nil {
		return false, err
	}
	if !w.hasPrintedPending && len(w.holders) > 0 {
		w.hasPrintedPending = true
		w.printer.printLinef("Waiting for %s", *w.pending.Load())
	}
	return false, nil
}

// requestRereads asks some of the unverified holders to reread. others are all the nodes that do not count yet, and origin may be nil.
func (w *copiesWait) requestRereads(unverified, others []*fleetstatus.NodeStatus, origin *fleetstatus.NodeStatus) error {
	if len(unverified) == 0 {
		return nil
	}
	w.pending.Store(new(fmt.Sprintf("the reread of %d of %d copies (--copies sets the number)", w.missingCount, w.requiredCount)))
	// A node that is still downloading may become a holder that can be asked.
	isDownloading := func(node *fleetstatus.NodeStatus) bool {
		local := cmp.Or(node.Report.FindChannel(w.rollout.Channel), &fleetstatus.ChannelReport{}).FindRelease(w.rollout.Release.ManifestDigest)
		return node.IsReachable && !slices.Contains(unverified, node) && (local == nil || local.Reason == "")
	}
	requestCount := w.missingCount
	for _, node := range others {
		if node.IsOrigin && isDownloading(node) && w.rereads.isOriginRereadPending() {
			requestCount-- // A server's reread would compete with its service's load.
		}
	}
	if err := w.rereads.startRereads(unverified, origin, requestCount); err != nil && !slices.ContainsFunc(others, isDownloading) {
		return err
	}
	return nil
}

// describePending returns, for example, "1 of 2 copies (--copies sets the number), nearest from a (downloading, 12%)".
func (w *copiesWait) describePending(progress *rolloutProgress, others []*fleetstatus.NodeStatus) string {
	count := fmt.Sprintf("%d of %d copies (--copies sets the number)", w.missingCount, w.requiredCount)
	if w.knownCount < w.requiredCount {
		return fmt.Sprintf("%s: the fleet knows only %s for channel %q", count, fleetstatus.FormatCount(w.knownCount, "node"), w.rollout.Channel)
	}
	if w.knownHostCount < w.requiredHostCount {
		return fmt.Sprintf("%s: the fleet knows only %s for channel %q", count, fleetstatus.FormatCount(w.knownHostCount, "machine"), w.rollout.Channel)
	}
	getRank := func(node *fleetstatus.NodeStatus) float64 {
		if !node.IsReachable {
			return -1
		}
		described := progress.snapshot.DescribeNode(node, progress.channel, progress.release)
		return described.GetFraction()
	}
	slices.SortStableFunc(others, func(a, b *fleetstatus.NodeStatus) int { return cmp.Compare(getRank(b), getRank(a)) })
	return count + ", nearest from " + progress.describeServers(others[:w.missingCount], statusNameCount)
}
