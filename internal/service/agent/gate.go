package agent

import (
	"cmp"
	"time"

	"rackswarm/internal/core/activation/agentstate"
	"rackswarm/internal/format/manifest"
	"rackswarm/internal/format/record"
)

// switchGate makes a server reread a release before a switch that does not directly follow the command which selected it:
// after a cordon, a pause, a halt, an earlier step or a restart, for a revert, a plan's rollback or a recovery, and to restore the symlink.
type switchGate struct {
	// startTime is that of the first pass. A process cannot know what has blocked its predecessor.
	startTime       time.Time
	blockedPosition record.Position // of the newest release whose activation was blocked or reverted
	rehashTimes     map[manifest.Digest]time.Time
}

// updateRehashTimes returns, by ID, each release to which a switch is due, with the time since which it must have been read.
// The time of the command that selects the release applies if it is later. signed is view.Channel without the plan's rollback.
func (g *switchGate) updateRehashTimes(view *agentstate.View, signed record.Channel, now time.Time) map[manifest.Digest]time.Time {
	g.startTime = cmp.Or(g.startTime, now)
	assigned, selected, times := view.Assigned, view.Selected, map[manifest.Digest]time.Time{}
	requireRehash := func(id manifest.Digest) { times[id] = cmp.Or(g.rehashTimes[id], now) }
	if selected != assigned && selected.Position.Compare(view.Current.Position) > 0 && selected.Position.Compare(g.blockedPosition) > 0 {
		g.blockedPosition = selected.Position
	}
	switch rollback := signed.GetPlanRollback(); {
	case assigned == nil:
	case assigned.IsMoved():
		requireRehash(assigned.GetID())
	case assigned.SkipsRehash:
		times[assigned.GetID()] = time.Time{}
	case assigned.Position.Compare(g.blockedPosition) <= 0, rollback != nil && rollback.Position == assigned.Position:
		requireRehash(assigned.GetID())
	default:
		times[assigned.GetID()] = g.startTime
	}
	if view.NeedsRevert() {
		requireRehash(view.Fallback.GetID())
	}
	if view.IsSymlinkLost() {
		requireRehash(view.Current.GetID())
	}
	g.rehashTimes = times
	return times
}
