package record

import "slices"

// ListFallbackCandidates returns Active, ReplacedRollback and the good ones of PastRollouts, in descending order of position.
func (c Channel) ListFallbackCandidates() []*Release {
	releases := slices.DeleteFunc([]*Release{c.Active, c.ReplacedRollback}, func(release *Release) bool { return release == nil })
	for index := range c.PastRollouts {
		if past := &c.PastRollouts[index]; past.IsGood {
			releases = append(releases, &past.Release)
		}
	}
	slices.SortStableFunc(releases, func(a, b *Release) int { return b.Position.Compare(a.Position) })
	return releases
}

// IsFallback reports whether a server that runs the release called runningName in channel, or none if that is empty,
// activates earlier while it cannot activate the later release that the state selects for it.
// That holds for a rollback that withdraws its release, and for the active release as its first.
func (s State) IsFallback(channel, runningName string, earlier *Release) bool {
	if runningName == "" {
		return earlier == s.GetChannel(channel).Active
	}
	correctsRollback := slices.ContainsFunc(s.GetChannel(channel).PastRollouts, func(past PastRollout) bool { return past.Release.Name == runningName && past.Release.IsRollback })
	return earlier.IsRollback && (correctsRollback || s.IsPublishedAfter(channel, runningName, earlier.Name) || s.GetChannel(channel).wasSelectedAfter(runningName, earlier.Name))
}

// wasSelectedAfter reports whether the release called laterName was staged or activated after a past rollout
// of the one called earlierName. A release that was staged again may have been published first.
func (c Channel) wasSelectedAfter(laterName, earlierName string) bool {
	releases := slices.Clone(c.Recent)
	for _, past := range c.PastRollouts {
		if past.Release.Name == earlierName && slices.ContainsFunc(releases, func(later Release) bool {
			return later.Name == laterName && later.Position.Compare(past.Release.Position) >= 0
		}) {
			return laterName != earlierName
		}
		releases = append(releases, past.Release)
	}
	return false
}
