package rollout

import (
	"cmp"
	"maps"
	"reflect"
	"slices"

	"google.golang.org/protobuf/proto"

	"rackswarm/internal/format/record"
	"rackswarm/internal/format/topology"
	"rackswarm/internal/format/trackerpb"
)

// EncodeState returns the whole of state.
func EncodeState(state State) *trackerpb.ControllerChange { return encodeChange(State{}, state) }

// DecodeState is the inverse of EncodeState. It returns the zero State for nil.
func DecodeState(whole *trackerpb.ControllerChange) State { return applyChange(State{}, whole) }

// encodeChange returns the difference between two states.
func encodeChange(previous, next State) *trackerpb.ControllerChange {
	change := &trackerpb.ControllerChange{BaseVersion: previous.Version, Version: next.Version, RecordPosition: record.EncodeOptionalPosition(next.RecordPosition)}
	for _, name := range record.MergeNames(slices.Collect(maps.Keys(previous.Channels)), slices.Collect(maps.Keys(next.Channels))) {
		before := previous.Channels[name]
		if before.isEqualTo(next.Channels[name]) {
			continue
		}
		if encoded := encodeChannel(name, before, next.Channels[name]); !proto.Equal(encoded, encodeChannel(name, before, before)) {
			change.Channels = append(change.Channels, encoded)
		}
	}
	return change
}

// isEqualTo is cheaper than a comparison of encodings. It may be false for two channels whose encodings are equal.
func (c Channel) isEqualTo(other Channel) bool {
	hasEqualRollouts := slices.EqualFunc(c.Rollouts, other.Rollouts, func(a, b *Rollout) bool {
		own, others := *a, *b
		own.Entries, own.RackHalts, others.Entries, others.RackHalts = nil, nil, nil, nil
		return reflect.DeepEqual(&own, &others) && maps.Equal(a.RackHalts, b.RackHalts) && maps.Equal(a.Entries, b.Entries)
	})
	c.Rollouts, other.Rollouts = nil, nil
	return hasEqualRollouts && reflect.DeepEqual(&c, &other)
}

func encodeChannel(name string, previous, next Channel) *trackerpb.ChannelChange {
	change := &trackerpb.ChannelChange{
		Name: name, HaltClearedPosition: record.EncodeOptionalPosition(next.HaltClearedPosition), RollbackPosition: record.EncodeOptionalPosition(next.RollbackPosition),
		UnobservedPosition: record.EncodeOptionalPosition(next.UnobservedPosition), FailureBackup: []byte(next.FailureBackup),
	}
	for _, nodeName := range listChangedNames(previous.LoadedPositions, next.LoadedPositions) {
		change.LoadedPositions = append(change.LoadedPositions, &trackerpb.LoadedPosition{NodeName: nodeName, Position: record.EncodeOptionalPosition(next.LoadedPositions[nodeName])})
	}
	for _, rollout := range next.Rollouts {
		encoded := &trackerpb.RolloutChange{
			Position: record.EncodeOptionalPosition(rollout.Position), ReleaseName: rollout.ReleaseName, Result: uint32(rollout.Result),
			StepIndex: uint32(rollout.StepIndex), IsBaking: rollout.IsBaking, Halt: uint32(rollout.Halt),
			InheritsFailures: rollout.InheritsFailures, PredatesCluster: rollout.PredatesCluster, LacksHistory: rollout.LacksHistory, MissingCount: uint32(rollout.MissingCount),
			HaltClearedPosition: record.EncodeOptionalPosition(rollout.HaltClearedPosition), ToleratedCount: uint32(rollout.ToleratedCount), PredatesController: rollout.PredatesController,
			HaltingCount: uint32(rollout.HaltingCount),
		}
		for _, location := range slices.SortedFunc(maps.Keys(rollout.RackHalts), topology.Location.Compare) {
			encoded.RackHalts = append(encoded.RackHalts, &trackerpb.RackHalt{Site: location.Site, Rack: location.Rack, Halt: uint32(rollout.RackHalts[location])})
		}
		if before := cmp.Or(previous.FindRollout(rollout.Position), &Rollout{}); before != rollout {
			for _, nodeName := range listChangedNames(before.Entries, rollout.Entries) {
				encoded.Entries = append(encoded.Entries, encodeEntry(nodeName, rollout.Entries[nodeName]))
			}
		}
		change.Rollouts = append(change.Rollouts, encoded)
	}
	return change
}

// listChangedNames returns the keys whose values differ, in ascending order. An absent value equals zero.
func listChangedNames[T comparable](previous, next map[string]T) (names []string) {
	for name, value := range next {
		if value != previous[name] {
			names = append(names, name)
		}
	}
	for name := range previous {
		if _, isKept := next[name]; !isKept {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names
}

func encodeEntry(nodeName string, entry Entry) *trackerpb.RolloutEntry {
	return &trackerpb.RolloutEntry{
		NodeName: nodeName, Phase: uint32(entry.Phase), Presence: uint32(entry.Presence), Site: entry.Location.Site, Rack: entry.Location.Rack,
		Cause: entry.Cause, RecordPosition: record.EncodeOptionalPosition(entry.RecordPosition), RevokedRetryPosition: record.EncodeOptionalPosition(entry.RevokedRetryPosition),
		IsCanary: entry.IsCanary, IsLate: entry.IsLate, HasJoined: entry.HasJoined, IsExempt: entry.IsExempt, IsRetry: entry.IsRetry,
		IsSelfGranted: entry.IsSelfGranted, HadRelease: entry.HadRelease, HasSwitched: entry.HasSwitched, HasLostDisk: entry.HasLostDisk, Labels: string(entry.Labels),
		IsHalting: entry.IsHalting, IsRestoredSilence: entry.IsRestoredSilence, ReplacementCount: uint32(entry.ReplacementCount), HasReportedRestore: entry.HasReportedRestore,
	}
}

func decodeEntry(encoded *trackerpb.RolloutEntry) Entry {
	return Entry{
		Phase: Phase(encoded.GetPhase()), Presence: Presence(encoded.GetPresence()), Location: topology.Location{Site: encoded.GetSite(), Rack: encoded.GetRack()},
		Cause: encoded.GetCause(), RecordPosition: record.DecodePosition(encoded.GetRecordPosition()), RevokedRetryPosition: record.DecodePosition(encoded.GetRevokedRetryPosition()),
		IsCanary: encoded.GetIsCanary(), IsLate: encoded.GetIsLate(), HasJoined: encoded.GetHasJoined(), IsExempt: encoded.GetIsExempt(), IsRetry: encoded.GetIsRetry(),
		IsSelfGranted: encoded.GetIsSelfGranted(), HadRelease: encoded.GetHadRelease(), HasSwitched: encoded.GetHasSwitched(), HasLostDisk: encoded.GetHasLostDisk(),
		Labels: topology.Labels(encoded.GetLabels()), IsHalting: encoded.GetIsHalting(), ReplacementCount: int(encoded.GetReplacementCount()),
		IsRestoredSilence: encoded.GetIsRestoredSilence(), HasReportedRestore: encoded.GetHasReportedRestore(),
	}
}

// applyChange is the inverse of encodeChange.
func applyChange(previous State, change *trackerpb.ControllerChange) State {
	next := State{Version: change.GetVersion(), RecordPosition: record.DecodePosition(change.GetRecordPosition()), Channels: map[string]Channel{}}
	maps.Copy(next.Channels, previous.Channels)
	for _, encoded := range change.GetChannels() {
		channel := Channel{HaltClearedPosition: record.DecodePosition(encoded.GetHaltClearedPosition()), RollbackPosition: record.DecodePosition(encoded.GetRollbackPosition())}
		channel.UnobservedPosition, channel.FailureBackup = record.DecodePosition(encoded.GetUnobservedPosition()), FailureBackup(encoded.GetFailureBackup())
		channel.LoadedPositions = applyLoadedPositions(previous.Channels[encoded.GetName()].LoadedPositions, encoded.GetLoadedPositions())
		for _, rollout := range encoded.GetRollouts() {
			channel.applyRolloutChange(previous.Channels[encoded.GetName()], rollout)
		}
		if next.Channels[encoded.GetName()] = channel; len(channel.Rollouts) == 0 {
			delete(next.Channels, encoded.GetName())
		}
	}
	return next
}

func applyLoadedPositions(previous map[string]record.Position, changes []*trackerpb.LoadedPosition) map[string]record.Position {
	next := map[string]record.Position{}
	maps.Copy(next, previous)
	for _, change := range changes {
		if next[change.GetNodeName()] = record.DecodePosition(change.GetPosition()); change.GetPosition() == nil {
			delete(next, change.GetNodeName())
		}
	}
	if len(next) == 0 {
		return nil
	}
	return next
}

func (c *Channel) applyRolloutChange(previous Channel, change *trackerpb.RolloutChange) {
	rollout := c.addRollout(record.DecodePosition(change.GetPosition()), change.GetReleaseName())
	rollout.Result, rollout.StepIndex, rollout.IsBaking = Result(change.GetResult()), int(change.GetStepIndex()), change.GetIsBaking()
	rollout.Halt, rollout.InheritsFailures, rollout.PredatesCluster = Halt(change.GetHalt()), change.GetInheritsFailures(), change.GetPredatesCluster()
	rollout.HaltClearedPosition, rollout.LacksHistory, rollout.MissingCount = record.DecodePosition(change.GetHaltClearedPosition()), change.GetLacksHistory(), int(change.GetMissingCount())
	rollout.ToleratedCount, rollout.PredatesController = int(change.GetToleratedCount()), change.GetPredatesController()
	rollout.HaltingCount = int(change.GetHaltingCount())
	for _, halt := range change.GetRackHalts() {
		rollout.setRackHalt(topology.Location{Site: halt.GetSite(), Rack: halt.GetRack()}, Halt(halt.GetHalt()))
	}
	if before := previous.FindRollout(rollout.Position); before != nil {
		maps.Copy(rollout.Entries, before.Entries)
	}
	for _, entry := range change.GetEntries() {
		rollout.setEntry(entry.GetNodeName(), decodeEntry(entry))
	}
}

// EncodeAssignment converts the assignment in the channel called channelName.
func EncodeAssignment(channelName string, assignment Assignment) *trackerpb.Assignment {
	encoded := &trackerpb.Assignment{
		Channel: channelName, GrantedPosition: record.EncodeOptionalPosition(assignment.GrantedPosition),
		ConfirmedPosition: record.EncodeOptionalPosition(assignment.ConfirmedPosition), RollbackPosition: record.EncodeOptionalPosition(assignment.RollbackPosition),
		LoadedPosition: record.EncodeOptionalPosition(assignment.LoadedPosition), UnobservedPosition: record.EncodeOptionalPosition(assignment.UnobservedPosition),
		FailureBackup: []byte(assignment.FailureBackup),
	}
	for _, position := range assignment.BlockedPositions {
		encoded.BlockedPositions = append(encoded.BlockedPositions, record.EncodeOptionalPosition(position))
	}
	return encoded
}

// DecodeAssignments returns the assignments of encoded, which may be nil, by channel.
func DecodeAssignments(encoded *trackerpb.Assignments) map[string]Assignment {
	assignments := map[string]Assignment{}
	for _, message := range encoded.GetAssignments() {
		assignment := Assignment{
			GrantedPosition:   record.DecodePosition(message.GetGrantedPosition()),
			ConfirmedPosition: record.DecodePosition(message.GetConfirmedPosition()), RollbackPosition: record.DecodePosition(message.GetRollbackPosition()),
			LoadedPosition: record.DecodePosition(message.GetLoadedPosition()), UnobservedPosition: record.DecodePosition(message.GetUnobservedPosition()),
			FailureBackup: FailureBackup(message.GetFailureBackup()),
		}
		for _, position := range message.GetBlockedPositions() {
			assignment.BlockedPositions = append(assignment.BlockedPositions, record.DecodePosition(position))
		}
		assignments[message.GetChannel()] = assignment
	}
	return assignments
}
