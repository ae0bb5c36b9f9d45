package replica

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"rackswarm/internal/core/activation/agentstate"
	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/format/manifest"
	"rackswarm/internal/format/record"
	"rackswarm/internal/service/content"
)

// ReasonPaused explains a download or an activation that a pause holds.
const ReasonPaused = agentstate.ReasonPaused

const reasonRepairing = "repairing damaged files"

// Plan is one record with the replicas that fulfil it. The zero value has none. Its methods
// describe the present state of those replicas, and never wait for the disk.
type Plan struct {
	State record.State
	// IsCaughtUp is set if State was read after the node had caught up.
	IsCaughtUp bool

	replicas map[manifest.Digest]*replica
	config   *Config
	channels []Channel
	list     releaseList
	index    *listIndex // of list, or nil
	retained retainedIndex
	// isUnretained has the manifest digests that the policy lists only as cache or expired.
	isUnretained map[manifest.Digest]bool
}

// GetStatus returns the status of the replica with id; zero if there is none.
func (p *Plan) GetStatus(id manifest.Digest) Status {
	if local := p.replicas[id]; local != nil {
		return local.getStatus()
	}
	return Status{}
}

// CountDamagedPieces returns how many stored pieces of the replicas were found damaged.
func (p *Plan) CountDamagedPieces() (count int64) {
	for _, local := range p.replicas {
		count += local.getStatus().GetProgress().DamagedPieceCount
	}
	return count
}

// DescribeChannel returns the name and the releases of channel.
func (p *Plan) DescribeChannel(channel Channel) fleetstatus.ChannelReport {
	report := fleetstatus.ChannelReport{Name: channel.Name}
	download, deferralReason := findDownload(&channel, p.GetStatus), ""
	for _, release := range channel.Releases {
		described := p.describeRelease(release, deferralReason)
		if release == download {
			deferralReason = joinReasons(fmt.Sprintf("release %q is downloaded first", release.Name), described.Reason)
		}
		report.Releases = append(report.Releases, described)
	}
	return report
}

// ExplainRepair describes the first damaged release of channel.RunningIDs that DescribeChannel omits, or returns "".
func (p *Plan) ExplainRepair(channel Channel) string {
	for _, id := range channel.RunningIDs {
		status := p.GetStatus(id)
		if status.Pieces == nil || slices.ContainsFunc(channel.Releases, func(release *record.Release) bool { return release.GetID() == id }) {
			continue
		}
		if progress := status.GetProgress(); needsRepair(progress, &status.Release) {
			reason := fmt.Sprintf("%s of release %q", reasonRepairing, cmp.Or(status.Release.Name, id.String()))
			if diskError := cmp.Or(status.diskError, progress.Fault); diskError != nil {
				return joinReasons(reason, diskError.Error())
			}
			return joinReasons(reason, p.config.Exchange.ExplainStall(content.GetFilesID(id)))
		}
	}
	return ""
}

// needsRepair reports whether a copy of release that was complete has lost pieces. A rehash or a commit also clears IsComplete.
func needsRepair(progress Progress, release *record.Release) bool {
	return !progress.IsComplete && (progress.DamagedPieceCount > 0 || progress.DurableBytes < release.SizeBytes)
}

// describeRelease returns StateStaged for a complete release.
func (p *Plan) describeRelease(release *record.Release, deferralReason string) fleetstatus.ReleaseReport {
	status := p.GetStatus(release.GetID())
	progress := status.GetProgress()
	report := fleetstatus.ReleaseReport{ManifestDigest: release.ManifestDigest, State: fleetstatus.StateDownloading, VerifiedBytes: progress.DurableBytes, HasUnreadPieces: progress.HasUnreadPieces}
	switch diskError := cmp.Or(status.diskError, progress.Fault, progress.Warning); {
	case progress.IsComplete:
		report.State = fleetstatus.StateStaged
		report.HasUnreadPieces = report.HasUnreadPieces || !status.isReadSince(p.getSelectionTime(release))
	case status.documentError != nil:
		report.State, report.Reason = fleetstatus.StateFailed, status.documentError.Error()
	case status.Mode.isDeferred():
		report.Reason = deferralReason
	case diskError != nil:
		report.Reason = diskError.Error()
	case status.Pieces == nil && status.hasLayout, status.hasManifest && progress.DurableBytes == release.SizeBytes:
		report.State = fleetstatus.StateVerifying // The engine reads what is on the disk.
	case p.config.Engine.FindUpload(release) != nil:
	case status.isHeldByPause():
		report.Reason = ReasonPaused
	default:
		report.Reason = p.explainStall(release, status)
	}
	return report
}

// getSelectionTime returns when the node learned of the last command that has selected release; zero if that is unknown.
func (p *Plan) getSelectionTime(release *record.Release) time.Time {
	if p.index == nil || p.index.bySelectedPosition[getSelectedPosition(release)] == nil {
		return time.Time{}
	}
	return p.index.bySelectedPosition[getSelectedPosition(release)].selectedAt
}

func (p *Plan) explainStall(release *record.Release, status Status) string {
	if !status.hasLayout || !status.hasManifest && !release.IsDraft {
		if reason := p.config.Exchange.ExplainStall(content.GetReleaseDocumentID(release.GetID(), release.ManifestDigest)); reason != "" {
			return joinReasons("waiting for the manifest", reason)
		}
	}
	reason := p.config.Exchange.ExplainStall(content.GetFilesID(release.GetID()))
	if (status.wasComplete() || status.isRepair) && needsRepair(status.GetProgress(), release) {
		return joinReasons(reasonRepairing, reason)
	}
	return reason
}

// joinReasons appends cause, which may be empty, to reason.
func joinReasons(reason, cause string) string {
	if cause == "" {
		return reason
	}
	return reason + ": " + cause
}
