package simulator

import (
	"errors"
	"fmt"

	"rackswarm/test/lab/scenario"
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

// startRatePeriod is called whenever a step has changed the rates of links.
func (s *simulation) startRatePeriod() {
	s.rates.AddPeriod(s.Topology, s.now, func(name string) float64 {
		d := s.links[name]
		if machine := s.serversByName[name]; machine != nil {
			d = machine.port
		}
		if name == scenario.OriginName || name == s.Topology.Origin {
			return d.out.share
		}
		return d.in.share
	})
}

// measureExtremes covers the times of servers, and all links and nodes, in the sites that isIncluded accepts.
func (s *simulation) measureExtremes(servers []*server, awaited *content, isIncluded func(*site) bool) (e Extremes) {
	for _, machine := range servers {
		bounds := &e.PathBounds
		if machine.firstStartedAt > s.startedAt {
			bounds = &e.LatePathBounds
		}
		if isIncluded(machine.rack.site) {
			bounds.addSample(machine.Name, s.rates.ComputePathBounds(machine.Name, machine.firstStartedAt, machine.completedAt[awaited], int64(s.Release.Size)))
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
		if machine.rack.site == measured {
			racks[machine.rack], result.PathBitsPerSecond = true, max(result.PathBitsPerSecond, s.rates.GetInitialRate(machine.Name))
		}
	}
	result.RackCount = len(racks)
	return result
}
