package operator

import (
	"context"
	"fmt"

	"rackswarm/internal/core/fleetstatus"
)

// RollBackFrom is RollBack to targetName, unless a release has followed the one called fromName.
// isChanged is false if the channel was already rolled back to targetName.
func (o *Operator) RollBackFrom(ctx context.Context, fromName, targetName string, skipsRehash bool) (rollout *Rollout, isChanged bool, err error) {
	isLapsed := o.newLapseCheck(ctx)
	rollout, err = o.rollBackIfNeeded(ctx, targetName, skipsRehash, func(current *channelEdit) (isNeeded bool, err error) {
		isChanged, err = (&channelEdit{Channel: current.Channel, next: current.next, isLapsed: isLapsed}).checkNewestRelease(fromName, targetName)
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
		if name := canary.Release.Name; name != targetName && c.next.IsPublishedAfter(c.next.ActionChannel, name, fromName) {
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
