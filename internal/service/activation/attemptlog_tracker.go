package activation

import (
	"context"
	"maps"
	"slices"
	"time"

	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/format/record"
	"rackswarm/internal/format/topology"
	"rackswarm/internal/format/trackerpb"
	"rackswarm/internal/service/activation/activationpb"
)

const (
	// maxReportDelay bounds the time between a server's making of a report and its arrival at a tracker.
	maxReportDelay = time.Second
	// minCrashCount is the least number of servers whose silence after their hooks a tracker attributes to the release.
	minCrashCount = 2
)

// ServerStatus is what a tracker knows about one server in one rollout.
type ServerStatus struct {
	// IsSilent is set if the server is removed, or unreachable for no cause that the tracker knows.
	IsSilent bool
	// ReportedAt is the arrival of its last report, from which the fields below derive; see fleetstatus.ChannelReport.
	ReportedAt                                time.Time
	HasSucceeded, IsOnProbation, HasRestarted bool
}

// ServerMonitor is a tracker's knowledge of the servers. An AttemptLog calls it without holding a lock.
type ServerMonitor interface {
	GetServerStatus(nodeName, channel string, position record.Position) ServerStatus
	// ProbeServers returns those of nodeNames that report after the call has begun.
	ProbeServers(ctx context.Context, nodeNames []string) []string
}

// HandleTrackerRequest is a tracker's side of an exchange. It returns the failures of all racks. A tracker may
// itself be cut off, so it only names the servers that are silent, and the caller decides with ReloadGroup.checkSuspects.
func (l *AttemptLog) HandleTrackerRequest(ctx context.Context, request *activationpb.ReloadMessage, monitor ServerMonitor) *activationpb.ReloadMessage {
	key := decodeRolloutKey(request.GetAttemptList())
	l.mergeList(request.GetAttemptList())
	response := &activationpb.ReloadMessage{RespondingNames: monitor.ProbeServers(ctx, request.GetSuspectedNames())}
	for _, a := range l.listAttempts(key, func(a attempt) bool { return a.outcome == outcomeStarted || a.outcome == outcomeFailed }) {
		status := monitor.GetServerStatus(a.nodeName, key.channel, key.position)
		l.applyReport(key, a, status)
		// The caller is alive, even if its session has yet to reconnect.
		if isLostDuringHook(a, status) && a.nodeName != request.GetNodeName() && len(response.GetSuspectedNames()) < maxSharedCount {
			response.SuspectedNames = append(response.SuspectedNames, a.nodeName)
		}
	}
	response.AttemptList = l.encodeShared(key, topology.Member{}, request, slices.Concat(request.GetSuspectedNames(), response.GetSuspectedNames())...)
	return response
}

func isLostDuringHook(a attempt, status ServerStatus) bool {
	return a.outcome == outcomeStarted && status.IsSilent && !status.HasSucceeded
}

// applyReport replaces stored with a success that its server has reported since, and returns the result.
// That server may never learn of stored: it calls no node after its hook, and may accept no connection.
func (l *AttemptLog) applyReport(key rolloutKey, stored attempt, status ServerStatus) attempt {
	isNewer := status.ReportedAt.Sub(l.getStorageTime(key, stored.nodeName)) > maxReportDelay
	switch {
	case !isNewer || !status.HasSucceeded:
		return stored
	case stored.outcome == outcomeFailed && !status.HasRestarted && !stored.isTrial: // HasRestarted ends with the server's next activation
		stored.revision++
	case stored.outcome != outcomeStarted:
		return stored
	}
	stored.outcome = outcomeSucceeded
	l.mergeAttempts(key, stored)
	return stored
}

// StoreCanaryFailure stores a failure on the staged release that server has reported. The server announces
// it too, but may exit first, and its report ends with its subscription.
func (l *AttemptLog) StoreCanaryFailure(server topology.Member, report fleetstatus.ChannelReport) {
	channel := l.getState().GetChannel(report.Name)
	if channel.Staged == nil || channel.Staged.Position != report.FailedPosition || report.FailureRecordPosition.Compare(channel.HaltClearedPosition) < 0 {
		return
	}
	key := rolloutKey{channel: report.Name, position: report.FailedPosition}
	if stored := l.getAttempt(key, server.Name); stored == (attempt{}) || stored.outcome == outcomeStarted {
		l.mergeAttempts(key, attempt{
			nodeName: server.Name, location: server.Location, haltClearedPosition: channel.HaltClearedPosition, revision: stored.revision, outcome: outcomeFailed,
		})
	}
}

// ListFailed returns, in no defined order, the attempts that have failed, and those whose servers went silent during the hook.
// If most servers on which a hook has succeeded went silent during their probation, it returns those too.
func (l *AttemptLog) ListFailed(monitor ServerMonitor) (failed []*trackerpb.FailedActivation) {
	l.mutex.Lock()
	keys := slices.Collect(maps.Keys(l.rollouts))
	l.mutex.Unlock()
	for _, key := range keys {
		for _, a := range l.listFailedAttempts(key, monitor) {
			failed = append(failed, &trackerpb.FailedActivation{
				Activation:          &trackerpb.Activation{NodeName: a.nodeName, Channel: key.channel, ReleasePosition: record.EncodePosition(key.position)},
				HaltClearedPosition: record.EncodePosition(a.haltClearedPosition),
			})
		}
	}
	return failed
}

func (l *AttemptLog) listFailedAttempts(key rolloutKey, monitor ServerMonitor) []attempt {
	var failed, crashed []attempt
	survivorCount := 0
	for _, a := range l.listAttempts(key, func(a attempt) bool { return a.outcome != outcomeCancelled }) {
		status := monitor.GetServerStatus(a.nodeName, key.channel, key.position)
		switch a = l.applyReport(key, a, status); {
		case a.outcome == outcomeFailed, isLostDuringHook(a, status):
			failed = append(failed, a)
		case status.IsSilent && (status.IsOnProbation || status.HasRestarted) && !a.hasStopped:
			crashed = append(crashed, a)
		case a.outcome == outcomeSucceeded:
			survivorCount++
		}
	}
	if len(crashed) >= minCrashCount && len(crashed) > survivorCount {
		return append(failed, crashed...)
	}
	return failed
}
