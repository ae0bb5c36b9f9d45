package rollout

import (
	"maps"
	"slices"

	"rackswarm/internal/format/record"
	"rackswarm/internal/format/topology"
)

const (
	importedCause      = "the activation failed before the upgrade"
	importedCrashCause = "the server crashed or went silent after its hook, before the upgrade"
)

// ImportedResult is what a version before the controller knows of an activation without a success.
type ImportedResult uint8

// The values of ImportedResult.
const (
	ImportedStart ImportedResult = iota
	// ImportedFailure is a failed or an interrupted hook. It ends once the server reports that release without a failure.
	ImportedFailure
	// ImportedCrash is a failure that has outlasted the success of the hook. Only a command ends it.
	ImportedCrash
)

// ImportRollout returns s with a rollout that a version before the controller has recorded. unfinished has each server without a success.
func (s State) ImportRollout(fleet record.State, channelName string, position record.Position, hasSucceeded bool, unfinished map[topology.Member]ImportedResult) State {
	channel := fleet.GetChannel(channelName)
	release := findRelease(channel, position)
	if release == nil {
		return s
	}
	controlled := s.Channels[channelName].clone()
	rollout := controlled.addRollout(position, release.Name)
	if controlled.HaltClearedPosition = channel.HaltClearedPosition; hasSucceeded {
		rollout.Result = ResultSucceeded
	}
	for member, result := range unfinished {
		entry := Entry{Phase: PhaseGranted, IsSelfGranted: true, Location: member.Location, IsCanary: release == channel.Staged}
		if result != ImportedStart {
			entry.Phase, entry.Cause = PhaseFailed, importedCause
			entry.RecordPosition = slices.MaxFunc([]record.Position{position, channel.HookRetryPosition, channel.HaltClearedPosition}, record.Position.Compare)
		}
		if result == ImportedCrash {
			entry.Phase, entry.Cause, entry.IsSelfGranted = PhaseObserved, importedCrashCause, false
		}
		rollout.Entries[member.Name] = entry
	}
	// The member that knows the most failures contributes the newest state.
	next := State{Version: s.Version + 1 + uint64(len(unfinished)), Channels: map[string]Channel{}}
	maps.Copy(next.Channels, s.Channels)
	next.Channels[channelName] = controlled
	return next
}

// resolveImportedFailure returns entry as a grant if its server runs the release, and reports no failure of it.
// Earlier versions also recorded a failure for a server that stopped during its hook, as it does for its upgrade.
func resolveImportedFailure(rollout *Rollout, server *Server, entry Entry) Entry {
	report := server.Report
	if entry.Cause != importedCause || !server.IsReachable || report.RunningPosition != rollout.Position || report.FailedPosition == rollout.Position {
		return entry
	}
	return Entry{Phase: PhaseGranted, IsSelfGranted: true, Location: entry.Location, IsCanary: entry.IsCanary}
}
