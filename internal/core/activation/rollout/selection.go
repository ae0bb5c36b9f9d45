package rollout

import (
	"cmp"
	"slices"

	"rackswarm/internal/format/record"
	"rackswarm/internal/format/topology"
)

// The functions of this file say which releases the signed record permits on a server. The controller and the agent share them.

// NeedsGrant reports whether a server activates release, which belongs to channel, only with a grant.
func NeedsGrant(channel record.Channel, release *record.Release, hasHooks bool) bool {
	return hasHooks || channel.GetPlan() != nil && release.Position == channel.Active.Position
}

// GetFallback returns the release of the servers that cannot activate the active one of channel, or nil.
func GetFallback(channel record.Channel) *record.Release {
	if plan := channel.GetPlan(); plan != nil {
		return plan.Fallback
	}
	if channel.Active == nil || channel.Active.IsRollback {
		return nil // A rollback has withdrawn every earlier release.
	}
	for index := range channel.PastRollouts {
		if past := &channel.PastRollouts[index]; past.IsGood || past.Release.IsRollback {
			return &past.Release
		}
	}
	return channel.ReplacedRollback
}

// ListCandidates returns the releases that channel permits on member, in descending order of position.
func ListCandidates(channel record.Channel, member topology.Member) []*record.Release {
	candidates := []*record.Release{channel.SelectRelease(member), channel.FindEarlierCanary(member), channel.Active}
	candidates = slices.DeleteFunc(append(candidates, listFallbacks(channel)...), func(release *record.Release) bool { return release == nil })
	slices.SortStableFunc(candidates, func(a, b *record.Release) int { return b.Position.Compare(a.Position) })
	return slices.CompactFunc(candidates, func(a, b *record.Release) bool { return a.Position == b.Position })
}

// FindRunningCanary returns the staged or earlier canary release that a server with a wrong variant runs, although
// its present labels make it no canary of that, or nil.
func FindRunningCanary(channel record.Channel, member topology.Member, report Report) *record.Release {
	if !report.hasWrongVariant() {
		return nil
	}
	for _, release := range listReleases(channel) {
		if release.Name == report.RunningName && (channel.Active == nil || release.Position.Compare(channel.Active.Position) > 0) &&
			!slices.Contains(ListCandidates(channel, member), release) {
			return release
		}
	}
	return nil
}

// listServerCandidates is ListCandidates with the result of FindRunningCanary.
func listServerCandidates(channel record.Channel, member topology.Member, report Report) []*record.Release {
	candidates := ListCandidates(channel, member)
	if running := FindRunningCanary(channel, member, report); running != nil {
		candidates = append(candidates, running)
		slices.SortStableFunc(candidates, func(a, b *record.Release) int { return b.Position.Compare(a.Position) })
	}
	return candidates
}

// listFallbacks returns GetFallback, which may be nil, and the earlier rollbacks, which bind a paused or cordoned server that has missed them.
func listFallbacks(channel record.Channel) []*record.Release {
	releases := []*record.Release{GetFallback(channel), channel.ReplacedRollback}
	for index := range channel.PastRollouts {
		if past := &channel.PastRollouts[index]; past.IsGood && past.Release.IsRollback {
			releases = append(releases, &past.Release)
		}
	}
	return append(releases, channel.ListEarlierRollbacks()...)
}

// SelectRelease returns the assigned release of member: the newest of ListCandidates that is not blocked, and has not failed there. It is nil if that
// does not follow the server's release, so that the server keeps its release. fleet must include assignment.RollbackPosition.
func SelectRelease(fleet record.State, channelName string, member topology.Member, report Report, assignment Assignment) *record.Release {
	channel := fleet.GetChannel(channelName)
	lowest := cmp.Or(GetFallback(channel), channel.Active, &record.Release{})
	for _, release := range listServerCandidates(channel, member, report) {
		// A rollback below the fallback concerns only a server whose release it has withdrawn.
		isEarlier := release.Position.Compare(lowest.Position) < 0
		switch {
		case release.Position.Compare(report.RunningPosition) <= 0, hasPassedMovedRelease(channel, release, member, report):
			return nil
		case release.Position.Compare(report.FailedPosition) < 0 && release != channel.Active: // Only a failed canary takes an earlier release.
			return nil
		case release.Position == report.FailedPosition, fleet.Limits.IsReleasePaused(release), slices.Contains(assignment.BlockedPositions, release.Position):
		case report.RunningName == "" && fleet.Limits.IsPaused && release != channel.Active: // That rollback has withdrawn nothing from the server.
		case isEarlier && (report.RunningName == "" || report.RunningName == release.Name || channel.IsReselectedAfter(report.RunningName, release.Position)):
		case !fleet.IsBlockedByCordon(member.Name, channelName, report.RunningName, release), channel.IsCanaryRecall(report.RunningPosition, release):
			return release
		}
		if release.Name == resolveRunningName(channel, report) {
			break // It undoes any earlier rollback from the server's release.
		}
	}
	return nil
}

// listReleases returns the releases that channel permits on any server.
func listReleases(channel record.Channel) []*record.Release {
	releases := append([]*record.Release{channel.Staged, channel.Active}, listFallbacks(channel)...)
	for index := range channel.EarlierCanaries {
		releases = append(releases, &channel.EarlierCanaries[index].Release)
	}
	return slices.DeleteFunc(releases, func(release *record.Release) bool { return release == nil })
}

// findRelease returns the one of listReleases at position, or nil.
func findRelease(channel record.Channel, position record.Position) *record.Release {
	for _, release := range listReleases(channel) {
		if release.Position == position {
			return release
		}
	}
	return nil
}

// findPlan returns the plan of the release at position, or nil.
func findPlan(channel record.Channel, position record.Position) *record.Plan {
	if plan := channel.GetPlan(); plan != nil && plan.ReleasePosition == position {
		return plan
	}
	return nil
}

// IsCanaryOnRelease reports whether the server is healthy on release, at any position, and channel selects another release for it.
func IsCanaryOnRelease(channel record.Channel, member topology.Member, report Report, release *record.Release) bool {
	return report.RunningName == release.Name && report.IsHealthy() && !hasPosition(channel.SelectRelease(member), release.Position)
}

func hasPosition(release *record.Release, position record.Position) bool {
	return release != nil && release.Position == position
}

// IsWithdrawn reports whether the last rollback between position and endPosition has selected another release than the one called name.
func IsWithdrawn(channel record.Channel, name string, position, endPosition record.Position) bool {
	releases := append(channel.ListEarlierRollbacks(), channel.Active, channel.ReplacedRollback)
	for index := range channel.PastRollouts {
		releases = append(releases, &channel.PastRollouts[index].Release)
	}
	lastName := name
	for _, release := range releases {
		if release != nil && release.IsRollback && release.Position.Compare(position) > 0 && release.Position.Compare(endPosition) < 0 {
			lastName, position = release.Name, release.Position
		}
	}
	return lastName != name
}
