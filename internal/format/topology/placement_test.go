package topology

import (
	"slices"
	"testing"
)

func TestApplyMeasurementsMovesMembersAndKeepsTheLabels(t *testing.T) {
	label, measured := Location{"ams", "r2"}, Location{"fra", "r1"}
	labeled := NewFleet([]Member{
		{Name: "a", Location: label},
		{Name: "b", Location: label, Measured: Placement{Location: measured}},
	}, nil)
	actual := labeled.ApplyMeasurements()
	if members := actual.ListRackMembers(measured); len(members) != 1 || members[0].Name != "b" {
		t.Errorf("members of %s are %v, expected b", measured, members)
	}
	if members := labeled.ListRackMembers(label); len(members) != 2 {
		t.Errorf("labeled members of %s are %v, expected a and b", label, members)
	}
}

func TestApplyMeasurementsSelectsSiteLinks(t *testing.T) {
	chain := NewSiteLinkSet([]SiteLink{{"b", "a"}, {"b", "c"}})
	members := []Member{{Name: "origin", Location: Location{Site: "a"}, IsOrigin: true, Measured: Placement{SiteLinks: chain}}}
	for _, site := range []string{"b", "c", "new"} {
		members = append(members, Member{Name: site, Location: Location{site, "r1"}})
	}
	for name, test := range map[string]struct{ declared, expected []SiteLink }{
		"measured": {expected: []SiteLink{{"a", "b"}, {"b", "c"}, {"a", "new"}, {"b", "new"}, {"c", "new"}}},
		"declared": {declared: []SiteLink{{"a", "c"}}, expected: []SiteLink{{"a", "c"}}},
	} {
		if actual := NewFleet(members, test.declared).ApplyMeasurements().ListSiteLinks(); !slices.Equal(actual, test.expected) {
			t.Errorf("%s: links are %v, expected %v", name, actual, test.expected)
		}
	}
}

func FuzzSiteLinkSet(f *testing.F) {
	f.Add("a\tb\nb\tc\n\t\nd\td")
	f.Fuzz(func(t *testing.T, text string) {
		for _, link := range SiteLinkSet(text).ListLinks() {
			if link.A == "" || link.B == "" || link.A == link.B {
				t.Errorf("link %q does not join two sites", link)
			}
		}
	})
}
