// Package scenario reads and validates the TOML files that describe a lab run.
//
// Settings are layered, later layers winning: defaults, the profile that the
// scenario names, the scenario itself, and the caller's overrides. A profile
// is a scenario whose steps are ignored.
package scenario

import "time"

// Scenario is a topology, the releases to distribute, and a script of steps.
type Scenario struct {
	Name        string   `toml:"-"           json:"name"`
	Description string   `toml:"description" json:"description"`
	Profile     string   `toml:"profile"     json:"profile"`
	Timeout     Duration `toml:"timeout"     json:"timeout"` // of each step

	Topology Topology           `toml:"topology" json:"topology"`
	Fleet    Fleet              `toml:"fleet"    json:"fleet"`
	Release  Release            `toml:"release"  json:"release"`
	Derived  map[string]Derived `toml:"derived"  json:"derived,omitempty"`
	Steps    []Step             `toml:"steps"    json:"-"`
}

// Topology describes the network.
type Topology struct {
	Sites          int    `toml:"sites"            json:"sites"`
	RacksPerSite   int    `toml:"racks_per_site"   json:"racks_per_site"`
	ServersPerRack int    `toml:"servers_per_rack" json:"servers_per_rack"`
	RackSizes      []int  `toml:"rack_sizes"       json:"rack_sizes,omitempty"` // repeated over all racks; replaces ServersPerRack
	SiteGraph      string `toml:"site_graph"       json:"site_graph"`           // mesh, ring, chain or star (s1 is the hub)
	Origin         string `toml:"origin"           json:"origin"`               // a site such as s1, or a rack such as s1-r1

	UplinkRate   Rate `toml:"uplink_rate"    json:"uplink_bits_per_second"`
	SiteLinkRate Rate `toml:"site_link_rate" json:"site_link_bits_per_second"` // 0 is twice UplinkRate
	IsPortShaped bool `toml:"shape_ports"    json:"shape_ports"`
	HasRackPool  bool `toml:"rack_pool"      json:"rack_pool"`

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

	// The following hold patterns of node names.
	Offline     []string `toml:"offline"      json:"offline,omitempty"`      // not started until a step starts them
	FaultyDisks []string `toml:"faulty_disks" json:"faulty_disks,omitempty"` // subject to the set-disk step

	ClockOffsets map[string]Duration `toml:"clock_offsets" json:"clock_offsets,omitempty"` // by pattern
}

// Release describes every release that is not derived from another.
type Release struct {
	Size      Size   `toml:"size"       json:"size_bytes"`
	Kind      string `toml:"kind"       json:"kind"`
	PieceSize Size   `toml:"piece_size" json:"piece_size_bytes,omitempty"`
	// WeightFiles is the number of large files; 0 is the generator's default.
	WeightFiles int `toml:"weight_files" json:"weight_files,omitempty"`
}

// Derived describes a release as a change to another.
type Derived struct {
	Parent string `toml:"parent" json:"parent"`
	Change string `toml:"change" json:"change"` // fix, rename or config
}

// Step is one action and its trigger. docs/lab.md lists the fields that each action reads.
type Step struct {
	Action string `toml:"action"`

	// The step starts once the previous one has ended and all of its triggers have fired.
	AtProgress  float64  `toml:"at_progress"` // share of the release that the median server has received
	After       Duration `toml:"after"`
	AfterFloors float64  `toml:"after_floors"`

	Nodes  []string `toml:"nodes"`
	Except []string `toml:"except"`
	Label  string   `toml:"label"` // adds the selected nodes to the group @label
	Links  []string `toml:"links"`

	Release string   `toml:"release"`
	Args    []string `toml:"args"`
	Mode    string   `toml:"mode"`
	Share   float64  `toml:"share"`
	Pattern string   `toml:"pattern"`

	IsBackground bool `toml:"background"`
	KeepsClock   bool `toml:"keep_clock"`
	Reroutes     bool `toml:"reroute"`
	ChecksResume bool `toml:"check_resume"`
	// IsCompared omits the step from a control run, against which slowdown and added_seconds are measured.
	IsCompared bool `toml:"compare"`

	// Limits on metrics, checked only in benchmark mode.
	Max map[string]float64 `toml:"max"`
	Min map[string]float64 `toml:"min"`
}

// portRateFactor is the ratio of a server's port, and of a shared rack pool, to the rack's uplink.
const portRateFactor = 10

// GetPortRate returns the nominal rate of a server's port.
func (t Topology) GetPortRate() Rate { return portRateFactor * t.UplinkRate }

// GetRackSize returns the number of servers in the rack at rackIndex, counted over all sites.
func (t Topology) GetRackSize(rackIndex int) int {
	if len(t.RackSizes) == 0 {
		return t.ServersPerRack
	}
	return t.RackSizes[rackIndex%len(t.RackSizes)]
}

// ListSiteLinks returns the pairs of site indexes that are linked directly.
func (t Topology) ListSiteLinks() [][2]int {
	var links [][2]int
	for a := range t.Sites {
		for b := a + 1; b < t.Sites; b++ {
			isLinked := map[string]bool{
				"mesh":  true,
				"star":  a == 0,
				"chain": b == a+1,
				"ring":  b == a+1 || b-a == t.Sites-1,
			}[t.SiteGraph]
			if isLinked {
				links = append(links, [2]int{a, b})
			}
		}
	}
	return links
}

// ComputeFloor returns the time that sizeBytes take through one uplink, without headers.
func (t Topology) ComputeFloor(sizeBytes int64) time.Duration {
	return time.Duration(8 * float64(sizeBytes) / float64(t.UplinkRate) * float64(time.Second))
}
