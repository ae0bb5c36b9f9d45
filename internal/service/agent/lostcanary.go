package agent

import (
	"cmp"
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

// detectLostCanaryRelease sets lostPosition whenever the server waits for the release
// of a record.EarlierCanary that no node holds. It returns when ctx ends.
func (s *switcher) detectLostCanaryRelease(ctx context.Context, n *node) {
	for wakeup.Sleep(ctx, holderSurveyInterval) {
		state, status := s.ledger.GetNewest().GetState(), s.activator.GetStatus()
		selected := s.selectRelease(state, status)
		selected = cmp.Or(s.findFallback(state, status, selected), selected)
		for _, canary := range state.GetChannel(s.channel).EarlierCanaries {
			isAwaited := selected != nil && selected.Position == canary.Release.Position && selected.GetID() != status.LinkedDigest && !s.isLost(selected)
			if isAwaited && n.gossip.isCaughtUp() && !n.mayHaveHolder(ctx, s.channel, &canary) {
				s.logger.Warn("no node holds the canary release of this server; it takes the active release", "release", canary.Release.Name)
				s.lostPosition.Store(&canary.Release.Position)
				s.onChange()
			}
		}
	}
}

func (s *switcher) isLost(release *record.Release) bool {
	position := s.lostPosition.Load()
	return position != nil && *position == release.Position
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
