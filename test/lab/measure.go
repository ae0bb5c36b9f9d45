package lab

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"rackswarm/test/lab/network"
	"rackswarm/test/lab/scenario"
	"rackswarm/test/lab/testbed"
)

const bytesPerMiB = 1 << 20

// metricNames lists the keys of Measurement.Metrics.
var metricNames = []string{
	// The time until the last, the median and the 99th-percentile activation, and the release size over the first.
	"seconds", "floors", "bounds", "p50_seconds", "p99_seconds", "fill_gbit_per_second",
	// The worst and the median of Measurement.PathBounds.
	"path_bounds", "p50_path_bounds",
	// The longest time for which a server lacked a release that was published since the clock started, or a later one.
	"staleness_floors",
	// The difference from, and the ratio to, a control run without the compared steps.
	"added_seconds", "slowdown",
	// The most copies through one link, and those of the leading server less those of the last.
	"rack_ingress_copies", "rack_egress_copies", "site_ingress_copies", "server_ingress_copies", "origin_egress_copies", "progress_spread",
	// The highest mean payload rate of a link as a share of the uplink rate, and the packets that all links dropped.
	"rack_ingress_share", "rack_egress_share", "site_link_share", "drops",
	// The round trip of a competing TCP flow across the last rack's uplink.
	"latency_p50_ms", "latency_p99_ms",
	// The mean share of an uplink that the service used, headers included, and floors of the capacity that it left.
	"service_share", "spare_floors",
	// The latency of the service's requests, and how it compares with the first measurement, usually a hold.
	"stream_p99_ms", "stream_added_p99_ms", "upload_p50_ms", "upload_p90_ms", "upload_slowdown",
	// Mean CPU use. That of a node includes the packet forwarding that the kernel does on its behalf.
	"machine_cores", "fleet_cores", "agent_mean_cores", "agent_max_cores", "origin_cores", "tracker_cores", "lab_cores",
	"agent_peak_mib", "origin_peak_mib", "tracker_peak_mib", "tracker_bytes_per_server",
	"agent_written_copies", "origin_written_copies",
}

// snapshot holds every cumulative counter at one time.
type snapshot struct {
	time           time.Time
	counters       network.Counters
	usage          map[*testbed.Node]testbed.Usage
	coreCount      int
	idleCPUSeconds float64
	labCPUSeconds  float64
}

func (r *run) takeSnapshot() (*snapshot, error) {
	taken, err := r.takeUsageSnapshot()
	if err != nil {
		return nil, err
	}
	taken.counters, err = r.bed.Network.ReadCounters()
	taken.time = time.Now()
	return taken, err
}

// takeUsageSnapshot returns a snapshot without its time and network counters.
func (r *run) takeUsageSnapshot() (*snapshot, error) {
	taken := &snapshot{usage: map[*testbed.Node]testbed.Usage{}}
	for _, node := range r.bed.Nodes {
		taken.usage[node] = node.ReadUsage()
	}
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return nil, err
	}
	statistics, err := proc.Stat()
	if err != nil {
		return nil, err
	}
	// The kernel measures idle time exactly, but only samples busy time at each tick.
	taken.idleCPUSeconds, taken.coreCount = statistics.CPUTotal.Idle+statistics.CPUTotal.Iowait, len(statistics.CPU)
	var labCPU unix.Timespec
	if err := unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &labCPU); err != nil {
		return nil, err
	}
	taken.labCPUSeconds = time.Duration(labCPU.Nano()).Seconds()
	return taken, nil
}

func (r *run) readTrafficSince(start *snapshot) (network.Counters, error) {
	counters, err := r.bed.Network.ReadCounters()
	return counters.Subtract(start.counters), err
}

func (r *run) countCopies(counter network.Counter) float64 {
	return float64(counter.PayloadBytes) / float64(r.getReleaseBytes())
}

// measure computes the metrics of the interval from start until now. The maximums
// cover nodes, their racks and their sites.
func (r *run) measure(start *snapshot, nodes []*testbed.Node) (*Measurement, error) {
	end, err := r.takeSnapshot()
	if err != nil {
		return nil, err
	}
	measurement, latencies := r.measureBetween(start, end, nodes), r.sampler.listLatencies(start.time)
	measurement.Metrics["latency_p50_ms"] = computePercentile(latencies, 0.5)
	measurement.Metrics["latency_p99_ms"] = computePercentile(latencies, 0.99)
	return measurement, nil
}

func (r *run) measureBetween(start, end *snapshot, nodes []*testbed.Node) *Measurement {
	seconds := end.time.Sub(start.time).Seconds()
	measurement := &Measurement{
		StartSeconds: start.time.Sub(r.sampler.start).Seconds(), FloorSeconds: r.getFloor().Seconds(), ReleaseBytes: r.getReleaseBytes(),
		Metrics: map[string]float64{
			"seconds":       seconds,
			"machine_cores": max(0, float64(end.coreCount)-(end.idleCPUSeconds-start.idleCPUSeconds)/seconds),
			"lab_cores":     (end.labCPUSeconds - start.labCPUSeconds) / seconds,
		},
	}
	traffic := end.counters.Subtract(start.counters)
	r.addServiceMetrics(measurement, start, end, traffic)
	r.subtractServiceTraffic(traffic)
	r.addLinkMetrics(measurement, traffic, nodes)
	r.addProcessMetrics(measurement, start, end, nodes)

	measurement.Metrics["origin_egress_copies"] = r.countCopies(traffic[scenario.OriginName].Reverse)
	var progress []float64
	for _, node := range nodes {
		measurement.raiseMetric("server_ingress_copies", r.countCopies(traffic[node.Name].Forward))
		progress = append(progress, r.countCopies(end.counters[node.Name].Subtract(r.clock.counters[node.Name]).Forward))
	}
	measurement.Metrics["progress_spread"] = slices.Max(progress) - slices.Min(progress)
	for _, tracker := range r.bed.Trackers {
		bytes := traffic[tracker.Name].Forward.WireBytes + traffic[tracker.Name].Reverse.WireBytes
		measurement.raiseMetric("tracker_bytes_per_server", float64(bytes)/float64(len(r.bed.Servers)))
	}
	return measurement
}

func (m *Measurement) raiseMetric(name string, value float64) {
	m.Metrics[name] = max(m.Metrics[name], value)
}

func (r *run) addLinkMetrics(measurement *Measurement, traffic network.Counters, nodes []*testbed.Node) {
	for _, link := range r.bed.Network.ListLinks() {
		carried := traffic[link.Name]
		drops := carried.Forward.Drops + carried.Reverse.Drops
		measurement.Metrics["drops"] += float64(drops)
		measurement.Links = append(measurement.Links, LinkTraffic{
			Name: link.Name, ForwardCopies: r.countCopies(carried.Forward), ReverseCopies: r.countCopies(carried.Reverse), Drops: drops,
		})
	}
	elapsedFloors := measurement.Metrics["seconds"] / measurement.FloorSeconds
	siteCopies := map[*network.Switch]float64{}
	for _, link := range r.bed.Network.SiteLinks {
		forward, reverse := r.countCopies(traffic[link.Name].Forward), r.countCopies(traffic[link.Name].Reverse)
		siteCopies[link.B] += forward
		siteCopies[link.A] += reverse
		measurement.raiseMetric("site_link_share", max(forward, reverse)/elapsedFloors)
	}
	for _, node := range nodes {
		measurement.raiseMetric("site_ingress_copies", siteCopies[node.Switch.Site])
		if uplink := node.Switch.Uplink; uplink != nil {
			ingress, egress := r.countCopies(traffic[uplink.Name].Forward), r.countCopies(traffic[uplink.Name].Reverse)
			measurement.raiseMetric("rack_ingress_copies", ingress)
			measurement.raiseMetric("rack_egress_copies", egress)
			measurement.raiseMetric("rack_ingress_share", ingress/elapsedFloors)
			measurement.raiseMetric("rack_egress_share", egress/elapsedFloors)
		}
	}
}

func (r *run) addProcessMetrics(measurement *Measurement, start, end *snapshot, nodes []*testbed.Node) {
	for _, node := range r.bed.Nodes {
		cores := (end.usage[node].CPU - start.usage[node].CPU).Seconds() / measurement.Metrics["seconds"]
		peakMiB := float64(end.usage[node].PeakRSSBytes) / bytesPerMiB
		writtenCopies := float64(end.usage[node].WrittenBytes-start.usage[node].WrittenBytes) / float64(measurement.ReleaseBytes)
		measurement.Metrics["fleet_cores"] += cores
		if node.Role == testbed.RoleOrigin {
			measurement.raiseMetric("origin_written_copies", writtenCopies)
		}
		switch {
		case node.Role == testbed.RoleOrigin || node.Role == testbed.RoleTracker:
			measurement.raiseMetric(string(node.Role)+"_cores", cores)
			measurement.raiseMetric(string(node.Role)+"_peak_mib", peakMiB)
		case slices.Contains(nodes, node):
			measurement.Metrics["agent_mean_cores"] += cores / float64(len(nodes))
			measurement.raiseMetric("agent_max_cores", cores)
			measurement.raiseMetric("agent_peak_mib", peakMiB)
			measurement.raiseMetric("agent_written_copies", writtenCopies)
		}
	}
}

// addActivationMetrics replaces the length of the interval with the time of the last activation.
func (r *run) addActivationMetrics(measurement *Measurement, servers []*testbed.Node) {
	times := make([]float64, len(servers))
	for index, server := range servers {
		times[index] = max(0, r.recorder.GetActive(server.Name).Time.Sub(r.clock.time).Seconds())
	}
	measurement.setActivationTimes(times)
	last, metrics := slices.Max(times), measurement.Metrics
	metrics["bounds"] = last / r.scenario.Topology.ComputeBound(measurement.ReleaseBytes).Seconds()
	recorded := r.recorder.GetHistory()
	for _, server := range servers {
		metrics["staleness_floors"] = max(metrics["staleness_floors"], recorded.ComputeStaleness(server.Name, r.clock.time).Seconds()/measurement.FloorSeconds)
	}
	if share, hasService := metrics["service_share"]; hasService {
		metrics["spare_floors"] = metrics["floors"] * (1 - share)
	}
	if last > 0 {
		metrics["fill_gbit_per_second"] = 8 * float64(measurement.ReleaseBytes) / last / 1e9
	}
	if index := len(r.result.Measurements); r.control != nil && index < len(r.control.Measurements) {
		if control := r.control.Measurements[index].Metrics["seconds"]; control > 0 {
			metrics["added_seconds"], metrics["slowdown"] = last-control, last/control
		}
	}
}

// setActivationTimes takes the seconds until each server activated.
func (m *Measurement) setActivationTimes(times []float64) {
	m.Metrics["seconds"], m.Metrics["floors"] = slices.Max(times), slices.Max(times)/m.FloorSeconds
	m.Metrics["p50_seconds"], m.Metrics["p99_seconds"] = computePercentile(times, 0.5), computePercentile(times, 0.99)
}

// addMeasurement stores measurement and checks it against the limits of step.
func (r *run) addMeasurement(step scenario.Step, nodes []*testbed.Node, measurement *Measurement) {
	measurement.Name, measurement.NodeCount = describeStep(step, nodes), len(nodes)
	r.result.Measurements = append(r.result.Measurements, measurement)
	if r.options.IsSafetyOnly {
		return
	}
	r.checkLimits(measurement, step.Max, "at most", func(value, limit float64) bool { return value <= limit })
	r.checkLimits(measurement, step.Min, "at least", func(value, limit float64) bool { return value >= limit })
}

func (r *run) checkLimits(measurement *Measurement, limits map[string]float64, relation string, isMet func(value, limit float64) bool) {
	for _, name := range slices.Sorted(maps.Keys(limits)) {
		value, isMeasured := measurement.Metrics[name]
		if !isMeasured {
			value = math.NaN()
		}
		if !isMet(value, limits[name]) {
			r.result.Misses = append(r.result.Misses,
				fmt.Sprintf("%s: %s is %.4g, expected %s %g", measurement.Name, name, value, relation, limits[name]))
		}
	}
}

// computePercentile returns the nearest-rank percentile of values, which it sorts, or 0 if there are none.
func computePercentile(values []float64, share float64) float64 {
	if len(values) == 0 {
		return 0
	}
	slices.Sort(values)
	return values[int(math.Ceil(share*float64(len(values))))-1]
}
