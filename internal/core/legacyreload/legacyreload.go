// Package legacyreload answers the request that an agent of versions 2 to 4 sends to its rack peers and
// the trackers before it runs its hook. Without an answer, that agent disregards halts and the grants of its peers.
//
// The agent runs its hook only if fewer peers than the rack's limit occupy a slot, and the failures that
// it has stored do not halt the rollout. No answer withdraws a server's failure, so in doubt it waits for its upgrade.
package legacyreload

import (
	"fmt"
	"hash/crc32"
	"math"
	"strings"

	"google.golang.org/protobuf/proto"

	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/core/rollout"
	"rackswarm/internal/format/record"
	"rackswarm/internal/format/topology"
	"rackswarm/internal/format/trackerpb"
)

const (
	// Path is the HTTP path of the request, on agents and trackers.
	Path = "/v2/reload"
	// MaxMessageSize limits a trackerpb.ReloadMessage, in bytes.
	MaxMessageSize = 1 << 20

	// A halt marker is a failure of no real server. The protocol has no field for a halt, and the controller also halts on one failure.
	haltMarkerPrefix = "tracker-halt/"
	// haltMarkerCount is the default of --max-hook-failures.
	haltMarkerCount = 2
	// versionsPerRevision scales rollout.State.Version, which follows a clock in microseconds, to the 32 bits of a marker's revision.
	versionsPerRevision = 1_000_000
)

// NewAgentMessage returns the message of the upgraded agent self about the release at position. report is that of its channel, and may be nil.
// The agent occupies a slot for as long as it may get a grant, so the callers leave one for each grant that the controller can make.
func NewAgentMessage(fleet record.State, self topology.Member, report *fleetstatus.ChannelReport, position record.Position) *trackerpb.ReloadMessage {
	message := &trackerpb.ReloadMessage{NodeName: self.Name}
	if report == nil || report.MaxReloadPercent == 0 {
		return message
	}
	channel := fleet.GetChannel(report.Name)
	message.Phase, message.AttemptList = trackerpb.ReloadMessage_PHASE_IDLE, newAttemptList(report.Name, position)
	isPending := position.Compare(report.ActivePosition) > 0 && position.Compare(report.FailedPosition) > 0
	if isPending || report.AwaitedPosition != (record.Position{}) || report.HookState.IsUnfinished() {
		message.Phase = trackerpb.ReloadMessage_PHASE_RELOADING
	}
	if outcome := getOutcome(channel, report, position); outcome != trackerpb.Attempt_OUTCOME_UNSPECIFIED {
		message.AttemptList.Attempts = []*trackerpb.Attempt{newAttempt(channel, self.Name, self.Location, outcome)}
	}
	return message
}

func getOutcome(channel record.Channel, report *fleetstatus.ChannelReport, position record.Position) trackerpb.Attempt_Outcome {
	switch isActive := report.ActiveRelease != "" && report.ActivePosition == position; {
	case report.FailedRelease != "" && report.FailedPosition == position && report.FailureRecordPosition.Compare(channel.HaltClearedPosition) >= 0:
		return trackerpb.Attempt_OUTCOME_FAILED
	case isActive && report.HookState.IsUnfinished():
		return trackerpb.Attempt_OUTCOME_STARTED
	case isActive && report.HookState == fleetstatus.HookSucceeded:
		return trackerpb.Attempt_OUTCOME_SUCCEEDED
	default:
		return trackerpb.Attempt_OUTCOME_UNSPECIFIED
	}
}

// NewTrackerMessage returns the answer to request from a server at location: the definite failures of its rollout, and the
// markers of a halt. If isCurrent says that state is that of a running controller, it also cancels the markers of ended halts.
func NewTrackerMessage(fleet record.State, state rollout.State, isCurrent bool, location topology.Location, request *trackerpb.AttemptList) *trackerpb.ReloadMessage {
	channelName, position := request.GetChannel(), record.DecodePosition(request.GetReleasePosition())
	channel, controlled, list := fleet.GetChannel(channelName), state.Channels[channelName].FindRollout(position), newAttemptList(channelName, position)
	for _, failure := range state.ListFailures(fleet, channelName, position) {
		if failure.IsDefinite() {
			list.Attempts = append(list.Attempts, newAttempt(channel, failure.NodeName, failure.Location, trackerpb.Attempt_OUTCOME_FAILED))
		}
	}
	// The caller cannot read a record of a later version, such as the rollback that has ended a halt.
	isWithdrawn := position.Compare(fleet.Position) < 0 && !rollout.PermitsRelease(channel, position)
	isHalted := func(rack topology.Location) bool { return isWithdrawn || controlled.GetHalt(rack) != rollout.HaltNone }
	revision := uint32(min(state.Version/versionsPerRevision, math.MaxUint32))
	for _, stored := range request.GetAttempts() {
		switch {
		case !IsHaltMarker(stored):
		case stored.GetOutcome() != trackerpb.Attempt_OUTCOME_FAILED:
			revision = max(revision, stored.GetRevision()+1)
		case isCurrent && !isHalted(topology.Location{Site: stored.GetSite(), Rack: stored.GetRack()}):
			cancelled := proto.CloneOf(stored)
			cancelled.Outcome, list.Attempts = trackerpb.Attempt_OUTCOME_CANCELLED, append(list.Attempts, cancelled)
		}
	}
	if isHalted(location) {
		for index := range haltMarkerCount {
			name := fmt.Sprintf("%s%08x/%d", haltMarkerPrefix, crc32.ChecksumIEEE([]byte(location.String())), index)
			marker := newAttempt(channel, name, location, trackerpb.Attempt_OUTCOME_FAILED)
			marker.Revision, list.Attempts = revision, append(list.Attempts, marker)
		}
	}
	return &trackerpb.ReloadMessage{AttemptList: list}
}

// IsHaltMarker reports whether attempt names no server. An agent passes markers on to the trackers that are not upgraded.
func IsHaltMarker(attempt *trackerpb.Attempt) bool {
	return strings.HasPrefix(attempt.GetNodeName(), haltMarkerPrefix)
}

func newAttemptList(channelName string, position record.Position) *trackerpb.AttemptList {
	return &trackerpb.AttemptList{Channel: channelName, ReleasePosition: record.EncodePosition(position)}
}

func newAttempt(channel record.Channel, nodeName string, location topology.Location, outcome trackerpb.Attempt_Outcome) *trackerpb.Attempt {
	return &trackerpb.Attempt{
		NodeName: nodeName, Site: location.Site, Rack: location.Rack, HaltClearedPosition: record.EncodePosition(channel.HaltClearedPosition), Outcome: outcome,
	}
}
