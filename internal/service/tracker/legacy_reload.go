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
	"rackswarm/internal/support/wakeup"
)

const (
	// legacyClaimTimeout is the time that an agent which predates the controller allows for its switch.
	legacyClaimTimeout = time.Minute
	// legacyProbeInterval separates the calls of probeLegacyAgents.
	legacyProbeInterval = time.Second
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

// isLegacyRecord reports whether agents that predate the controller can read signed, which may be nil.
func isLegacyRecord(signed *record.Record) bool { return signed != nil && signed.PredatesVersion5 }

// runLegacyProbes updates controller.legacyProcessStates while this tracker leads a rollout from before the upgrade, until ctx is cancelled.
func (t *Tracker) runLegacyProbes(ctx context.Context) {
	for wakeup.Sleep(ctx, legacyProbeInterval) {
		if view := t.group.GetControllerView(); !view.LeaderSince.IsZero() && view.Log.State.HasLegacyRollout() {
			t.probeLegacyAgents(ctx)
		}
	}
}

// probeLegacyAgents probes the processes of the unreachable agents that predate the controller.
func (t *Tracker) probeLegacyAgents(ctx context.Context) {
	addresses := map[string]string{}
	t.mutex.Lock()
	for name, listed := range t.controller.listed {
		if !listed.isReachable && slices.ContainsFunc(listed.status.activations, func(activation activationReport) bool { return activation.PredatesController }) {
			addresses[name] = listed.member.GetAddress()
		}
	}
	t.mutex.Unlock()
	states := t.probeProcesses(ctx, addresses)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.controller.legacyProcessStates = states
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
