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
	return earlier.IsRollback && (correctsRollback || s.IsPublishedAfter(channel, runningName, earlier.Name) || s.GetChannel(channel).wasActiveAfter(runningName, earlier.Name))
}

// wasActiveAfter reports whether PastRollouts has the release called laterName above the one called earlierName.
// A release that was staged again may have been published first.
func (c Channel) wasActiveAfter(laterName, earlierName string) bool {
	index := slices.IndexFunc(c.PastRollouts, func(past PastRollout) bool { return past.Release.Name == laterName })
	return index >= 0 && slices.ContainsFunc(c.PastRollouts[index+1:], func(past PastRollout) bool { return past.Release.Name == earlierName })
}
