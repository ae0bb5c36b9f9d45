package tracker

import (
	"context"
	"time"

	"rackswarm/internal/core/legacyreload"
	"rackswarm/internal/core/rollout"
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

// applyFirstVersionHook returns server with a running hook if status is the stored report of a version 1 agent with a hook. Its
// later reports are refused, so it occupies a slot for as long as it connects. It requires t.mutex.
func (t *Tracker) applyFirstVersionHook(server rollout.Server, status *report, now time.Time) rollout.Server {
	if status.details.GetV1HookState() != "" && now.Sub(t.getOrCreateNode(server.Name).firstVersionHelloAt) < rollout.SilenceTimeout {
		server.Report = rollout.Report{PredatesController: true, IsHookRunning: true, MaxReloadPercent: 100}
		server.SilentTime = 0
	}
	return server
}
