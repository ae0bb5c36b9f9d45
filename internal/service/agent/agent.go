package agent

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"

	"rackswarm/internal/core/activation/runner"
	"rackswarm/internal/format/record"
	"rackswarm/internal/service/replica"
)

// agentRole downloads, serves and activates the releases of the subscribed channels.
type agentRole struct {
	*reconciler

	node     *node
	services sync.WaitGroup
	host     *runner.Host
}

func newAgentRole(n *node) (*agentRole, error) {
	a, initial := &agentRole{reconciler: newReconciler(n), node: n, host: runner.NewHost(readBootID(n.config))}, &plan{replicas: &replica.Plan{}}
	if err := a.addSwitchers(n.ledger.GetNewest().GetState()); err != nil {
		return nil, err
	}
	for index, channel := range slices.Sorted(maps.Keys(a.switchers)) {
		if index == 0 {
			if err := a.switchers[channel].activator.InheritDrains(func(other string) bool { return a.switchers[other] != nil }); err != nil {
				n.config.Logger.Warn("drain of a former channel not taken over", "error", err)
			}
		}
		initial.channels = append(initial.channels, a.switchers[channel].planChannel(record.State{}, nil))
	}
	a.publishPlan(initial)
	a.markUnsubscribedVariants()
	return a, nil
}

// markUnsubscribedVariants is switcher.markWrongVariant for the symlinks that no switcher owns. Labels change only with a restart.
func (a *agentRole) markUnsubscribedVariants() {
	for channel, linkedID := range a.store.ListActive() {
		if a.switchers[channel] != nil {
			continue
		}
		if variant, isKnown := runner.ReadCurrentVariant(a.store.GetStateDirectory(), channel, linkedID); isKnown && variant != "" {
			a.node.storeWrongVariantMark(channel, !a.node.config.Self.Labels.Includes(record.GetVariantLabels(variant)))
		}
	}
}

// addSwitchers adds one for each named channel, and for each channel of state that a pattern matches.
func (a *agentRole) addSwitchers(state record.State) (firstErr error) {
	channels := a.subscriptions.names
	if len(a.subscriptions.patterns) > 0 {
		channels = slices.AppendSeq(slices.Clip(channels), maps.Keys(state.Channels))
	}
	for _, channel := range channels {
		if a.switchers[channel] != nil || !a.subscriptions.hasChannel(channel) {
			continue
		}
		if s, err := a.newSwitcher(channel); err == nil {
			a.switchers[channel] = s
		} else if firstErr == nil {
			firstErr = fmt.Errorf("subscribe to channel %q: %w", channel, err)
		}
	}
	return firstErr
}

// reconcileChannels is reconcile, and follows the creation and removal of the channels that only a pattern selects.
func (a *agentRole) reconcileChannels(ctx context.Context, state record.State) {
	for channel, s := range a.switchers {
		_, isListed := state.Channels[channel]
		if _, isNamed := a.subscriptions.hooks[channel]; !isListed && !isNamed && s.stop != nil && s.isIdle() {
			s.stop()
			delete(a.switchers, channel)
		}
	}
	a.subscriptionError = a.addSwitchers(state) // The next pass tries again.
	a.reconcile(ctx, state)
	for _, s := range a.switchers {
		if s.stop == nil {
			a.startSwitcher(ctx, s)
		}
	}
}

// startSwitcher requires a published plan for s.
func (a *agentRole) startSwitcher(ctx context.Context, s *switcher) {
	ctx, cancel := context.WithCancel(ctx)
	done := make(chan struct{})
	s.stop = func() {
		cancel()
		<-done
	}
	a.services.Go(func() {
		defer close(done)
		s.activator.Run(ctx)
	})
}

func (a *agentRole) newSwitcher(channel string) (s *switcher, err error) {
	n, config, logger := a.node, a.node.config, a.node.config.Logger
	if channel != record.DefaultChannel {
		logger = logger.With("channel", channel)
	}
	s = &switcher{channel: channel, node: n, reconciler: a.reconciler, repairs: repairObserver{logger: logger}}
	linkedID, _ := n.store.GetActive(channel)
	s.activator, err = runner.Open(runner.Config{
		StateDirectory: n.store.GetStateDirectory(), Self: config.Self, Channel: channel, LinkedID: linkedID,
		Host: a.host, RetainedCount: cmp.Or(config.RetainedReleaseCount, defaultRetainedCount),
		Hook: a.subscriptions.getHook(channel), MaxReloadPercent: config.MaxReloadPercent, MaxFailureCount: config.MaxHookFailures,
		Server: s, OnChange: a.onChange, FlushReport: n.session.FlushStatus, Logger: logger,
	})
	return s, err
}

func (a *agentRole) run(ctx context.Context) error {
	defer a.services.Wait()
	a.services.Go(func() { a.preserveActiveRecords(ctx, a.node.ledger, a.node.config.Credentials) })
	a.services.Go(func() { a.fetchFallbackManifests(ctx, a.node) })
	a.services.Go(func() { a.detectLostCanaryReleases(ctx) })
	a.services.Go(func() { a.store.WatchClosedReleases(ctx, a.onChange) })
	a.services.Go(func() { a.sampler.run(ctx, a.getActivity) })
	a.services.Go(func() { a.store.UnshareFiles(ctx) })
	a.replicas.Run(ctx, a.reconcileChannels)
	return nil
}
