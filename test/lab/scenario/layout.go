package scenario

import (
	"cmp"
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"
	"time"
)

// OriginName is the name of the origin's host.
const OriginName = "origin-1"

// portRateFactor is the ratio of a nominal port, and of a shared rack pool, to the nominal uplink.
const portRateFactor = 10

// Layout is a Topology with every name, size and rate resolved.
type Layout struct {
	Sites     []string
	Racks     []Rack // ordered by site
	SiteLinks []SiteLink
}

// Rack is the servers behind one uplink.
type Rack struct {
	Name       string
	SiteIndex  int
	UplinkRate Rate
	Servers    []string
}

// SiteLink is a direct link between the sites at the indexes A and B, where A < B.
type SiteLink struct {
	Name      string
	A, B      int
	Rate      Rate
	RoundTrip time.Duration
}

// BuildLayout resolves t.
func (t Topology) BuildLayout() Layout {
	var layout Layout
	for siteIndex := range t.Sites {
		site := fmt.Sprintf("s%d", siteIndex+1)
		layout.Sites = append(layout.Sites, site)
		for rackIndex := range selectCyclic(t.RackCounts, siteIndex, t.RacksPerSite) {
			rack := Rack{Name: fmt.Sprintf("%s-r%d", site, rackIndex+1), SiteIndex: siteIndex}
			rack.UplinkRate, _ = t.findRate(rack.Name, t.UplinkRate)
			for serverIndex := range t.GetRackSize(len(layout.Racks)) {
				rack.Servers = append(rack.Servers, fmt.Sprintf("%s-%02d", rack.Name, serverIndex+1))
			}
			layout.Racks = append(layout.Racks, rack)
		}
	}
	for a := range t.Sites {
		for b := a + 1; b < t.Sites; b++ {
			link := SiteLink{Name: layout.Sites[a] + ":" + layout.Sites[b], A: a, B: b}
			if t.isLinked(link) {
				roundTrip, isListed := findByPattern(t.RoundTrips, link.Name)
				if !isListed {
					roundTrip = t.SiteRoundTrip
				}
				link.RoundTrip = roundTrip.Duration
				link.Rate, _ = t.findRate(link.Name, t.SiteLinkRate)
				layout.SiteLinks = append(layout.SiteLinks, link)
			}
		}
	}
	return layout
}

func (t Topology) isLinked(link SiteLink) bool {
	if len(t.SiteLinks) > 0 {
		return slices.Contains(t.SiteLinks, link.Name)
	}
	return map[string]bool{
		"mesh":  true,
		"star":  link.A == 0,
		"chain": link.B == link.A+1,
		"ring":  link.B == link.A+1 || link.B-link.A == t.Sites-1,
	}[t.SiteGraph]
}

// GetRackSize returns the number of servers in the rack at rackIndex, counted over all sites.
func (t Topology) GetRackSize(rackIndex int) int {
	return selectCyclic(t.RackSizes, rackIndex, t.ServersPerRack)
}

// GetRackPoolRate returns the rate that the servers of a rack share, or 0 if each has its own port.
func (t Topology) GetRackPoolRate() Rate {
	if !t.HasRackPool {
		return 0
	}
	return portRateFactor * t.UplinkRate
}

// GetPortRate returns the rate of a host's port. The lab shapes the port only if isShaped.
func (t Topology) GetPortRate(hostName string) (rate Rate, isShaped bool) {
	rate, isListed := t.findRate(hostName, portRateFactor*t.UplinkRate)
	return rate, isListed || t.IsPortShaped
}

func (t Topology) findRate(name string, nominal Rate) (rate Rate, isListed bool) {
	if factor, isListed := findByPattern(t.RelativeRates, name); isListed {
		return Rate(factor * float64(t.UplinkRate)), true
	}
	return nominal, false
}

// GetLabels returns the --site and --rack of the server called name, which really is in site and rack.
func (f Fleet) GetLabels(name, site, rack string) (siteLabel, rackLabel string) {
	template, isListed := findByPattern(f.Locations, name)
	if !isListed {
		return site, rack
	}
	siteLabel, rackLabel, _ = strings.Cut(strings.NewReplacer("{site}", site, "{rack}", rack, "{name}", name).Replace(template), "/")
	return siteLabel, rackLabel
}

// ComputeFloor returns the time that sizeBytes take through one nominal uplink, without headers.
func (t Topology) ComputeFloor(sizeBytes int64) time.Duration {
	return t.UplinkRate.computeDuration(sizeBytes)
}

// selectCyclic returns the element at index of the endless repetition of values, or fallback if there are none.
func selectCyclic(values []int, index, fallback int) int {
	if len(values) == 0 {
		return fallback
	}
	return values[index%len(values)]
}

// findByPattern returns the value of the matching key that has the fewest wildcards.
func findByPattern[T any](values map[string]T, name string) (value T, isFound bool) {
	if value, isFound = values[name]; isFound {
		return value, true
	}
	patterns := slices.DeleteFunc(slices.Sorted(maps.Keys(values)), func(pattern string) bool { return !MatchName([]string{pattern}, name) })
	if len(patterns) == 0 {
		return value, false
	}
	return values[slices.MinFunc(patterns, func(a, b string) int { return cmp.Compare(strings.Count(a, "*"), strings.Count(b, "*")) })], true
}

// MatchName reports whether name matches any of the shell patterns.
func MatchName(patterns []string, name string) bool {
	return slices.ContainsFunc(patterns, func(pattern string) bool {
		isMatch, err := path.Match(pattern, name)
		return isMatch && err == nil
	})
}
