package operator

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"rackswarm/internal/core/activation/rollout"
	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/format/record"
	"rackswarm/internal/support/wakeup"
)

const canaryPollInterval = 200 * time.Millisecond

// stageRelease replaces the staged release, whose canaries keep it.
func (c *channelEdit) stageRelease(release record.Release) {
	if c.Staged != nil {
		c.AddEarlierCanaries(record.EarlierCanary{Release: *c.Staged, Selectors: c.resolveCanaries()})
	}
	release.Position, release.IsStagedAgain = c.next.Position, c.isNameUsed(release.Name)
	c.next.Action, c.Staged, c.Canaries = record.ActionStage, new(release), nil
	release.IsOnlyStaged = true
	c.addRecent(release)
}

// checkCanariesKnown refuses to replace the staged release unless snapshot, which may be nil, shows which canaries
// run it. A wrong guess would take a canary with a new disk back, or give a discarded release to one that never ran it.
func (c *channelEdit) checkCanariesKnown(snapshot *fleetstatus.Snapshot) error {
	if c.Staged == nil || len(c.Canaries) == 0 {
		return nil
	}
	if snapshot == nil {
		return fmt.Errorf("cannot replace the staged release %q: no tracker has reported the state of its canaries; repeat the command", c.Staged.Name)
	}
	state := snapshot.Controller.Channels[c.next.ActionChannel].FindRollout(c.Staged.Position)
	for _, server := range snapshot.ListServers(c.next.ActionChannel) {
		if c.SelectRelease(server.Member) == c.Staged && isCanaryUnknown(server, state) && !c.next.IsCordoned(server.Name) {
			return fmt.Errorf("cannot replace the staged release %q: the trackers do not know whether its canary %s runs it; start that server, or run cordon or remove-node",
				c.Staged.Name, fleetstatus.EscapeText(server.Name))
		}
	}
	return nil
}

// waitForCanaryReports returns the first snapshot that passes checkCanariesKnown, or else the last one, or nil.
func (o *Operator) waitForCanaryReports(ctx context.Context, channel *channelEdit) (last *fleetstatus.Snapshot) {
	ctx, cancel := context.WithTimeout(ctx, rollout.SilenceTimeout)
	defer cancel()
	for {
		if snapshot, err := o.trackers.GetSnapshot(ctx); err == nil {
			last = snapshot
		}
		if channel.checkCanariesKnown(last) == nil || !wakeup.Sleep(ctx, canaryPollInterval) {
			return last
		}
	}
}

// isCanaryUnknown reports whether the trackers lack both a report of canary and its entry in state, which may be nil.
func isCanaryUnknown(canary *fleetstatus.NodeStatus, state *rollout.Rollout) bool {
	mayLackEntry := !canary.HasReport || state != nil && state.LacksHistory
	return !canary.IsReachable && state.GetEntry(canary.Name).Phase == rollout.PhaseNone && mayLackEntry
}

// resolveCanaries returns a selector for each known canary that runs the staged release, or is about to, so
// that no other server activates it later. Without a snapshot, or beyond the limit, it returns Canaries.
func (c *channelEdit) resolveCanaries() (selectors []record.Selector) {
	if len(c.Canaries) == 0 || c.getSnapshot == nil || c.getSnapshot() == nil {
		return c.Canaries
	}
	state := c.getSnapshot().Controller.Channels[c.next.ActionChannel].FindRollout(c.Staged.Position)
	for _, server := range c.getSnapshot().ListServers(c.next.ActionChannel) {
		if c.SelectRelease(server.Member) == c.Staged && c.mayRunStaged(server, state) {
			selectors = append(selectors, record.Selector{Server: server.Name})
		}
	}
	if len(selectors) > record.MaxCanaryCount {
		return c.Canaries
	}
	return selectors
}

// mayRunStaged reports whether the canary has switched to the staged release, has a grant for it, or holds it and needs none.
func (c *channelEdit) mayRunStaged(canary *fleetstatus.NodeStatus, state *rollout.Rollout) bool {
	entry := state.GetEntry(canary.Name)
	report := cmp.Or(canary.Report.FindChannel(c.next.ActionChannel), &fleetstatus.ChannelReport{}).ToControllerReport()
	switch {
	case report.RunningName == c.Staged.Name:
		return true
	case report.FailedPosition == c.Staged.Position, isCanaryUnknown(canary, state):
		return false
	case entry.Phase != rollout.PhaseNone:
		return entry.Phase == rollout.PhaseGranted || entry.HasLoaded()
	default:
		isHeld := slices.Contains(canary.Report.HeldDigests, canary.ResolveVariant(c.Staged).ManifestDigest)
		return !report.HasHooks() && canary.IsReachable && isHeld && !c.next.IsCordoned(canary.Name) && !c.next.Limits.IsPaused
	}
}

// activateStaged activates the staged release where selectors match, or
// everywhere if there are none.
func (c *channelEdit) activateStaged(name string, selectors []record.Selector, skipsRehash bool) error {
	c.next.Action = record.ActionActivate
	switch {
	case isNamed(c.Active, name):
	case c.Staged == nil:
		return fmt.Errorf("cannot activate release %q: no release is staged; use publish --stage, or rollback for an earlier release", name)
	case c.Staged.Name != name:
		return fmt.Errorf("cannot activate release %q: the staged release is %q", name, c.Staged.Name)
	case len(selectors) == 0:
		c.selectStaged(c.next.Position, skipsRehash)
		c.promoteStaged()
	default:
		for _, selector := range selectors {
			c.addCanary(selector, skipsRehash)
		}
	}
	return nil
}

// addCanary activates the staged release where selector matches. Without skipsRehash,
// those servers reread it, whatever an earlier or a later step says.
func (c *channelEdit) addCanary(selector record.Selector, skipsRehash bool) {
	if !slices.Contains(c.Canaries, selector) {
		c.Canaries = append(c.Canaries, selector)
		c.selectStaged(c.next.Position, skipsRehash)
	}
	if skipsRehash {
		return
	}
	if c.RehashPosition != c.Staged.Position {
		c.RehashPosition, c.RehashSelectors = c.Staged.Position, nil
	}
	if !slices.Contains(c.RehashSelectors, selector) {
		c.RehashSelectors = append(slices.Clip(c.RehashSelectors), selector)
	}
}

// selectStaged records that the command which began at position selects the staged release.
func (c *channelEdit) selectStaged(position record.Position, skipsRehash bool) {
	for _, release := range []*record.Release{c.Staged, findRecent(c.Channel, c.Staged.Name)} {
		if release != nil {
			release.SelectedPosition, release.SkipsRehash = position, skipsRehash
		}
	}
}
