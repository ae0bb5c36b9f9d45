package rollout

import (
	"slices"

	"rackswarm/internal/format/record"
	"rackswarm/internal/format/topology"
)

// The functions of this file keep the order of the releases that a recovery has moved to new positions.

// RankActivation is channel.TranslatePosition for an activation on member. A promotion or a new canary keeps the position of a
// staged release, so an activation above all candidates of member may be that of a discarded history. It then keeps its position.
func RankActivation(channel record.Channel, member topology.Member, position record.Position) record.Position {
	rank := channel.TranslatePosition(position)
	isAtOrAboveRank := func(release *record.Release) bool { return release.Position.Compare(rank) >= 0 }
	if rank != position && (channel.IsRankUnconditional(position) || slices.ContainsFunc(ListCandidates(channel, member), isAtOrAboveRank)) {
		return rank
	}
	return position
}

// hasPassedMovedRelease reports whether the server runs a release of the selected history that followed release before a recovery moved that,
// or runs release itself and needs it only as a fallback.
func hasPassedMovedRelease(channel record.Channel, release *record.Release, member topology.Member, report Report) bool {
	rank := RankActivation(channel, member, report.RunningPosition)
	// A plan's rollback has the rank of the activations that followed the plan's release, and no ContinuedPosition.
	isRepeated := release.ContinuedPosition != record.Position{} && (channel.Active == nil || release.Position.Compare(channel.Active.Position) >= 0)
	return rank != report.RunningPosition && (rank.Compare(release.Position) > 0 || rank == release.Position && !isRepeated)
}

// resolveRunningName returns the name that channel has for the server's release. A recovery renames a discarded one whose name is taken.
func resolveRunningName(channel record.Channel, report Report) string {
	if index := slices.IndexFunc(channel.Recent, func(release record.Release) bool { return release.Position == report.RunningPosition }); index >= 0 && report.RunningName != "" {
		return channel.Recent[index].Name
	}
	return report.RunningName
}
