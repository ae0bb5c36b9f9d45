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

// DecodeState is the inverse of EncodeState, and migrates the state of an earlier version. It returns the zero State for nil.
func DecodeState(whole *trackerpb.ControllerChange) State { return applyChange(State{}, whole) }

// encodeChange returns the difference between two states.
func encodeChange(previous, next State) *trackerpb.ControllerChange {
	change := &trackerpb.ControllerChange{BaseVersion: previous.Version, Version: next.Version, RecordPosition: record.EncodeOptionalPosition(next.RecordPosition), IsIncomplete: next.IsIncomplete}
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
	}
	for _, rollout := range next.Rollouts {
		encoded := &trackerpb.RolloutChange{
			Position: record.EncodeOptionalPosition(rollout.Position), ReleaseName: rollout.ReleaseName, Result: uint32(rollout.Result),
			StepIndex: uint32(rollout.StepIndex), IsBaking: rollout.IsBaking, Halt: uint32(rollout.Halt), LacksHistory: rollout.LacksHistory, HasPlan: rollout.HasPlan,
			MissingCount: uint32(rollout.MissingCount), ToleratedCount: uint32(rollout.ToleratedCount), FailureCount: uint32(rollout.FailureCount), DepartureCount: uint32(rollout.DepartureCount),
		}
		for _, location := range slices.SortedFunc(maps.Keys(rollout.RackHalts), topology.Location.Compare) {
			encoded.RackHalts = append(encoded.RackHalts, &trackerpb.RackHalt{Site: location.Site, Rack: location.Rack, Halt: uint32(rollout.RackHalts[location])})
		}
		for _, nodeName := range listChangedNames(cmp.Or(previous.FindRollout(rollout.Position), &Rollout{}).Entries, rollout.Entries) {
			encoded.Entries = append(encoded.Entries, encodeEntry(nodeName, rollout.Entries[nodeName]))
		}
		change.Rollouts = append(change.Rollouts, encoded)
	}
	return change
}

// listChangedNames returns the keys whose values differ, in ascending order. An absent value equals zero.
func listChangedNames(previous, next map[string]Entry) (names []string) {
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
		NodeName: nodeName, Phase: uint32(entry.Phase), Site: entry.Location.Site, Rack: entry.Location.Rack, StepIndex: uint32(entry.StepIndex),
		Cause: entry.Cause, RecordPosition: record.EncodeOptionalPosition(entry.RecordPosition), FallbackPosition: record.EncodeOptionalPosition(entry.FallbackPosition),
		BootId: entry.BootID, StalledSinceUnixMilliseconds: entry.StalledSince, IsCanary: entry.IsCanary, IsLate: entry.IsLate, IsExempt: entry.IsExempt,
	}
}

func decodeEntry(encoded *trackerpb.RolloutEntry) Entry {
	return Entry{
		Phase: Phase(encoded.GetPhase()), Location: topology.Location{Site: encoded.GetSite(), Rack: encoded.GetRack()}, StepIndex: int(encoded.GetStepIndex()),
		Cause: encoded.GetCause(), RecordPosition: record.DecodePosition(encoded.GetRecordPosition()), FallbackPosition: record.DecodePosition(encoded.GetFallbackPosition()),
		BootID: encoded.GetBootId(), StalledSince: encoded.GetStalledSinceUnixMilliseconds(),
		IsCanary: encoded.GetIsCanary(), IsLate: encoded.GetIsLate(), IsExempt: encoded.GetIsExempt(),
	}
}

// applyChange is the inverse of encodeChange.
func applyChange(previous State, change *trackerpb.ControllerChange) State {
	next := State{Version: change.GetVersion(), RecordPosition: record.DecodePosition(change.GetRecordPosition()), IsIncomplete: change.GetIsIncomplete(), Channels: map[string]Channel{}}
	maps.Copy(next.Channels, previous.Channels)
	for _, encoded := range change.GetChannels() {
		channel := Channel{HaltClearedPosition: record.DecodePosition(encoded.GetHaltClearedPosition()), RollbackPosition: record.DecodePosition(encoded.GetRollbackPosition())}
		for _, rollout := range encoded.GetRollouts() {
			channel.applyRolloutChange(previous.Channels[encoded.GetName()], rollout)
		}
		channel.migrateEntries(encoded)
		if next.Channels[encoded.GetName()] = channel; len(channel.Rollouts) == 0 {
			delete(next.Channels, encoded.GetName())
		}
	}
	return next
}

func (c *Channel) applyRolloutChange(previous Channel, change *trackerpb.RolloutChange) {
	rollout := c.addRollout(record.DecodePosition(change.GetPosition()), change.GetReleaseName())
	rollout.Result, rollout.StepIndex, rollout.IsBaking = Result(change.GetResult()), int(change.GetStepIndex()), change.GetIsBaking()
	rollout.Halt, rollout.LacksHistory, rollout.MissingCount = Halt(change.GetHalt()), change.GetLacksHistory(), int(change.GetMissingCount())
	rollout.ToleratedCount, rollout.FailureCount, rollout.HasPlan = int(change.GetToleratedCount()), int(change.GetFailureCount()), change.GetHasPlan()
	rollout.DepartureCount = int(change.GetDepartureCount())
	for _, halt := range change.GetRackHalts() {
		rollout.raiseRackHalt(topology.Location{Site: halt.GetSite(), Rack: halt.GetRack()}, Halt(halt.GetHalt()))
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
	encode := record.EncodeOptionalPosition
	encoded := &trackerpb.Assignment{
		Channel: channelName, GrantedPosition: encode(assignment.Grant.Position), FallbackPosition: encode(assignment.Grant.FallbackPosition),
		RollbackPosition: encode(assignment.RollbackPosition), LoadedPosition: encode(assignment.LoadedPosition), SucceededPosition: encode(assignment.SucceededPosition),
		FailedPosition: encode(assignment.Failure.Position), FailureRecordPosition: encode(assignment.Failure.RecordPosition), FailureCause: assignment.Failure.Cause,
	}
	for _, position := range assignment.BlockedPositions {
		encoded.BlockedPositions = append(encoded.BlockedPositions, encode(position))
	}
	return encoded
}

// DecodeAssignments returns the assignments of encoded, which may be nil, by channel.
func DecodeAssignments(encoded *trackerpb.Assignments) map[string]Assignment {
	assignments, decode := map[string]Assignment{}, record.DecodePosition
	for _, message := range encoded.GetAssignments() {
		assignment := Assignment{
			Grant:            Grant{Position: decode(message.GetGrantedPosition()), FallbackPosition: decode(message.GetFallbackPosition())},
			RollbackPosition: decode(message.GetRollbackPosition()), LoadedPosition: decode(message.GetLoadedPosition()), SucceededPosition: decode(message.GetSucceededPosition()),
			Failure: DeclaredFailure{Position: decode(message.GetFailedPosition()), RecordPosition: decode(message.GetFailureRecordPosition()), Cause: message.GetFailureCause()},
		}
		for _, position := range message.GetBlockedPositions() {
			assignment.BlockedPositions = append(assignment.BlockedPositions, decode(position))
		}
		assignments[message.GetChannel()] = assignment
	}
	return assignments
}
