package rollout

import (
	"slices"

	"rackswarm/internal/format/record"
	"rackswarm/internal/format/trackerpb"
)

// Log is the result of the controller's entries in the Raft log of one cluster. It is immutable.
//
// A cluster ends with its processes, so each member first contributes the last state that it has.
// The leader starts the controller from the newest.
type Log struct {
	State                State
	ContributorAddresses []string // in ascending order
	IsStarted            bool
}

// NewContribution returns the entry with which the member at address contributes state.
func NewContribution(address string, state State) *trackerpb.ControllerEntry {
	return &trackerpb.ControllerEntry{ContributorAddress: address, Change: EncodeState(state)}
}

// NewEntry returns the entry that applies Advance to l, or nil if that changes nothing. Its version is at least
// minVersion, which the leader takes from its clock, so that versions also grow after the loss of every disk.
func (l Log) NewEntry(input Input, minVersion uint64) *trackerpb.ControllerEntry {
	next := Advance(l.State, input)
	if next.Version = max(l.State.Version+1, minVersion); !l.IsStarted {
		return &trackerpb.ControllerEntry{Change: EncodeState(next)}
	}
	if change := encodeChange(l.State, next); len(change.GetChannels()) > 0 || next.RecordPosition != l.State.RecordPosition || l.State.IsIncomplete {
		return &trackerpb.ControllerEntry{Change: change}
	}
	return nil
}

// ApplyEntry returns l after entry. It ignores a change that was derived from another state.
func (l Log) ApplyEntry(entry *trackerpb.ControllerEntry) Log {
	switch change, address := entry.GetChange(), entry.GetContributorAddress(); {
	case address != "" && !l.IsStarted:
		l.ContributorAddresses = record.MergeNames(l.ContributorAddresses, []string{address})
		if contributed := DecodeState(change); contributed.IsNewerThan(l.State) {
			l.State = contributed
		}
	case address != "", change.GetVersion() == 0:
	case !l.IsStarted && change.GetBaseVersion() == 0:
		l.State, l.IsStarted = DecodeState(change), true
	case l.IsStarted && change.GetBaseVersion() == l.State.Version:
		l.State = applyChange(l.State, change)
	}
	return l
}

// AwaitsContribution reports whether the member at address has yet to contribute.
func (l Log) AwaitsContribution(address string) bool {
	return !l.IsStarted && !slices.Contains(l.ContributorAddresses, address)
}

// EncodeLog returns the snapshot of l.
func EncodeLog(l Log) *trackerpb.ControllerSnapshot {
	return &trackerpb.ControllerSnapshot{State: EncodeState(l.State), ContributorAddresses: l.ContributorAddresses, IsStarted: l.IsStarted}
}

// DecodeLog is the inverse of EncodeLog.
func DecodeLog(snapshot *trackerpb.ControllerSnapshot) Log {
	return Log{State: DecodeState(snapshot.GetState()), ContributorAddresses: snapshot.GetContributorAddresses(), IsStarted: snapshot.GetIsStarted()}
}
