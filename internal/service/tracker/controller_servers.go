package tracker

import (
	"maps"
	"slices"
	"time"

	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/core/membership"
	"rackswarm/internal/core/rollout"
	"rackswarm/internal/format/record"
	"rackswarm/internal/format/trackerpb"
)

// activationReport is the controller's part of a report for one channel.
type activationReport struct {
	rollout.Report

	name string
	// healthySince is the arrival of the first of the consecutive healthy reports on one release, or zero.
	healthySince time.Time
	// awaitedSince is the same for AwaitedPosition.
	awaitedSince time.Time
}

// decodeActivations returns the activations of details, which arrived at now and follow previous.
func decodeActivations(details *trackerpb.Details, previous []activationReport, now time.Time) (activations []activationReport) {
	index := -1 // in previous, where a new or a removed channel has shifted the others
	for _, encoded := range details.GetChannels() {
		if index++; index >= len(previous) || previous[index].name != encoded.GetName() {
			index = max(0, slices.IndexFunc(previous, func(other activationReport) bool { return other.name == encoded.GetName() }))
		}
		channel := fleetstatus.DecodeActivation(encoded)
		activation := activationReport{Report: channel.ToControllerReport(), name: channel.Name, awaitedSince: now}
		if index < len(previous) && previous[index].name == activation.name && previous[index].AwaitedPosition == activation.AwaitedPosition {
			activation.awaitedSince = previous[index].awaitedSince
		}
		if activation.IsHealthy() {
			activation.healthySince = now
			if index < len(previous) && previous[index].name == activation.name && previous[index].RunningPosition == activation.RunningPosition && previous[index].IsHealthy() {
				activation.healthySince = previous[index].healthySince
			}
		}
		activations = append(activations, activation)
	}
	return activations
}

func (a activationReport) measureRequestTime(now time.Time) time.Duration {
	if a.AwaitedPosition == (record.Position{}) {
		return 0
	}
	return now.Sub(a.awaitedSince)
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
	listeningTime, fleet := min(now.Sub(leaderSince), t.measureListeningTime(now)), t.ledger.GetNewest().GetState()
	for _, listed := range t.listKnownServers(now, listeningTime) {
		member, topologyMember, status := listed.member, listed.member.ToTopologyMember(), listed.status
		isReachable := t.controller.reportOrder.acceptReport(&fleet, topologyMember, status, listed.isReachable, now)
		hasLeft := listed.removalCause == membership.RemovalDeparted && !isReachable
		server := rollout.Server{
			Member: topologyMember, HasReport: status.details != nil, IsReachable: isReachable,
			HasDeparted: member.GetHasDeparted() && !isReachable || hasLeft, HasLeft: hasLeft, JoinPosition: listed.joinPosition,
			SilentTime: min(t.measureSilence(status, now), listeningTime), FollowsCleanExit: status.followsCleanExit, RemovalPosition: listed.removalPosition,
			RecordPosition: record.DecodePosition(status.details.GetRecordPosition()),
		}
		for _, activation := range t.listActivations(member, status) {
			server.Report, server.HealthyTime, server.RequestTime = activation.Report, status.measureHealthyTime(activation), activation.measureRequestTime(now)
			servers[activation.name] = append(servers[activation.name], server)
		}
	}
	t.controller.reportOrder.removeUnlisted(now)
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
