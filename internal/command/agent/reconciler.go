package agent

import (
	"context"
	"maps"
	"slices"
	"sync/atomic"

	"rackswarm/internal/core/swarm"
	"rackswarm/internal/format/manifest"
	"rackswarm/internal/format/record"
	"rackswarm/internal/format/topology"
	"rackswarm/internal/support/wakeup"
)

// reconciler makes the local state follow the newest record. Every pass derives
// the whole desired state again, so a missed or repeated wake-up is harmless.
type reconciler struct {
	replicaConfig

	self     topology.Member
	ledger   *record.Ledger
	caughtUp <-chan struct{}
	switcher *switcher // nil on an origin
	// onPass is called after each pass, since the node's status may have changed.
	onPass func()

	wake     wakeup.Signal
	commands chan func(context.Context) // run by the reconciler's goroutine
	plan     atomic.Pointer[plan]

	// Owned by the reconciler's goroutine.
	replicas     map[manifest.Digest]*replica
	uploadCounts map[manifest.Digest]int
}

// run reconciles until ctx ends, and then stops every replica.
func (r *reconciler) run(ctx context.Context) {
	caughtUp := r.caughtUp
	for ctx.Err() == nil {
		changed := r.ledger.WatchChanges()
		r.reconcile(ctx)
		select {
		case <-changed:
		case <-r.wake:
		case <-caughtUp:
			caughtUp = nil
		case command := <-r.commands:
			command(ctx)
		case <-ctx.Done():
		}
	}
	if r.switcher != nil {
		r.switcher.task.stop()
	}
	for _, running := range r.replicas {
		running.stop()
	}
}

func (r *reconciler) reconcile(ctx context.Context) {
	state := r.getDesiredState()
	previous, next := r.plan.Load(), newPlan(state, r.self)
	if state.Position != previous.state.Position {
		r.logger.Info("applying record", "position", state.Position.String(), "action", state.Action)
	}
	if state.Limits != previous.state.Limits {
		r.exchange.SetLimits(swarm.Limits(state.Limits))
	}
	isCaughtUp := isClosed(r.caughtUp)
	r.updateReplicas(ctx, next)
	digests := slices.Collect(maps.Keys(r.replicas))
	if isCaughtUp {
		r.collector.setRetention(digests, true) // before setModes lets a release open
	}
	r.setModes(next)
	r.plan.Store(next)

	if r.switcher != nil {
		r.switcher.reconcile(ctx, next, isCaughtUp)
	}
	if isCaughtUp {
		r.collector.setRetention(digests, r.isAnyReplicaOpening())
	}
	r.onPass()
}

// getDesiredState returns the state in the newest record. While other content is being
// uploaded it omits a provisional release that has no upload of its own: the new upload is
// about to replace that release, and may need its space.
func (r *reconciler) getDesiredState() record.State {
	var state record.State
	if newest := r.ledger.GetNewest(); newest != nil {
		state = newest.State
	}
	if channel := state.GetChannel(record.DefaultChannel); channel.Uploading != nil && len(r.uploadCounts) > 0 && r.uploadCounts[channel.Uploading.ManifestDigest] == 0 {
		state, channel.Uploading = state.Clone(), nil
		state.Channels[record.DefaultChannel] = channel
	}
	return state
}

// updateReplicas leaves exactly the replicas of next and of the open uploads, and fills them into next.
func (r *reconciler) updateReplicas(ctx context.Context, next *plan) {
	// A superseded release closes first, so that its successor finds all of its pieces.
	for digest, running := range r.replicas {
		isPlanned := slices.ContainsFunc(next.items, func(item planItem) bool { return item.release.ManifestDigest == digest })
		if !isPlanned && r.uploadCounts[digest] == 0 {
			running.stop()
			delete(r.replicas, digest)
		}
	}
	for index, item := range next.items {
		next.items[index].replica = r.ensureReplica(ctx, item.release.ManifestDigest, int(item.release.ManifestSize))
	}
}

func (r *reconciler) setModes(next *plan) {
	downloads := next.items[:min(next.findFirstIncomplete()+1, len(next.items))]
	for digest, running := range r.replicas {
		switch {
		case r.uploadCounts[digest] > 0:
			running.setMode(modeUpload)
		case slices.ContainsFunc(downloads, func(item planItem) bool { return item.replica == running }):
			running.setMode(modeDownload)
		default:
			running.setMode(modeDeferred)
		}
	}
}

func (r *reconciler) isAnyReplicaOpening() bool {
	for _, running := range r.replicas {
		if running.getStatus().mode != modeDeferred && !isClosed(running.openAttempted) {
			return true
		}
	}
	return false
}

func (r *reconciler) ensureReplica(ctx context.Context, digest manifest.Digest, manifestSize int) *replica {
	if r.replicas[digest] == nil {
		r.replicas[digest] = startReplica(ctx, r.replicaConfig, digest, manifestSize)
	}
	return r.replicas[digest]
}
