package agent

import (
	"cmp"
	"fmt"

	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/format/record"
	"rackswarm/internal/format/topology"
)

const reasonCatchingUp = "catching up: no tracker or up-to-date peer has confirmed the newest record"

// progress describes one release on this node.
type progress struct {
	state         fleetstatus.State
	reason        string
	verifiedBytes int64
}

// getReport returns the node's status. It never waits for the disk or the reconciler.
func (n *node) getReport() fleetstatus.Report {
	current, statistics := n.reconciler.plan.Load(), n.exchange.GetStatistics()
	report := fleetstatus.Report{
		State:           fleetstatus.StateIdle,
		IsReady:         n.gossip.isCaughtUp(),
		IsScheduler:     statistics.IsScheduler,
		RecordPosition:  current.state.Position,
		DownloadedBytes: statistics.DownloadedBytes,
		ReceivedBytes:   make(map[topology.Location]int64, len(statistics.Traffic)),
	}
	for location, traffic := range statistics.Traffic {
		report.ReceivedBytes[location] = traffic.ReceivedBytes
	}
	if release := cmp.Or(current.state.GetChannel(record.DefaultChannel).Staged, current.state.GetChannel(record.DefaultChannel).Active, current.state.GetChannel(record.DefaultChannel).Uploading); release != nil {
		n.describeRelease(&report, current, release)
		isSettled := report.Reason == "" && report.VerifiedBytes == release.SizeBytes && report.State != fleetstatus.StateVerifying
		if uploading := current.state.GetChannel(record.DefaultChannel).Uploading; uploading != nil && uploading != release && isSettled {
			n.describeRelease(&report, current, uploading)
		}
	} else if n.switcher != nil {
		n.switcher.describeActivation(&report, nil)
	}
	if err := n.ledger.GetStoreError(); err != nil {
		report.Reason = err.Error()
	}
	if !report.IsReady {
		report.Reason = cmp.Or(report.Reason, reasonCatchingUp)
	}
	if problem, isUnreachable := n.advertiser.GetProblem(); problem != "" {
		report.Reason = cmp.Or(report.Reason, problem)
		// An agent that only dials out still gets releases, but such an origin cannot supply one.
		report.IsReady = report.IsReady && (n.switcher != nil || !isUnreachable)
	}
	return report
}

// describeRelease fills in the fields of report that depend on release.
func (n *node) describeRelease(report *fleetstatus.Report, current *plan, release *record.Release) {
	local := n.describeReplica(current, release)
	report.TargetRelease, report.State, report.Reason, report.VerifiedBytes = release.Name, local.state, local.reason, local.verifiedBytes
	if n.switcher == nil {
		return
	}
	var sealedTarget *record.Release
	if release == current.target && local.state == fleetstatus.StateStaged {
		sealedTarget = release
	}
	n.switcher.describeActivation(report, sealedTarget)
}

// describeReplica returns StateStaged for a sealed release.
func (n *node) describeReplica(current *plan, release *record.Release) progress {
	status := current.getReplica(release).getStatus()
	result := progress{state: fleetstatus.StateDownloading}
	diskError := status.openError
	if status.release != nil {
		result.verifiedBytes = status.release.GetDurableBytes()
		diskError = cmp.Or(status.release.GetFault(), status.release.CheckWriteLatency())
	}
	switch first := current.findFirstIncomplete(); {
	case status.isSealed():
		result.state = fleetstatus.StateStaged
	case status.manifestError != nil:
		result.state, result.reason = fleetstatus.StateFailed, fmt.Sprintf("invalid manifest: %v", status.manifestError)
	case status.mode == modeDeferred && first < len(current.items) && current.items[first].release != release:
		earlier := current.items[first].release
		result.reason = joinReasons(fmt.Sprintf("release %q is downloaded first", earlier.Name), n.describeReplica(current, earlier).reason)
	case diskError != nil:
		result.reason = diskError.Error()
	case status.release == nil && status.hasManifest:
		result.state = fleetstatus.StateVerifying // the store scans what is on disk
	case status.release != nil && result.verifiedBytes == release.SizeBytes:
		result.state = fleetstatus.StateVerifying
	default:
		result.reason = n.explainDownload(current, release, status)
	}
	return result
}

func (n *node) explainDownload(current *plan, release *record.Release, status replicaStatus) string {
	switch {
	case status.mode == modeUpload:
		return ""
	case current.state.Limits.IsPaused:
		return "paused by an operator"
	case status.wasSealed:
		return joinReasons("repairing damaged files", n.exchange.ExplainStall(GetFilesID(release.ManifestDigest)))
	case status.hasManifest:
		return n.exchange.ExplainStall(GetFilesID(release.ManifestDigest))
	}
	if reason := n.exchange.ExplainStall(GetManifestID(release.ManifestDigest)); reason != "" {
		return joinReasons("waiting for the manifest", reason)
	}
	return ""
}

// describeActivation adds the last activation to report. sealedTarget is the
// release that report describes, if it is sealed and selected for this server.
func (s *switcher) describeActivation(report *fleetstatus.Report, sealedTarget *record.Release) {
	status := s.activator.GetStatus()
	report.ActiveRelease, report.ActivePosition, report.HookState = status.Name, status.Position, status.HookState
	var hookReason string
	switch status.HookState {
	case fleetstatus.HookPending:
		hookReason = cmp.Or(s.lane.GetWaitReason(), "activation hook has not run yet")
	case fleetstatus.HookRunning:
		hookReason = "activation hook is running"
	case fleetstatus.HookFailed:
		hookReason = fmt.Sprintf("activation hook failed for release %q: %v", status.Name, status.HookError)
	case fleetstatus.HookNone, fleetstatus.HookSucceeded:
	}
	switch {
	case sealedTarget == nil:
		report.Reason = cmp.Or(report.Reason, s.lane.GetWaitReason(), hookReason)
	case status.IsPending(sealedTarget):
		report.State, report.Reason = fleetstatus.StateVerifying, s.lane.GetWaitReason()
		if err := s.switchError.Load(); err != nil {
			report.Reason = (*err).Error()
		}
		if report.Reason != "" || !report.IsReady {
			report.State = fleetstatus.StateStaged
		}
	case status.Position != sealedTarget.Position:
		report.Reason = fmt.Sprintf("release %q was activated here after %q; only a rollback or a new release replaces it", status.Name, sealedTarget.Name)
	case status.HookState == fleetstatus.HookFailed:
		report.State, report.Reason = fleetstatus.StateFailed, hookReason
	default:
		report.State, report.Reason = fleetstatus.StateActive, hookReason
	}
}

// joinReasons appends cause, which may be empty, to reason.
func joinReasons(reason, cause string) string {
	if cause == "" {
		return reason
	}
	return reason + ": " + cause
}
