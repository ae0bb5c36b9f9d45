package trackerclient

import (
	"slices"
	"sync"

	"rackswarm/internal/core/activation/rollout"
	"rackswarm/internal/format/trackerpb"
)

// assignmentTable selects the newest of the assignments that the connected trackers have sent.
type assignmentTable struct {
	mutex    sync.Mutex
	received []receivedAssignments // one for each stream, the last to arrive first
	// selected is the last result of getAssignment's selection, and byChannel its content.
	selected  *trackerpb.Assignments
	byChannel map[string]rollout.Assignment
}

type receivedAssignments struct {
	*trackerpb.Assignments

	source *stream
}

// replace stores the assignments from source. nil or version 0 withdraws them.
func (t *assignmentTable) replace(source *stream, assignments *trackerpb.Assignments) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.received = slices.DeleteFunc(t.received, func(other receivedAssignments) bool { return other.source == source })
	if assignments.GetVersion() != 0 {
		t.received = slices.Insert(t.received, 0, receivedAssignments{assignments, source})
	}
}

// getAssignment disregards every tracker group but that with groupID, since another has a history of its own.
func (t *assignmentTable) getAssignment(groupID uint64, channelName string) (assignment rollout.Assignment, isCurrent bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	var newest *trackerpb.Assignments
	for _, candidate := range t.received {
		if candidate.GetGroupId() == groupID && candidate.GetVersion() > newest.GetVersion() {
			newest = candidate.Assignments
		}
	}
	if newest == nil {
		return t.byChannel[channelName].WithoutGrant(), false
	}
	if newest != t.selected {
		t.selected, t.byChannel = newest, rollout.DecodeAssignments(newest)
	}
	return t.byChannel[channelName], true
}

// GetAssignment returns the controller's decision for this server in the channel called channelName. isCurrent is false
// while no connected tracker of the newest record's group has a leader. The result is then the last one, without its grant.
func (s *Session) GetAssignment(channelName string) (assignment rollout.Assignment, isCurrent bool) {
	return s.assignments.getAssignment(s.config.Ledger.GetNewest().GetState().Trackers.ID, channelName)
}

func (s *stream) setAssignments(assignments *trackerpb.Assignments) {
	s.session.assignments.replace(s, assignments)
	s.session.notifyAssignments()
}

func (s *Session) notifyAssignments() {
	if s.config.OnAssignments != nil {
		s.config.OnAssignments()
	}
}
