// Package scenario reads and validates the TOML files that describe a lab run.
//
// Settings are layered, later layers winning: defaults, the profile that the
// scenario names, the scenario itself, and the caller's overrides. A profile
// is a scenario whose steps are ignored.
package scenario

import (
	"slices"

	"rackswarm/test/synthetic"
)

// Scenario is a topology, the releases to distribute, and a script of steps.
type Scenario struct {
	Name        string   `toml:"-"           json:"name"`
	Description string   `toml:"description" json:"description"`
	Profile     string   `toml:"profile"     json:"profile"`
	Timeout     Duration `toml:"timeout"     json:"timeout"` // of each step

	Topology Topology           `toml:"topology" json:"topology"`
	Service  Service            `toml:"service"  json:"service"`
	Fleet    Fleet              `toml:"fleet"    json:"fleet"`
	Release  Release            `toml:"release"  json:"release"`
	Derived  map[string]Derived `toml:"derived"  json:"derived,omitempty"`
	Channels map[string]Channel `toml:"channels" json:"channels,omitempty"`
	Steps    []Step             `toml:"steps"    json:"-"`
}

// Topology describes the network.
type Topology struct {
	Sites          int    `toml:"sites"            json:"sites"`
	RacksPerSite   int    `toml:"racks_per_site"   json:"racks_per_site"`
	ServersPerRack int    `toml:"servers_per_rack" json:"servers_per_rack"`
	SiteGraph      string `toml:"site_graph"       json:"site_graph"` // mesh, ring, chain or star (s1 is the hub)
	Origin         string `toml:"origin"           json:"origin"`     // a site such as s1, or a rack such as s1-r1
	// Operator is where commands run, in the form of Origin, which is its default. HasOperatorOrigin adds a second origin there.
	Operator          string `toml:"operator" json:"operator,omitempty"`
	HasOperatorOrigin bool   `toml:"operator_origin" json:"operator_origin,omitempty"`

	// These replace RacksPerSite, ServersPerRack and SiteGraph. The first two repeat over all sites and racks.
	RackCounts []int    `toml:"rack_counts" json:"rack_counts,omitempty"`
	RackSizes  []int    `toml:"rack_sizes"  json:"rack_sizes,omitempty"`
	SiteLinks  []string `toml:"site_links"  json:"site_links,omitempty"`

	UplinkRate   Rate `toml:"uplink_rate"    json:"uplink_bits_per_second"`
	SiteLinkRate Rate `toml:"site_link_rate" json:"site_link_bits_per_second"` // 0 is twice UplinkRate
	IsPortShaped bool `toml:"shape_ports"    json:"shape_ports"`               // at ten times UplinkRate
	HasRackPool  bool `toml:"rack_pool"      json:"rack_pool"`                 // the servers of a rack share ten times UplinkRate
	// RelativeRates holds multiples of UplinkRate, by pattern of a host, a rack or a site link.
	RelativeRates map[string]float64 `toml:"relative_rates" json:"relative_rates,omitempty"`

	SiteRoundTrip Duration            `toml:"site_round_trip" json:"site_round_trip"`
	RoundTrips    map[string]Duration `toml:"round_trips"     json:"round_trips,omitempty"` // by pattern of a site link

	// SiteJitter is the most that each direction of a site link with a round trip adds to its delay.
	SiteJitter Duration `toml:"site_jitter" json:"site_jitter,omitzero"`
	// SiteLoss is the probability that a packet from another site is dropped before it reaches a rack.
	SiteLoss float64 `toml:"site_loss" json:"site_loss,omitempty"`
	// Policers drop what one connection, or one pair of hosts, sends into a rack beyond these shares of UplinkRate.
	ConnectionShare float64 `toml:"connection_share" json:"connection_share,omitempty"`
	HostPairShare   float64 `toml:"host_pair_share"  json:"host_pair_share,omitempty"`

	// DialOutOnly holds patterns of the sites, racks and nodes that admit no connection from outside, except to a tracker.
	DialOutOnly []string `toml:"dial_out_only" json:"dial_out_only,omitempty"`
	// RejectsDials makes their firewalls send a reset instead of dropping the packet.
	RejectsDials bool `toml:"rejects_dials" json:"rejects_dials,omitempty"`
	// TranslatesAddresses gives the connections that leave a site of DialOutOnly the address of its router.
	TranslatesAddresses bool `toml:"translate_addresses" json:"translate_addresses,omitempty"`
	// HidesRouters resets the TTL of every packet, as a bridged network or a tunnel appears to its hosts.
	HidesRouters bool `toml:"hide_routers" json:"hide_routers,omitempty"`

	Queue             Duration `toml:"queue"              json:"queue"`
	CongestionControl string   `toml:"congestion_control" json:"congestion_control"`
}

// Fleet describes the processes and their disks.
type Fleet struct {
	Distributor  string   `toml:"distributor"   json:"distributor"`
	Trackers     int      `toml:"trackers"      json:"trackers"`
	AgentThreads int      `toml:"agent_threads" json:"agent_threads"` // GOMAXPROCS of each agent
	AgentArgs    []string `toml:"agent_args"    json:"agent_args,omitempty"`
	OriginArgs   []string `toml:"origin_args"   json:"origin_args,omitempty"`
	Storage      string   `toml:"storage"       json:"storage"` // tmpfs or disk
	// ReservesMemory touches the memory for each publication on tmpfs before its clock starts.
	ReservesMemory bool `toml:"reserve_memory" json:"reserve_memory,omitempty"`

	// The following hold patterns of node names.
	Offline     []string `toml:"offline"      json:"offline,omitempty"`      // not started until a step starts them
	FaultyDisks []string `toml:"faulty_disks" json:"faulty_disks,omitempty"` // subject to the set-disk step

	// Each agent is stopped for StallShare of the time, in random intervals of up to MaxStall.
	StallShare float64  `toml:"stall_share" json:"stall_share,omitempty"`
	MaxStall   Duration `toml:"max_stall"   json:"max_stall,omitzero"`

	// Locations holds the SITE/RACK with which a server is labeled, by pattern. {site}, {rack} and {name} are its real ones.
	Locations map[string]string `toml:"locations" json:"locations,omitempty"`
	// OmitsSiteLinks starts the trackers without --site-link.
	OmitsSiteLinks bool `toml:"omit_site_links" json:"omit_site_links,omitempty"`

	ClockOffsets map[string]Duration `toml:"clock_offsets" json:"clock_offsets,omitempty"` // by pattern
}

// Release describes every release that is not derived from another.
type Release struct {
	Size      Size   `toml:"size"       json:"size_bytes"`
	Kind      string `toml:"kind"       json:"kind"`
	PieceSize Size   `toml:"piece_size" json:"piece_size_bytes,omitempty"`
	// WeightFiles is the number of large files; 0 is the generator's default.
	WeightFiles int `toml:"weight_files" json:"weight_files,omitempty"`
	// IsCold drops the source and the nodes' files from the page cache before each publication.
	IsCold bool `toml:"cold" json:"cold,omitempty"`
	// IsDelta runs the steps on fine-tunes of a release that every node already holds.
	IsDelta bool `toml:"delta" json:"delta,omitempty"`
	// HasStagedBase, with IsDelta, makes that release a staged checkpoint of the active one.
	HasStagedBase bool `toml:"staged_base" json:"staged_base,omitempty"`
}

// Channel describes a channel beside the default one. It has one release, of the same name.
type Channel struct {
	Subscribers []string `toml:"subscribers" json:"subscribers"` // patterns of server names
	// SizeShare is the size of its release, relative to Release.Size; 0 is the same size.
	SizeShare float64 `toml:"size_share" json:"size_share,omitempty"`
}

// Derived describes a release as a change to another.
type Derived struct {
	Parent string `toml:"parent" json:"parent"`
	Change string `toml:"change" json:"change"` // a synthetic.Change
	// IsPartial publishes only the changed files, with the parent as --base.
	IsPartial bool `toml:"partial" json:"partial,omitempty"`
}

// ListChanges returns the release that name descends from, and the changes that
// lead from it to name. If the parents form a cycle, that release is itself derived.
func (s *Scenario) ListChanges(name string) (rootName string, changes []synthetic.Change) {
	for range s.Derived {
		if derived, isDerived := s.Derived[name]; isDerived {
			name, changes = derived.Parent, slices.Insert(changes, 0, synthetic.Change(derived.Change))
		}
	}
	return name, changes
}

// Step is one action and its trigger. Steps run in order.
type Step struct {
	Action string `toml:"action"`

	// The step starts once the previous one has ended and all of its triggers have fired.
	AtProgress  float64  `toml:"at_progress"` // share of the release that the median server has received
	After       Duration `toml:"after"`
	AfterFloors float64  `toml:"after_floors"`

	Nodes  []string `toml:"nodes"` // shell patterns and @groups; the default is every server
	Except []string `toml:"except"`
	Label  string   `toml:"label"` // adds the selected nodes to the group @label
	Links  []string `toml:"links"` // patterns of uplinks (s1-r1) and site links (s1:s2)
	// RelayCount is the size of the group @relays, which only generated targets use.
	RelayCount int `toml:"-"`

	Release string   `toml:"release"`
	Args    []string `toml:"args"`
	Mode    string   `toml:"mode"`
	Share   float64  `toml:"share"`
	Pattern string   `toml:"pattern"`
	// Copies is the --copies of a publish step. Load makes it 1 unless the next step waits for the release.
	Copies int `toml:"copies"`

	IsBackground bool `toml:"background"`
	KeepsClock   bool `toml:"keep_clock"`
	Reroutes     bool `toml:"reroute"`
	ChecksResume bool `toml:"check_resume"`
	// IsCompared omits the step from a control run, against which slowdown and added_seconds are measured.
	IsCompared bool `toml:"compare"`
	// IsJoin makes a generated start step add its servers to the simulator's membership, which otherwise lists them from the beginning.
	IsJoin bool `toml:"-"`

	// Limits on metrics, checked only in benchmark mode.
	Max map[string]float64 `toml:"max"`
	Min map[string]float64 `toml:"min"`
}
