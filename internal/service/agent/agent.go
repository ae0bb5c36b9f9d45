package agent

import (
	"context"
	"sync"
	"time"

	"rackswarm/internal/format/record"
	"rackswarm/internal/service/activation"
	"rackswarm/internal/service/activation/activationpb"
	"rackswarm/internal/service/transport"
)

// agentRole downloads, serves and activates the releases of the subscribed channels.
type agentRole struct {
	*reconciler

	node            *node
	attempts        *activation.AttemptLog
	ledger          *record.Ledger
	catchUpTimedOut chan struct{}
}

func newAgentRole(n *node) (*agentRole, error) {
	getState := func() record.State { return n.ledger.GetNewest().GetState() }
	attempts, err := activation.OpenAttemptLog(n.store.GetStateDirectory(), getState, n.config.Logger)
	if err != nil {
		return nil, err
	}
	a := &agentRole{reconciler: newReconciler(n), node: n, attempts: attempts, ledger: n.ledger, catchUpTimedOut: make(chan struct{})}
	for channel, hook := range n.config.ChannelHooks {
		if a.switchers[channel], err = a.newSwitcher(n, channel, hook); err != nil {
			return nil, err
		}
	}
	a.plan.Store(a.newPlan(record.State{}))
	n.routes.Handle("POST "+activation.ReloadPath, transport.NewHandler(activation.MaxMessageSize, a.handleReloadRequest))
	return a, nil
}

func (a *agentRole) newSwitcher(n *node, channel string, hook activation.Hook) (*switcher, error) {
	config := n.config
	s := &switcher{
		channel: channel, self: config.Self, gate: a.gates[channel], store: n.store, ledger: n.ledger,
		logger: config.Logger, onChange: a.onChange, catchUpTimedOut: a.catchUpTimedOut, maxReloadPercent: config.MaxReloadPercent,
		isRestored: n.gossip.hasStartedStale || n.gossip.hasStartedEmpty, renewRestoreToken: n.gossip.renewRestoreToken,
	}
	if channel != record.DefaultChannel {
		s.logger = s.logger.With("channel", channel)
	}
	if hook.Command != "" {
		s.group = activation.NewReloadGroup(activation.ReloadGroupConfig{
			Self: config.Self, Channel: channel, MaxReloadPercent: config.MaxReloadPercent, MaxHookFailures: config.MaxHookFailures,
			Attempts: a.attempts, ListTrackerAddresses: n.session.ListTrackerAddresses, GetFleet: n.peers.getFleet, OnChange: a.onChange,
			CallNode: func(ctx context.Context, address string, request *activationpb.ReloadMessage) (*activationpb.ReloadMessage, error) {
				response := new(activationpb.ReloadMessage)
				return response, n.dialer.Call(ctx, address, activation.ReloadPath, request, response, activation.MaxMessageSize)
			},
		})
	}
	activeDigest, _ := n.store.GetActive(channel)
	var err error
	s.activator, err = activation.Open(activation.Config{
		StateDirectory: n.store.GetStateDirectory(), Channel: channel, ActiveDigest: activeDigest, RetainedCount: config.RetainedReleaseCount,
		Hook: hook, Group: s.group, OnChange: a.onChange, OnHookStart: n.session.FlushStatus, Logger: s.logger,
		IsRestored: s.isRestored,
	})
	if err != nil {
		return nil, err
	}
	s.completePosition = s.activator.GetCompletePosition()
	return s, nil
}

func (a *agentRole) handleReloadRequest(_ context.Context, request *activationpb.ReloadMessage) (*activationpb.ReloadMessage, error) {
	if s := a.switchers[request.GetAttemptList().GetChannel()]; s != nil && s.group != nil {
		return s.group.HandleRequest(request), nil
	}
	return &activationpb.ReloadMessage{NodeName: a.self.Name, Phase: activationpb.Phase_PHASE_NOT_MEMBER}, nil
}

func (a *agentRole) run(ctx context.Context) error {
	defer time.AfterFunc(catchUpTimeout, func() {
		close(a.catchUpTimedOut)
		a.onChange()
	}).Stop()
	// The reload groups and the attempt log outlast the switchers, which use them until they have stopped.
	serviceContext, stopServices := context.WithCancel(context.WithoutCancel(ctx))
	var services sync.WaitGroup
	defer services.Wait()
	defer stopServices()
	services.Go(func() { a.attempts.Run(serviceContext) })
	services.Go(func() { preserveActiveRecords(serviceContext, a.store, a.ledger) })
	services.Go(func() { a.fetchRevertManifests(ctx, a.node) })
	for _, s := range a.switchers {
		services.Go(func() { s.detectLostCanaryRelease(ctx, a.node) })
		if s.group != nil {
			services.Go(func() { s.group.Run(serviceContext) })
			services.Go(func() { s.runProbationUpdates(ctx) })
		}
	}
	a.reconciler.run(ctx)
	var announcements sync.WaitGroup
	for _, s := range a.switchers {
		if s.group != nil {
			announcements.Go(func() { s.group.AnnounceStop(serviceContext) })
			announcements.Go(s.activator.EndProbation)
		}
	}
	announcements.Wait()
	return nil
}
