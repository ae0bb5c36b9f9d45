package record

import (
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
// history may have the records of a discarded history, whose release counts only if s binds its name to no other manifest.
func (s State) FindInHistory(history []*Record, channel, name string) *Release {
	binding, _ := s.Names.FindBinding(channel, name)
	for _, stored := range slices.Backward(history) {
		if release := stored.State.GetChannel(channel).FindCommittedRelease(name); release != nil && (!binding.HasContent() || binding.HasDigest(release.ManifestDigest)) {
			return release
		}
	}
	return nil
}
