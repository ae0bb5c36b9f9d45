package replica

import (
	"rackswarm/internal/core/timeuse"
	"rackswarm/internal/format/record"
)

// GetActivity returns what the replica of release is doing, or timeuse.Idle if it is complete or deferred.
func (p *Plan) GetActivity(release *record.Release) timeuse.Activity {
	status := p.GetStatus(release.GetID())
	progress := status.GetProgress()
	switch {
	case progress.IsComplete, status.documentError != nil, status.Mode == ModeDeferred:
		return timeuse.Idle
	case status.isHeldByPause():
		return timeuse.WaitingForOperator
	case !status.hasLayout:
		return timeuse.WaitingForPublisher
	case status.Pieces == nil, status.writeCount.Load() > 0, status.diskError != nil, progress.Fault != nil:
		return timeuse.Disk
	}
	switch activity := p.config.Exchange.GetActivity(); {
	case activity != timeuse.Idle:
		return activity
	case !status.hasManifest && progress.DurableBytes >= release.SizeBytes:
		return timeuse.WaitingForPublisher
	default:
		return timeuse.Disk // The engine syncs, rereads or seals the pieces.
	}
}
