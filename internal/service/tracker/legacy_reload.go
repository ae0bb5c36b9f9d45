package tracker

import (
	"context"
	"slices"
	"strings"
	"time"

	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/core/legacyreload"
	"rackswarm/internal/core/rollout"
	"rackswarm/internal/format/record"
	"rackswarm/internal/format/trackerpb"
)

const (
	// legacyClaimTimeout is the time that an agent which predates the controller allows for its switch.
	legacyClaimTimeout = time.Minute
	// legacyWaitPrefix begins the reason that such an agent reports while it waits for a slot, or is halted.
	legacyWaitPrefix = "rolling activation"
)

// legacyClaim is the last call in which an agent that predates the controller has claimed a slot for the release at position.
type legacyClaim struct {
	position  record.Position
	claimedAt time.Time
}

// answerLegacyAgent tells an agent that predates the controller of the failures and halts of its rollout.
func (t *Tracker) answerLegacyAgent(_ context.Context, request *trackerpb.ReloadMessage) (*trackerpb.ReloadMessage, error) {
	t.mutex.Lock()
	caller, _ := t.replica.FindMember(request.GetNodeName())
	if known := t.nodes[request.GetNodeName()]; known != nil {
		known.recordLegacyClaim(request, time.Now())
	}
	t.mutex.Unlock()
	view := t.group.GetControllerView()
	return legacyreload.NewTrackerMessage(view.Newest.GetState(), view.Log.State, view.IsCurrent, caller.Location, request.GetAttemptList()), nil
}

func (n *node) recordLegacyClaim(request *trackerpb.ReloadMessage, now time.Time) {
	channelName := request.GetAttemptList().GetChannel()
	isReported := slices.ContainsFunc(n.lastReport.activations, func(activation activationReport) bool { return activation.name == channelName })
	if request.GetPhase() != trackerpb.ReloadMessage_PHASE_RELOADING || !isReported {
		delete(n.legacyClaims, channelName)
		return
	}
	if n.legacyClaims == nil || len(n.legacyClaims) > record.MaxChannelCount {
		n.legacyClaims = map[string]legacyClaim{}
	}
	n.legacyClaims[channelName] = legacyClaim{record.DecodePosition(request.GetAttemptList().GetReleasePosition()), now}
}

// holdsLegacyClaim reports whether the agent called name is between its claim and its hook. It tells only its rack
// peers of a claim that it has lost, but then reports that it waits. The call requires t.mutex.
func (t *Tracker) holdsLegacyClaim(name string, activation activationReport, now time.Time) bool {
	claim := t.getOrCreateNode(name).legacyClaims[activation.name]
	return now.Sub(claim.claimedAt) < legacyClaimTimeout && claim.position.Compare(activation.RunningPosition) > 0 &&
		claim.position.Compare(activation.FailedPosition) > 0 && !strings.HasPrefix(activation.FailureCause, legacyWaitPrefix)
}

// recordFirstVersionHello clears its fields unless details have version 1.
func (n *node) recordFirstVersionHello(details *trackerpb.Details, now time.Time) {
	n.firstVersionHelloAt, n.firstVersionFailedPosition = time.Time{}, record.Position{}
	if details.GetV1State() != "" {
		n.firstVersionHelloAt = now
	}
	if fleetstatus.HookState(details.GetV1HookState()) == fleetstatus.HookFailed {
		n.firstVersionFailedPosition = record.DecodePosition(details.GetV1ActivePosition())
	}
}

// applyFirstVersionHook returns server with a running hook if status is the stored report of a version 1 agent with a hook. Its
// later reports are refused, so it occupies a slot for as long as it connects. It requires t.mutex.
func (t *Tracker) applyFirstVersionHook(server rollout.Server, status *report, now time.Time) rollout.Server {
	if status.details.GetV1HookState() != "" && now.Sub(t.getOrCreateNode(server.Name).firstVersionHelloAt) < rollout.SilenceTimeout {
		server.Report = rollout.Report{PredatesController: true, IsHookRunning: true, MaxReloadPercent: 100, FailedPosition: t.nodes[server.Name].firstVersionFailedPosition}
		server.SilentTime = 0
	}
	return server
}
