package operator

import (
	"fmt"
	"slices"
	"time"

	"rackswarm/internal/core/fleetstatus"
)

// crashTimeout is how long a wait lets a server that went silent during its activation return and report its result.
const crashTimeout = time.Minute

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
		(p.snapshot.IsAbsent(server) || report != nil && report.HasRestarted && report.HookState.IsUnfinished())
}
