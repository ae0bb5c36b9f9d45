package fleetstatustest

import (
	"slices"

	"rackswarm/internal/core/activation/rollout"
	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/format/record"
)

// The entries of a server whose hook has failed, that has crashed after its hook and runs again, and that has a grant.
var (
	FailedEntry  = rollout.Entry{Phase: rollout.PhaseFailed, Cause: "activation hook failed: exit status 1"}
	CrashedEntry = rollout.Entry{Phase: rollout.PhaseFaulted, Cause: "the server has crashed"}
	GrantedEntry = rollout.Entry{Phase: rollout.PhaseGranted}
)

// EditRollout returns the controller's rollout of release in the default channel of snapshot, which it adds if necessary.
func EditRollout(snapshot *fleetstatus.Snapshot, release *record.Release) *rollout.Rollout {
	channel := snapshot.Controller.Channels[record.DefaultChannel]
	if channel.FindRollout(release.Position) == nil {
		channel.Rollouts = append(channel.Rollouts, &rollout.Rollout{
			Position: release.Position, ReleaseName: release.Name, Entries: map[string]rollout.Entry{},
		})
		slices.SortFunc(channel.Rollouts, func(a, b *rollout.Rollout) int { return a.Position.Compare(b.Position) })
	}
	snapshot.Controller = rollout.State{Version: 1, RecordPosition: NewestPosition, Channels: map[string]rollout.Channel{record.DefaultChannel: channel}}
	return channel.FindRollout(release.Position)
}

// AddHalt halts release in every rack, for the failed hook of the server called failedName, and returns snapshot.
func AddHalt(snapshot *fleetstatus.Snapshot, release *record.Release, failedName string) *fleetstatus.Snapshot {
	state := EditRollout(snapshot, release)
	state.Halt, state.Entries[failedName] = rollout.HaltFailed, FailedEntry
	return snapshot
}
