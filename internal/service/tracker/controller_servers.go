package tracker

import (
	"maps"
	"slices"
	"time"

	"rackswarm/internal/core/activation/rollout"
	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/format/record"
	"rackswarm/internal/format/trackerpb"
)

// activationReport is the controller's part of a report for one channel.
type activationReport struct {
	rollout.Report

	name string
	// healthySince is the arrival of the first of the consecutive healthy reports on one release, or zero.
	healthySince time.Time
}

// decodeActivations returns the activations of details, which arrived at now and follow previous.
func decodeActivations(details *trackerpb.Details, previous []activationReport, now time.Time) (activations []activationReport) {
	index := -1 // in previous, where a new or a removed channel has shifted the others
	for _, encoded := range details.GetChannels() {
		if index++; index >= len(previous) || previous[index].name != encoded.GetName() {
			index = max(0, slices.IndexFunc(previous, func(other activationReport) bool { return other.name == encoded.GetName() }))
		}
		channel := fleetstatus.DecodeActivation(encoded)
		activation := activationReport{Report: channel.ToControllerReport(), name: channel.Name}
		if activation.IsHealthy() {
			activation.healthySince = now
			if index < len(previous) && previous[index].IsHealthy() && previous[index].getPeriod() == activation.getPeriod() {
				activation.healthySince = previous[index].healthySince
			}
		}
		activations = append(activations, activation)
	}
	return activations
}

// getPeriod is equal for two healthy reports if the server was healthy throughout.
func (a *activationReport) getPeriod() [3]any {
	return [...]any{a.name, a.RunningPosition, a.HealthyPeriodID}
}

// omitHealthyTime returns a copy of activations in which a gap between two reports does not count as healthy.
func omitHealthyTime(activations []activationReport, gap time.Duration) []activationReport {
	activations = slices.Clone(activations)
	for index := range activations {
		if since := &activations[index].healthySince; !since.IsZero() {
			*since = since.Add(gap)
		}
	}
	return activations
}

// getBootID returns rollout.Report.BootID, which is equal in all channels, or 0.
func (r *report) getBootID() uint64 {
	if len(r.activations) == 0 {
		return 0
	}
	return r.activations[0].BootID
}

// measureHealthyTime ends at the last report, since silence is no evidence of health.
func (r *report) measureHealthyTime(activation activationReport) time.Duration {
	if activation.healthySince.IsZero() {
		return 0
	}
	return r.receivedAt.Sub(activation.healthySince)
}

// listControlledServers returns rollout.Input.Servers. Silence counts only since this tracker
// became the leader, because it may itself have been cut off from the servers before. The next call overwrites the result.
func (t *Tracker) listControlledServers(leaderSince time.Time) map[string][]rollout.Server {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	now, servers := time.Now(), map[string][]rollout.Server{}
	for name, previous := range t.controller.servers {
		if len(previous) > 0 {
			servers[name] = previous[:0]
		}
	}
	t.controller.servers = servers
	listeningTime := min(now.Sub(leaderSince), t.measureListeningTime(now))
	for _, listed := range t.listKnownServers(now) {
		status := listed.status
		server := rollout.Server{
			Member: listed.member.ToTopologyMember(), Presence: listed.classifyPresence(min(t.measureSilence(status, now), listeningTime)),
			HasReport: status.details != nil, RecordPosition: record.DecodePosition(status.details.GetRecordPosition()),
		}
		if known := t.nodes[server.Name]; known != nil {
			server.ShutdownBootID = known.shutdownBootID
		}
		for _, activation := range t.listActivations(listed.member, status) {
			server.Report, server.HealthyTime = activation.Report, status.measureHealthyTime(activation)
			servers[activation.name] = append(servers[activation.name], server)
		}
	}
	return servers
}

// listActivations returns those of status, and an empty one for each other channel to which member may subscribe.
func (t *Tracker) listActivations(member *trackerpb.Member, status *report) []activationReport {
	subscriptions := member.GetChannels()
	hasPattern := slices.ContainsFunc(subscriptions, record.IsChannelPattern)
	if len(status.activations) > 0 && !hasPattern {
		return status.activations
	}
	activations, isListed := slices.Clip(status.activations), make(map[string]bool, len(status.activations))
	for index := range activations {
		isListed[activations[index].name] = true
	}
	names := slices.DeleteFunc(slices.Clone(subscriptions), record.IsChannelPattern)
	if hasPattern || len(subscriptions) == 0 {
		names = slices.AppendSeq(names, maps.Keys(t.ledger.GetNewest().GetState().Channels))
	}
	for _, name := range names {
		if !isListed[name] && (len(subscriptions) == 0 || record.MatchesChannel(subscriptions, name)) {
			activations, isListed[name] = append(activations, activationReport{name: name}), true
		}
	}
	return activations
}
