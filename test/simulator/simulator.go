// Package simulator runs lab scenarios against the real scheduling code
// (package swarm) in virtual time.
//
// It models FIFO links, congestion and receive windows, handshakes, the loss of
// small messages, competing traffic, wire sizes, and process and disk faults. It
// models no tracker, and no CPU or disk time but that of scheduling and decoding. A run
// is determined by its scenario and options. A large fleet uses several goroutines (shard.go).
package simulator

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"sync"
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
	// IsSequential simulates even a large fleet as one shard.
	IsSequential bool
	// OnSiteComplete, unless nil, is called during a wait, once the awaited servers of a site are complete.
	OnSiteComplete func(SiteExtremes)
}

type simulation struct {
	*shard
	*scenario.Scenario

	options       Options
	fleet         *topology.Fleet
	sites         []*site
	racks         []*rack
	servers       []*server // the origin last
	serversByName map[string]*server
	links         map[string]duplex // uplinks and site links
	pairLimits    sync.Map          // *link by [2]*server, the sender and the receiver
	isDropped     packetFilter      // nil drops nothing
	rateVersion   int               // increases whenever a step may have changed the rate of a link

	shardGroups           []*shardGroup // that of the simulation's own shard first
	siteInterval          time.Duration
	firedCount            int // timers of the latest siteInterval
	minParallelTimerCount int

	releases        map[string]*release
	contentCount    int
	current         []*release // of every channel
	newest          *release   // of the default channel
	failoverEndsAt  time.Duration
	isRolloutPaused bool
	limits          swarm.Limits
	selector        scenario.Selector[*server]

	startedAt    time.Duration
	rates        scenario.RateHistory // since startedAt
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
	parameters := *cmp.Or(options.Tuning, tuning.GetDefaults())
	// On a clean path the tolerance lasts only seconds, and would select other outcomes for the seeds of the tests. See journal/jitter.md.
	if options.Tuning = &parameters; description.Topology.SiteJitter.Duration == 0 && description.Topology.SiteLoss == 0 {
		parameters.MaxJitterTolerance = 0
	}
	options.PieceScale = max(options.PieceScale, 1)
	s := &simulation{
		Scenario: description, options: options,
		serversByName: map[string]*server{}, links: map[string]duplex{},
		releases: map[string]*release{},
	}
	s.buildFleet(s.Topology.BuildLayout())
	s.addServiceLoad()
	for _, machine := range s.servers {
		if !s.selector.MatchNode(s.Fleet.Offline, machine) {
			machine.runAfter(time.Duration(s.random.Int64N(int64(time.Second))), machine.start)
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

func (s *simulation) buildSiteLinks(layout scenario.Layout) []topology.SiteLink {
	var declared []topology.SiteLink
	for _, planned := range layout.SiteLinks {
		a, b := s.sites[planned.A], s.sites[planned.B]
		pipe := newDuplex(a.shard, float64(planned.Rate), planned.RoundTrip/2)
		s.links[planned.Name], pipe.out.shard = pipe, b.shard
		pipe.in.impairment = impairment{s.Topology.SiteJitter.Duration, s.Topology.SiteLoss, s.options.Seed<<16 + 2*uint64(len(declared))}
		pipe.out.impairment = pipe.in.impairment
		pipe.out.seed++
		a.routes[b], b.ingress = []*link{pipe.in}, append(b.ingress, pipe.in)
		b.routes[a], a.ingress = []*link{pipe.out}, append(a.ingress, pipe.out)
		declared = append(declared, topology.SiteLink{A: a.name, B: b.name})
	}
	buildRoutes(s.sites)
	return declared
}

func (s *simulation) buildFleet(layout scenario.Layout) {
	for _, name := range layout.Sites {
		s.sites = append(s.sites, &site{name: name, routes: map[*site][]*link{}})
	}
	rackShards := s.buildShards(layout)
	siteLinks := s.buildSiteLinks(layout)
	var originRack *rack
	if index := slices.Index(layout.Sites, s.Topology.Origin); index >= 0 {
		originRack = &rack{name: s.Topology.Origin, site: s.sites[index], shard: s.sites[index].shard}
	}
	for index, planned := range layout.Racks {
		r := &rack{name: planned.Name, site: s.sites[planned.SiteIndex], shard: rackShards[index]}
		r.uplink = newDuplex(r.shard, float64(planned.UplinkRate), 0)
		if s.Topology.HasRackPool {
			r.pool = &link{shard: r.shard, bitsPerSecond: float64(s.Topology.GetRackPoolRate()), share: 1}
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
	s.excludeJoiningServers()
	if s.Fleet.OmitsSiteLinks {
		siteLinks = nil
	}
	s.buildMembership(siteLinks)
}

func (s *simulation) addServer(name string, parent *rack) *server {
	_, rackName, _ := strings.Cut(parent.name, "-")
	siteLabel, rackLabel := s.Fleet.GetLabels(name, parent.site.name, rackName)
	portRate, _ := s.Topology.GetPortRate(name)
	machine := &server{
		simulation: s, shard: parent.shard, rack: parent, port: newDuplex(parent.shard, float64(portRate), hopDelay),
		Member: topology.Member{Name: name, Location: topology.Location{Site: siteLabel, Rack: rackLabel}},
	}
	machine.eraseDisk()
	s.servers, s.serversByName[name] = append(s.servers, machine), machine
	return machine
}
