package activation

import (
	"cmp"
	"fmt"
	"slices"

	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/core/membership"
	"rackswarm/internal/format/record"
	"rackswarm/internal/format/topology"
	"rackswarm/internal/service/activation/activationpb"
)

const (
	outcomeStarted   = activationpb.Outcome_OUTCOME_STARTED
	outcomeSucceeded = activationpb.Outcome_OUTCOME_SUCCEEDED
	outcomeFailed    = activationpb.Outcome_OUTCOME_FAILED
	outcomeCancelled = activationpb.Outcome_OUTCOME_CANCELLED

	// minHaltingRackCount is the least number of racks with a failure that halts the fleet.
	minHaltingRackCount = 2
	// maxListedNameCount limits the server names in the reason for a halt.
	maxListedNameCount = 6
)

// rolloutKey identifies the rollout of one release. A rollback starts a new one.
type rolloutKey struct {
	channel  string
	position record.Position
}

func decodeRolloutKey(list *activationpb.AttemptList) rolloutKey {
	return rolloutKey{channel: list.GetChannel(), position: record.DecodePosition(list.GetReleasePosition())}
}

// attempt is the activation of one release on one server; see activationpb.Attempt.
// The zero value is no attempt.
type attempt struct {
	nodeName            string
	location            topology.Location
	haltClearedPosition record.Position
	revision            uint32
	outcome             activationpb.Outcome
	hasStopped          bool
	isTrial             bool
}

// supersedes orders two attempts of one server. Any node may replace an outcome
// with outcomeFailed, and only the server's own word raises revision to undo that.
func (a attempt) supersedes(other attempt) bool {
	return cmp.Or(a.haltClearedPosition.Compare(other.haltClearedPosition), cmp.Compare(a.revision, other.revision), cmp.Compare(a.outcome, other.outcome)) > 0
}

// affectsHalt reports whether the attempt is a failure, or may replace one.
func (a attempt) affectsHalt() bool { return a.outcome == outcomeFailed || a.revision > 0 }

// isValid bounds what a message can store, and what reaches the reason for a halt.
func (a attempt) isValid() bool {
	member := topology.Member{Location: a.location, Name: a.nodeName, Address: "localhost:0"}
	return outcomeStarted <= a.outcome && a.outcome <= outcomeCancelled && membership.ValidateMember(member) == nil
}

func decodeAttempt(message *activationpb.Attempt) attempt {
	return attempt{
		nodeName:            message.GetNodeName(),
		location:            topology.Location{Site: message.GetSite(), Rack: message.GetRack()},
		haltClearedPosition: record.DecodePosition(message.GetHaltClearedPosition()),
		revision:            message.GetRevision(),
		outcome:             message.GetOutcome(),
		hasStopped:          message.GetHasStopped(),
		isTrial:             message.GetIsTrial(),
	}
}

func encodeAttempts(key rolloutKey, attempts []attempt) *activationpb.AttemptList {
	list := &activationpb.AttemptList{Channel: key.channel, ReleasePosition: record.EncodePosition(key.position)}
	for _, a := range attempts {
		list.Attempts = append(list.Attempts, &activationpb.Attempt{
			NodeName: a.nodeName, Site: a.location.Site, Rack: a.location.Rack,
			HaltClearedPosition: record.EncodePosition(a.haltClearedPosition), Revision: a.revision, Outcome: a.outcome, HasStopped: a.hasStopped, IsTrial: a.isTrial,
		})
	}
	return list
}

// explainHalt returns why failures halt the rollout in the rack at location, or "".
// maxFailureCount failures in the rack halt it, as do failures in that many racks.
func explainHalt(failures []attempt, location topology.Location, maxFailureCount int) string {
	var rackNames, fleetNames []string
	racks := map[topology.Location]bool{}
	for _, failure := range failures {
		racks[failure.location] = true
		fleetNames = append(fleetNames, failure.nodeName)
		if failure.location == location {
			rackNames = append(rackNames, failure.nodeName)
		}
	}
	const cause, advice = "the activation hook failed or the server went silent on", "roll back, publish a fix, or run retry-hook, cordon or clear-halt"
	switch {
	case maxFailureCount == 0:
		return ""
	case len(racks) >= max(minHaltingRackCount, maxFailureCount):
		return fmt.Sprintf("rolling activation halted in the fleet: %s %s, in %d racks; %s", cause, joinNames(fleetNames), len(racks), advice)
	case len(rackNames) >= maxFailureCount:
		return fmt.Sprintf("rolling activation halted in this rack: %s %s; %s", cause, joinNames(rackNames), advice)
	default:
		return ""
	}
}

func joinNames(names []string) string {
	return fleetstatus.JoinNames(slices.Sorted(slices.Values(names)), maxListedNameCount)
}
