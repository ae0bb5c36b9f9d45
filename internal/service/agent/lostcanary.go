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

// detectLostCanaryRelease sets lostPosition if the server waits for the release of a record.EarlierCanary that no node holds, and otherwise possibleHolder.
func (s *switcher) detectLostCanaryRelease(ctx context.Context, onChange func()) {
	n, view := s.node, s.activator.GetMachine().Evaluate(s.plan.Load().inputs)
	var holderName string
	for _, canary := range view.Channel.EarlierCanaries {
		isAwaited := view.Assigned != nil && view.Assigned.Position == canary.Release.Position && view.Assigned.GetID() != view.GetLinkedID()
		if !isAwaited || !n.gossip.isCaughtUp() {
			continue
		}
		if holderName = n.findPossibleHolder(ctx, s.channel, &canary); holderName == "" {
			n.config.Logger.Warn("no node holds the canary release of this server; it takes the active release", "channel", s.channel, "release", canary.Release.Name)
			s.lostPosition.Store(&canary.Release.Position)
			onChange()
		}
	}
	if previous := s.possibleHolder.Swap(&holderName); previous == nil || *previous != holderName {
		onChange()
	}
}

// findPossibleHolder returns a name, unless this node, every origin and every other canary lacks the release of canary.
func (n *node) findPossibleHolder(ctx context.Context, channel string, canary *record.EarlierCanary) string {
	members := n.peers.getFleet().ListMembers()
	index := slices.IndexFunc(members, func(member topology.Member) bool {
		if n.peers.isSelf(member) {
			return slices.Contains(n.store.GetInventory().CompleteReleases, canary.Release.ManifestDigest)
		}
		ctx, cancel := context.WithTimeout(ctx, holderRequestTimeout)
		defer cancel()
		isCandidate := member.IsOrigin || slices.ContainsFunc(canary.Selectors, func(selector record.Selector) bool { return selector.Matches(member) })
		return isCandidate && !replica.ConfirmAbsence(ctx, n.dialer, member.Address, channel, &canary.Release)
	})
	if index < 0 {
		return ""
	}
	return members[index].Name
}
