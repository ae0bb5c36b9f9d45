package tracker

import (
	"context"
	"time"

	"rackswarm/internal/core/activation/rollout"
	"rackswarm/internal/core/consensus"
	"rackswarm/internal/format/trackerpb"
	"rackswarm/internal/support/wakeup"
)

// sessionAssignments are the assignments that follow from controller.published and the last report of a session.
type sessionAssignments struct {
	version, groupID uint64
	channels         []channelAssignment
	isOwner          bool // when they were derived
	isUnsent         bool
}

type channelAssignment struct {
	rollout.Assignment

	channelName string
}

// encodeState is rollout.EncodeState, once for all snapshots. The caller must not modify the result.
func (c *controller) encodeState(state rollout.State) *trackerpb.ControllerChange {
	encoded := c.encodedState.Load()
	if encoded == nil || encoded.GetVersion() != state.Version {
		encoded = rollout.EncodeState(state)
		c.encodedState.Store(encoded)
	}
	return encoded
}

// runAssignments publishes the assignments of each committed state, until ctx is cancelled.
func (t *Tracker) runAssignments(ctx context.Context) {
	for t.controller.publishRequests.Wait(ctx) {
		startedAt := time.Now()
		t.publishAssignments(t.group.GetControllerView())
		wakeup.Sleep(ctx, min(controllerIdleFactor*time.Since(startedAt), controllerInterval))
	}
}

// publishAssignments wakes the sessions whose assignments view changes.
func (t *Tracker) publishAssignments(view consensus.ControllerView) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.logRolloutChanges(t.controller.published.Log.State, view.Log.State)
	t.observation.notifyChange()
	t.controller.published, t.controller.fleet = view, view.Log.State.ApplyRollbacks(view.Newest.GetState())
	for _, open := range t.listSessions() {
		t.updateAssignments(open)
	}
}

// updateAssignments derives the assignments of a session, and wakes it if they have changed. It requires t.mutex.
func (t *Tracker) updateAssignments(current *session) {
	own, state := &current.assignments, &t.controller.published.Log.State
	var activations []activationReport
	var version, groupID uint64
	if own.isOwner = current.isOwner(); own.isOwner && t.controller.published.IsCurrent && !current.member.IsOrigin {
		activations, version, groupID = current.report.activations, state.Version, t.controller.fleet.Trackers.ID
	}
	if own.version = version; groupID != own.groupID || len(activations) != len(own.channels) {
		own.groupID, own.channels, own.isUnsent = groupID, make([]channelAssignment, len(activations)), true
	}
	for index := range activations {
		name, previous := activations[index].name, &own.channels[index]
		if next := state.Assign(t.controller.fleet, name, current.member, activations[index].Report); name != previous.channelName || !next.Equal(previous.Assignment) {
			*previous, own.isUnsent = channelAssignment{next, name}, true
		}
	}
	if own.isUnsent {
		current.wake.Notify()
	}
}

// takeAssignments returns the assignments of a session, or nil if it has been sent them. It requires t.mutex.
func (t *Tracker) takeAssignments(current *session) *trackerpb.Assignments {
	own := &current.assignments
	if own.isOwner != current.isOwner() {
		t.updateAssignments(current)
	}
	if !own.isUnsent {
		return nil
	}
	own.isUnsent = false
	encoded := &trackerpb.Assignments{Version: own.version, GroupId: own.groupID}
	for _, channel := range own.channels {
		encoded.Assignments = append(encoded.Assignments, rollout.EncodeAssignment(channel.channelName, channel.Assignment))
	}
	return encoded
}
