package tracker

import (
	"context"

	"rackswarm/internal/core/legacyreload"
	"rackswarm/internal/format/trackerpb"
)

// answerLegacyAgent tells an agent that predates the controller of the failures and halts of its rollout.
func (t *Tracker) answerLegacyAgent(_ context.Context, request *trackerpb.ReloadMessage) (*trackerpb.ReloadMessage, error) {
	t.mutex.Lock()
	caller, _ := t.replica.FindMember(request.GetNodeName())
	t.mutex.Unlock()
	view := t.group.GetControllerView()
	return legacyreload.NewTrackerMessage(view.Newest.GetState(), view.Log.State, view.IsCurrent, caller.Location, request.GetAttemptList()), nil
}
