package operator

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/format/record"
)

// RollBackFrom is RollBack to targetName, unless a release has followed the one called fromName.
// isChanged is false if the channel was already rolled back to targetName.
func (o *Operator) RollBackFrom(ctx context.Context, fromName, targetName string, skipsRehash bool) (rollout *Rollout, isChanged bool, err error) {
	isLapsed := o.newLapseCheck(ctx)
	rollout, err = o.rollBackIfNeeded(ctx, targetName, skipsRehash, func(current *channelEdit) (isNeeded bool, err error) {
		getSnapshot := sync.OnceValue(func() *fleetstatus.Snapshot {
			snapshot, _ := o.trackers.GetSufficientSnapshot(ctx, (*fleetstatus.Snapshot).HasLeader) // Without it, the record decides.
			return snapshot
		})
		isChanged, err = (&channelEdit{Channel: current.Channel, next: current.next, isLapsed: isLapsed, getSnapshot: getSnapshot}).checkNewestRelease(fromName, targetName)
		return isChanged, err
	})
	return rollout, isChanged, err
}

// checkNewestRelease reports whether the channel still needs the rollback from fromName to targetName.
func (c *channelEdit) checkNewestRelease(fromName, targetName string) (isNeeded bool, err error) {
	if !isNamed(getTarget(c.Channel), fromName) {
		if fleetstatus.IsRolledBack(c.Channel) && c.Active.Name == targetName {
			return false, nil
		}
		return false, fmt.Errorf("release %q is not rolled back: it was %w by %s", fromName, ErrSuperseded, describeTarget(c.Channel))
	}
	// fromName may have been staged again after a later release.
	if c.Active != nil && c.Active.Name != targetName && c.next.IsPublishedAfter(c.next.ActionChannel, c.Active.Name, fromName) {
		return false, fmt.Errorf("release %q is not rolled back: it was %w by the active release %q", fromName, ErrSuperseded, c.Active.Name)
	}
	for _, canary := range c.EarlierCanaries {
		if name := canary.Release.Name; name != targetName && c.next.IsPublishedAfter(c.next.ActionChannel, name, fromName) && c.hasRemainingCanary(canary) {
			return false, fmt.Errorf("release %q is not rolled back: it was %w by %q, which is active on its canaries", fromName, ErrSuperseded, name)
		}
	}
	for _, publication := range c.Publications {
		if publication.ReleaseName != fromName && c.isLive(publication) {
			return false, fmt.Errorf("release %q is not rolled back: it is being %w by the publication of %q", fromName, ErrSuperseded, publication.ReleaseName)
		}
	}
	return true, nil
}

// hasRemainingCanary reports whether a server runs the release of canary, or is its canary and none of a later release.
func (c *channelEdit) hasRemainingCanary(canary record.EarlierCanary) bool {
	snapshot := c.getSnapshot()
	if snapshot == nil || !snapshot.HasLeader() { // A partitioned tracker lacks the servers that have joined since.
		return slices.ContainsFunc(canary.Selectors, func(selector record.Selector) bool { return !slices.Contains(c.Canaries, selector) })
	}
	return slices.ContainsFunc(snapshot.ListServers(c.next.ActionChannel), func(server *fleetstatus.NodeStatus) bool {
		if !server.IsReachable && slices.Contains(snapshot.RemovedNames, server.Name) { // A partitioned tracker still lists it.
			return false
		}
		report, earlier := server.Report.FindChannel(c.next.ActionChannel), c.FindEarlierCanary(server.Member)
		return report != nil && report.ActiveRelease == canary.Release.Name ||
			earlier != nil && earlier.Position == canary.Release.Position && c.SelectRelease(server.Member) != c.Staged
	})
}
