package consensus

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"rackswarm/internal/core/activation/rollout"
	"rackswarm/internal/core/consensus/consensuspb"
	"rackswarm/internal/core/events"
	"rackswarm/internal/core/membership"
	"rackswarm/internal/format/record"
)

const maxAliasCount = 256

// VerifyFunc checks the signature of an envelope. Its result must not depend on the time.
type VerifyFunc func(envelope []byte) (*record.Record, error)

// State is what the applied entries of a log produce.
type State struct {
	Head       *record.Record // the last committed record
	Controller rollout.Log
	Members    *membership.Table
	Events     *events.Log
	// Aliases are the last maxAliasCount values of consensuspb.Entry.Alias. The slice is immutable.
	Aliases []string

	configuration *consensuspb.Configuration // immutable
}

// NewState returns the state of a fleet without a record.
func NewState() *State {
	return &State{Members: &membership.Table{}, Events: events.NewLog(record.Position{})}
}

func (s *State) encode() []byte {
	return mustMarshal(&consensuspb.Snapshot{
		Configuration: s.configuration, Envelope: s.Head.GetEnvelope(), Controller: rollout.EncodeLog(s.Controller),
		Membership: s.Members.ListChanges(0), Events: s.Events.Encode(), Aliases: s.Aliases,
	})
}

func decodeState(encoded []byte, verify VerifyFunc) (*State, error) {
	var snapshot consensuspb.Snapshot
	if err := proto.Unmarshal(encoded, &snapshot); err != nil {
		return nil, fmt.Errorf("decode snapshot: %w", err)
	}
	decoded := &State{configuration: snapshot.GetConfiguration(), Controller: rollout.DecodeLog(snapshot.GetController()), Members: &membership.Table{}, Aliases: snapshot.GetAliases()}
	var headError, eventsError error
	decoded.Head, headError = verify(snapshot.GetEnvelope())
	decoded.Events, eventsError = events.DecodeLog(snapshot.GetEvents())
	if err := errors.Join(headError, eventsError, decoded.Members.Merge(snapshot.GetMembership())); err != nil {
		return nil, fmt.Errorf("decode snapshot: %w", err)
	}
	return decoded, nil
}

// mustMarshal encodes a message whose strings have been validated.
func mustMarshal(message proto.Message) []byte {
	encoded, err := proto.Marshal(message)
	if err != nil {
		panic(err)
	}
	return encoded
}

// applyEntry ignores each part of entry that is invalid or out of date, as every member does.
func (s *State) applyEntry(entry *consensuspb.Entry, verify VerifyFunc) {
	previous, now := *s, time.UnixMicro(entry.GetUnixMicroseconds())
	if s.Head = s.computeHead(s.Head, entry, verify); s.Head != previous.Head {
		parent := previous.Head
		if s.Head.State.ParentDigest != parent.GetDigest() {
			parent = nil
		}
		s.Events.RecordCommand(s.Head, parent, now)
	}
	if change := entry.GetController(); change != nil {
		s.Controller = s.Controller.ApplyEntry(change)
	}
	if s.Controller.IsStarted && (s.Head != previous.Head || s.Controller.State.Version != previous.Controller.State.Version) {
		s.Events.RecordRollouts(previous.getRolloutState(), s.getRolloutState(), now)
	}
	if id := entry.GetDeliveredEventId(); id != "" {
		s.Events.MarkDelivered(id)
	}
	if alias := entry.GetAlias(); alias != "" && !slices.Contains(s.Aliases, alias) {
		s.Aliases = slices.Concat(s.Aliases[max(0, len(s.Aliases)+1-maxAliasCount):], []string{alias})
	}
	if returned := entry.GetReturned(); returned != nil && (len(entry.GetAdoptedRecord()) == 0 || s.Head != previous.Head) {
		s.editConfiguration(func(next *consensuspb.Configuration) {
			next.Awaited = uniteVoters(omitVoters(next.GetAwaited(), returned), entry.GetAwaited())
			next.Examined = cmp.Or(entry.GetExamined(), next.GetExamined())
		})
	}
	_ = s.Members.Merge(entry.GetMembership()) // The entries before an invalid one stay, on every member.
}

func (s *State) getRolloutState() events.RolloutState {
	return events.RolloutState{Controller: s.Controller.State, Signed: s.Head.GetState()}
}

func (s *State) editConfiguration(edit func(next *consensuspb.Configuration)) {
	s.configuration = proto.CloneOf(s.configuration)
	edit(s.configuration)
}

// computeHead is the compare-and-swap of the state machine: it returns the head after entry.
func (s *State) computeHead(head *record.Record, entry *consensuspb.Entry, verify VerifyFunc) *record.Record {
	if command := decodeRecord(entry.GetRecord(), head, verify); isSuccessor(head, command) && len(s.configuration.GetAwaited()) == 0 {
		return command
	}
	if adopted := decodeRecord(entry.GetAdoptedRecord(), head, verify); isAdoptable(head, adopted) {
		return adopted
	}
	return head
}

// decodeRecord returns nil for an empty or invalid envelope. encoded may be a patch against base.
func decodeRecord(encoded []byte, base *record.Record, verify VerifyFunc) *record.Record {
	envelope, err := record.ApplyPatch(encoded, base)
	if err != nil || len(envelope) == 0 {
		return nil
	}
	verified, err := verify(envelope)
	if err != nil {
		return nil
	}
	return verified
}

func getGroupID(signed *record.Record) uint64 { return signed.GetState().Trackers.ID }

// isSuccessor reports whether proposed, which may be nil, is a child of head in the same group.
func isSuccessor(head, proposed *record.Record) bool {
	return getGroupID(proposed) == getGroupID(head) && proposed.State.ParentDigest == head.Digest && proposed.State.Position.IsSuccessorOf(head.State.Position)
}

// isAdoptable reports whether other, which may be nil, is a later record of the group and the history of head.
func isAdoptable(head, other *record.Record) bool {
	return getGroupID(other) == getGroupID(head) && other.Digest != head.Digest && other.Includes(head)
}

// isSameMember reports whether a and b denote one member, whatever their IDs.
func isSameMember(a, b *consensuspb.Voter) bool {
	return a.GetNodeName() == b.GetNodeName() && (a.GetNodeName() != "" || a.GetAddress() == b.GetAddress())
}

// findVoter returns the one of voters that is the same member as sought, or nil.
func findVoter(voters []*consensuspb.Voter, sought *consensuspb.Voter) *consensuspb.Voter {
	if index := slices.IndexFunc(voters, func(voter *consensuspb.Voter) bool { return isSameMember(voter, sought) }); index >= 0 {
		return voters[index]
	}
	return nil
}

func omitVoters(voters []*consensuspb.Voter, omitted ...*consensuspb.Voter) []*consensuspb.Voter {
	return slices.DeleteFunc(slices.Clone(voters), func(voter *consensuspb.Voter) bool { return findVoter(omitted, voter) != nil })
}

// uniteVoters returns each member of sets once, as the first set with it describes it.
func uniteVoters(sets ...[]*consensuspb.Voter) (united []*consensuspb.Voter) {
	for _, set := range sets {
		united = append(united, omitVoters(set, united...)...)
	}
	return united
}

func hasVoterID(voters []*consensuspb.Voter, id uint64) bool {
	return slices.ContainsFunc(voters, func(voter *consensuspb.Voter) bool { return voter.GetId() == id })
}

// listVoterSets returns the voters of configuration, and then the sets that they replace.
func listVoterSets(configuration *consensuspb.Configuration) [][]*consensuspb.Voter {
	sets := [][]*consensuspb.Voter{configuration.GetVoters()}
	for _, previous := range configuration.GetPrevious() {
		sets = append(sets, previous.GetVoters())
	}
	return sets
}

// listTrackerVoters returns the trackers that signed names, without IDs.
func listTrackerVoters(signed *record.Record) (voters []*consensuspb.Voter) {
	for _, address := range signed.GetState().Trackers.Addresses {
		voters = append(voters, &consensuspb.Voter{Address: address})
	}
	return voters
}
