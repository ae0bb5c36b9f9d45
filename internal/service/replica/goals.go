package replica

import (
	"slices"
	"time"

	"rackswarm/internal/format/manifest"
	"rackswarm/internal/format/record"
)

// Channel is what one channel asks of a node.
type Channel struct {
	Name string
	// Releases are the record's releases of the channel, in download order.
	Releases []*record.Release
	// IsSequential defers each release until those before it were complete, or have stalled.
	IsSequential bool
	// Pending is the one of Releases that the node has yet to activate, or nil.
	Pending *record.Release
	// RunningIDs are the releases that a service may be running. They stay open, so that they are repaired.
	RunningIDs []manifest.Digest
	// RunsElsewhere is set if other nodes run those, so that a pause holds the download of one that was never complete.
	RunsElsewhere bool
	// RehashTimes, by ID, require a later verification than the command that selects a release does.
	RehashTimes map[manifest.Digest]time.Time
	// RetainedIDs are those within --retain-releases, the most useful for a rollback first. The Set adds the others that the record lists.
	RetainedIDs []manifest.Digest
	// Superseded are replaced releases that servers still download, the most useful first. They are served while they fit.
	Superseded []*record.Release
	// Refill is the retained release that the node downloads, or nil.
	Refill *record.Release
}

// decisionInputs are the inputs of one call of Set.Apply. Its methods are pure functions.
type decisionInputs struct {
	state     record.State // without lapsed publications
	channels  []Channel
	list      releaseList
	index     *listIndex // of list, or nil
	inherited inheritedReleases
	retained  retainedIndex // of state
	// isOrigin is Config.IsOrigin, and hasRetentionLimit is set if Config.RetainedReleaseCount is.
	isOrigin, hasRetentionLimit bool
	// followsChannel is Config.FollowsChannel.
	followsChannel func(name string) bool
	statuses       map[manifest.Digest]Status // of the running replicas
	// isAnyClosing is set while a replica that no channel needs has yet to close.
	isAnyClosing bool
	now          time.Time
	// basePinDuration is Config.BasePinDuration.
	basePinDuration time.Duration
	// servesRetained is set if Config.FindRetained is.
	servesRetained bool
	// requestedReleases are the last releases whose manifests were fetched for a refill or a pull. They are served beyond the limit.
	requestedReleases []requestedRelease
}

// findDownload returns the release for which the later ones of channel are deferred, or nil.
func findDownload(channel *Channel, getStatus func(manifest.Digest) Status) *record.Release {
	for _, release := range channel.Releases {
		if status := getStatus(release.GetID()); channel.IsSequential && !status.wasComplete() && !status.isStalled {
			return release
		}
	}
	return nil
}

func (d *decisionInputs) getStatus(id manifest.Digest) Status { return d.statuses[id] }

// selectGoals returns a goal for each replica that the channels need. Channels share the replica of one ID.
func (d *decisionInputs) selectGoals() map[manifest.Digest]Goal {
	goals := make(map[manifest.Digest]Goal, len(d.channels))
	for _, channel := range d.channels {
		if channel.Refill != nil {
			goals[channel.Refill.GetID()] = Goal{Release: *channel.Refill, Mode: ModeDownload}
		}
		for _, id := range channel.RunningIDs {
			goal := Goal{Release: d.findRelease(id), Mode: ModeDownload} // A pause delays no repair.
			if channel.RunsElsewhere && d.state.Limits.IsPaused {
				goal.Mode, goal.isRepair = ModePaused, d.wasComplete(&goal.Release)
			}
			goals[id] = goal
		}
	}
	for _, channel := range d.channels {
		download, isDeferred := findDownload(&channel, d.getStatus), false
		for _, release := range channel.Releases {
			goal := goals[release.GetID()]
			goal.Release, goal.Mode = *release, max(goal.Mode, d.selectMode(release, isDeferred))
			goal.isRepair = goal.Mode == ModePaused && (goal.isRepair || d.wasComplete(release))
			if since := d.selectRehashTime(&channel, release); since.After(goal.RehashSince) {
				goal.RehashSince = since
			}
			goals[release.GetID()], isDeferred = goal, isDeferred || release == download
		}
		for id, since := range channel.RehashTimes {
			if goal, isNeeded := goals[id]; isNeeded && since.After(goal.RehashSince) {
				goal.RehashSince = since
				goals[id] = goal
			}
		}
	}
	if d.servesRetained {
		d.addRetainedGoals(goals)
		d.addSupersededGoals(goals)
	}
	return goals
}

func (d *decisionInputs) wasComplete(release *record.Release) bool {
	entry := d.getIndex().findSelection(release)
	return entry != nil && entry.wasComplete
}

// listNewlyComplete returns the argument of releaseList.markComplete, without the releases that the list has marked.
func (d *decisionInputs) listNewlyComplete() map[manifest.Digest]record.Position {
	completed := map[manifest.Digest]record.Position{}
	addRelease := func(release *record.Release) {
		if entry := d.getIndex().findSelection(release); entry != nil && !entry.wasComplete && d.statuses[release.GetID()].wasComplete() {
			completed[release.GetID()] = getSelectedPosition(release)
		}
	}
	for _, channel := range d.channels {
		for _, id := range channel.RunningIDs {
			addRelease(new(d.findRelease(id)))
		}
		for _, release := range channel.Releases {
			addRelease(release)
		}
		if channel.Refill != nil {
			addRelease(channel.Refill)
		}
	}
	return completed
}

// addRetainedGoals adds the first maxServedRetainedCount rollback releases that goals lacks, those of requestedReleases,
// and each that is active in its channel.
func (d *decisionInputs) addRetainedGoals(goals map[manifest.Digest]Goal) {
	maxGoalCount := len(goals) + maxServedRetainedCount
	for _, entry := range d.listRollbacks() {
		if goal, isNeeded := goals[entry.ID]; isNeeded && !goal.isRetained {
			continue
		}
		active := d.state.GetChannel(entry.Channel).Active
		isActive := goals[entry.ID].offersManifest || active != nil && active.GetID() == entry.ID
		if isActive || len(goals) < maxGoalCount {
			goals[entry.ID] = Goal{Release: d.findRelease(entry.ID), isRetained: true, offersManifest: isActive}
		}
	}
	for _, requested := range d.requestedReleases {
		if _, isNeeded := goals[requested.id]; !isNeeded {
			goals[requested.id] = Goal{Release: d.findRelease(requested.id), isRetained: true}
		}
	}
}

func (d *decisionInputs) selectMode(release *record.Release, isDeferred bool) Mode {
	// A download can take over the files of a superseded one only if that is closed. A rollback needs none.
	isDeferred = isDeferred || d.isAnyClosing && !release.IsRollback && d.statuses[release.GetID()].Mode.isDeferred()
	switch isPaused := d.state.Limits.IsReleasePaused(release); {
	case isDeferred && isPaused:
		return ModeIdle
	case isDeferred:
		return ModeDeferred
	case isPaused:
		return ModePaused
	}
	return ModeDownload
}

// selectRehashTime returns the time after which the pieces of release must have been verified before
// the node reports it complete or activates it. It is zero if any earlier verification suffices.
func (d *decisionInputs) selectRehashTime(channel *Channel, release *record.Release) time.Time {
	isReported := d.statuses[release.GetID()].wasComplete() || slices.Contains(channel.RunningIDs, release.GetID())
	isForActivation := d.state.GetChannel(channel.Name).Active.IncludesContent(release) || release.IsRollback || release.SelectedPosition.Compare(release.Position) > 0
	if release.SkipsRehash || isReported && isForActivation && !channel.Pending.IncludesContent(release) {
		return time.Time{}
	}
	if entry := d.getIndex().bySelectedPosition[getSelectedPosition(release)]; entry != nil {
		return entry.selectedAt
	}
	if status := d.statuses[release.GetID()]; status.Release == *release && !status.RehashSince.IsZero() {
		return status.RehashSince // A pinned release outlasts its entry.
	}
	// The list has a later selection of the release, from a history that a recovery has replaced.
	return slices.MaxFunc(d.list, func(a, b listEntry) int { return a.selectedAt.Compare(b.selectedAt) }).selectedAt
}

// findRelease returns the committed release with id, of which only that may be known.
func (d *decisionInputs) findRelease(id manifest.Digest) record.Release {
	if entry := d.getIndex().committedByID[id]; entry != nil {
		return entry.Release
	}
	return record.Release{ManifestDigest: id}
}
