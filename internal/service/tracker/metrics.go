package tracker

import (
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/service/monitoring"
)

// counters count the work of the tracker itself.
type counters struct {
	connections, reports, tableUploads prometheus.Counter
}

func newCounters() counters {
	newCounter := func(name, help string) prometheus.Counter {
		return prometheus.NewCounter(prometheus.CounterOpts{Name: "rackswarm_tracker_" + name, Help: help})
	}
	return counters{
		connections:  newCounter("connections_total", "Streams accepted from nodes."),
		reports:      newCounter("reports_total", "Messages received from nodes."),
		tableUploads: newCounter("membership_uploads_total", "Membership tables received from nodes."),
	}
}

// ListCollectors returns the Prometheus collectors of the tracker and the fleet.
func (t *Tracker) ListCollectors() []prometheus.Collector {
	return []prometheus.Collector{t.counters.connections, t.counters.reports, t.counters.tableUploads, fleetCollector{t}}
}

var (
	caughtUpMetric     = newMetric("tracker_caught_up", "1 once the tracker has caught up. The fleet metrics are absent until then.")
	canCommitMetric    = newMetric("tracker_can_commit", "0 while the tracker cannot commit a record to its group.")
	pausedMetric       = newMetric("fleet_paused", "1 while distribution is paused.")
	readyOriginsMetric = newMetric("fleet_ready_origins", "Origins that accept publications.")
	duplicatesMetric   = newMetric("fleet_duplicate_nodes", "Live nodes whose name belongs to another live node.")
	expiryMetric       = newMetric("fleet_certificate_expiry_timestamp_seconds", "Earliest expiry of a node certificate.")
	linkBytesMetric    = newMetric("fleet_link_bytes_total", "Bytes that crossed one direction of a link.", "kind", "from", "to")
)

// channelMetrics describe the subscribers of one channel.
type channelMetrics struct {
	target, servers, verifiedBytes, failedHooks, stopped *prometheus.Desc
}

func newChannelMetrics(channel string) channelMetrics {
	newChannelMetric := func(name, help string, labels ...string) *prometheus.Desc {
		return monitoring.NewChannelMetric(channel, metricPrefix+name, help, labels...)
	}
	return channelMetrics{
		target:        newChannelMetric("fleet_target_size_bytes", "Size of the target release.", "release"),
		servers:       newChannelMetric("fleet_servers", "Servers by state.", "site", "rack", "state"),
		verifiedBytes: newChannelMetric("fleet_verified_bytes", "Verified bytes of the target release, summed over servers.", "site", "rack"),
		failedHooks:   newChannelMetric("fleet_failed_hooks", "Servers whose activation hook failed.", "site", "rack"),
		stopped:       newChannelMetric("fleet_rollout_stopped", "1 while the rollout is in the condition.", "condition"),
	}
}

const metricPrefix = "rackswarm_"

func newMetric(name, help string, labels ...string) *prometheus.Desc {
	return prometheus.NewDesc(metricPrefix+name, help, labels, nil)
}

// fleetCollector derives its metrics from the status document at each scrape.
type fleetCollector struct{ *Tracker }

// Describe describes nothing, which makes the collector unchecked: its set of metrics varies.
func (fleetCollector) Describe(chan<- *prometheus.Desc) {}

// Collect labels by rack and never by server, which bounds the number of series.
func (t fleetCollector) Collect(metrics chan<- prometheus.Metric) {
	sendGauge := func(metric *prometheus.Desc, value int64, labels ...string) {
		metrics <- prometheus.MustNewConstMetric(metric, prometheus.GaugeValue, float64(value), labels...)
	}
	sendGauge(canCommitMetric, countIf(t.buildGroupStatus().GetProblem() == ""))
	isCaughtUp := t.isCaughtUp()
	if sendGauge(caughtUpMetric, countIf(isCaughtUp)); !isCaughtUp {
		return
	}
	snapshot := t.GetSnapshot()
	fleet := snapshot.DescribeFleet("", time.Now())
	sendGauge(pausedMetric, countIf(fleet.IsPaused))
	nodes := slices.Concat(fleet.Origins, fleet.Servers)
	sendGauge(readyOriginsMetric, countMatches(fleet.Origins, func(node fleetstatus.Node) bool { return node.IsReady }))
	sendGauge(duplicatesMetric, countMatches(nodes, func(node fleetstatus.Node) bool { return node.IsDuplicate }))
	if nodes = slices.DeleteFunc(nodes, func(node fleetstatus.Node) bool { return node.CertificateExpiresAt.IsZero() }); len(nodes) > 0 {
		earliest := slices.MinFunc(nodes, func(a, b fleetstatus.Node) int { return a.CertificateExpiresAt.Compare(b.CertificateExpiresAt) })
		sendGauge(expiryMetric, earliest.CertificateExpiresAt.Unix())
	}
	for _, summary := range fleet.Channels {
		channel, series := snapshot.DescribeChannel(summary.Name), newChannelMetrics(summary.Name)
		if channel.TargetRelease != "" {
			sendGauge(series.target, channel.TargetSizeBytes, channel.TargetRelease)
		}
		for _, kind := range []fleetstatus.ConditionKind{fleetstatus.ConditionHalted, fleetstatus.ConditionStalled} {
			sendGauge(series.stopped, countIf(summary.Condition.Kind == kind), string(kind))
		}
		for _, rack := range fleetstatus.Summarize(channel).ListRacks() {
			for _, state := range fleetstatus.States {
				sendGauge(series.servers, int64(rack.StateCounts[state]), rack.Site, rack.Rack, string(state))
			}
			sendGauge(series.verifiedBytes, rack.VerifiedBytes, rack.Site, rack.Rack)
			failedCount := countMatches(rack.Servers, func(node *fleetstatus.Node) bool { return node.HookState == fleetstatus.HookFailed })
			sendGauge(series.failedHooks, failedCount, rack.Site, rack.Rack)
		}
	}
	for _, link := range fleet.Links {
		metrics <- prometheus.MustNewConstMetric(linkBytesMetric, prometheus.CounterValue, float64(link.TotalBytes), string(link.Kind), link.From, link.To)
	}
}

func countMatches[T any](values []T, isMatch func(T) bool) (count int64) {
	for _, value := range values {
		count += countIf(isMatch(value))
	}
	return count
}

func countIf(condition bool) int64 {
	if condition {
		return 1
	}
	return 0
}
