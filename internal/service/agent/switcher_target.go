package agent

import (
	"cmp"
	"slices"

	"rackswarm/internal/format/manifest"
	"rackswarm/internal/format/record"
	"rackswarm/internal/service/activation"
)

// planChannel returns the part of the plan of state for the switcher's channel.
func (s *switcher) planChannel(state record.State) channelPlan {
	status := s.activator.GetStatus()
	result := newChannelPlan(s.channel, s.getChannel(state), s.self, status)
	if fallback := s.findFallback(state, status, result.target); fallback != nil {
		others := slices.DeleteFunc(result.releases, func(release *record.Release) bool { return release == fallback })
		result.target, result.releases = fallback, slices.Insert(others, 0, fallback)
	} else if status.RevertPosition != (record.Position{}) {
		for _, release := range state.GetChannel(s.channel).ListFallbackCandidates() {
			if release.Position == status.RevertPosition && !slices.ContainsFunc(result.releases, func(listed *record.Release) bool { return listed.GetID() == release.GetID() }) {
				result.releases = append(result.releases, release)
			}
		}
	}
	return result
}

// getChannel omits the earlier canary releases of which the server knows whether it has activated
// them: those that were staged after it had caught up with its present activation history.
func (s *switcher) getChannel(state record.State) record.Channel {
	return omitCanariesAfter(state.GetChannel(s.channel), cmp.Or(s.completePosition, s.caughtUpPosition.Load()))
}

// omitCanariesAfter returns channel without the EarlierCanaries above position, which may be nil.
func omitCanariesAfter(channel record.Channel, position *record.Position) record.Channel {
	for position != nil && len(channel.EarlierCanaries) > 0 && channel.EarlierCanaries[0].Release.Position.Compare(*position) > 0 {
		channel.EarlierCanaries = channel.EarlierCanaries[1:]
	}
	return channel
}

// confirmHistory is called once the server has caught up. The service runs the last
// activation unless state has ever selected a later release, which a restored history would lack.
func (s *switcher) confirmHistory(state record.State, status activation.Status) {
	s.caughtUpPosition.CompareAndSwap(nil, new(s.ledger.GetNewest().GetState().Position))
	if s.isRestored || status.IsFromBackup {
		return // state lacks that release too if the whole fleet was restored, or if a command took the restored server for no canary.
	}
	// completePosition does not apply: after an undetected restore, it would skip the hook of a rollback.
	channel := omitCanariesAfter(state.GetChannel(s.channel), s.caughtUpPosition.Load())
	if latest := channel.SelectReleaseAfter(s.self, record.Position{}, manifest.Digest{}); latest != nil && latest.Position == status.Position && !mayOmitCanaries(channel, status.Position) {
		s.activator.ConfirmLoaded(status.Position)
	}
}

// hasPendingFromBeforeCatchUp reports whether a release that follows status, and that state selects or
// has selected for the server, was committed before the server first caught up with its present history.
func (s *switcher) hasPendingFromBeforeCatchUp(state record.State, status activation.Status) bool {
	channel, caughtUpPosition := state.GetChannel(s.channel), cmp.Or(s.completePosition, s.caughtUpPosition.Load())
	releases := []*record.Release{channel.Active, channel.SelectRelease(s.self), s.findEarlierCanary(state)}
	for index := range channel.PastRollouts {
		releases = append(releases, &channel.PastRollouts[index].Release)
	}
	return slices.ContainsFunc(releases, func(release *record.Release) bool {
		return release != nil && status.IsPending(release) &&
			(caughtUpPosition == nil || release.Position.Compare(*caughtUpPosition) <= 0 || mayOmitRollouts(channel, *caughtUpPosition))
	})
}

// mayOmitRollouts reports whether PastRollouts may have dropped the rollout that was active at position.
// Its last element is no evidence, since that may be a much older good one.
func mayOmitRollouts(channel record.Channel, position record.Position) bool {
	past := channel.PastRollouts
	return len(past) == record.MaxPastRolloutCount && past[len(past)-2].Release.Position.Compare(position) > 0
}

// mayOmitCanaries reports whether a release above position may have been unstaged before version 4, which is the first with EarlierCanaries.
func mayOmitCanaries(channel record.Channel, position record.Position) bool {
	return slices.ContainsFunc(channel.Recent, func(release record.Release) bool {
		return !release.IsSearched && release.Position.Compare(position) > 0 && (channel.Staged == nil || channel.Staged.Name != release.Name)
	})
}

// selectRelease returns the release that state selects for the server, or nil.
func (s *switcher) selectRelease(state record.State, status activation.Status) *record.Release {
	return s.getChannel(state).SelectReleaseAfter(s.self, status.Position, status.LinkedDigest)
}

// findFallback returns an earlier release that the server has yet to activate, if it cannot activate selected instead; see
// record.State.IsFallback. An emptied former canary gets its own release, or the active one if no node holds that. Otherwise it returns nil.
func (s *switcher) findFallback(state record.State, status activation.Status, selected *record.Release) *record.Release {
	channel := state.GetChannel(s.channel)
	isBlocked := func(release *record.Release) bool {
		return state.Limits.IsReleasePaused(release) || state.IsBlockedByCordon(s.self.Name, s.channel, status.Name, release) || s.activator.IsHalted(release)
	}
	switch {
	case selected == nil:
		return nil
	case s.isLost(selected):
		return channel.Active
	case !isBlocked(selected), status.Name == "" && status.LinkedDigest != manifest.Digest{}: // without a history, the server may run selected already
		return nil
	}
	if canary := s.findEarlierCanary(state); canary != nil && status.Name == "" && !s.isLost(canary) && !isBlocked(canary) {
		return canary
	}
	for _, earlier := range channel.ListFallbackCandidates() {
		if earlier.Name == status.Name {
			break // it undoes any earlier rollback from the server's release
		}
		if status.IsPending(earlier) && state.IsFallback(s.channel, status.Name, earlier) && !isBlocked(earlier) && !s.mayHavePassed(state, status, earlier) {
			return earlier
		}
	}
	return nil
}

// mayHavePassed reports whether the server may have activated a release above earlier between a backup and its restore.
func (s *switcher) mayHavePassed(state record.State, status activation.Status, earlier *record.Release) bool {
	caughtUpPosition := cmp.Or(s.completePosition, s.caughtUpPosition.Load())
	return status.IsFromBackup && (caughtUpPosition == nil || earlier.Position.Compare(*caughtUpPosition) < 0) &&
		s.hasPendingFromBeforeCatchUp(state, activation.Status{Position: earlier.Position})
}

// findEarlierCanary returns the release of the newest record.EarlierCanary that the server may have run, or nil.
func (s *switcher) findEarlierCanary(state record.State) *record.Release {
	return record.Channel{EarlierCanaries: s.getChannel(state).EarlierCanaries}.SelectReleaseAfter(s.self, record.Position{}, manifest.Digest{})
}

// isLinkOutdated reports whether the symlink names a release that is known to precede the last activation.
func isLinkOutdated(channel record.Channel, status activation.Status) bool {
	isKnown := slices.Contains(status.RetainedDigests, status.LinkedDigest)
	releases := append(channel.ListReleases(), channel.ReplacedRollback)
	for index := range channel.Recent {
		releases = append(releases, &channel.Recent[index])
	}
	for _, release := range releases {
		if release != nil && release.GetID() == status.LinkedDigest {
			if release.Position.Compare(status.Position) > 0 {
				return false
			}
			isKnown = true
		}
	}
	return isKnown
}

// isSelected reads the ledger, which is ahead of the plan.
func (s *switcher) isSelected(target *record.Release) bool {
	state, status := s.ledger.GetNewest().GetState(), s.activator.GetStatus()
	selected := s.selectRelease(state, status)
	selected = cmp.Or(s.findFallback(state, status, selected), selected)
	return selected != nil && selected.Position == target.Position && !state.Limits.IsReleasePaused(selected) &&
		!state.IsBlockedByCordon(s.self.Name, s.channel, status.Name, selected)
}

// mayRepeatHook reports whether the ledger, which may have changed while the server waited for its turn,
// still permits the actionRepeatHook that previous selected.
func (s *switcher) mayRepeatHook(previous activationInputs) bool {
	state, status := s.ledger.GetNewest().GetState(), s.activator.GetStatus()
	selected := s.selectRelease(state, status)
	inputs := s.readInputs(state, cmp.Or(s.findFallback(state, status, selected), selected))
	inputs.isActiveSealed, inputs.isCaughtUp, inputs.hasCatchUpTimedOut = true, previous.isCaughtUp, previous.hasCatchUpTimedOut
	inputs.isTargetHalted = inputs.target != nil && s.activator.IsHalted(inputs.target)
	return inputs.selectAction() == actionRepeatHook
}

// isWithdrawn reports whether a rollback that the server has not followed has withdrawn the release of status.
func (s *switcher) isWithdrawn(state record.State, status activation.Status) bool {
	for _, release := range state.GetChannel(s.channel).ListFallbackCandidates() {
		if release.Name == status.Name {
			break
		}
		if release.IsRollback && status.IsPending(release) && state.IsFallback(s.channel, status.Name, release) {
			return true
		}
	}
	return false
}
