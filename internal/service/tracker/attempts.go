package tracker

import (
	"context"
	"net/http"
	"slices"
	"time"

	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/format/record"
	"rackswarm/internal/format/trackerpb"
	"rackswarm/internal/service/activation"
	"rackswarm/internal/service/activation/activationpb"
	"rackswarm/internal/service/transport"
)

// addReloadRoute returns handler with the exchange of activation attempts, which
// node credentials may call. It tells each rack of the failures in the others.
func (t *Tracker) addReloadRoute(handler http.Handler) http.Handler {
	mux := http.NewServeMux()
	mux.Handle("/", handler)
	mux.Handle("POST "+activation.ReloadPath, transport.NewHandler(activation.MaxMessageSize,
		func(_ context.Context, request *activationpb.ReloadMessage) (*activationpb.ReloadMessage, error) {
			return t.attempts.HandleTrackerRequest(request, t.isUnreachableDuringActivation), nil
		}))
	return mux
}

// isUnreachableDuringActivation reports whether a server that began to activate the release at position is
// unreachable, and did not report success. Until the tracker has caught up, silence means nothing.
func (t *Tracker) isUnreachableDuringActivation(nodeName, channel string, position record.Position) bool {
	if t.CheckReadiness() != nil {
		return false
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	known := t.nodes[nodeName]
	if known == nil {
		return true // removed from the fleet
	}
	hasSucceeded := slices.ContainsFunc(known.lastReport.details.GetChannels(), func(report *trackerpb.ChannelDetails) bool {
		return report.GetName() == channel && record.DecodePosition(report.GetActivePosition()) == position &&
			fleetstatus.HookState(report.GetHookState()) == fleetstatus.HookSucceeded
	})
	return !hasSucceeded && !known.isReachable(time.Now())
}

// markSucceededRollouts lets servers that join later activate the releases that run on every reachable server of snapshot.
// It requires t.reports.mutex, and derives no rollout again that the recorder has just found unfinished.
func (t *Tracker) markSucceededRollouts(snapshot *fleetstatus.Snapshot) {
	for name, channel := range snapshot.State.Channels {
		if channel.Active != nil && !t.attempts.HasSucceeded(name, channel.Active.Position) && !t.reports.recorder.IsInProgress(name, channel.Active) &&
			snapshot.DescribeRollout(name, channel.Active).Outcome == fleetstatus.OutcomeSucceeded {
			t.attempts.MarkSucceeded(name, channel.Active.Position)
		}
	}
}
