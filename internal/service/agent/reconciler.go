package agent

import (
	"context"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"rackswarm/internal/core/storage"
	"rackswarm/internal/format/manifest"
	"rackswarm/internal/format/record"
	"rackswarm/internal/service/replica"
	"rackswarm/internal/service/trackerclient"
	"rackswarm/internal/support/wakeup"
)

// basePinDuration is how long a server that has a release keeps its delta base, for the deltas of slower peers.
const basePinDuration = 10 * time.Minute

// reconciler makes a server's replicas and active releases follow the newest record.
type reconciler struct {
	store         *storage.Store
	engine        *fallbackEngine
	replicas      *replica.Set
	subscriptions subscriptions
	awaitsGrant   *atomic.Bool // of the node
	sampler       timeSampler
	plan          atomic.Pointer[plan]

	// Only the goroutine of replica.Set.Run uses the remaining fields.
	switchers         map[string]*switcher // by subscribed channel
	subscriptionError error                // why a subscribed channel has no switcher
}

// newReconciler returns a reconciler without switchers.
func newReconciler(n *node) *reconciler {
	subscribed := newSubscriptions(n.config.ChannelHooks, n.config.HookCommands)
	config, engine := n.buildReplicaConfig(), &fallbackEngine{treeEngine: treeEngine{n.store}}
	config.Engine, config.FollowsChannel, config.BasePinDuration = engine, subscribed.hasChannel, basePinDuration
	config.Labels = &n.config.Self.Labels
	config.FindRetained = (&retainedTrees{store: n.store, trees: map[manifest.Digest]*retainedTree{}}).findTree
	// With an unusable disk, the holdings stay listed: an origin may still refill from them.
	config.VerifyStored = func(ctx context.Context, reread replica.Reread) bool {
		return !n.hasUnusableDisk() && n.store.VerifyStored(ctx, reread.ManifestDigest, storage.VerifyOptions{OmitsSharedData: reread.PrecedesRollback})
	}
	config.ListStoredPieces = func(manifestDigest manifest.Digest) []bool {
		if n.hasUnusableDisk() {
			return nil // See getReport.
		}
		return n.store.ListStoredPieces(manifestDigest)
	}
	config.ListUnchecked = n.store.ListUnchecked
	config.ListOriginHolders = func(ctx context.Context, manifestDigest manifest.Digest) (intactNames, rereadingNames []string, err error) {
		return trackerclient.NewClient(n.session.ListTrackerAddresses(), n.dialer).ListOriginHolders(ctx, manifestDigest)
	}
	replicas := replica.NewSet(config)
	n.store.SetDeletionCheck(replicas.CheckDeletion)
	n.session.SetRereadFunc(replicas.RereadCopy)
	replicas.RegisterHoldings(n.routes, func() []manifest.Digest { return n.store.GetInventory().CompleteReleases })
	n.server.AllowPublishers(replica.HoldingsPaths...)
	return &reconciler{
		store: n.store, engine: engine, replicas: replicas, subscriptions: subscribed, switchers: map[string]*switcher{},
		awaitsGrant: &n.awaitsGrant, sampler: timeSampler{planChanges: wakeup.NewSignal()},
	}
}

// onChange requests another pass. It never blocks.
func (r *reconciler) onChange() { r.replicas.Wake() }

func (r *reconciler) reconcile(ctx context.Context, state record.State) {
	next, heldDigests := &plan{state: state, subscriptionError: r.subscriptionError}, r.store.GetInventory().CompleteReleases
	var needs []replica.Channel
	for _, name := range slices.Sorted(maps.Keys(r.switchers)) {
		channel := r.switchers[name].planChannel(state, heldDigests)
		for release := range r.replicas.IterateCommitted(name) {
			if r.switchers[name].activator.MayHaveForgotten(release) && !slices.Contains(channel.needs.RetainedIDs, release.GetID()) {
				channel.needs.RetainedIDs = append(channel.needs.RetainedIDs, release.GetID())
			}
		}
		next.channels, needs = append(next.channels, channel), append(needs, channel.needs)
	}
	next.replicas = r.replicas.Apply(ctx, needs)
	for _, channel := range next.channels {
		channel.inputs.IsIsolated = channel.ungranted != nil && channel.switcher.isConfirmationOverdue()
	}
	r.awaitsGrant.Store(slices.ContainsFunc(next.channels, func(channel *channelPlan) bool { return channel.awaitsGrant }))
	r.publishPlan(next)
}

// planChannel returns a plan without usable releases.
func (s *switcher) planChannel(state record.State, heldDigests []manifest.Digest) *channelPlan {
	inputs, machine := s.readInputs(state, heldDigests), s.activator.GetMachine()
	inputs.Backlog = machine.AdvanceBacklog(inputs, s.reconciler.replicas.GetDownload)
	view := machine.Evaluate(inputs)
	channel := &channelPlan{switcher: s, inputs: inputs, needs: describeNeeds(s.channel, view, heldDigests), linkedID: view.GetLinkedID(), currentID: view.Current.GetID()}
	if channel.wait = selectWait(view); view.HasUngrantedSwitch() {
		channel.ungranted = view.Assigned
	}
	signed := state.GetChannel(s.channel)
	isInPlan := signed.GetPlan() != nil && (signed.Active.Position != view.Current.Position || signed.Active.Position != inputs.Assignment.SucceededPosition)
	channel.awaitsGrant = isInPlan || view.Assigned != nil && !view.HasUngrantedSwitch() && view.Assigned.Position != view.Current.Position
	s.storeVariantMarks(view, state)
	channel.needs.RehashTimes = s.gate.updateRehashTimes(view, signed, time.Now())
	return channel
}

// publishPlan completes the channels of next from its replicas, and wakes the activators.
func (r *reconciler) publishPlan(next *plan) {
	for _, channel := range next.channels {
		channel.inputs.IsCaughtUp, channel.usable = next.replicas.IsCaughtUp, map[manifest.Digest]*storage.Release{}
		for _, id := range append(slices.Collect(maps.Keys(channel.needs.RehashTimes)), channel.currentID) {
			if release := next.getRelease(id); release != nil {
				channel.usable[id] = release
			}
		}
	}
	next.busyChannels = next.listBusyChannels()
	r.plan.Store(next)
	r.sampler.planChanges.Notify()
	for _, channel := range next.channels {
		r.store.UpdateIncompleteMark(channel.needs.Name)
		channel.switcher.plan.Store(channel)
		channel.switcher.activator.Wake()
	}
	r.store.UpdateUnsubscribedMarks(func(channel string) bool { return r.switchers[channel] != nil })
}
