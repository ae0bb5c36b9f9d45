package agent

import (
	"cmp"
	"slices"

	"rackswarm/internal/core/activation/agentstate"
	"rackswarm/internal/core/storage"
	"rackswarm/internal/core/timeuse"
	"rackswarm/internal/format/manifest"
	"rackswarm/internal/format/record"
	"rackswarm/internal/service/replica"
)

// plan is what one record asks of one server. It is immutable once the reconciler has published it.
type plan struct {
	state    record.State // zero until the node has a record
	channels []*channelPlan
	replicas *replica.Plan
	// busyChannels are those of channels that had an incomplete release or a pending activation.
	busyChannels []*channelPlan

	subscriptionError error
}

// channelPlan is the part of a plan for one subscribed channel.
type channelPlan struct {
	switcher  *switcher
	inputs    agentstate.Inputs // without VerifiedIDs
	needs     replica.Channel
	linkedID  manifest.Digest // of the release that the symlink names
	currentID manifest.Digest // of agentstate.State.Current
	// ungranted is the assigned release if agentstate.View.HasUngrantedSwitch is true, or nil.
	ungranted *record.Release
	// awaitsGrant is set if the server needs a tracker to switch, or an unfinished plan needs its reports.
	awaitsGrant bool
	// wait is the activity of the channel while it neither downloads nor has an attempt.
	wait timeuse.Activity
	// usable has, by ID, the open releases that the activator may use once they are sealed. Each already requires the reread that is due.
	usable map[manifest.Digest]*storage.Release
}

func (c *channelPlan) getInputs() agentstate.Inputs {
	inputs := c.inputs
	for id, release := range c.usable {
		if release.IsSealed() {
			inputs.VerifiedIDs = append(inputs.VerifiedIDs, id)
		}
	}
	return inputs
}

// describeNeeds returns the replicas and the retention that view needs. heldDigests are those of the server's complete releases.
// The uploads are last, and the oldest of them first, so that an interrupted upload delays no earlier release.
func describeNeeds(name string, view *agentstate.View, heldDigests []manifest.Digest) replica.Channel {
	needs := replica.Channel{Name: name, IsSequential: true}
	for _, release := range view.Retained {
		needs.RetainedIDs = append(needs.RetainedIDs, release.GetID())
	}
	pinnedIDs := []manifest.Digest{view.GetLinkedID(), view.Current.GetID(), view.LastGood.GetID()}
	for _, release := range []*record.Release{view.FindFallback(), findPlanFallback(view)} {
		if release != nil && slices.Contains(heldDigests, release.ManifestDigest) {
			pinnedIDs = append(pinnedIDs, release.GetID())
		} else if release != nil && !release.IsUnresolved() && !slices.Contains(needs.RetainedIDs, release.GetID()) {
			// The server may have a part of it, or all of it without an index.
			needs.RetainedIDs = slices.Insert(needs.RetainedIDs, 0, release.GetID())
		}
	}
	needs.RunningIDs = listDistinct(pinnedIDs)

	var revertTarget, blocked *record.Release
	if view.NeedsRevert() && view.Fallback != view.LastGood {
		revertTarget = view.FindFallback()
	}
	if view.IsPending(view.Selected) {
		blocked = view.Selected
	}
	needs.Pending = cmp.Or(view.Assigned, blocked)
	needs.Releases = listDistinct(slices.Concat([]*record.Release{view.Assigned, revertTarget}, view.ListReplacedPins(), []*record.Release{blocked}, view.Channel.ListReleases()))
	needs.Releases = slices.DeleteFunc(needs.Releases, (*record.Release).IsUnresolved) // The labels select none of its variants.
	// A canary that pins two later releases keeps the active one only while it fits, so that a staged fix needs no fourth.
	if active := view.Channel.Active; active != nil && view.LastGood.Position.Compare(active.Position) > 0 && view.LastGood != view.Current && view.IsPending(view.Channel.Staged) {
		needs.Releases = slices.DeleteFunc(needs.Releases, func(release *record.Release) bool { return release == active })
		needs.RetainedIDs = listDistinct(append(needs.RetainedIDs, active.GetID()))
	}
	return needs
}

// findPlanFallback returns the fallback of a plan that may still roll back, or nil.
func findPlanFallback(view *agentstate.View) *record.Release {
	if plan := view.Channel.GetPlan(); plan != nil && view.SucceededPosition != plan.ReleasePosition {
		return plan.Fallback
	}
	return nil
}

// listDistinct returns the first occurrence of each of values other than the zero value.
func listDistinct[T comparable](values []T) (distinct []T) {
	var zero T
	for _, value := range values {
		if value != zero && !slices.Contains(distinct, value) {
			distinct = append(distinct, value)
		}
	}
	return distinct
}

// getRelease returns the open replica with id, or nil.
func (p *plan) getRelease(id manifest.Digest) *storage.Release {
	if pieces, isOpen := p.replicas.GetStatus(id).Pieces.(*treePieces); isOpen {
		return pieces.Release
	}
	return nil
}
