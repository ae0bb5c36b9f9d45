package record

import (
	"errors"
	"fmt"
	"slices"
)

// ErrForked reports two signed records of which neither descends from the other. One
// tracker group commits no such pair unless it has lost every copy of a record.
var ErrForked = errors.New("the fleet has two histories")

// fork is the evidence of two histories in one epoch.
type fork struct{ stored, competitor *Record }

func (f *fork) newError() error {
	stored, competitor := f.stored.State, f.competitor.State
	return fmt.Errorf("%w: record %s (%s by %q) conflicts with record %s (%s by %q); run `rackswarm trackers recover` with every tracker", ErrForked,
		competitor.Position, competitor.Action, competitor.Operator, stored.Position, stored.Action, stored.Operator)
}

// findFork returns the proof that candidate and a record of history are on different branches, or nil.
func findFork(history []*Record, candidate *Record) *fork {
	for _, stored := range slices.Backward(history) {
		if isForked(stored, candidate) || isForked(candidate, stored) {
			return &fork{stored, candidate}
		}
	}
	return nil
}

// getFork returns the fork in the epoch of the newest record, or nil.
func (l *Ledger) getFork() *fork {
	if found := l.fork.Load(); found != nil && found.competitor.State.Position.hasEpochOf(l.GetNewestPosition()) {
		return found
	}
	return nil
}

// detectFork returns ErrForked if candidate is of the newest epoch and of another history. It requires acceptMutex.
func (l *Ledger) detectFork(candidate *Record) error {
	found := findFork(l.snapshot.Load().history, candidate)
	if found == nil || !candidate.State.Position.hasEpochOf(l.GetNewestPosition()) {
		return nil
	}
	if ComparePositions(candidate, l.GetCompetitor()) > 0 {
		l.fork.Store(found)
	}
	return found.newError()
}

// CheckFork returns ErrForked if Accept has done so since the ledger was opened, in the epoch of the newest record.
func (l *Ledger) CheckFork() error {
	if found := l.getFork(); found != nil {
		return found.newError()
	}
	return nil
}

// GetCompetitor returns the highest record of the other history, or nil if CheckFork succeeds.
func (l *Ledger) GetCompetitor() *Record {
	if found := l.getFork(); found != nil {
		return found.competitor
	}
	return nil
}

// isForked reports whether second is above first but does not descend from it. A version 1 record
// names no parent, and had competitors by design, so it proves a fork only above a group's record.
func isForked(first, second *Record) bool {
	a, b := first.State, second.State
	switch {
	case a.Trackers.ID == 0 || !a.Position.hasEpochOf(b.Position) || first.Digest == second.Digest || a.Position.Compare(b.Position) > 0:
		return false
	case b.Position.IsSuccessorOf(a.Position):
		return b.ParentDigest != first.Digest
	default:
		return a.Trackers.ID != b.Trackers.ID || a.Position.Sequence == b.Position.Sequence
	}
}
