package tracker

import (
	"errors"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/service/monitoring"
)

// counters count the work of the tracker itself.
type counters struct {
	connections, reports, tableUploads, overloads prometheus.Counter
}

func newCounters() counters {
	newCounter := func(name, help string) prometheus.Counter {
		return prometheus.NewCounter(prometheus.CounterOpts{Name: "rackswarm_tracker_" + name, Help: help})
	}
	return counters{
		connections:  newCounter("connections_total", "Streams accepted from nodes."),
		reports:      newCounter("reports_total", "Messages received from nodes."),
		tableUploads: newCounter("membership_uploads_total", "Membership tables received from nodes."),
		overloads:    newCounter("overloads_total", "Times that a report has waited for over a second."),
	}
}

// ListCollectors returns the Prometheus collectors of the tracker and the fleet.
func (t *Tracker) ListCollectors() []prometheus.Collector {
	return []prometheus.Collector{t.counters.connections, t.counters.reports, t.counters.tableUploads, t.counters.overloads, fleetCollector{t}}
}

var (
	caughtUpMetric     = newMetric("tracker_caught_up", "1 once the tracker has caught up after a start or a pause. The fleet metrics are absent until then.")
	canCommitMetric    = newMetric("tracker_can_commit", "0 while the tracker cannot commit a record to its group.")
	pausedMetric       = newMetric("fleet_paused", "1 while distribution is paused.")
	readyOriginsMetric = newMetric("fleet_ready_origins", "Origins that accept publications.")
	duplicatesMetric   = newMetric("fleet_duplicate_nodes", "Live nodes whose name belongs to another live node.")
	expiryMetric       = newMetric("fleet_certificate_expiry_timestamp_seconds", "Earliest expiry of a node certificate.")
	cordonedMetric     = newMetric("fleet_cordoned_servers", "Servers that an operator has cordoned. No other server count includes them.")
	warningsMetric     = newMetric("fleet_warnings", "Warnings that rackswarm status shows.", "kind")
	yieldingMetric     = newMetric("fleet_link_yielding", "1 while transfers give way to other traffic on one direction of a link.", "kind", "from", "to")
	linkBytesMetric    = newMetric("fleet_link_bytes_total", "Bytes that crossed one direction of a link.", "kind", "from", "to")
)

const metricPrefix = "rackswarm_"

func newMetric(name, help string, labels ...string) *prometheus.Desc {
	return prometheus.NewDesc(metricPrefix+name, help, labels, nil)
}

// fleetCollector derives its metrics from the status document at each scrape.
type fleetCollector struct{ *Tracker }

// Describe describes nothing, which makes the collector unchecked: its set of metrics varies.
func (fleetCollector) Describe(chan<- *prometheus.Desc) {}

// maxGroupCount bounds the series: it limits the racks, summed over the channels, that have labels of their own.
const maxGroupCount = 2500

// groupLister returns the groups of servers that have series of their own.
type groupLister func(*fleetstatus.Rollout) []*fleetstatus.Group

// selectGrouping returns racks, sites or whole channels, whichever is the first to stay within maxGroupCount.
func selectGrouping(channels []*fleetstatus.Channel) groupLister {
	for _, listGroups := range []groupLister{(*fleetstatus.Rollout).ListRacks, func(rollout *fleetstatus.Rollout) []*fleetstatus.Group { return rollout.Children }} {
		groupCount := 0
		for _, channel := range channels {
			groupCount += len(listGroups(channel.Target))
		}
		if groupCount <= maxGroupCount {
			return listGroups
		}
	}
	return func(rollout *fleetstatus.Rollout) []*fleetstatus.Group { return []*fleetstatus.Group{&rollout.Group} }
}

// Collect never labels by server.
func (t fleetCollector) Collect(metrics chan<- prometheus.Metric) {
	sendGauge := func(metric *prometheus.Desc, value int64, labels ...string) {
		metrics <- prometheus.MustNewConstMetric(metric, prometheus.GaugeValue, float64(value), labels...)
	}
	snapshot := t.GetSnapshot()
	sendGauge(canCommitMetric, countIf(snapshot.DescribeGroup().Problem == ""))
	isCaughtUp := t.isCaughtUp() && !errors.Is(t.CheckFreshness(), errResuming)
	if sendGauge(caughtUpMetric, countIf(isCaughtUp)); !isCaughtUp {
		return
	}
	fleet := snapshot.DescribeFleet("", time.Now())
	sendGauge(pausedMetric, countIf(fleet.IsPaused))
	nodes := slices.Concat(fleet.Origins, fleet.Servers)
	sendGauge(readyOriginsMetric, countMatches(fleet.Origins, func(node fleetstatus.Node) bool { return node.IsReady }))
	sendGauge(duplicatesMetric, countMatches(nodes, func(node fleetstatus.Node) bool { return node.IsDuplicate }))
	if nodes = slices.DeleteFunc(nodes, func(node fleetstatus.Node) bool { return node.CertificateExpiresAt.IsZero() }); len(nodes) > 0 {
		earliest := slices.MinFunc(nodes, func(a, b fleetstatus.Node) int { return a.CertificateExpiresAt.Compare(b.CertificateExpiresAt) })
		sendGauge(expiryMetric, earliest.CertificateExpiresAt.Unix())
	}
	sendGauge(cordonedMetric, int64(len(fleet.CordonedServers)))
	warnings := snapshot.ListWarnings(time.Now())
	for _, kind := range fleetstatus.WarningKinds {
		sendGauge(warningsMetric, countMatches(warnings, func(warning fleetstatus.Warning) bool { return warning.Kind == kind }), string(kind))
	}
	listGroups := selectGrouping(fleet.Channels)
	for _, channel := range fleet.Channels {
		collectChannel(channel, listGroups, sendGauge)
	}
	for _, link := range fleet.Links {
		sendGauge(yieldingMetric, countIf(link.IsYielding), string(link.Kind), link.From, link.To)
		metrics <- prometheus.MustNewConstMetric(linkBytesMetric, prometheus.CounterValue, float64(link.TotalBytes), string(link.Kind), link.From, link.To)
	}
}

func collectChannel(channel *fleetstatus.Channel, listGroups groupLister, sendGauge func(metric *prometheus.Desc, value int64, labels ...string)) {
	newChannelMetric := func(name, help string, labels ...string) *prometheus.Desc {
		return monitoring.NewChannelMetric(channel.Name, metricPrefix+name, help, labels...)
	}
	var (
		targetMetric   = newChannelMetric("fleet_target_size_bytes", "Size of the target release.", "release")
		serversMetric  = newChannelMetric("fleet_servers", "Servers by state.", "site", "rack", "state")
		verifiedMetric = newChannelMetric("fleet_verified_bytes", "Verified bytes of the target release, summed over servers.", "site", "rack")
		missingMetric  = newChannelMetric("fleet_missing_bytes", "Bytes of all releases of the channel that servers have yet to download, summed over servers.", "site", "rack")
		queuedMetric   = newChannelMetric("fleet_queued_servers", "Servers whose download is queued behind other transfers.", "site", "rack")
		hooksMetric    = newChannelMetric("fleet_failed_hooks", "Reachable servers whose last activation hook failed.", "site", "rack")
		healthMetric   = newChannelMetric("fleet_unhealthy_servers", "Reachable servers whose health check fails.", "site", "rack")
		stepMetric     = newChannelMetric("fleet_plan_step", "Current step of the running plan, counted from 1, or 0 without one.")
		rollbackMetric = newChannelMetric("fleet_plan_rolled_back", "1 while the active release is the rollback of a failed plan.")
		sequenceMetric = newChannelMetric("fleet_plan_rollback_sequence", "Sequence number of the active release while it is the rollback of a failed plan, or 0.")
		stoppedMetric  = newChannelMetric("fleet_rollout_stopped", "1 while the rollout of any release of the channel is in the condition.", "condition")
	)
	if release := channel.Target.Release; release != nil {
		sendGauge(targetMetric, release.SizeBytes, release.Name)
	}
	for _, kind := range []fleetstatus.ConditionKind{fleetstatus.ConditionHalted, fleetstatus.ConditionFailed, fleetstatus.ConditionStalled} {
		isStopped := slices.ContainsFunc(channel.Rollouts, func(rollout *fleetstatus.Rollout) bool { return rollout.Condition.Kind == kind })
		sendGauge(stoppedMetric, countIf(isStopped), string(kind))
	}
	var stepNumber, rollbackSequence int64
	for _, rollout := range channel.Rollouts {
		if rollout.Plan != nil {
			stepNumber = int64(rollout.Plan.StepNumber)
		}
		if rollout.Role == fleetstatus.RoleActive && channel.RolledBackRelease != "" {
			rollbackSequence = int64(rollout.Release.Position.Sequence)
		}
	}
	sendGauge(stepMetric, stepNumber)
	sendGauge(rollbackMetric, countIf(channel.RolledBackRelease != ""))
	sendGauge(sequenceMetric, rollbackSequence)
	missingBytes, isQueued := map[*fleetstatus.NodeStatus]int64{}, map[string]bool{}
	for _, rollout := range channel.Rollouts {
		for _, server := range rollout.ListServers(func(server *fleetstatus.Node) bool { return server.Phase == fleetstatus.PhaseDownloading }) {
			missingBytes[server.Source] += server.TotalBytes - server.VerifiedBytes
			isQueued[server.Name] = isQueued[server.Name] || rollout.IsQueued(server)
		}
	}
	for _, group := range listGroups(channel.Target) {
		servers := group.ListServers(func(server *fleetstatus.Node) bool { return !server.IsCordoned })
		for _, state := range fleetstatus.States {
			sendGauge(serversMetric, countMatches(servers, func(server *fleetstatus.Node) bool { return server.State == state }), group.Site, group.Rack, string(state))
		}
		sendGauge(verifiedMetric, group.VerifiedBytes, group.Site, group.Rack)
		var groupMissingBytes int64
		for _, server := range group.Servers {
			groupMissingBytes += missingBytes[server.Source]
		}
		sendGauge(missingMetric, groupMissingBytes, group.Site, group.Rack)
		sendGauge(queuedMetric, countMatches(servers, func(server *fleetstatus.Node) bool { return isQueued[server.Name] }), group.Site, group.Rack)
		hasFailed := func(server *fleetstatus.Node) bool {
			return server.HookState == fleetstatus.HookFailed && server.Source.IsReachable
		}
		sendGauge(hooksMetric, countMatches(servers, hasFailed), group.Site, group.Rack)
		sendGauge(healthMetric, countMatches(servers, (*fleetstatus.Node).IsUnhealthy), group.Site, group.Rack)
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
