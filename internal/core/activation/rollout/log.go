package rollout

import (
	"rackswarm/internal/format/trackerpb"
)

// Log is the result of the controller's entries in the trackers' log. It is immutable.
type Log struct {
	State State
	// IsStarted is false for a new, imported or recovered state, until an entry has replaced it whole.
	IsStarted bool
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
	switch change := entry.GetChange(); {
	case change.GetVersion() == 0:
	case !l.IsStarted && change.GetBaseVersion() == 0:
		l.State, l.IsStarted = DecodeState(change), true
	case l.IsStarted && change.GetBaseVersion() == l.State.Version:
		l.State = applyChange(l.State, change)
	}
	return l
}

// EncodeLog returns the snapshot of l.
func EncodeLog(l Log) *trackerpb.ControllerSnapshot {
	return &trackerpb.ControllerSnapshot{State: EncodeState(l.State), IsStarted: l.IsStarted}
}

// DecodeLog is the inverse of EncodeLog.
func DecodeLog(snapshot *trackerpb.ControllerSnapshot) Log {
	return Log{State: DecodeState(snapshot.GetState()), IsStarted: snapshot.GetIsStarted()}
}
