package rollout

import (
	"slices"

	"rackswarm/internal/format/record"
	"rackswarm/internal/format/topology"
)

// Assignment is the controller's decision for one server in one channel. Its positions are those of
// releases in the signed record, so it can select nothing else. The zero value blocks and grants nothing.
type Assignment struct {
	Grant Grant
	// BlockedPositions are halted, have failed on the server, or belong to a later step.
	BlockedPositions []record.Position
	// RollbackPosition is the argument of record.State.ApplyPlanRollback.
	RollbackPosition record.Position
	// LoadedPosition is that of the last rollout that the server has loaded, or zero. A new or restored disk loads nothing below it.
	LoadedPosition record.Position
	// SucceededPosition is that of the active release, once its rollout has succeeded.
	SucceededPosition record.Position
	// Failure is set if the controller has declared the activation of the server's release failed.
	Failure DeclaredFailure
}

// DeclaredFailure is the part of an Entry in PhaseFailed that its server needs.
type DeclaredFailure struct {
	Position, RecordPosition record.Position
	Cause                    string
}

// Equal reports whether all fields are equal.
func (a Assignment) Equal(other Assignment) bool {
	listValues := func(each Assignment) [5]any {
		return [...]any{each.Grant, each.RollbackPosition, each.LoadedPosition, each.SucceededPosition, each.Failure}
	}
	return slices.Equal(a.BlockedPositions, other.BlockedPositions) && listValues(a) == listValues(other)
}

// WithoutGrant returns what remains of a while the server cannot reach the controller.
func (a Assignment) WithoutGrant() Assignment {
	a.Grant = Grant{}
	return a
}

// Assign returns the assignment of member in the channel called channelName. fleet is a result of ApplyRollbacks.
func (s State) Assign(fleet record.State, channelName string, member topology.Member, report Report) Assignment {
	controlled, channel := s.Channels[channelName], fleet.GetChannel(channelName)
	assignment := Assignment{
		RollbackPosition: controlled.RollbackPosition, BlockedPositions: controlled.listBlockedPositions(channel, member, report),
		LoadedPosition: controlled.findLoadedPosition(channel, member.Name, record.Position{}),
	}
	for _, rollout := range controlled.Rollouts {
		switch entry := rollout.Entries[member.Name]; {
		case entry.Phase == PhaseGranted && (entry.BootID == report.BootID || entry.BootID == 0):
			assignment.Grant = Grant{Position: rollout.Position, FallbackPosition: entry.FallbackPosition}
		case entry.Phase == PhaseFailed && rollout.Position == report.RunningPosition && rollout.Position != report.FailedPosition:
			assignment.Failure = DeclaredFailure{Position: rollout.Position, RecordPosition: entry.RecordPosition, Cause: entry.Cause}
		}
		if rollout.Result == ResultSucceeded && hasPosition(channel.Active, rollout.Position) && NeedsGrant(channel, channel.Active, report.HasHooks()) {
			assignment.SucceededPosition = rollout.Position
		}
	}
	return assignment
}

// findLoadedPosition returns the position of the last rollout, other than the one at omitted, that
// the server has loaded. It is zero once a retry-hook has named the server.
func (c Channel) findLoadedPosition(channel record.Channel, nodeName string, omitted record.Position) record.Position {
	for _, rollout := range slices.Backward(c.Rollouts) {
		if entry := rollout.Entries[nodeName]; entry.HasLoaded() && rollout.Position != omitted {
			if channel.FindNamedHookRetry(nodeName).Compare(entry.RecordPosition) > 0 {
				break
			}
			return rollout.Position
		}
	}
	return record.Position{}
}

func (c Channel) listBlockedPositions(channel record.Channel, member topology.Member, report Report) (positions []record.Position) {
	for _, release := range listServerCandidates(channel, member, report) {
		if hasPassedMovedRelease(channel, release, member, report) || c.FindBlock(channel, release, member, report) != BlockNone {
			positions = append(positions, release.Position)
		}
	}
	if pinned := findPinnedRequest(channel, report); pinned != nil && c.isPinnedRequestBlocked(channel, pinned, member, report) {
		positions = append(positions, pinned.Position)
	}
	return positions
}

// Block is why the controller withholds a release from a server, other than for lack of a slot.
type Block uint8

// The values of Block.
const (
	BlockNone Block = iota
	// BlockStep means that the plan has not reached the server's step.
	BlockStep
	// BlockHalt means that Rollout.GetHalt applies to the server.
	BlockHalt
	// BlockFailure means that the release has failed on this server, and no retry-hook has followed.
	BlockFailure
	// BlockDepartures means that Rollout.AwaitsFirstLoad is true.
	BlockDepartures
)

// FindBlock returns why member must not activate release, which belongs to channel.
func (c Channel) FindBlock(channel record.Channel, release *record.Release, member topology.Member, report Report) Block {
	rollout, plan := c.FindRollout(release.Position), findPlan(channel, release.Position)
	if rollout == nil || !NeedsGrant(channel, release, report.HasHooks()) {
		return BlockNone
	}
	phase, hasNoRelease := rollout.Entries[member.Name].Phase, report.RunningName == ""
	isEmptiedCanary := phase == PhaseFormer && hasNoRelease
	isInLaterStep := plan != nil && plan.FindStepIndex(member) > rollout.StepIndex
	switch {
	case phase == PhaseFailed, phase == PhaseFaulted:
		return BlockFailure
	case phase == PhaseGranted, report.RunningPosition == release.Position:
		return BlockNone
	case phase == PhaseLoaded && !report.hasWrongVariant(): // It has lost its disk.
		return BlockNone
	case rollout.Result == ResultSucceeded && hasNoRelease:
		return BlockNone
	case isInLaterStep && !isEmptiedCanary:
		return BlockStep
	case rollout.AwaitsFirstLoad() && rollout.GetHalt(member.Location) == HaltNone:
		return BlockDepartures
	case phase == PhaseRetrying, rollout.GetHalt(member.Location) == HaltNone:
		return BlockNone
	case plan != nil, rollout.LacksHistory, report.MaxFailureCount > 0:
		return BlockHalt
	default:
		return BlockNone
	}
}
