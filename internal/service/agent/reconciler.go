package agent

import (
	"context"
	"maps"
	"reflect"
	"slices"
	"sync/atomic"

	"rackswarm/internal/core/storage"
	"rackswarm/internal/format/manifest"
	"rackswarm/internal/format/record"
	"rackswarm/internal/format/topology"
	"rackswarm/internal/support/wakeup"
)

// reconciler makes the local state follow the newest record. Every pass derives
// the whole desired state again, so a missed or repeated wake-up is harmless.
type reconciler struct {
	replicaConfig

	self      topology.Member
	ledger    *record.Ledger
	caughtUp  <-chan struct{}
	collector *collector
	switchers map[string]*switcher // by subscribed channel
	// onPass is called after each pass, since the node's status may have changed.
	onPass func()

	wake wakeup.Signal
	plan atomic.Pointer[plan]

	// Owned by the reconciler's goroutine.
	replicas  map[manifest.Digest]*replica
	retention *storage.Retention // last set
}

// newReconciler returns a reconciler without channels.
func newReconciler(n *node) *reconciler {
	wake, logger := wakeup.NewSignal(), n.config.Logger
	r := &reconciler{
		replicaConfig: replicaConfig{store: n.store, exchange: n.exchange, deltas: n.deltas, logger: logger, onChange: wake.Notify},
		self:          n.config.Self,
		ledger:        n.ledger,
		caughtUp:      n.gossip.caughtUp,
		collector:     &collector{store: n.store, logger: logger, wake: wakeup.NewSignal()},
		switchers:     map[string]*switcher{},
		onPass:        n.session.NotifyStatusChanged,
		wake:          wake,
		replicas:      map[manifest.Digest]*replica{},
	}
	r.plan.Store(&plan{})
	return r
}

// run reconciles until ctx ends, and then stops every task and replica.
func (r *reconciler) run(ctx context.Context) {
	defer startTask(ctx, r.collector.run).stop()
	caughtUp := r.caughtUp
	for ctx.Err() == nil {
		changed := r.ledger.WatchChanges()
		r.reconcile(ctx)
		select {
		case <-changed:
		case <-r.wake:
		case <-caughtUp:
			caughtUp = nil
		case <-ctx.Done():
		}
	}
	for _, running := range r.switchers {
		running.task.stop()
	}
	for _, running := range r.replicas {
		running.stop()
	}
}

func (r *reconciler) reconcile(ctx context.Context) {
	newest, isCaughtUp := r.ledger.GetNewest(), wakeup.IsClosed(r.caughtUp)
	previous, next := r.plan.Load(), r.newPlan(newest.GetState())
	if state := next.state; state.Position != previous.state.Position {
		r.logger.Info("applying record", "position", state.Position.String(), "action", state.Action)
		r.exchange.SetLimits(state.Limits)
	}
	// A superseded release closes and becomes garbage before its successor opens, and takes it over.
	r.updateReplicas(ctx, next)
	mayDelete := isCaughtUp && newest != nil && len(r.replicas) > 0
	if mayDelete {
		r.setRetention(next)
	}
	modes := next.selectModes(next.getStatus)
	r.deltas.SetReleases(r.describeDeltas(modes))
	for digest, running := range r.replicas {
		running.setMode(modes[digest])
	}
	r.plan.Store(next)

	for index := range next.channels {
		channel := &next.channels[index]
		r.switchers[channel.name].reconcile(ctx, next, channel, isCaughtUp)
	}
	if mayDelete && !r.isAnyReplicaOpening() {
		r.collector.resume(ctx)
	} else {
		r.collector.suspend()
	}
	r.onPass()
}

// newPlan returns the plan of state, without replicas.
func (r *reconciler) newPlan(state record.State) *plan {
	result := &plan{state: state}
	for _, name := range slices.Sorted(maps.Keys(r.switchers)) {
		result.channels = append(result.channels, newChannelPlan(name, state.GetChannel(name), r.self, r.switchers[name].activator.GetStatus()))
	}
	return result
}

// updateReplicas leaves exactly the replicas that next needs, and fills them into next.
func (r *reconciler) updateReplicas(ctx context.Context, next *plan) {
	needed := map[manifest.Digest]*record.Release{} // nil for a running release that the record no longer names
	for _, channel := range next.channels {
		for _, digest := range channel.listRunningDigests() {
			needed[digest] = nil
		}
	}
	for _, channel := range next.channels {
		for _, release := range channel.releases {
			needed[release.ManifestDigest] = release
		}
	}
	builtManifests := map[manifest.Digest][]byte{}
	for digest, running := range r.replicas {
		if _, isNeeded := needed[digest]; !isNeeded {
			running.stop()
			if encoded := running.buildManifest(); encoded != nil {
				builtManifests[manifest.ComputeDigest(encoded)] = encoded
			}
			delete(r.replicas, digest)
		}
	}
	for digest, release := range needed {
		if release != nil {
			r.ensureReplica(ctx, release)
			if encoded := builtManifests[digest]; encoded != nil {
				r.replicas[digest].document.Supply(encoded)
			}
		} else if r.replicas[digest] == nil {
			// Without its manifest the release is lost, and no record asks for a download.
			if encoded, err := r.store.LoadManifest(digest); err == nil {
				r.ensureReplica(ctx, &record.Release{ManifestDigest: digest, ManifestSize: int64(len(encoded))})
			}
		}
	}
	next.replicas = maps.Clone(r.replicas)
}

func (r *reconciler) ensureReplica(ctx context.Context, release *record.Release) {
	digest := release.ManifestDigest
	if r.replicas[digest] == nil {
		r.replicas[digest] = startReplica(ctx, r.replicaConfig, release)
	}
	r.replicas[digest].setRecordRelease(release)
}

// setRetention lets the releases that did not fit try again if the retention has changed.
func (r *reconciler) setRetention(next *plan) {
	retention := next.computeRetention()
	if reflect.DeepEqual(&retention, r.retention) {
		return
	}
	r.retention = &retention
	r.collector.suspend()
	r.store.SetRetention(retention)
	for _, running := range r.replicas {
		running.requestOpenRetry()
	}
}

func (r *reconciler) isAnyReplicaOpening() bool {
	for _, running := range r.replicas {
		if running.getStatus().isOpening() {
			return true
		}
	}
	return false
}
