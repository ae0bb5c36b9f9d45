package agent

import (
	"cmp"
	"fmt"

	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/format/manifest"
	"rackswarm/internal/format/record"
	"rackswarm/internal/service/activation"
	"rackswarm/internal/service/content"
)

const (
	reasonCatchingUp = "catching up: no tracker or up-to-date peer has confirmed the newest record"
	reasonPaused     = "paused by an operator"
)

// getReport returns the node's status. It never waits for the disk or the reconciler.
func (n *node) getReport() fleetstatus.Report {
	statistics := n.exchange.GetStatistics()
	report := fleetstatus.Report{
		IsReady:         n.gossip.isCaughtUp(),
		IsScheduler:     statistics.IsScheduler,
		DownloadedBytes: statistics.DownloadedBytes,
		Traffic:         make(map[fleetstatus.TrafficKey]fleetstatus.TrafficCount, len(statistics.Received)),
	}
	for key, received := range statistics.Received {
		count := fleetstatus.TrafficCount{WireBytes: received.WireBytes, DecodedBytes: received.DecodedBytes}
		report.Traffic[fleetstatus.TrafficKey{ContentID: uint64(key.Content), Source: key.Source}] = count
	}
	n.role.fillReport(&report)
	if err := n.ledger.GetStoreError(); err != nil {
		report.Reason = err.Error()
	}
	if !report.IsReady {
		report.Reason = cmp.Or(report.Reason, reasonCatchingUp)
	}
	if problem, isUnreachable := n.advertiser.GetProblem(); problem != "" {
		report.Reason = cmp.Or(report.Reason, problem)
		// An agent that only dials out still gets releases, but such an origin cannot supply one.
		report.IsReady = report.IsReady && (!n.config.Self.IsOrigin || !isUnreachable)
	}
	return report
}

func (r *reconciler) fillReport(report *fleetstatus.Report) {
	current, inventory := r.plan.Load(), r.store.GetInventory()
	report.RecordPosition = current.state.Position
	report.HeldDigests, report.FreeBytes = inventory.CompleteReleases, inventory.AvailableBytes+inventory.ReclaimableBytes
	for index := range current.channels {
		report.Channels = append(report.Channels, r.describeChannel(current, &current.channels[index]))
	}
}

func (r *reconciler) countDamagedPieces() (count int64) {
	for _, local := range r.plan.Load().replicas {
		if release := local.getStatus().release; release != nil {
			count += release.GetDamagedPieceCount()
		}
	}
	return count
}

func (r *reconciler) describeChannel(current *plan, channel *channelPlan) fleetstatus.ChannelReport {
	report := fleetstatus.ChannelReport{Name: channel.name}
	status, wait := r.switchers[channel.name].activator.GetStatus(), r.switchers[channel.name].getWait()
	if !status.IsSymlinkLost() {
		report.ActiveRelease, report.ActiveDigest, report.ActivePosition, report.HookState = status.Name, status.ManifestDigest, status.Position, status.HookState
	}
	report.Reason = explainActivation(status, wait, channel.target, current.state.Limits)
	// Only the last download can be incomplete, so it is what the deferred releases wait for.
	downloads, deferralReason := channel.listDownloads(current.getStatus), ""
	for index, release := range channel.releases {
		status := current.getStatus(release.ManifestDigest)
		local := r.describeReplica(release, status)
		if index == len(downloads)-1 {
			deferralReason = joinReasons(fmt.Sprintf("release %q is downloaded first", release.Name), local.Reason)
		} else if status.mode.isDeferred() && local.State == fleetstatus.StateDownloading {
			local.Reason = deferralReason
		}
		local.IsHalted = wait.IsHalted && release == channel.target
		report.Releases = append(report.Releases, local)
	}
	return report
}

// describeReplica returns StateStaged for a sealed release.
func (r *reconciler) describeReplica(release *record.Release, status replicaStatus) fleetstatus.ReleaseReport {
	result := fleetstatus.ReleaseReport{ManifestDigest: release.ManifestDigest, State: fleetstatus.StateDownloading}
	diskError := status.openError
	if status.release != nil {
		result.VerifiedBytes = status.release.GetDurableBytes()
		diskError = cmp.Or(status.release.GetFault(), status.release.CheckWriteLatency())
	}
	switch {
	case status.isSealed():
		result.State = fleetstatus.StateStaged
	case status.manifestError != nil:
		result.State, result.Reason = fleetstatus.StateFailed, fmt.Sprintf("invalid manifest: %v", status.manifestError)
	case status.mode.isDeferred():
	case diskError != nil:
		result.Reason = diskError.Error()
	case status.release == nil && status.hasManifest:
		result.State = fleetstatus.StateVerifying // the store scans what is on disk
	case status.release != nil && result.VerifiedBytes == release.SizeBytes:
		result.State = fleetstatus.StateVerifying
	default:
		result.Reason = r.explainDownload(release.ManifestDigest, status)
	}
	return result
}

func (r *reconciler) explainDownload(digest manifest.Digest, status replicaStatus) string {
	switch {
	case status.mode == modePaused:
		return reasonPaused
	case status.wasSealed:
		return joinReasons("repairing damaged files", r.exchange.ExplainStall(content.GetFilesID(digest)))
	case status.hasManifest:
		return r.exchange.ExplainStall(content.GetFilesID(digest))
	}
	if reason := r.exchange.ExplainStall(content.GetDocumentID(digest)); reason != "" {
		return joinReasons("waiting for the manifest", reason)
	}
	return ""
}

// getWait returns what keeps the task from switching or from running the hook.
func (s *switcher) getWait() (wait activation.Wait) {
	if s.group != nil {
		wait = s.group.GetWait()
	}
	if err := s.switchError.Load(); err != nil {
		wait.Reason = (*err).Error()
	}
	return wait
}

// explainActivation returns why target, which may be nil, is not active, or what the hook is doing.
func explainActivation(status activation.Status, wait activation.Wait, target *record.Release, limits record.Limits) string {
	switch {
	case wait.Reason != "":
		return wait.Reason
	case status.HookState == fleetstatus.HookRunning:
		return "activation hook is running"
	case status.HookState == fleetstatus.HookFailed:
		return fmt.Sprintf("activation hook failed for release %q: %v", status.Name, status.HookError)
	case target != nil && (status.IsPending(target) || status.HasHookCrashed) && limits.IsReleasePaused(target):
		return reasonPaused
	case status.HookState == fleetstatus.HookPending:
		return "activation hook has not run yet"
	default:
		return ""
	}
}

// joinReasons appends cause, which may be empty, to reason.
func joinReasons(reason, cause string) string {
	if cause == "" {
		return reason
	}
	return reason + ": " + cause
}
