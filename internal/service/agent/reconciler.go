package agent

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"rackswarm/internal/core/storage"
	"rackswarm/internal/format/manifest"
	"rackswarm/internal/format/record"
	"rackswarm/internal/format/topology"
	"rackswarm/internal/service/activation"
	"rackswarm/internal/service/replica"
)

// basePinDuration is how long a server that has a release keeps its delta base, for the deltas of slower peers.
const basePinDuration = 10 * time.Minute

// reconciler makes a server's replicas and active releases follow the newest record.
type reconciler struct {
	self      topology.Member
	store     *storage.Store
	engine    *revertEngine
	replicas  *replica.Set
	switchers map[string]*switcher   // by subscribed channel
	gates     map[string]*switchGate // by subscribed channel
	plan      atomic.Pointer[plan]
}

// newReconciler returns a reconciler without switchers.
func newReconciler(n *node) *reconciler {
	config, engine := n.buildReplicaConfig(), &revertEngine{treeEngine: treeEngine{n.store}}
	config.Engine, config.ChannelNames, config.BasePinDuration = engine, slices.Collect(maps.Keys(n.config.ChannelHooks)), basePinDuration
	config.FindRetained = (&retainedTrees{store: n.store, trees: map[manifest.Digest]*retainedTree{}}).findTree
	// With an unusable disk, the holdings stay listed: an origin may still refill from them, but evicts nothing on their word.
	config.VerifyStored = func(ctx context.Context, manifestDigest manifest.Digest) bool {
		return !n.hasUnusableDisk() && n.store.VerifyStored(ctx, manifestDigest)
	}
	config.ListStoredPieces = func(manifestDigest manifest.Digest) []bool {
		if n.hasUnusableDisk() {
			return nil // See getReport.
		}
		return n.store.ListStoredPieces(manifestDigest)
	}
	replicas := replica.NewSet(config)
	replicas.RegisterHoldings(n.routes, func() []manifest.Digest { return n.store.GetInventory().CompleteReleases })
	gates := map[string]*switchGate{}
	for _, name := range config.ChannelNames {
		gates[name] = new(switchGate)
	}
	return &reconciler{self: n.config.Self, gates: gates, store: n.store, engine: engine, replicas: replicas, switchers: map[string]*switcher{}}
}

// onChange requests another pass. It never blocks.
func (r *reconciler) onChange() { r.replicas.Wake() }

// run reconciles until ctx ends, and then awaits every replica and task.
func (r *reconciler) run(ctx context.Context) {
	var watch sync.WaitGroup
	defer watch.Wait()
	watch.Go(func() { r.store.WatchClosedReleases(ctx, r.onChange) })
	backups := map[*activation.Activator]*activation.Backup{}
	for _, s := range r.switchers {
		if backup := s.activator.LoadBackup(); backup != nil {
			backups[s.activator] = backup
		}
	}
	r.replicas.Run(ctx, func(ctx context.Context, state record.State) {
		if state.Position != (record.Position{}) {
			for activator, backup := range backups {
				activator.RestoreBackup(backup, state)
			}
			clear(backups)
		}
		r.reconcile(ctx, state)
	})
	for _, running := range r.switchers {
		running.task.stop()
	}
}

func (r *reconciler) reconcile(ctx context.Context, state record.State) {
	next := r.newPlan(state)
	var needs []replica.Channel
	for _, channel := range next.channels {
		switcher, channelNeeds := r.switchers[channel.name], channel.describeNeeds()
		inputs := switcher.readInputs(state, channel.target)
		inputs.isTargetHalted = channel.target != nil && switcher.activator.IsHalted(channel.target)
		channelNeeds.RehashTimes = r.gates[channel.name].updateRehashTimes(inputs, time.Now())
		for _, release := range r.replicas.ListCommitted(channel.name) {
			if switcher.activator.MayHaveForgotten(&release) && !slices.Contains(channelNeeds.RetainedIDs, release.GetID()) {
				channelNeeds.RetainedIDs = append(channelNeeds.RetainedIDs, release.GetID())
			}
		}
		needs = append(needs, channelNeeds)
	}
	next.replicas = r.replicas.Apply(ctx, needs)
	r.plan.Store(next)
	for index := range next.channels {
		channel := &next.channels[index]
		r.gates[channel.name].permitSwitches(next)
		r.switchers[channel.name].reconcile(ctx, next, channel, next.replicas.IsCaughtUp)
	}
}

// newPlan returns the plan of state, without replicas.
func (r *reconciler) newPlan(state record.State) *plan {
	result := &plan{state: state, replicas: &replica.Plan{}}
	for _, name := range slices.Sorted(maps.Keys(r.switchers)) {
		result.channels = append(result.channels, r.switchers[name].planChannel(state))
	}
	return result
}
