// Package simulator runs lab scenarios against the real scheduling code
// (package swarm) in virtual time.
//
// It models FIFO links, congestion windows, handshakes, the loss of small
// messages, and process and disk faults. It models no CPU, disk time,
// compression or tracker. A run uses one goroutine, and is determined by its
// scenario and options.
package simulator

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"time"

	"rackswarm/internal/core/swarm"
	"rackswarm/internal/format/topology"
	"rackswarm/test/lab/scenario"
)

// startupDuration lets the sites elect their schedulers before the first step.
const startupDuration = 5 * time.Second

// Options are the settings that a scenario does not have.
type Options struct {
	Seed          uint64
	SiteRoundTrip time.Duration // propagation delay of each site link, both ways
}

type simulation struct {
	clock
	*scenario.Scenario

	random        *rand.Rand
	fleet         *topology.Fleet
	sites         []*site
	racks         []*rack
	servers       []*server // the origin last
	serversByName map[string]*server
	links         map[string]duplex // uplinks and site links

	releases         map[string]*release
	publicationCount int
	newest           *release
	limits           swarm.Limits
	groups           map[string][]*server

	startedAt    time.Duration
	startBytes   map[*link]int64
	measurements []Measurement
	violation    error
}

// Run executes the steps of description, and returns one measurement for each
// wait and hold. It fails on a timeout, and when a node breaks an invariant.
func Run(description *scenario.Scenario, options Options) ([]Measurement, error) {
	return startSimulation(description, options).executeSteps()
}

func startSimulation(description *scenario.Scenario, options Options) *simulation {
	s := &simulation{
		Scenario: description, random: rand.New(rand.NewPCG(options.Seed, 0)),
		serversByName: map[string]*server{}, links: map[string]duplex{},
		releases: map[string]*release{}, groups: map[string][]*server{},
	}
	s.buildFleet(s.buildSites(options.SiteRoundTrip))
	for _, machine := range s.servers {
		if !s.matchServer(s.Fleet.Offline, machine) {
			s.runAfter(time.Duration(s.random.Int64N(int64(time.Second))), machine.start)
		}
	}
	s.advance(startupDuration)
	return s
}

func (s *simulation) executeSteps() ([]Measurement, error) {
	for index, step := range s.Steps {
		if err := s.executeStep(step); err != nil {
			return s.measurements, fmt.Errorf("step %d (%s): %w", index+1, step.Action, err)
		}
	}
	return s.measurements, s.violation
}

func (s *simulation) buildSites(roundTrip time.Duration) []topology.SiteLink {
	for index := range s.Topology.Sites {
		s.sites = append(s.sites, &site{name: fmt.Sprintf("s%d", index+1), routes: map[*site][]*link{}})
	}
	var declared []topology.SiteLink
	for _, pair := range s.Topology.ListSiteLinks() {
		a, b, pipe := s.sites[pair[0]], s.sites[pair[1]], newDuplex(float64(s.Topology.SiteLinkRate), roundTrip/2)
		s.links[a.name+":"+b.name] = pipe
		a.routes[b], b.ingress = []*link{pipe.in}, append(b.ingress, pipe.in)
		b.routes[a], a.ingress = []*link{pipe.out}, append(a.ingress, pipe.out)
		declared = append(declared, topology.SiteLink{A: a.name, B: b.name})
	}
	buildRoutes(s.sites)
	return declared
}

func (s *simulation) buildFleet(siteLinks []topology.SiteLink) {
	var originRack *rack
	for _, parent := range s.sites {
		if parent.name == s.Topology.Origin {
			originRack = &rack{name: parent.name, site: parent}
		}
		for index := range s.Topology.RacksPerSite {
			r := &rack{name: fmt.Sprintf("%s-r%d", parent.name, index+1), site: parent, uplink: newDuplex(float64(s.Topology.UplinkRate), 0)}
			if s.Topology.HasRackPool {
				r.pool = &link{bitsPerSecond: float64(s.Topology.GetPortRate()), share: 1}
			}
			if r.name == s.Topology.Origin {
				originRack = r
			}
			for number := range s.Topology.GetRackSize(len(s.racks)) {
				s.addServer(fmt.Sprintf("%s-%02d", r.name, number+1), r)
			}
			s.racks, s.links[r.name] = append(s.racks, r), r.uplink
		}
	}
	s.addServer("origin-1", originRack).IsOrigin = true
	members := make([]topology.Member, len(s.servers))
	for index, machine := range s.servers {
		members[index] = machine.Member
	}
	s.fleet = topology.NewFleet(members, siteLinks)
}

func (s *simulation) addServer(name string, parent *rack) *server {
	_, rackName, _ := strings.Cut(parent.name, "-")
	machine := &server{
		simulation: s, rack: parent, port: newDuplex(float64(s.Topology.GetPortRate()), hopDelay),
		Member: topology.Member{Name: name, Location: topology.Location{Site: parent.site.name, Rack: rackName}},
	}
	machine.eraseDisk()
	s.servers, s.serversByName[name] = append(s.servers, machine), machine
	return machine
}
