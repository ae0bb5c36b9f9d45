package operator

import (
	"fmt"
	"slices"

	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/format/record"
)

// stageRelease replaces the staged release, whose canaries keep it.
func (c *channelEdit) stageRelease(release record.Release) {
	if c.Staged != nil {
		c.AddEarlierCanaries(record.EarlierCanary{Release: *c.Staged, Selectors: c.resolveCanaries()})
	}
	release.Position = c.next.Position
	c.next.Action, c.Staged, c.Canaries = record.ActionStage, new(release), nil
	release.IsOnlyStaged = true
	c.addRecent(release)
}

// resolveCanaries returns a selector for each known canary that runs the staged release, or is about to, so
// that no new server is taken for a former canary. Without a snapshot, or beyond the limit, it returns Canaries.
func (c *channelEdit) resolveCanaries() (selectors []record.Selector) {
	if len(c.Canaries) == 0 || c.getSnapshot == nil || c.getSnapshot() == nil {
		return c.Canaries
	}
	servers := c.getSnapshot().ListServers(c.next.ActionChannel)
	hasFailure := slices.ContainsFunc(servers, func(server *fleetstatus.NodeStatus) bool {
		report := server.Report.FindChannel(c.next.ActionChannel)
		return report != nil && report.FailedPosition == c.Staged.Position
	})
	for _, server := range servers {
		report := server.Report.FindChannel(c.next.ActionChannel)
		// Any other server may still switch before it receives this record.
		isHeldBack := report != nil && report.ActiveRelease != c.Staged.Name && (hasFailure || len(report.HaltingNames) > 0 || c.next.IsCordoned(server.Name) || c.next.Limits.IsPaused)
		if c.SelectRelease(server.Member) == c.Staged && !isHeldBack {
			selectors = append(selectors, record.Selector{Server: server.Name})
		}
	}
	if len(selectors) > record.MaxCanaryCount {
		return c.Canaries
	}
	return selectors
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
