package replica

import (
	"cmp"
	"slices"
	"time"

	"rackswarm/internal/core/retention"
	"rackswarm/internal/format/manifest"
	"rackswarm/internal/format/record"
)

// cacheLifetime is how long pieces that no channel needs are kept for a repeated publication, if they fit.
const cacheLifetime = 24 * time.Hour

// buildPolicy assigns a class to every release that the node knows.
func (d *decisionInputs) buildPolicy() retention.Policy {
	policy := retention.Policy{Entries: slices.Concat(d.listNamed(), d.listRollbacks(), d.listBases(), d.listSuperseded()), CacheDeadline: d.selectCacheDeadline()}
	policy.Entries = slices.Grow(policy.Entries, len(d.list))
	isOpening, lacksManifest := map[string]bool{}, map[string]bool{}
	for _, channel := range d.channels {
		if active := d.state.GetChannel(channel.Name).Active; active != nil && !d.isOrigin {
			policy.NextReleaseBytes = max(policy.NextReleaseBytes, active.SizeBytes)
		}
		if d.lacksManifest(channel) {
			isOpening[channel.Name], lacksManifest[channel.Name] = d.isOpeningRelease(channel), true
		}
	}
	for _, entry := range d.list {
		isAwaited, mayBeReused := isOpening[entry.channel], lacksManifest[entry.channel]
		listed := newPolicyEntry(entry.Release, d.classifyUnneeded(entry, mayBeReused))
		listed.Channel, listed.IsAwaited = entry.channel, isAwaited
		if listed.Class < retention.ClassHistory && d.retained.includes(&entry) {
			listed.Class, listed.IsListed, listed.IsSurplus = retention.ClassHistory, true, !isAwaited && d.limitsRetention(entry.channel)
		}
		policy.Entries = append(policy.Entries, listed)
	}
	policy.Entries = append(policy.Entries, d.inherited.listPolicyEntries()...)
	return policy
}

// limitsRetention reports whether the node keeps the listed releases of channel beyond Channel.RetainedIDs only as last copies.
// An origin does not while the record lacks the list, which the first command takes from the origins.
func (d *decisionInputs) limitsRetention(channel string) bool {
	if d.isOrigin {
		return d.hasRetentionLimit && !d.retained.lacksList[channel]
	}
	return d.hasRetentionLimit || d.followsChannel != nil && !d.followsChannel(channel)
}

// selectUnretained returns the manifest digests whose highest class in policy is cache or expired.
func selectUnretained(policy retention.Policy) map[manifest.Digest]bool {
	isUnretained := map[manifest.Digest]bool{}
	for _, entry := range policy.Entries {
		wasUnretained, isListed := isUnretained[entry.ManifestDigest]
		isUnretained[entry.ManifestDigest] = entry.Class <= retention.ClassCache && (wasUnretained || !isListed)
	}
	return isUnretained
}

func newPolicyEntry(release record.Release, class retention.Class) retention.Entry {
	entry := retention.Entry{ID: release.GetID(), Class: class, AllowsHardLinks: release.SkipsRehash}
	if !release.IsDraft {
		entry.ManifestDigest = release.ManifestDigest
	}
	return entry
}

// listNamed returns the running releases, the committed ones in download order, and the uploads
// from the latest. Neither an upload nor a paused release evicts the target of a rollback.
func (d *decisionInputs) listNamed() (entries []retention.Entry) {
	var committed, uploads []*record.Release
	headroomBytes := map[*record.Release]int64{}
	for _, channel := range d.channels {
		for _, id := range channel.RunningIDs {
			entries = append(entries, newPolicyEntry(d.findRelease(id), retention.ClassPinned))
		}
		for _, release := range channel.Releases {
			if first := channel.Releases[0]; channel.IsSequential && release != first && d.statuses[first.GetID()].isUnopened() {
				headroomBytes[release] = first.SizeBytes
			}
		}
		committed, uploads = append(committed, channel.Releases...), append(uploads, d.state.GetChannel(channel.Name).ListUploads()...)
	}
	for _, release := range committed {
		isUpload := slices.ContainsFunc(uploads, func(upload *record.Release) bool { return upload.IncludesContent(release) })
		if entry := newPolicyEntry(*release, retention.ClassPinned); !isUpload {
			// A closing replica is still pinned, but may be about to free the space.
			entry.IsProvisional = d.state.Limits.IsReleasePaused(release) || d.isAnyClosing
			entry.HeadroomBytes = headroomBytes[release]
			entries = append(entries, entry)
		}
	}
	slices.SortFunc(uploads, func(a, b *record.Release) int { return b.Position.Compare(a.Position) })
	for _, release := range record.ListContents(uploads...) {
		entry := newPolicyEntry(*release, retention.ClassUpload)
		entry.IsProvisional = true
		entries = append(entries, entry)
	}
	return entries
}

// listRollbacks ranks the previous release of every channel above the older ones of any.
// The refill of one evicts no other.
func (d *decisionInputs) listRollbacks() []retention.Entry {
	committed := d.getIndex().committedByID
	var entriesByRank [][]retention.Entry
	for _, channel := range d.channels {
		for rank, id := range channel.RetainedIDs {
			entry := retention.Entry{ID: id, Class: retention.ClassRollback, Channel: channel.Name, IsProvisional: true}
			if listed := committed[id]; listed != nil {
				entry.ManifestDigest = listed.ManifestDigest
			}
			for len(entriesByRank) <= rank {
				entriesByRank = append(entriesByRank, nil)
			}
			entriesByRank[rank] = append(entriesByRank[rank], entry)
		}
	}
	return slices.Concat(entriesByRank...)
}

// listBases keeps the delta bases of each named release, although it may have replaced them.
// Once that release is complete, they only serve the deltas of other nodes.
func (d *decisionInputs) listBases() (entries []retention.Entry) {
	contents := d.state.IndexContents()
	for _, channel := range d.channels {
		for _, release := range channel.Releases {
			class := retention.ClassBase
			if status := d.statuses[release.GetID()]; status.wasComplete() && d.basePinDuration > 0 {
				if class = retention.ClassRollback; d.now.Sub(status.completedAt) >= d.basePinDuration {
					continue
				}
			}
			for _, base := range contents.ListDeltaBases(release) {
				for _, entry := range d.getIndex().byManifestDigest[base.BaseDigest] {
					listed := newPolicyEntry(entry.Release, class)
					listed.Channel = entry.channel
					entries = append(entries, listed)
				}
			}
		}
	}
	return entries
}

// classifyUnneeded returns the class that entry has unless a channel needs it.
func (d *decisionInputs) classifyUnneeded(entry listEntry, mayBeReused bool) retention.Class {
	switch {
	case !entry.isUpload && entry.Position.Compare(d.state.Position) > 0:
		return retention.ClassRollback // The ledger has lost the record that committed it.
	case entry.isUpload && d.findSuccessor(entry) == nil, mayBeReused:
		return retention.ClassCache
	}
	return retention.ClassExpired
}

// findSuccessor returns the release that a command which began after upload has committed in its channel, or nil.
func (d *decisionInputs) findSuccessor(upload listEntry) *record.Release {
	channel := d.state.GetChannel(upload.channel)
	newest := cmp.Or(channel.Staged, channel.Active)
	if newest == nil || newest.Position.Compare(upload.Position) < 0 || getSelectedPosition(newest).Compare(upload.Position) < 0 {
		return nil
	}
	if newest.SelectedPosition.Compare(newest.Position) > 0 {
		return nil // An activation has replaced the position at which its publication began.
	}
	return newest
}

// lacksManifest reports whether a release or publication of channel has yet to find the stored pieces that it reuses.
func (d *decisionInputs) lacksManifest(channel Channel) bool {
	return len(d.state.GetChannel(channel.Name).Publications) > 0 || d.isOpeningRelease(channel)
}

// isOpeningRelease is lacksManifest for the committed releases of channel.
func (d *decisionInputs) isOpeningRelease(channel Channel) bool {
	state := d.state.GetChannel(channel.Name)
	return slices.ContainsFunc(channel.Releases, func(release *record.Release) bool {
		status := d.statuses[release.GetID()]
		return (state.Active.IncludesContent(release) || state.Staged.IncludesContent(release)) && !status.hasManifest && status.documentError == nil
	})
}

// selectCacheDeadline returns retention.Policy.CacheDeadline. An origin cannot tell which upload a piece
// belonged to, so it deletes such pieces early only if every unfinished upload has a successor.
func (d *decisionInputs) selectCacheDeadline() time.Time {
	if d.state.Position == (record.Position{}) || slices.ContainsFunc(d.channels, d.lacksManifest) {
		return time.Time{}
	}
	if len(d.list) == 0 {
		return time.Unix(0, 0) // The node has lost its state, and the first publication may reuse what it stores.
	}
	oldest := d.now.Add(-cacheLifetime).Truncate(time.Hour)
	deadline := oldest
	for _, entry := range d.list {
		if !entry.isUpload || entry.selectedAt.Before(oldest) {
			continue
		}
		successor := d.findSuccessor(entry)
		if successor == nil {
			return oldest
		}
		if selectedAt, _ := d.list.findSelectionTime(successor); selectedAt.After(deadline) {
			deadline = selectedAt
		}
	}
	return deadline
}
