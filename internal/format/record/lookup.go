package record

import (
	"cmp"
	"slices"
)

// listCommittedReleases returns copies of Recent, Retained, the releases of PastRollouts, and Active.
func (c Channel) listCommittedReleases() []Release {
	releases := slices.Concat(c.Recent, c.Retained)
	for _, past := range c.PastRollouts {
		releases = append(releases, past.Release)
	}
	if c.Active != nil {
		releases = append(releases, *c.Active)
	}
	return releases
}

// FindCommittedRelease returns a copy of the release called name from Recent, Retained, PastRollouts or Active, or nil.
func (c Channel) FindCommittedRelease(name string) *Release {
	for _, release := range c.listCommittedReleases() {
		if release.Name == name {
			return &release
		}
	}
	return nil
}

// FindInHistory returns a copy of the release that name has in channel under s, from the last of history that describes it, or nil.
// history may have the records of a discarded history, whose release is called NAME~DIGEST if s binds its name to other files.
func (s State) FindInHistory(history []*Record, channel, name string) (discarded *Release) {
	binding, _ := s.Names.FindBinding(channel, name)
	markers := s.Names.IndexDiscardMarkers()
	for _, stored := range slices.Backward(history) {
		for _, release := range stored.State.GetChannel(channel).listCommittedReleases() {
			isNamed := release.Name == name
			if !isNamed && QualifyName(release.Name, release.ManifestDigest) == name {
				original, _ := s.Names.FindBinding(channel, release.Name)
				isNamed = original.HasContent() && !original.Matches(release)
			}
			if !isNamed || binding.HasContent() && !binding.Matches(release) {
				continue
			}
			if !markers.IsDiscarded(channel, &release) && release.Name == name {
				return &release
			}
			// The selected history may have the same files with other cuts, and its nodes only that manifest.
			release.Name = name
			discarded = cmp.Or(discarded, &release)
		}
	}
	return discarded
}
