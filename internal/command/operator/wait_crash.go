package operator

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"rackswarm/internal/core/fleetstatus"
)

// crashTimeout is how long a wait lets a server that went silent during its activation return and report its result.
const crashTimeout = time.Minute

// crashConfirmationTime is how long the evidence of a crash must last. After an outage, servers reconnect one by one.
const crashConfirmationTime = fleetstatus.AbsenceTimeout

// confirmCrashes returns the result of checkCrashes once its evidence has lasted for crashConfirmationTime.
func (w *rolloutWait) confirmCrashes(progress *rolloutProgress, hasTimedOut bool) error {
	if progress.checkCrashes(true) == nil {
		w.crashSuspectedAt = time.Time{}
		return nil
	}
	if w.crashSuspectedAt = cmp.Or(w.crashSuspectedAt, time.Now()); time.Since(w.crashSuspectedAt) < crashConfirmationTime {
		return nil
	}
	return progress.checkCrashes(hasTimedOut)
}

// checkCrashes returns ErrActivationFailed if only servers that crashed during their activation are left to wait for, and they are canaries or outnumber
// those that are done. No halted server reports such a failure. Unless hasTimedOut is set, each must have been silent for crashTimeout.
func (p *rolloutProgress) checkCrashes(hasTimedOut bool) error {
	remaining := p.listServers(fleetstatus.PhaseLost, fleetstatus.PhaseHalted, phasePending)
	if len(remaining) == 0 || p.status.Role != fleetstatus.RoleStaged && len(remaining) <= len(p.servers[phaseDone]) {
		return nil
	}
	if slices.ContainsFunc(remaining, func(server *fleetstatus.NodeStatus) bool {
		return !p.hasCrashed(server) || !hasTimedOut && min(server.SilentTime, p.snapshot.Uptime) < crashTimeout
	}) {
		return nil
	}
	return fmt.Errorf("%w: the server went silent or restarted during its activation: %s", ErrActivationFailed, p.describeServers(remaining, errorNameCount))
}

// hasCrashed reports whether the trackers attribute the silence or the restart of server to the release, and not to the network.
func (p *rolloutProgress) hasCrashed(server *fleetstatus.NodeStatus) bool {
	failedUnder, isListed := p.snapshot.Failures[fleetstatus.Activation{NodeName: server.Name, Channel: p.channel, ReleasePosition: p.release.Position}]
	report := server.Report.FindChannel(p.channel)
	return isListed && failedUnder.Compare(p.snapshot.State.GetChannel(p.channel).HaltClearedPosition) >= 0 &&
		(p.snapshot.IsAbsent(server) && !p.mayBeCutOff(server) || report != nil && report.HasRestarted && report.HookState.IsUnfinished())
}

// mayBeCutOff reports whether the trackers may have lost their own network when server went silent. The evidence for that
// is other servers that went silent with it or since, without having switched; reachable ones and a closed connection contradict it.
func (p *rolloutProgress) mayBeCutOff(server *fleetstatus.NodeStatus) bool {
	silentCount := len(p.status.ListServers(func(other *fleetstatus.Node) bool {
		return !other.IsSwitched && !other.HasFailed && !other.Source.IsReachable && other.Source.SilentTime < server.SilentTime+2*fleetstatus.AbsenceTimeout
	}))
	witnessCount := len(p.status.ListServers(func(other *fleetstatus.Node) bool { return other.Source.IsReachable }))
	if server.HasClosedSession {
		witnessCount++
	}
	return witnessCount <= silentCount
}
