package record

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"rackswarm/internal/format/record/recordpb"
)

const (
	// DefaultRetainedCount is the Channel.RetainedCount of a new channel. With an upload, that makes
	// eight releases, which fit into 500 GiB at 60 GB each.
	DefaultRetainedCount = 7
	// LegacyRetainedCount is the number that origins kept by default before records listed the releases.
	LegacyRetainedCount = 8
	// MaxRetainedCount limits Channel.RetainedCount.
	MaxRetainedCount = 2048
	// maxRetainedLength admits every release that an origin with MaxRetainedCount has kept before records listed them.
	maxRetainedLength = 4 * MaxRetainedCount
)

// LacksRetainedList reports whether the channel has releases of an earlier version, and no command has set
// Retained yet. Every committed release that a node still stores then counts as retained.
func (c Channel) LacksRetainedList() bool { return c.RetainedCount == 0 && len(c.Recent) > 0 }

// GetRetainedCount returns RetainedCount, or its initial value.
func (c Channel) GetRetainedCount() int {
	if c.LacksRetainedList() {
		return LegacyRetainedCount
	}
	return cmp.Or(c.RetainedCount, DefaultRetainedCount)
}

// ListRetained returns Retained or, if LacksRetainedList, the releases that c describes. The caller must not modify the result.
func (c Channel) ListRetained() []Release {
	if !c.LacksRetainedList() {
		return c.Retained
	}
	releases := c.listCommittedReleases()
	for _, pinned := range c.ListPinned() {
		releases = append(releases, *pinned)
	}
	return SortRetained(releases)
}

// SortRetained returns releases in the order of Channel.Retained, with the last activation of each content, or else its last commit.
func SortRetained(releases []Release) (sorted []Release) {
	for _, release := range slices.SortedStableFunc(slices.Values(releases), func(a, b Release) int { return a.Position.Compare(b.Position) }) {
		sorted = insertRetained(sorted, release)
	}
	return sorted
}

// insertRetained puts release first in retained, which it modifies. Content that was active keeps its index when it is only staged again.
func insertRetained(retained []Release, release Release) []Release {
	if index := slices.IndexFunc(retained, release.hasManifestOf); index >= 0 {
		if release.IsOnlyStaged && !retained[index].IsOnlyStaged {
			return retained
		}
		retained = slices.Delete(retained, index, index+1)
	}
	return slices.Insert(retained, 0, release)
}

func (r *Release) hasManifestOf(other Release) bool { return r.ManifestDigest == other.ManifestDigest }

// AddRetained lists release, which a command is committing, unless LacksRetainedList. It precedes the update of Recent.
func (c *Channel) AddRetained(release Release) {
	if !c.LacksRetainedList() {
		c.Retained, c.RetainedCount = insertRetained(c.Retained, release), c.GetRetainedCount()
	}
}

// IsRetained reports whether ListRetained has the content of release.
func (c Channel) IsRetained(release *Release) bool {
	return slices.ContainsFunc(c.ListRetained(), release.hasManifestOf)
}

// ListPinned returns the committed releases that the channel may still ask a server to activate.
func (c Channel) ListPinned() []*Release {
	releases := []*Release{c.Active, c.Staged, cmp.Or(c.GetPlan(), &Plan{}).Fallback}
	for index := range c.EarlierCanaries {
		releases = append(releases, &c.EarlierCanaries[index].Release)
	}
	return slices.DeleteFunc(releases, func(release *Release) bool { return release == nil })
}

// IsPinned reports whether ListPinned has the content of release.
func (c Channel) IsPinned(release *Release) bool {
	return slices.ContainsFunc(c.ListPinned(), func(pinned *Release) bool { return pinned.hasManifestOf(*release) })
}

// SelectRetained returns ListRetained, shortened to count. It drops the oldest that were only staged, and then the oldest of the others.
// It keeps the pinned releases, of which those that were never active do not count, and with a count above 1 the last good one.
func (c Channel) SelectRetained(count int) []Release {
	selected, keepsLastGood := slices.Clone(c.ListRetained()), count > 1
	for _, release := range selected {
		if release.IsOnlyStaged && c.IsPinned(&release) {
			count++
		}
	}
	var lastGood Release
	if index := slices.IndexFunc(c.PastRollouts, func(past PastRollout) bool { return past.IsGood }); index >= 0 {
		lastGood = c.PastRollouts[index].Release
	}
	for _, isOnlyStaged := range []bool{true, false} {
		for index := len(selected) - 1; index >= 0 && len(selected) > count; index-- {
			release := &selected[index]
			isKept := c.IsPinned(release) || keepsLastGood && release.hasManifestOf(lastGood)
			if release.IsOnlyStaged == isOnlyStaged && !isKept {
				selected = slices.Delete(selected, index, index+1)
			}
		}
	}
	return selected
}

func encodeRetained(releases []Release) (messages []*recordpb.RetainedRelease) {
	for index := range releases {
		messages = append(messages, &recordpb.RetainedRelease{Release: EncodeRelease(&releases[index])})
	}
	return messages
}

func decodeRetained(messages []*recordpb.RetainedRelease, decodeRelease func(*recordpb.Release) *Release) (releases []Release) {
	for _, message := range messages {
		if release := decodeRelease(message.GetRelease()); release != nil {
			releases = append(releases, *release)
		}
	}
	return releases
}

func (c Channel) validateRetained(recordPosition Position) error {
	if c.RetainedCount > MaxRetainedCount || len(c.Retained) > maxRetainedLength {
		return fmt.Errorf("retained_count is %d with %d releases, expected at most %d and %d", c.RetainedCount, len(c.Retained), MaxRetainedCount, maxRetainedLength)
	}
	var problems []error
	for index := range c.Retained {
		problems = append(problems, c.Retained[index].validate(recordPosition))
	}
	return errors.Join(problems...)
}
