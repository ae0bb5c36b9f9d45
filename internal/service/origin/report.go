package origin

import (
	"strings"

	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/service/content"
	"rackswarm/internal/support/wakeup"
)

// FillReport sets the fields of report that depend on the role. It never waits for the disk.
func (o *Origin) FillReport(report *fleetstatus.Report) {
	if err := o.CheckReadiness(); err != nil {
		report.IsReady, report.Reason = false, err.Error()
		return
	}
	o.mutex.Lock()
	state, replicas := o.state, o.replicas
	o.mutex.Unlock()
	report.RecordPosition, report.HeldDigests, report.FreeBytes = state.Position, o.catalog.listHeldDigests(), o.catalog.availableBytes.Load()
	for _, name := range state.ListChannelNames() {
		channel := fleetstatus.ChannelReport{Name: name}
		for _, release := range state.GetChannel(name).ListReleases() {
			if shared := replicas[release.ManifestDigest]; shared != nil && channel.FindRelease(release.ManifestDigest) == nil {
				channel.Releases = append(channel.Releases, shared.describeRelease())
			}
		}
		report.Channels = append(report.Channels, channel)
	}
}

// GetDamagedPieceCount returns the number of stored pieces that this process has found damaged.
func (o *Origin) GetDamagedPieceCount() int64 {
	if !wakeup.IsClosed(o.opened) {
		return 0
	}
	return o.pieces.GetUsage().DamagedPieceCount
}

func (r *replica) describeRelease() fleetstatus.ReleaseReport {
	status, digest, peers := r.getStatus(), r.release.ManifestDigest, r.origin.config.Exchange
	report := fleetstatus.ReleaseReport{ManifestDigest: digest, State: fleetstatus.StateDownloading}
	if status.view != nil {
		report.VerifiedBytes = status.view.GetProgress().DurableBytes
	}
	switch {
	case status.isComplete():
		report.State = fleetstatus.StateStaged
	case status.manifestError != nil:
		report.State, report.Reason = fleetstatus.StateFailed, status.manifestError.Error()
	case status.fault != nil:
		report.Reason = status.fault.Error()
	case r.findUpload() != nil:
	case !r.mayDownload.Load():
		report.Reason = "paused by an operator"
	case status.view == nil:
		if stall := peers.ExplainStall(content.GetDocumentID(digest)); stall != "" {
			report.Reason = "waiting for the manifest: " + stall
		}
	case status.wasComplete:
		report.Reason = strings.TrimSuffix("repairing damaged pieces: "+peers.ExplainStall(r.id), ": ")
	default:
		report.Reason = peers.ExplainStall(r.id)
	}
	return report
}
