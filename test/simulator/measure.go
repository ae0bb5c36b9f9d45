package simulator

import (
	"fmt"
	"slices"
	"time"

	"rackswarm/test/lab/scenario"
)

// Measurement is the outcome of one wait or hold step. The fields have the
// meaning of the lab's metrics, and cover the step's servers.
type Measurement struct {
	Seconds float64 `json:"seconds"`
	Floors  float64 `json:"floors"`
	Bounds  float64 `json:"bounds"`
	// SingleCopyBounds is relative to the bound that allows no transit through a site.
	SingleCopyBounds   float64 `json:"single_copy_bounds"`
	OriginEgressCopies float64 `json:"origin_egress_copies"`
	RackIngressCopies  float64 `json:"rack_ingress_copies"`
	RackEgressCopies   float64 `json:"rack_egress_copies"`
	SiteIngressCopies  float64 `json:"site_ingress_copies"`
	// HostPairCount is the most pairs of source and importer that one rack has used.
	HostPairCount int `json:"host_pair_count"`
	// NodeCores and ControlBitsPerSecond are the highest means of any node: its event loop's CPU, and its control messages.
	NodeCores            float64 `json:"node_cores"`
	ControlBitsPerSecond float64 `json:"control_bits_per_second"`

	Worst Extremes       `json:"worst"`
	Sites []SiteExtremes `json:"sites"`
}

func (m Measurement) String() string {
	return fmt.Sprintf("%.2f s = %.3f floors = %.3f bounds = %.3f single-copy bounds; %.3f path bounds; at most %.3f copies into a rack, %.3f out of a rack, %.3f into a site, %.3f out of the origin; %.2f cores and %.1f Mbit/s of control on a node",
		m.Seconds, m.Floors, m.Bounds, m.SingleCopyBounds, max(m.Worst.PathBounds.Value, m.Worst.LatePathBounds.Value),
		m.RackIngressCopies, m.RackEgressCopies, m.SiteIngressCopies, m.OriginEgressCopies,
		m.NodeCores, m.ControlBitsPerSecond/1e6)
}

func (s *simulation) resetClock() {
	s.startedAt, s.startBytes = s.now, map[*link]int64{}
	record := func(d duplex) { s.startBytes[d.in], s.startBytes[d.out] = d.in.payloadBytes, d.out.payloadBytes }
	for _, d := range s.links {
		record(d)
	}
	for _, machine := range s.servers {
		record(machine.port)
		machine.cpuTime, machine.peakCPUTime, machine.controlByteCount = 0, 0, 0
	}
	s.rates = scenario.RateHistory{}
	s.startRatePeriod()
}

// countBytes returns the payload that links have carried since the clock started.
func (s *simulation) countBytes(links ...*link) (byteCount int64) {
	for _, l := range links {
		if l != nil {
			byteCount += l.payloadBytes - s.startBytes[l]
		}
	}
	return byteCount
}

func (s *simulation) countCopies(links ...*link) float64 {
	return float64(s.countBytes(links...)) / float64(s.Release.Size)
}

func (s *simulation) computeFloor() time.Duration {
	return s.Topology.ComputeFloor(int64(s.Release.Size))
}

func (s *simulation) recordMeasurement(servers []*server, awaited *content, duration time.Duration) {
	m := Measurement{
		Seconds: duration.Seconds(), Floors: duration.Seconds() / s.computeFloor().Seconds(),
		Bounds:             duration.Seconds() / s.Topology.ComputeBound(int64(s.Release.Size)).Seconds(),
		SingleCopyBounds:   duration.Seconds() / s.Topology.ComputeSingleCopyBound(int64(s.Release.Size)).Seconds(),
		OriginEgressCopies: s.countCopies(s.getOrigin().port.out),
		Worst:              s.measureExtremes(servers, awaited, func(*site) bool { return true }),
	}
	for _, measured := range s.sites {
		m.Sites = append(m.Sites, s.measureSite(measured, servers, awaited))
	}
	seconds := max(s.now-s.startedAt, pollInterval).Seconds()
	for _, machine := range s.servers {
		m.NodeCores = max(m.NodeCores, machine.cpuTime.Seconds()/seconds)
		m.ControlBitsPerSecond = max(m.ControlBitsPerSecond, 8*float64(machine.controlByteCount)/seconds)
	}
	pairCounts := map[*rack]int{}
	for _, machine := range servers {
		for _, d := range machine.downloads {
			if d.ends[1].rack != machine.rack {
				pairCounts[machine.rack]++
			}
		}
		m.HostPairCount = max(m.HostPairCount, pairCounts[machine.rack])
		m.RackIngressCopies = max(m.RackIngressCopies, s.countCopies(machine.rack.uplink.in))
		m.RackEgressCopies = max(m.RackEgressCopies, s.countCopies(machine.rack.uplink.out))
		m.SiteIngressCopies = max(m.SiteIngressCopies, s.countCopies(machine.rack.site.ingress...))
	}
	s.measurements = append(s.measurements, m)
}

// computeProgress returns the share of the newest release that the median
// running server outside except holds.
func (s *simulation) computeProgress(except []string) float64 {
	shares := []float64{}
	for _, machine := range s.servers {
		if machine.node != nil && !machine.IsOrigin && !s.selector.MatchNode(except, machine) {
			shares = append(shares, machine.computeShare(s.newest.files))
		}
	}
	if slices.Sort(shares); len(shares) == 0 {
		return 1
	}
	return shares[len(shares)/2]
}

func (s *server) computeShare(c *content) float64 {
	if s.held[c.id] == nil {
		return 0
	}
	return float64(s.held[c.id].Count()) / float64(c.pieceCount)
}
