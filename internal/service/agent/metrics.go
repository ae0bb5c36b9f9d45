package agent

import (
	"github.com/prometheus/client_golang/prometheus"

	"rackswarm/internal/core/activation/rollout"
	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/format/record"
	"rackswarm/internal/service/monitoring"
)

const metricPrefix = "rackswarm_node_"

func newMetric(name, help string, labels ...string) *prometheus.Desc {
	return prometheus.NewDesc(metricPrefix+name, help, labels, nil)
}

var (
	sequenceMetric    = newMetric("record_sequence", "Sequence number of the newest record that the node has applied.")
	trackerMetric     = newMetric("tracker_connected", "1 if the node has a connection to a tracker.")
	schedulerMetric   = newMetric("scheduler", "1 if the node is the scheduler of its site.")
	damagedMetric     = newMetric("damaged_pieces", "Stored pieces of the open releases that were found damaged.")
	downloadedMetric  = newMetric("downloaded_bytes_total", "Piece bytes received, after decompression.")
	uploadedMetric    = newMetric("uploaded_bytes_total", "Piece bytes sent, before compression.")
	corruptMetric     = newMetric("corrupt_pieces_total", "Received pieces that failed verification.")
	refusedMetric     = newMetric("refused_requests_total", "Piece requests refused because every upload slot was in use.")
	sourceMetric      = newMetric("served_pieces_total", "Pieces served, by source: memory or disk.", "source")
	wireMetric        = newMetric("wire_bytes_total", "Piece bytes as transferred, by location of the peer.", "direction", "peer_site", "peer_rack")
	connectionsMetric = newMetric("peer_connections", "Open connections to peers.", "kind")
)

// nodeMetrics computes the metrics of a node when they are scraped.
type nodeMetrics struct{ node *node }

// Describe sends nothing, which makes the collector unchecked: its series vary with the node's state.
func (nodeMetrics) Describe(chan<- *prometheus.Desc) {}

func (m nodeMetrics) Collect(metrics chan<- prometheus.Metric) {
	sendGauge := func(metric *prometheus.Desc, value int64, labels ...string) {
		metrics <- prometheus.MustNewConstMetric(metric, prometheus.GaugeValue, float64(value), labels...)
	}
	sendCounter := func(metric *prometheus.Desc, value int64, labels ...string) {
		metrics <- prometheus.MustNewConstMetric(metric, prometheus.CounterValue, float64(value), labels...)
	}
	sendFlag := func(metric *prometheus.Desc, isSet bool, labels ...string) {
		var value int64
		if isSet {
			value = 1
		}
		sendGauge(metric, value, labels...)
	}

	report, statistics := m.node.getReport(), m.node.exchange.GetStatistics()
	if len(report.Channels) == 0 { // an origin before the first publication
		report.Channels = []fleetstatus.ChannelReport{{Name: record.DefaultChannel}}
	}
	self := fleetstatus.NodeStatus{Member: m.node.config.Self, Report: report, IsReachable: true}
	snapshot := &fleetstatus.Snapshot{State: m.node.ledger.GetLiveState(), Nodes: []fleetstatus.NodeStatus{self}}
	for _, subscribed := range report.Channels {
		newChannelMetric := func(name, help string, labels ...string) *prometheus.Desc {
			return monitoring.NewChannelMetric(subscribed.Name, metricPrefix+name, help, labels...)
		}
		status := snapshot.DescribeNode(&self, subscribed.Name, snapshot.DescribeChannel(subscribed.Name).Headline.Release)
		for _, state := range fleetstatus.States {
			sendFlag(newChannelMetric("state", "1 for the current state of the node.", "state"), state == status.State, string(state))
		}
		if status.ActiveRelease != "" {
			sendFlag(newChannelMetric("active_release_info", "The active release.", "release"), true, status.ActiveRelease)
		}
		sendGauge(newChannelMetric("verified_bytes", "Verified and durable bytes of the release in progress."), status.VerifiedBytes)
		sendFlag(newChannelMetric("stalled", "1 if the node reports a reason for making no progress, other than a queued download."),
			status.Reason != "" && !fleetstatus.IsQueuedReason(status.Reason))
		sendFlag(newChannelMetric("hook_failed", "1 if the activation hook failed for the active release."), status.HookState == fleetstatus.HookFailed)
		sendFlag(newChannelMetric("unhealthy", "1 if the health check has reached its failure threshold."), subscribed.Health == rollout.HealthUnhealthy)
	}
	sendGauge(sequenceMetric, int64(report.RecordPosition.Sequence))
	sendFlag(trackerMetric, m.node.session.IsConnected())
	sendFlag(schedulerMetric, report.IsScheduler)
	sendGauge(damagedMetric, m.node.role.countDamagedPieces())

	sendCounter(downloadedMetric, statistics.DownloadedBytes)
	sendCounter(uploadedMetric, statistics.UploadedBytes)
	sendCounter(corruptMetric, statistics.CorruptPieces)
	sendCounter(refusedMetric, statistics.RefusedRequests)
	sendCounter(sourceMetric, statistics.CacheHits, "memory")
	sendCounter(sourceMetric, statistics.CacheMisses, "disk")
	for location, traffic := range statistics.Traffic {
		sendCounter(wireMetric, traffic.ReceivedBytes, "received", location.Site, location.Rack)
		sendCounter(wireMetric, traffic.SentBytes, "sent", location.Site, location.Rack)
	}
	sendGauge(connectionsMetric, int64(statistics.ControlConnections), "control")
	sendGauge(connectionsMetric, int64(statistics.DataConnections), "data")
}
