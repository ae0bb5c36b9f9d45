package topology

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
)

// MaxSiteLinkSetSize limits a SiteLinkSet, in bytes.
const MaxSiteLinkSetSize = 64 << 10

// Placement is what a survey has found that the labels do not say. It is a hint for speed.
type Placement struct {
	// Location is zero if the member's labels are right, or have not been measured.
	Location Location
	// SiteLinks is set only on the origin that has surveyed the fleet, and only if the sites are not a full mesh.
	SiteLinks SiteLinkSet
}

// SiteLinkSet holds one line for each link, with a tab between its sites, so that equal sets compare equal.
// No site name has a control character.
type SiteLinkSet string

// NewSiteLinkSet returns the set of links.
func NewSiteLinkSet(links []SiteLink) SiteLinkSet {
	lines := make([]string, len(links))
	for index, link := range links {
		lines[index] = min(link.A, link.B) + "\t" + max(link.A, link.B)
	}
	slices.Sort(lines)
	return SiteLinkSet(strings.Join(slices.Compact(lines), "\n"))
}

// ListLinks omits the lines that do not name two different sites.
func (s SiteLinkSet) ListLinks() (links []SiteLink) {
	for line := range strings.SplitSeq(string(s), "\n") {
		if a, b, _ := strings.Cut(line, "\t"); a != "" && b != "" && a != b {
			links = append(links, SiteLink{A: a, B: b})
		}
	}
	return links
}

// Validate returns an error if s exceeds MaxSiteLinkSetSize.
func (s SiteLinkSet) Validate() error {
	if len(s) > MaxSiteLinkSetSize {
		return fmt.Errorf("measured site links of %d bytes exceed the limit of %d", len(s), MaxSiteLinkSetSize)
	}
	return nil
}

// GetEffectiveLocation returns the location by which transfers are scheduled.
func (m Member) GetEffectiveLocation() Location {
	if m.Measured.Location.Site == "" {
		return m.Location
	}
	return m.Measured.Location
}

// ApplyMeasurements returns the fleet by which transfers are scheduled: each member is at its
// effective location, and the measured site links apply unless any is declared.
func (f *Fleet) ApplyMeasurements() *Fleet {
	if !slices.ContainsFunc(f.members, func(member Member) bool { return member.Measured != Placement{} }) {
		return f
	}
	members := slices.Clone(f.members)
	for index := range members {
		members[index].Location = members[index].GetEffectiveLocation()
	}
	measured := NewFleet(members, f.links)
	if len(f.links) == 0 {
		measured.links = measured.listMeasuredLinks()
	}
	return measured
}

// listMeasuredLinks links each site that the survey has not reached to every other site.
func (f *Fleet) listMeasuredLinks() []SiteLink {
	var set SiteLinkSet
	for _, origin := range f.origins {
		set = cmp.Or(set, origin.Measured.SiteLinks)
	}
	links := set.ListLinks()
	if len(links) == 0 {
		return nil
	}
	isSurveyed := map[string]bool{}
	for _, link := range links {
		isSurveyed[link.A], isSurveyed[link.B] = true, true
	}
	for index, a := range f.sites {
		for _, b := range f.sites[:index] {
			if !isSurveyed[a] || !isSurveyed[b] {
				links = append(links, SiteLink{A: b, B: a})
			}
		}
	}
	return links
}
