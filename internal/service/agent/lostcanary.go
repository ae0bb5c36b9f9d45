package agent

import (
	"context"
	"slices"
	"time"

	"rackswarm/internal/format/record"
	"rackswarm/internal/format/topology"
	"rackswarm/internal/service/replica"
	"rackswarm/internal/support/wakeup"
)

const (
	holderSurveyInterval = 3 * time.Second
	holderRequestTimeout = 5 * time.Second
)

// detectLostCanaryReleases calls detectLostCanaryRelease for each channel periodically. It returns when ctx ends.
func (r *reconciler) detectLostCanaryReleases(ctx context.Context) {
	for wakeup.Sleep(ctx, holderSurveyInterval) {
		for _, channel := range r.plan.Load().channels {
			if len(channel.inputs.Fleet.GetChannel(channel.needs.Name).EarlierCanaries) > 0 {
				channel.switcher.detectLostCanaryRelease(ctx, r.onChange)
			}
		}
	}
}

// detectLostCanaryRelease sets lostPosition if the server waits for the release of a record.EarlierCanary that no node holds.
func (s *switcher) detectLostCanaryRelease(ctx context.Context, onChange func()) {
	n, view := s.node, s.activator.GetMachine().Evaluate(s.plan.Load().inputs)
	for _, canary := range view.Channel.EarlierCanaries {
		isAwaited := view.Assigned != nil && view.Assigned.Position == canary.Release.Position && view.Assigned.GetID() != view.GetLinkedID()
		if isAwaited && n.gossip.isCaughtUp() && !n.mayHaveHolder(ctx, s.channel, &canary) {
			n.config.Logger.Warn("no node holds the canary release of this server; it takes the active release", "channel", s.channel, "release", canary.Release.Name)
			s.lostPosition.Store(&canary.Release.Position)
			onChange()
		}
	}
}

// mayHaveHolder is false only if this node, every origin and every other canary lacks the release of canary.
func (n *node) mayHaveHolder(ctx context.Context, channel string, canary *record.EarlierCanary) bool {
	return slices.ContainsFunc(n.peers.getFleet().ListMembers(), func(member topology.Member) bool {
		if n.peers.isSelf(member) {
			return slices.Contains(n.store.GetInventory().CompleteReleases, canary.Release.ManifestDigest)
		}
		ctx, cancel := context.WithTimeout(ctx, holderRequestTimeout)
		defer cancel()
		isCandidate := member.IsOrigin || slices.ContainsFunc(canary.Selectors, func(selector record.Selector) bool { return selector.Matches(member) })
		return isCandidate && !replica.ConfirmAbsence(ctx, n.dialer, member.Address, channel, &canary.Release)
	})
}
