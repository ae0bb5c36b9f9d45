package replica

import (
	"context"
	"slices"

	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/core/retention"
	"rackswarm/internal/core/supersession"
	"rackswarm/internal/format/manifest"
	"rackswarm/internal/format/record"
	"rackswarm/internal/service/content"
)

// GetDownload returns the state of release in the last Plan, and in the rack.
func (s *Set) GetDownload(release *record.Release) supersession.Download {
	download := supersession.Download{RackFraction: s.config.Exchange.GetRackFraction(content.GetFilesID(release.GetID()))}
	if plan := s.plan.Load(); plan != nil {
		status := plan.GetStatus(release.GetID())
		download.IsComplete = status.wasComplete()
		download.IsStalled = status.documentError != nil || status.isStalled && plan.describeRelease(release, "").State == fleetstatus.StateDownloading
	}
	return download
}

// addSupersededGoals serves each Channel.Superseded without opening it, so that it yields its space to any upload.
func (d *decisionInputs) addSupersededGoals(goals map[manifest.Digest]Goal) {
	for _, channel := range d.channels {
		for _, release := range channel.Superseded {
			if goal, isNeeded := goals[release.GetID()]; !isNeeded || goal.isRetained {
				goals[release.GetID()] = Goal{Release: *release, isRetained: true, offersManifest: true, offersDeltas: true}
			}
		}
	}
}

// listSuperseded keeps each Channel.Superseded and its delta bases as the most valuable cache.
func (d *decisionInputs) listSuperseded() (entries []retention.Entry) {
	for _, channel := range d.channels {
		for _, release := range channel.Superseded {
			entries = append(entries, retention.Entry{ID: release.GetID(), ManifestDigest: release.ManifestDigest, Channel: channel.Name})
		}
		for _, release := range channel.Superseded {
			for _, base := range release.Delta.ListBases() {
				entries = append(entries, retention.Entry{ID: base.BaseDigest, ManifestDigest: base.BaseDigest, Channel: channel.Name})
			}
		}
	}
	for index := range entries {
		entries[index].Class, entries[index].IsProvisional, entries[index].IgnoresDeadline = retention.ClassCache, true, true
	}
	return slices.Clip(entries)
}

// attachRetainedLayout lets a retained replica encode deltas until detach is called. It returns nil without the manifest.
func (r *replica) attachRetainedLayout(ctx context.Context, document *content.Document) (detach func()) {
	if document == nil {
		return nil
	}
	release, err := manifest.Parse(document.GetBytes())
	if err != nil {
		return nil
	}
	files := filesContent{layout: release.DeduplicatePieces()}
	if r.id != document.GetDigest() {
		files.numberExtents(files.layout)
	}
	return r.config.Deltas.AttachLayout(ctx, r.id, files.layout)
}
