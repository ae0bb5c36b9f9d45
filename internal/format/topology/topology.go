// Package topology describes where the nodes of a fleet are: sites, racks and
// the links between sites. A Fleet is immutable, so goroutines share it freely.
package topology

import (
	"cmp"
	"fmt"
	"net"
	"slices"
	"strings"
)

// Location identifies a rack. An empty Rack is the core of the site, which no
// rack uplink separates from the site links.
type Location struct {
	Site string
	Rack string
}

// IsCore reports whether the location is the core of its site.
func (l Location) IsCore() bool { return l.Rack == "" }

// GetPod returns the part of Rack before its first slash, or "" if it has none.
// The racks of one pod share a bottleneck towards the rest of their site.
func (l Location) GetPod() string {
	if pod, _, hasPod := strings.Cut(l.Rack, "/"); hasPod {
		return pod
	}
	return ""
}

// String returns "site/rack", or "site" for a core.
func (l Location) String() string {
	if l.IsCore() {
		return l.Site
	}
	return l.Site + "/" + l.Rack
}

// Compare orders locations by site, then rack.
func (l Location) Compare(other Location) int {
	return cmp.Or(cmp.Compare(l.Site, other.Site), cmp.Compare(l.Rack, other.Rack))
}

// Member is an agent or an origin.
type Member struct {
	Location

	Name     string
	Address  string // HOST:PORT that peers dial
	IsOrigin bool
	// IsDistant is set only in the fleet of a pull, for a holder in another site.
	IsDistant bool
	Labels    Labels
	// Measured corrects Location for transfers only. Activation limits and plans use Location.
	Measured Placement
}

// HasHost reports whether Address names a host, unlike "0.0.0.0:7071" and ":7071".
func (m Member) HasHost() bool {
	host, _, _ := net.SplitHostPort(m.Address)
	return host != "" && !net.ParseIP(host).IsUnspecified()
}

// SiteLink is a direct, bidirectional link between two sites.
type SiteLink struct {
	A, B string
}

// ParseSiteLink parses "A:B".
func ParseSiteLink(text string) (SiteLink, error) {
	a, b, _ := strings.Cut(text, ":")
	a, b = strings.TrimSpace(a), strings.TrimSpace(b)
	if a == "" || b == "" || a == b || strings.Contains(b, ":") {
		return SiteLink{}, fmt.Errorf("site link %q: expected two different site names as A:B", text)
	}
	return SiteLink{A: a, B: b}, nil
}

// Fleet is an indexed snapshot of the membership. Callers must not modify the
// slices that its methods return.
type Fleet struct {
	members   []Member
	origins   []Member
	links     []SiteLink
	sites     []string
	byName    map[string]int
	byRack    map[Location][]Member
	bySite    map[string][]Member
	siteRacks map[string][]Location
}

// NewFleet indexes members, whose names must be unique. Without links, every
// pair of sites is linked.
func NewFleet(members []Member, links []SiteLink) *Fleet {
	fleet := &Fleet{
		members:   slices.Clone(members),
		links:     slices.Clone(links),
		byName:    make(map[string]int, len(members)),
		byRack:    map[Location][]Member{},
		bySite:    map[string][]Member{},
		siteRacks: map[string][]Location{},
	}
	slices.SortFunc(fleet.members, func(a, b Member) int {
		return cmp.Or(a.Compare(b.Location), cmp.Compare(a.Name, b.Name))
	})
	for index, member := range fleet.members {
		fleet.byName[member.Name] = index
		if member.IsOrigin {
			fleet.origins = append(fleet.origins, member)
		}
		fleet.bySite[member.Site] = fleet.members[index-len(fleet.bySite[member.Site]) : index+1 : index+1]
		rackSize := len(fleet.byRack[member.Location])
		fleet.byRack[member.Location] = fleet.members[index-rackSize : index+1 : index+1]
		if rackSize > 0 {
			continue
		}
		if len(fleet.siteRacks[member.Site]) == 0 {
			fleet.sites = append(fleet.sites, member.Site)
		}
		fleet.siteRacks[member.Site] = append(fleet.siteRacks[member.Site], member.Location)
	}
	return fleet
}

// ListMembers returns every member, ordered by location, then name.
func (f *Fleet) ListMembers() []Member { return f.members }

// ListOrigins returns the origins, in the order of ListMembers.
func (f *Fleet) ListOrigins() []Member { return f.origins }

// ListSiteMembers returns the members of site, in the order of ListMembers.
func (f *Fleet) ListSiteMembers(site string) []Member { return f.bySite[site] }

// ListSiteLinks returns the declared links. It is empty for a full mesh.
func (f *Fleet) ListSiteLinks() []SiteLink { return f.links }

// ListSites returns the sorted names of the sites that have members.
func (f *Fleet) ListSites() []string { return f.sites }

// FindMember returns the member called name.
func (f *Fleet) FindMember(name string) (Member, bool) {
	index, isKnown := f.byName[name]
	if !isKnown {
		return Member{}, false
	}
	return f.members[index], true
}

// ListRacks returns the sorted locations of site that have members, the core included.
func (f *Fleet) ListRacks(site string) []Location { return f.siteRacks[site] }

// ListRackMembers returns the members at location, ordered by name.
func (f *Fleet) ListRackMembers(location Location) []Member { return f.byRack[location] }

// AreLinked reports whether a direct link joins the different sites a and b.
func (f *Fleet) AreLinked(a, b string) bool {
	return len(f.links) == 0 || slices.Contains(f.links, SiteLink{a, b}) || slices.Contains(f.links, SiteLink{b, a})
}

// FindRemoteSite returns the site of a member at address that is not in ownSite, or "". Its time is linear in the fleet's size.
func (f *Fleet) FindRemoteSite(ownSite, address string) string {
	for _, member := range f.members {
		if member.Address == address && member.Site != ownSite {
			return member.Site
		}
	}
	return ""
}
