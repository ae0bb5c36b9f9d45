package simulator

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"time"
)

// The limits of a generated target.
const (
	maxPathBounds = 1.2
	maxLinkCopies = 1.15
	maxNodeCores  = 1
)

// An Extreme is the highest value of a metric, and the server or link that has it.
type Extreme struct {
	Value float64 `json:"value"`
	Name  string  `json:"name"`
}

func (e *Extreme) addSample(name string, value float64) {
	if value > e.Value {
		e.Name, e.Value = name, value
	}
}

func (e Extreme) String() string {
	if e.Name == "" {
		return "-"
	}
	return fmt.Sprintf("%.3f %s", e.Value, e.Name)
}

// Extremes are the worst results of a site or of the fleet.
type Extremes struct {
	// PathBounds is how many copies the path of a server could have carried until that server was complete. At constant rates,
	// that is its time divided by size / the lowest rate on its path. LatePathBounds counts from the start of a server that started late.
	PathBounds     Extreme `json:"path_bounds"`
	LatePathBounds Extreme `json:"late_path_bounds"`
	// These cover one direction of every link, also to faulty servers.
	SiteLinkCopies  Extreme `json:"site_link_copies"`
	UplinkInCopies  Extreme `json:"uplink_in_copies"`
	UplinkOutCopies Extreme `json:"uplink_out_copies"`
	// NodeCores is the CPU time that an event loop is charged in its busiest peakPeriod, per second.
	NodeCores Extreme `json:"node_cores"`
}

// SiteExtremes are the Extremes of one site, and of the links into it.
type SiteExtremes struct {
	Extremes

	Name              string  `json:"name"`
	RackCount         int     `json:"rack_count"`
	PathBitsPerSecond float64 `json:"path_bits_per_second"`
}

// CheckTarget returns an error for each limit of a generated target that e exceeds.
func (e Extremes) CheckTarget() error {
	checkLimit := func(name string, actual Extreme, limit float64) error {
		if actual.Value > limit {
			return fmt.Errorf("%s of %s is %.3f: expected at most %v", name, actual.Name, actual.Value, limit)
		}
		return nil
	}
	return errors.Join(
		checkLimit("path_bounds", e.PathBounds, maxPathBounds), checkLimit("late_path_bounds", e.LatePathBounds, maxPathBounds),
		checkLimit("site_link_copies", e.SiteLinkCopies, maxLinkCopies), checkLimit("uplink_in_copies", e.UplinkInCopies, maxLinkCopies),
		checkLimit("node_cores", e.NodeCores, maxNodeCores))
}

// A ratePeriod holds the lowest rate on the widest path from the origin to each server, until the next period starts.
type ratePeriod struct {
	startedAt     time.Duration
	bitsPerSecond map[*server]float64
}

func findLowestRate(links ...*link) float64 {
	bitsPerSecond := math.Inf(1)
	for _, l := range links {
		if l != nil {
			bitsPerSecond = min(bitsPerSecond, l.bitsPerSecond*l.share)
		}
	}
	return bitsPerSecond
}

// startRatePeriod is called whenever a step has changed the rates of links.
func (s *simulation) startRatePeriod() {
	origin := s.getOrigin()
	siteRates := map[*site]float64{origin.rack.site: findLowestRate(origin.rack.uplink.out)}
	for range s.sites {
		for _, from := range s.sites {
			for to, route := range from.routes {
				siteRates[to] = max(siteRates[to], min(siteRates[from], findLowestRate(route...)))
			}
		}
	}
	period := ratePeriod{startedAt: s.now, bitsPerSecond: map[*server]float64{}}
	for _, machine := range s.servers {
		rate := findLowestRate(origin.port.out, machine.port.in)
		if machine.rack != origin.rack {
			rate = min(rate, siteRates[machine.rack.site], findLowestRate(machine.rack.uplink.in))
		}
		period.bitsPerSecond[machine] = rate
	}
	s.ratePeriods = append(s.ratePeriods, period)
}

// computePathBounds returns how many copies the path of s could have carried from its start until completedAt.
func (s *server) computePathBounds(completedAt time.Duration) float64 {
	bitCount := 0.0
	for _, period := range slices.Backward(s.ratePeriods) {
		if startedAt := max(period.startedAt, s.firstStartedAt); startedAt < completedAt {
			bitCount, completedAt = bitCount+period.bitsPerSecond[s]*(completedAt-startedAt).Seconds(), startedAt
		}
	}
	return bitCount / 8 / float64(s.Release.Size)
}

// measureExtremes covers the times of servers, and all links and nodes, in the sites that isIncluded accepts.
func (s *simulation) measureExtremes(servers []*server, awaited *content, isIncluded func(*site) bool) (e Extremes) {
	for _, machine := range servers {
		bounds := &e.PathBounds
		if machine.firstStartedAt > s.startedAt {
			bounds = &e.LatePathBounds
		}
		if isIncluded(machine.rack.site) {
			bounds.addSample(machine.Name, machine.computePathBounds(machine.completedAt[awaited]))
		}
	}
	for _, machine := range s.servers {
		if isIncluded(machine.rack.site) {
			e.NodeCores.addSample(machine.Name, machine.peakCPUTime.Seconds()/peakPeriod.Seconds())
			e.UplinkInCopies.addSample(machine.rack.name, s.countCopies(machine.rack.uplink.in))
			e.UplinkOutCopies.addSample(machine.rack.name, s.countCopies(machine.rack.uplink.out))
		}
	}
	for _, from := range s.sites {
		for _, to := range s.sites {
			if route := from.routes[to]; len(route) == 1 && isIncluded(to) {
				e.SiteLinkCopies.addSample(from.name+">"+to.name, s.countCopies(route...))
			}
		}
	}
	return e
}

func (s *simulation) measureSite(measured *site, servers []*server, awaited *content) SiteExtremes {
	result := SiteExtremes{Name: measured.name, Extremes: s.measureExtremes(servers, awaited, func(other *site) bool { return other == measured })}
	racks := map[*rack]bool{}
	for _, machine := range s.servers[:len(s.servers)-1] {
		if machine.rack.site == measured && len(s.ratePeriods) > 0 {
			racks[machine.rack], result.PathBitsPerSecond = true, max(result.PathBitsPerSecond, s.ratePeriods[0].bitsPerSecond[machine])
		}
	}
	result.RackCount = len(racks)
	return result
}
