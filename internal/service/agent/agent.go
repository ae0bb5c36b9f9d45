package agent

import (
	"context"
	"maps"
	"slices"
	"sync"

	"rackswarm/internal/format/record"
	"rackswarm/internal/service/activation"
	"rackswarm/internal/service/replica"
)

// agentRole downloads, serves and activates the releases of the subscribed channels.
type agentRole struct {
	*reconciler

	node *node
}

func newAgentRole(n *node) (*agentRole, error) {
	a, initial := &agentRole{reconciler: newReconciler(n), node: n}, &plan{replicas: &replica.Plan{}}
	for _, channel := range slices.Sorted(maps.Keys(n.config.ChannelHooks)) {
		s, err := a.newSwitcher(channel)
		if err != nil {
			return nil, err
		}
		a.switchers[channel], initial.channels = s, append(initial.channels, s.planChannel(record.State{}, nil))
	}
	a.publishPlan(initial)
	return a, nil
}

func (a *agentRole) newSwitcher(channel string) (s *switcher, err error) {
	n, config, logger := a.node, a.node.config, a.node.config.Logger
	if channel != record.DefaultChannel {
		logger = logger.With("channel", channel)
	}
	s = &switcher{channel: channel, node: n, repairs: repairObserver{logger: logger}}
	linkedID, _ := n.store.GetActive(channel)
	s.activator, err = activation.Open(activation.Config{
		StateDirectory: n.store.GetStateDirectory(), Self: config.Self, Channel: channel, LinkedID: linkedID,
		IsRestored: n.gossip.continuity.HasStartedStale || n.gossip.continuity.HasStartedEmpty, RetainedCount: config.RetainedReleaseCount,
		Hook: config.ChannelHooks[channel], MaxReloadPercent: config.MaxReloadPercent, MaxFailureCount: config.MaxHookFailures,
		Server: s, OnChange: a.onChange, FlushReport: n.session.FlushStatus, Logger: logger,
		OnHookEnd: n.gossip.continuity.RenewRestoreToken, // so that a backup from during the hook does not look like a crash
	})
	return s, err
}

func (a *agentRole) run(ctx context.Context) error {
	var services sync.WaitGroup
	defer services.Wait()
	services.Go(func() { preserveActiveRecords(ctx, a.store, a.node.ledger, a.node.config.Credentials) })
	services.Go(func() { a.fetchFallbackManifests(ctx, a.node) })
	for _, s := range a.switchers {
		services.Go(func() { s.activator.Run(ctx) })
		services.Go(func() { s.detectLostCanaryRelease(ctx, a.onChange) })
	}
	a.reconciler.run(ctx)
	return nil
}
