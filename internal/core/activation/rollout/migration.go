package rollout

import (
	"cmp"
	"maps"
	"slices"

	"rackswarm/internal/format/record"
	"rackswarm/internal/format/topology"
	"rackswarm/internal/format/trackerpb"
)

// The values of RolloutEntry.v6_phase that have an equivalent, and of v6_presence.
const (
	v6PhaseUnknown = iota + 2
	v6PhaseGranted
	v6PhaseObserved
	v6PhaseConfirmed
	v6PhaseFailed
	v6PhaseExcused

	v6PresenceDeparted = 1
	v6PresenceLost     = 3
)

const (
	lostCause          = "the server went silent during or after its activation, before the upgrade"
	importedCause      = "the activation failed before the upgrade"
	importedCrashCause = "the server crashed or went silent after its hook, before the upgrade"
)

// migrateEntries converts the entries of the fifth and sixth versions in encoded, which c already has the rollouts of.
func (c *Channel) migrateEntries(encoded *trackerpb.ChannelChange) {
	for _, loaded := range encoded.GetV6LoadedPositions() {
		if rollout := c.FindRollout(record.DecodePosition(loaded.GetPosition())); rollout != nil {
			rollout.Entries[loaded.GetNodeName()] = Entry{Phase: PhaseFormer, RecordPosition: rollout.Position}
		}
	}
	for _, change := range encoded.GetRollouts() {
		rollout := c.FindRollout(record.DecodePosition(change.GetPosition()))
		if change.GetV6InheritsFailures() && rollout.Result == ResultNone {
			c.migrateInheritedFailures(rollout)
		}
		for _, entry := range change.GetEntries() {
			if migrated := migrateEntry(rollout, entry); migrated.Phase != PhaseNone {
				rollout.Entries[entry.GetNodeName()] = migrated
			}
		}
		if slices.ContainsFunc(change.GetEntries(), func(entry *trackerpb.RolloutEntry) bool { return entry.GetV6Phase() != 0 }) || change.GetV6InheritsFailures() {
			rollout.migrateHalt()
		}
	}
}

func (c *Channel) migrateInheritedFailures(rollout *Rollout) {
	if source := c.FindPredecessor(&record.Release{Name: rollout.ReleaseName, Position: rollout.Position}); source != nil {
		for name, entry := range source.Entries {
			if entry.isFailure() {
				entry.Phase = PhaseFailed
				rollout.Entries[name] = entry
			}
		}
	}
}

// migrateHalt makes a command that removes any failure end the halt. A success keeps no failure that it has tolerated.
func (r *Rollout) migrateHalt() {
	if r.IsHalted() {
		r.FailureCount = 1
		return
	}
	for name, entry := range r.Entries {
		entry.IsExempt = entry.IsExempt || r.Result == ResultSucceeded && entry.Cause != ""
		r.Entries[name] = entry
	}
}

// migrateEntry returns zero for an entry of this version, and for one that has no equivalent.
func migrateEntry(rollout *Rollout, encoded *trackerpb.RolloutEntry) Entry {
	entry, presence := decodeEntry(encoded), encoded.GetV6Presence()
	entry.RecordPosition = cmp.Or(entry.RecordPosition, rollout.Position)
	if presence == v6PresenceLost && rollout.Result != ResultSucceeded {
		entry.Cause = cmp.Or(entry.Cause, lostCause)
	}
	switch phase := encoded.GetV6Phase(); {
	case phase == v6PhaseFailed, phase == v6PhaseGranted && presence == v6PresenceLost && entry.Cause != "":
		entry.Phase = PhaseFailed
	case phase == v6PhaseGranted, phase == v6PhaseUnknown && rollout.HasHalt():
		entry.Phase = PhaseGranted
	case phase == v6PhaseExcused:
		entry.Phase = PhaseExcused
	case phase != v6PhaseObserved && phase != v6PhaseConfirmed:
		return Entry{}
	case entry.Cause != "":
		entry.Phase = PhaseFaulted
	case presence == v6PresenceDeparted:
		entry.Phase = PhaseFormer
	default:
		entry.Phase = PhaseLoaded
	}
	return entry
}

// ImportedResult is what a version before the controller knows of an activation without a success.
type ImportedResult uint8

// The values of ImportedResult.
const (
	ImportedStart ImportedResult = iota
	// ImportedFailure is a failed or an interrupted hook.
	ImportedFailure
	// ImportedCrash is a failure that has outlasted the success of the hook.
	ImportedCrash
)

var importedEntries = map[ImportedResult]Entry{
	ImportedStart:   {Phase: PhaseGranted},
	ImportedFailure: {Phase: PhaseFailed, Cause: importedCause},
	ImportedCrash:   {Phase: PhaseFaulted, Cause: importedCrashCause},
}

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
		entry := importedEntries[result]
		entry.Location, entry.IsCanary = member.Location, release == channel.Staged
		entry.RecordPosition = slices.MaxFunc([]record.Position{position, channel.HookRetryPosition, channel.HaltClearedPosition}, record.Position.Compare)
		rollout.Entries[member.Name] = entry
	}
	// The member that knows the most failures contributes the newest state.
	next := State{Version: s.Version + 1 + uint64(len(unfinished)), RecordPosition: fleet.Position, Channels: map[string]Channel{}}
	maps.Copy(next.Channels, s.Channels)
	next.Channels[channelName] = controlled
	return next
}
