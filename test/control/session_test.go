package control

import (
	"slices"
	"time"

	"rackswarm/internal/core/activation/rollout"
	"rackswarm/internal/format/record"
)

// This file is the part of a tracker that connects the servers to the controller. tracker_test.go has its log.

// sessionTimeout is the silence after which either end drops a node stream.
const sessionTimeout = 5 * time.Second

// session is the last message of a server.
type session struct {
	report              rollout.Report
	recordPosition      record.Position
	startCount          int
	isOpen, hasDeparted bool
	receivedAt          time.Duration
	healthyTime         time.Duration
}

func (t *tracker) receiveReport(source *server, next session) {
	last := t.disk.sessions[source]
	next.receivedAt = t.world.now
	if last.report.IsHealthy() && last.report.RunningPosition == next.report.RunningPosition && last.report.HealthyPeriodID == next.report.HealthyPeriodID {
		if next.healthyTime = last.healthyTime; last.isOpen && next.receivedAt-last.receivedAt < sessionTimeout {
			next.healthyTime += next.receivedAt - last.receivedAt
		}
	}
	t.disk.sessions[source] = next
	t.sendAssignment(source)
}

// buildInput omits the servers that have left or expired for rollout.RemovalDelay.
func (t *tracker) buildInput(fleet record.State, listeningTime time.Duration) rollout.Input {
	servers, isRemoved := map[string][]rollout.Server{}, map[string]bool{}
	for _, source := range t.world.listSubscribers() {
		last, hasReport := t.disk.sessions[source]
		silentTime := min(t.world.now-last.receivedAt, listeningTime)
		listed := rollout.Server{Member: source.config.Self, Report: last.report, HasReport: hasReport, RecordPosition: last.recordPosition, HealthyTime: last.healthyTime}
		switch {
		case last.isOpen && t.world.now-last.receivedAt < sessionTimeout:
		case last.hasDeparted && source.isEphemeral:
			listed.Presence, isRemoved[listed.Name] = rollout.PresenceRemoved, true
		case last.hasDeparted:
			listed.Presence = rollout.PresenceShutDown
		case silentTime >= rollout.SilenceTimeout:
			listed.Presence = rollout.PresenceSilent
		default:
			listed.Presence = rollout.PresenceReconnecting
		}
		if !source.isEphemeral || silentTime < rollout.RemovalDelay {
			servers[source.config.Channel] = append(servers[source.config.Channel], listed)
		}
	}
	return rollout.Input{
		Fleet: fleet, Servers: servers, IsRemoved: func(name string) bool { return isRemoved[name] },
		Now: t.readClock().UnixMilli(), ListeningTime: listeningTime,
	}
}

func (t *tracker) sendAssignment(receiver *server) {
	last, sent := t.disk.sessions[receiver], receivedAssignment{}
	state, newest, isCurrent := t.getCommittedView()
	if isCurrent {
		sent.version, sent.Assignment = state.Version, state.Assign(state.ApplyRollbacks(newest.GetState()), receiver.config.Channel, receiver.config.Self, last.report)
	}
	if last.isOpen && last.startCount == receiver.startCount {
		t.world.sendPacket(&t.host, receiver.host, func() { receiver.receiveAssignment(slices.Index(t.world.trackers, t), newest, sent) })
	}
}
