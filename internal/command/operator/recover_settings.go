package operator

import (
	"cmp"
	"slices"

	"rackswarm/internal/format/record"
)

// Each record notes which settings it changes. A recovery takes a setting from the
// sides that have changed it since the fork, and the stricter value if those disagree.

// applyLimits applies change to the limits of next, and notes each setting that it assigns, even if the value stays.
func applyLimits(next *record.State, change func(*record.Limits)) {
	change(&next.Limits)
	// Every assignment changes one of these two.
	for _, probe := range []record.Limits{{}, {IsPaused: true, RackIngressBitsPerSecond: 1, RackEgressBitsPerSecond: 1, SiteLinkBitsPerSecond: 1}} {
		changed := record.State{Position: next.Position, Limits: probe}
		change(&changed.Limits)
		next.Revisions = next.Revisions.Merge(record.ListRevisions(record.State{Limits: probe}, changed))
	}
}

// listDecidingHeads returns heads without those that have kept setting while another has changed it. A
// replaced key, which may be stolen, overrides nothing. If that leaves no head, it returns all.
func listDecidingHeads(heads []*record.Record, setting record.Setting) []*record.Record {
	deciding := slices.DeleteFunc(slices.Clone(heads), func(head *record.Record) bool {
		return slices.ContainsFunc(heads, func(other *record.Record) bool {
			if other.State.Revisions[setting].Compare(head.State.Revisions[setting]) <= 0 || other.Signer.Generation < head.Signer.Generation {
				return false
			}
			hasOwnChange, isKnown := head.HasChangedSinceFork(other, setting)
			hasOtherChange, _ := other.HasChangedSinceFork(head, setting)
			return isKnown && hasOtherChange && !hasOwnChange
		})
	})
	if len(deciding) == 0 {
		return heads
	}
	return deciding
}

func mergeLimits(heads []*record.Record) (merged record.Limits) {
	merged.IsPaused = slices.ContainsFunc(listDecidingHeads(heads, record.PauseSetting), func(head *record.Record) bool { return head.State.Limits.IsPaused })
	for setting, getRate := range record.RateSettings {
		for _, head := range listDecidingHeads(heads, setting) {
			a, b := *getRate(&merged), *getRate(&head.State.Limits)
			*getRate(&merged) = cmp.Or(min(a, b), max(a, b)) // 0 is unlimited
		}
	}
	return merged
}

func mergeCordons(heads []*record.Record) (names []string) {
	for _, head := range heads {
		names = record.MergeNames(names, head.State.CordonedNames)
	}
	return slices.DeleteFunc(names, func(name string) bool {
		return !slices.ContainsFunc(listDecidingHeads(heads, record.NewCordonSetting(name)), func(head *record.Record) bool { return head.State.IsCordoned(name) })
	})
}

// listChannelHeads returns the heads whose versions of the channel called name a recovery merges. Those are all that
// have it, unless a side has removed it: releases that differ need the operator's choice, whoever has changed them.
func listChannelHeads(heads []*record.Record, name string) []*record.Record {
	selected := listDecidingHeads(heads, record.NewChannelSetting(name))
	if slices.ContainsFunc(selected, func(head *record.Record) bool { return head.State.GetChannel(name).Active != nil }) {
		selected = heads
	}
	return slices.DeleteFunc(slices.Clone(selected), func(head *record.Record) bool { return head.State.GetChannel(name).IsEmpty() })
}

// replaceHookCommands keeps only the clear-halt and retry-hook commands of the versions
// that have activated the active release on any server, or else of those that have staged it.
func (c *channelEdit) replaceHookCommands(versions []record.Channel) {
	c.HaltClearedPosition, c.HookRetryPosition, c.HookRetrySelectors, c.EarlierHookRetries = record.Position{}, record.Position{}, nil, nil
	hasAnyActivation := slices.ContainsFunc(versions, func(version record.Channel) bool { return hasActivationOf(version, c.Active) })
	for _, version := range versions {
		if hasActivationOf(version, c.Active) || !hasAnyActivation && isSameRelease(c.Active, findRecent(version, c.Active.Name)) {
			c.mergeHookCommands(version)
		}
	}
}

// hasActivationOf reports whether version is known to have selected release for any server.
func hasActivationOf(version record.Channel, release *record.Release) bool {
	own := findRecent(version, release.Name)
	return isSameRelease(release, own) && (!own.IsOnlyStaged || isSameRelease(release, getCanaryRelease(version)) ||
		slices.ContainsFunc(version.EarlierCanaries, func(canary record.EarlierCanary) bool { return isSameRelease(release, &canary.Release) }) ||
		slices.ContainsFunc(version.PastRollouts, func(past record.PastRollout) bool { return isSameRelease(release, &past.Release) }))
}

// mergeHookCommands adds the clear-halt and retry-hook commands of other.
func (c *channelEdit) mergeHookCommands(other record.Channel) {
	if other.HaltClearedPosition.Compare(c.HaltClearedPosition) > 0 {
		c.HaltClearedPosition = other.HaltClearedPosition
	}
	if other.HookRetryPosition.Compare(c.HookRetryPosition) > 0 {
		c.HookRetryPosition, other.HookRetryPosition = other.HookRetryPosition, c.HookRetryPosition
		c.HookRetrySelectors, other.HookRetrySelectors = other.HookRetrySelectors, c.HookRetrySelectors
	}
	retries := slices.Concat(c.EarlierHookRetries, other.EarlierHookRetries)
	if position := other.HookRetryPosition; position != c.HookRetryPosition && position != (record.Position{}) {
		if len(other.HookRetrySelectors) == 0 {
			retries = append(retries, record.HookRetry{Position: position})
		}
		for _, selector := range other.HookRetrySelectors {
			retries = append(retries, record.HookRetry{Position: position, Server: selector.Server})
		}
	}
	slices.SortFunc(retries, func(a, b record.HookRetry) int {
		return cmp.Or(a.Position.Compare(b.Position), cmp.Compare(a.Server, b.Server))
	})
	retries = slices.Compact(retries)
	c.EarlierHookRetries = retries[max(0, len(retries)-record.MaxCanaryCount):]
}
