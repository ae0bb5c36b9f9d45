package operator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync/atomic"

	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/service/trackerclient"
)

// defaultCopyCount lets a confirmed release survive the loss of any one disk.
const defaultCopyCount = 2

// WaitForCopies returns the nodes that hold the release, once there are PublishRequest.CopyCount
// of them. It fails if the release is superseded first. If ctx has a deadline, that bounds an
// outage of the trackers.
func (p *Publication) WaitForCopies(ctx context.Context) (holders []string, err error) {
	if p.publisher.request.CopyCount == 1 {
		if originName, isConfirmed := <-p.confirmation; isConfirmed {
			return []string{originName}, nil
		}
		// A server may have received the release before the origin failed.
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeoutCause(ctx, trackerclient.RetryTimeout, errors.New("no origin or server has confirmed a copy"))
		defer cancel()
	}
	wait := &copiesWait{rollout: p.Rollout, requestedCount: p.publisher.request.CopyCount, printer: p.publisher.operator.progress}
	return wait.run(ctx, p.publisher.operator.trackers)
}

// copiesWait is the state of one call of WaitForCopies.
type copiesWait struct {
	rollout        *Rollout
	requestedCount int // zero for the default
	printer        *progressPrinter

	requiredCount     int // never falls, since a tracker that restarts may know fewer nodes
	missingCount      int
	holders           []string
	pending           atomic.Pointer[string] // describes what the wait is for
	hasPrintedPending bool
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

// handleSnapshot counts only reports that live nodes made after the wait began.
func (w *copiesWait) handleSnapshot(snapshot *fleetstatus.Snapshot) (isDone bool, err error) {
	var others []*fleetstatus.NodeStatus
	w.holders = []string{}
	holdingHosts, knownHosts := map[string]bool{}, map[string]bool{}
	for index := range snapshot.Nodes {
		switch node := &snapshot.Nodes[index]; {
		case node.IsDuplicate:
		case node.IsConfirmed && node.IsReachable && node.Report.HoldsRelease(w.rollout.Release.ManifestDigest):
			w.holders = append(w.holders, node.Name)
			holdingHosts[identifyHost(node)], knownHosts[identifyHost(node)] = true, true
		case node.IsOrigin || node.IsSubscribed(w.rollout.Channel):
			others, knownHosts[identifyHost(node)] = append(others, node), true
		}
	}
	w.requiredCount = cmp.Or(w.requestedCount, max(w.requiredCount, min(len(w.holders)+len(others), defaultCopyCount), 1))
	// An origin and an agent on one host may share a disk, so they count once if the fleet has other hosts.
	w.missingCount = max(w.requiredCount-len(w.holders), min(w.requiredCount, len(knownHosts))-len(holdingHosts))
	if w.missingCount <= 0 {
		return true, nil
	}
	progress, err := w.rollout.measureProgress(snapshot)
	if progress == nil {
		return false, err
	}
	w.pending.Store(new(w.describePending(progress, others)))
	if !w.hasPrintedPending && len(w.holders) > 0 {
		w.hasPrintedPending = true
		w.printer.printLinef("Waiting for %s", *w.pending.Load())
	}
	return false, nil
}

// identifyHost returns the host of the node's address. A fleet on loopback addresses is a
// trial, in which each node stands for a machine.
func identifyHost(node *fleetstatus.NodeStatus) string {
	host, _, _ := net.SplitHostPort(node.Address)
	if address := net.ParseIP(host); host == "" || address.IsLoopback() {
		return "node " + node.Name
	}
	return host
}

// describePending returns, for example, "1 of 2 copies (--copies sets the number), nearest from a (downloading, 12%)".
func (w *copiesWait) describePending(progress *rolloutProgress, others []*fleetstatus.NodeStatus) string {
	count := fmt.Sprintf("%d of %d copies (--copies sets the number)", w.missingCount, w.requiredCount)
	if len(w.holders)+len(others) < w.requiredCount {
		return fmt.Sprintf("%s: the fleet knows only %s for channel %q", count, fleetstatus.FormatCount(len(w.holders)+len(others), "node"), w.rollout.Channel)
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
