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
	"rackswarm/internal/support/wakeup"
)

const (
	// serverProbeTimeout is how long ProbeServers waits. It is below the timeout of the call that it answers.
	serverProbeTimeout = time.Second
	probePollInterval  = 10 * time.Millisecond
	// maxOutageSkew bounds the time between the last reports of servers that one network fault has cut off.
	maxOutageSkew = 10 * time.Second
	// reportDelayMargin is the time by which a report of a healthy node may be late.
	reportDelayMargin = 2 * time.Second
)

// addReloadRoute returns handler with the exchange of activation attempts, which
// node credentials may call. It tells each rack of the failures in the others.
func (t *Tracker) addReloadRoute(handler http.Handler) http.Handler {
	mux := http.NewServeMux()
	mux.Handle("/", handler)
	mux.Handle("POST "+activation.ReloadPath, transport.NewHandler(activation.MaxMessageSize,
		func(ctx context.Context, request *activationpb.ReloadMessage) (*activationpb.ReloadMessage, error) {
			return t.attempts.HandleTrackerRequest(ctx, request, t), nil
		}))
	mux.Handle("POST "+trackerpb.PathAttempts, transport.NewHandler(activation.MaxMessageSize,
		func(context.Context, *trackerpb.Empty) (*activationpb.AttemptFile, error) {
			return t.attempts.EncodeFile(), nil
		}))
	return mux
}

// GetServerStatus implements activation.ServerMonitor. While the tracker catches up or resumes, silence means nothing.
func (t *Tracker) GetServerStatus(nodeName, channel string, position record.Position) activation.ServerStatus {
	isFresh := t.CheckFreshness() == nil
	t.mutex.Lock()
	defer t.mutex.Unlock()
	known, now := t.nodes[nodeName], time.Now()
	if known == nil {
		return activation.ServerStatus{IsSilent: isFresh && t.replica.IsRemoved(nodeName)}
	}
	report := known.findActivation(channel)
	status := activation.ServerStatus{ReportedAt: known.lastReport.receivedAt, HasSucceeded: report.FindResult(position).IsSuccess()}
	if report.ActivePosition == position {
		status.IsOnProbation, status.HasRestarted = report.IsOnProbation, report.HasRestarted
	}
	status.IsSilent = isFresh && !known.isReachable(now) && !t.isRackCutOff(nodeName, channel, position, now) && !t.isRackSilentAtOnce(nodeName, channel, now)
	return status
}

// isRackSilentAtOnce reports whether the last reports from the rack of nodeName ended together, not all during a hook, and without a closed connection, while a
// server of another rack still reports. A crashed agent closes its connection, and hosts crash in the order of their hooks. It requires t.mutex.
func (t *Tracker) isRackSilentAtOnce(nodeName, channel string, now time.Time) bool {
	var hasWitness, hasFinishedHook bool
	member, _ := t.replica.FindMember(nodeName)
	silentSince, maxSkew := t.nodes[nodeName].lastReport.receivedAt, t.settings.GetReportInterval()+reportDelayMargin
	for _, entry := range t.listEntries() {
		peer := t.nodes[entry.GetName()]
		if peer == nil || entry.ToTopologyMember().IsOrigin {
			continue
		}
		switch skew := peer.lastReport.receivedAt.Sub(silentSince); {
		case entry.ToTopologyMember().Location != member.Location:
			hasWitness = hasWitness || peer.isReachable(now)
		case skew < -maxSkew: // it was silent before
		case skew > maxSkew, peer.hasClosedSession:
			return false
		default:
			hasFinishedHook = hasFinishedHook || !peer.findActivation(channel).HookState.IsUnfinished()
		}
	}
	return hasWitness && hasFinishedHook
}

// findActivation returns the node's last report on channel, without its releases, or zero.
func (n *node) findActivation(channel string) fleetstatus.ChannelReport {
	for _, details := range n.lastReport.details.GetChannels() {
		if details.GetName() == channel {
			return fleetstatus.DecodeActivation(details)
		}
	}
	return fleetstatus.ChannelReport{}
}

// isRackCutOff reports whether the whole rack of nodeName is unreachable, and one of its nodes went silent with that server
// without having switched to the release at position. The release is then not the cause. It requires t.mutex.
func (t *Tracker) isRackCutOff(nodeName, channel string, position record.Position, now time.Time) (isCutOff bool) {
	entries := t.listEntries()
	index := slices.IndexFunc(entries, func(entry *trackerpb.Member) bool { return entry.GetName() == nodeName })
	if index < 0 {
		return false
	}
	for _, entry := range entries {
		if entry.GetRack() != entries[index].GetRack() || entry.GetSite() != entries[index].GetSite() || entry.GetName() == nodeName || t.nodes[entry.GetName()] == nil {
			continue
		}
		peer := t.nodes[entry.GetName()]
		// The deadlines of a rack expire one by one, so only a later report shows that its network works.
		if owner := t.nodes[nodeName].owner; peer.isReachable(now) && (owner == nil || peer.lastReport.receivedAt.After(owner.reportDeadline)) {
			return false
		}
		reportedAt := peer.lastReport.receivedAt // zero if it precedes the start of the tracker
		isCutOff = isCutOff || reportedAt.Sub(t.nodes[nodeName].lastReport.receivedAt).Abs() < maxOutageSkew &&
			peer.findActivation(channel).ActivePosition != position
	}
	return isCutOff
}

// ProbeServers implements activation.ServerMonitor.
func (t *Tracker) ProbeServers(ctx context.Context, nodeNames []string) (respondingNames []string) {
	ctx, cancel := context.WithTimeout(ctx, serverProbeTimeout)
	defer cancel()
	startedAt, pendingNames := time.Now(), slices.Clone(nodeNames)
	for {
		t.mutex.Lock()
		pendingNames = slices.DeleteFunc(pendingNames, func(name string) bool {
			switch known := t.nodes[name]; {
			case known == nil || known.owner == nil:
			case known.owner.report.receivedAt.After(startedAt):
				respondingNames = append(respondingNames, name)
			default:
				known.owner.sendProbe(time.Now())
				return false
			}
			return true
		})
		t.mutex.Unlock()
		if len(pendingNames) == 0 || !wakeup.Sleep(ctx, probePollInterval) {
			return respondingNames
		}
	}
}

// markSucceededRollouts lets servers that join later activate the releases that run on every reachable server of snapshot.
// It requires t.reports.mutex, and derives no rollout again that the recorder has just found unfinished.
func (t *Tracker) markSucceededRollouts(snapshot *fleetstatus.Snapshot) {
	for name, channel := range snapshot.State.Channels {
		if channel.Active != nil && !t.attempts.HasSucceeded(name, channel.Active.Position) && !t.reports.recorder.IsInProgress(name, channel.Active) &&
			snapshot.DescribeRollout(name, channel.Active).IsSuccessObserved() {
			t.attempts.MarkSucceeded(name, channel.Active.Position)
			t.logger.Info("release runs on every reachable server", "channel", name, "release", channel.Active.Name)
		}
	}
}
