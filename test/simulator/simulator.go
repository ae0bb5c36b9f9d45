// Package simulator runs lab scenarios against the real scheduling code
// (package swarm) in virtual time.
//
// It models FIFO links, congestion and receive windows, handshakes, the loss of
// small messages, competing traffic, wire sizes, and process and disk faults. It
// models no tracker, and no CPU or disk time but that of scheduling and decoding. A run
// uses one goroutine, and is determined by its scenario and options.
package simulator

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"rackswarm/internal/core/swarm"
	"rackswarm/internal/core/swarm/tuning"
	"rackswarm/internal/format/topology"
	"rackswarm/test/lab/scenario"
)

// startupDuration lets the sites elect their schedulers before the first step.
const startupDuration = 5 * time.Second

// Options are the settings that a scenario does not have.
type Options struct {
	Seed   uint64
	Tuning *tuning.Parameters // the defaults if nil
	// HashingDuration streams each publication over that time. At zero, the origin starts with every piece.
	HashingDuration time.Duration
	// HasPairQueues makes the scenario's limit on a pair of hosts queue, as a tunnel does, instead of dropping.
	HasPairQueues bool
	// DecodeBytesPerSecond limits the piece bytes that a server can import. At zero there is no limit.
	DecodeBytesPerSecond float64
	// PieceScale is how many real pieces one simulated piece stands for; 1 if zero.
	// It multiplies the size and the CPU time of a piece, and the size of each control message.
	PieceScale int
}

type simulation struct {
	clock
	*scenario.Scenario

	options       Options
	random        *rand.Rand
	fleet         *topology.Fleet
	sites         []*site
	racks         []*rack
	servers       []*server // the origin last
	serversByName map[string]*server
	links         map[string]duplex    // uplinks and site links
	pairLimits    map[[2]*server]*link // by sender and receiver
	isDropped     packetFilter         // nil drops nothing

	releases        map[string]*release
	contentCount    int
	current         []*release // of every channel
	newest          *release   // of the default channel
	isRolloutPaused bool
	limits          swarm.Limits
	selector        scenario.Selector[*server]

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
	options.Tuning = cmp.Or(options.Tuning, tuning.GetDefaults())
	options.PieceScale = max(options.PieceScale, 1)
	s := &simulation{
		Scenario: description, options: options, random: rand.New(rand.NewPCG(options.Seed, 0)),
		serversByName: map[string]*server{}, links: map[string]duplex{},
		releases: map[string]*release{}, pairLimits: map[[2]*server]*link{},
	}
	s.buildFleet(s.Topology.BuildLayout())
	s.addServiceLoad()
	for _, machine := range s.servers {
		if !s.selector.MatchNode(s.Fleet.Offline, machine) {
			s.runAfter(time.Duration(s.random.Int64N(int64(time.Second))), machine.start)
		}
	}
	s.advance(startupDuration)
	for _, machine := range s.servers {
		if s.Fleet.StallShare > 0 && !machine.IsOrigin {
			machine.scheduleStall()
		}
	}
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

func (s *simulation) buildSites(layout scenario.Layout) []topology.SiteLink {
	for _, name := range layout.Sites {
		s.sites = append(s.sites, &site{name: name, routes: map[*site][]*link{}})
	}
	var declared []topology.SiteLink
	for _, planned := range layout.SiteLinks {
		a, b, pipe := s.sites[planned.A], s.sites[planned.B], newDuplex(float64(planned.Rate), planned.RoundTrip/2)
		s.links[planned.Name] = pipe
		a.routes[b], b.ingress = []*link{pipe.in}, append(b.ingress, pipe.in)
		b.routes[a], a.ingress = []*link{pipe.out}, append(a.ingress, pipe.out)
		declared = append(declared, topology.SiteLink{A: a.name, B: b.name})
	}
	buildRoutes(s.sites)
	return declared
}

func (s *simulation) buildFleet(layout scenario.Layout) {
	siteLinks := s.buildSites(layout)
	var originRack *rack
	if index := slices.Index(layout.Sites, s.Topology.Origin); index >= 0 {
		originRack = &rack{name: s.Topology.Origin, site: s.sites[index]}
	}
	for _, planned := range layout.Racks {
		r := &rack{name: planned.Name, site: s.sites[planned.SiteIndex], uplink: newDuplex(float64(planned.UplinkRate), 0)}
		if s.Topology.HasRackPool {
			r.pool = &link{bitsPerSecond: float64(s.Topology.GetRackPoolRate()), share: 1}
		}
		if r.name == s.Topology.Origin {
			originRack = r
		}
		for _, name := range planned.Servers {
			s.addServer(name, r)
		}
		s.racks, s.links[r.name] = append(s.racks, r), r.uplink
	}
	s.addServer(scenario.OriginName, originRack).IsOrigin = true
	s.selector = scenario.Selector[*server]{Nodes: s.servers, GetName: func(machine *server) string { return machine.Name }}
	members := make([]topology.Member, len(s.servers))
	for index, machine := range s.servers {
		members[index] = machine.Member
	}
	s.fleet = topology.NewFleet(members, siteLinks)
}

func (s *simulation) addServer(name string, parent *rack) *server {
	_, rackName, _ := strings.Cut(parent.name, "-")
	portRate, _ := s.Topology.GetPortRate(name)
	machine := &server{
		simulation: s, rack: parent, port: newDuplex(float64(portRate), hopDelay),
		Member: topology.Member{Name: name, Location: topology.Location{Site: parent.site.name, Rack: rackName}},
	}
	machine.eraseDisk()
	s.servers, s.serversByName[name] = append(s.servers, machine), machine
	return machine
}
