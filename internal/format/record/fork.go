package record

import (
	"errors"
	"fmt"
)

// ErrForked reports two signed records of which neither descends from the other. One
// tracker group commits no such pair unless it has lost every copy of a record.
var ErrForked = errors.New("the fleet has two histories")

// fork is the evidence of two histories in one epoch.
type fork struct{ first, second *Record }

func (f *fork) newError() error {
	return fmt.Errorf("%w: record %s (%s by %q) and record %s (%s by %q); run `rackswarm trackers recover` with every tracker", ErrForked,
		f.first.State.Position, f.first.State.Action, f.first.State.Operator, f.second.State.Position, f.second.State.Action, f.second.State.Operator)
}

// findFork returns the proof that candidate and a record of history are on different branches, or nil.
func findFork(history []*Record, candidate *Record) *fork {
	for _, stored := range history {
		first, second := stored, candidate
		if ComparePositions(first, second) > 0 {
			first, second = second, first
		}
		if isForked(first, second) {
			return &fork{first, second}
		}
	}
	return nil
}

// isForked requires that first is not above second. A version 1 record names no
// parent, and had competitors by design, so it proves a fork only above a group's record.
func isForked(first, second *Record) bool {
	a, b := first.State, second.State
	switch {
	case a.Trackers.ID == 0 || !a.Position.hasEpochOf(b.Position) || first.Digest == second.Digest:
		return false
	case b.Position.IsSuccessorOf(a.Position):
		return b.ParentDigest != first.Digest
	default:
		return a.Trackers.ID != b.Trackers.ID || a.Position.Sequence == b.Position.Sequence
	}
}
