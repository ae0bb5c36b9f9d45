package lab

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"runtime"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"rackswarm/test/lab/history"
	"rackswarm/test/lab/scenario"
)

// Result is the outcome of one run. Its times in seconds count from the first step.
type Result struct {
	Scenario    *scenario.Scenario `json:"scenario"`
	ServerCount int                `json:"server_count"`
	// MachineCount is set for a run on separate machines.
	MachineCount int `json:"machine_count,omitempty"`
	// LinkCheck is the lowest and the highest payload rate of plain TCP, as shares of the link rates.
	LinkCheck    []float64      `json:"link_check,omitempty"`
	Measurements []*Measurement `json:"measurements"`
	// Violations are broken promises and steps that failed. Misses are metrics outside their limits.
	Violations []string `json:"violations"`
	Misses     []string `json:"misses"`

	// Report is the output of rackswarm report for the last release, which shows where the time went. It is empty if that has failed.
	Report string `json:"report,omitempty"`

	Events  []Event         `json:"events"`
	Series  *Series         `json:"series"`
	History history.History `json:"history"`
}

// Measurement holds the metrics of one measuring step.
type Measurement struct {
	Name         string             `json:"name"`
	NodeCount    int                `json:"node_count"`
	StartSeconds float64            `json:"start_seconds"`
	FloorSeconds float64            `json:"floor_seconds"`
	ReleaseBytes int64              `json:"release_bytes"`
	Metrics      map[string]float64 `json:"metrics"`
	Links        []LinkTraffic      `json:"links"`
	// PathBounds is the time of each server, from its own start, over the time that the release takes on its own path.
	PathBounds map[string]float64 `json:"path_bounds,omitempty"`
	// BusiestMachine is set for a run on separate machines.
	BusiestMachine string `json:"busiest_machine,omitempty"`
}

// LinkTraffic is what one link carried. Forward is into the rack for an uplink,
// and from A to B for the site link A:B.
type LinkTraffic struct {
	Name          string  `json:"name"`
	ForwardCopies float64 `json:"forward_copies"`
	ReverseCopies float64 `json:"reverse_copies"`
	Drops         int64   `json:"drops"`
}

// Event is the start of a step.
type Event struct {
	Seconds     float64 `json:"seconds"`
	Description string  `json:"description"`
}

// Series holds cumulative payload bytes, with one value per element of Seconds.
type Series struct {
	Start       time.Time              `json:"start"` // the time of second 0
	Seconds     []float64              `json:"seconds"`
	ServerBytes map[string][]int64     `json:"server_bytes"` // received
	Links       map[string]*LinkSeries `json:"links"`
}

// LinkSeries is the part of a Series for one link.
type LinkSeries struct {
	BitsPerSecond int64   `json:"bits_per_second"`
	ForwardBytes  []int64 `json:"forward_bytes"`
	ReverseBytes  []int64 `json:"reverse_bytes"`
}

// WriteReport prints the result for a reader.
func (r *Result) WriteReport(output io.Writer) error {
	var report strings.Builder
	topology, fleet := r.Scenario.Topology, r.Scenario.Fleet
	fmt.Fprintf(&report, "%s: %s, %d servers in %d racks, %d sites (%s), origin at %s\n", r.Scenario.Name,
		fleet.Distributor, r.ServerCount, len(topology.BuildLayout().Racks),
		topology.Sites, cmp.Or(strings.Join(topology.SiteLinks, " "), topology.SiteGraph), topology.Origin)
	fmt.Fprintln(&report, r.Scenario.Description)
	hardware := fmt.Sprintf("%s, %d cores", fleet.Storage, runtime.NumCPU())
	if r.MachineCount > 0 {
		hardware = fmt.Sprintf("%d machines", r.MachineCount)
	}
	fmt.Fprintf(&report, "uplinks %s, site links %s, queue %s, %s, %s\n",
		topology.UplinkRate, topology.SiteLinkRate, topology.Queue, topology.CongestionControl, hardware)
	if r.LinkCheck != nil {
		fmt.Fprintf(&report, "plain TCP reaches %.3f to %.3f of the link rates\n", r.LinkCheck[0], r.LinkCheck[1])
	}
	for _, measurement := range r.Measurements {
		measurement.writeReport(&report)
	}
	if r.Report != "" {
		report.WriteString("\n" + r.Report)
	}
	report.WriteString("\n")
	for _, miss := range r.Misses {
		fmt.Fprintf(&report, "MISS  %s\n", miss)
	}
	for _, violation := range r.Violations {
		fmt.Fprintf(&report, "FAIL  %s\n", violation)
	}
	if len(r.Violations) == 0 {
		report.WriteString("OK    every active release matches its source, and the history keeps the promises\n")
	}
	_, err := io.WriteString(output, report.String())
	return err
}

func (m *Measurement) writeReport(report *strings.Builder) {
	metrics := m.Metrics
	fmt.Fprintf(report, "\n%s (%d nodes, %s, floor %.1f s)\n", m.Name, m.NodeCount, humanize.Bytes(uint64(m.ReleaseBytes)), m.FloorSeconds)
	if floors, isRollout := metrics["floors"]; isRollout {
		fmt.Fprintf(report, "  time     p50 %.2f s, p99 %.2f s, last %.2f s = %.3f floors\n",
			metrics["p50_seconds"], metrics["p99_seconds"], metrics["seconds"], floors)
	} else {
		fmt.Fprintf(report, "  time     %.2f s\n", metrics["seconds"])
	}
	if len(m.PathBounds) > 0 {
		worst := slices.MaxFunc(slices.Sorted(maps.Keys(m.PathBounds)), func(a, b string) int { return cmp.Compare(m.PathBounds[a], m.PathBounds[b]) })
		fmt.Fprintf(report, "  limit    p50 %.3f times a server's own limit, worst %.3f (%s)\n", metrics["p50_path_bounds"], m.PathBounds[worst], worst)
	}
	if slowdown, isCompared := metrics["slowdown"]; isCompared {
		fmt.Fprintf(report, "  control  %+.2f s, %.3f times the run without the fault\n", metrics["added_seconds"], slowdown)
	}
	fmt.Fprintf(report, "  copies   at most %.3f into a rack, %.3f out of a rack, %.3f into a site, %.3f into a server\n",
		metrics["rack_ingress_copies"], metrics["rack_egress_copies"], metrics["site_ingress_copies"], metrics["server_ingress_copies"])
	fmt.Fprintf(report, "  uplink   at most %.3f of its rate in, %.3f out; %.0f drops\n",
		metrics["rack_ingress_share"], metrics["rack_egress_share"], metrics["drops"])
	if median, isMeasured := metrics["latency_p50_ms"]; isMeasured {
		fmt.Fprintf(report, "  latency  competing flow's round trip p50 %.1f ms, p99 %.1f ms\n", median, metrics["latency_p99_ms"])
	}
	if floors, hasService := metrics["spare_floors"]; hasService {
		fmt.Fprintf(report, "  service  used %.3f of an uplink; the rollout took %.3f floors of the rest\n", metrics["service_share"], floors)
	}
	if latency, isMeasured := metrics["stream_p99_ms"]; isMeasured {
		fmt.Fprintf(report, "  streams  frame p99 %.1f ms, %+.1f ms against the baseline\n", latency, metrics["stream_added_p99_ms"])
	}
	if slowdown, isMeasured := metrics["upload_slowdown"]; isMeasured {
		fmt.Fprintf(report, "  uploads  p50 %.0f ms, %.2f times the baseline; p90 %.0f ms\n", metrics["upload_p50_ms"], slowdown, metrics["upload_p90_ms"])
	}
	if m.BusiestMachine != "" {
		fmt.Fprintf(report, "  busiest  machine %s used %.2f of its cores\n", m.BusiestMachine, metrics["busiest_machine_share"])
	}
	fmt.Fprintf(report, "  cores    machine %.1f, fleet %.2f, agent mean %.4f max %.4f, origin %.3f, tracker %.3f, lab %.3f\n",
		metrics["machine_cores"], metrics["fleet_cores"], metrics["agent_mean_cores"], metrics["agent_max_cores"],
		metrics["origin_cores"], metrics["tracker_cores"], metrics["lab_cores"])
	fmt.Fprintf(report, "  memory   peak agent %.0f MiB, origin %.0f MiB, tracker %.0f MiB\n",
		metrics["agent_peak_mib"], metrics["origin_peak_mib"], metrics["tracker_peak_mib"])
	if metrics["origin_written_copies"] > 0 {
		fmt.Fprintf(report, "  written  at most %.3f copies by a server, %.3f by the origin\n", metrics["agent_written_copies"], metrics["origin_written_copies"])
	}
	const linksPerLine = 4
	report.WriteString("  links    copies in/out of each rack, and A to B/B to A for each site link A:B")
	for index, link := range m.Links {
		if index%linksPerLine == 0 {
			report.WriteString("\n        ")
		}
		fmt.Fprintf(report, "   %s %.3f/%.3f", link.Name, link.ForwardCopies, link.ReverseCopies)
	}
	report.WriteString("\n")
}
