package record

import (
	"cmp"
	"context"
	"slices"

	"rackswarm/internal/support/durable"
)

// HasSibling reports whether the history has a group's record that differs from position only in its nonce.
func (l *Ledger) HasSibling(position Position) bool {
	for _, stored := range slices.Backward(l.snapshot.Load().history) {
		if stored.State.Position.IsSiblingOf(position) {
			return stored.State.Trackers.ID != 0
		}
		if stored.State.Position.Compare(position) <= 0 {
			break
		}
	}
	return false
}

// FindGap returns the position of the newest record whose predecessors the history may lack.
func (l *Ledger) FindGap() (position Position, hasGap bool) {
	history := l.snapshot.Load().history
	for index, stored := range slices.Backward(history) {
		parent := stored.State.ParentDigest
		if parent != (Digest{}) && (index > 0 && parent != history[index-1].Digest || index == 0 && len(history) < MaxHistoryCount) {
			return stored.State.Position, true
		}
	}
	return Position{}, false
}

// AcceptHistory is Accept for the last of envelopes, which are in ascending order, unless
// any of them is of another history. It returns the others, for AddAncestors, newest first.
func (l *Ledger) AcceptHistory(envelopes [][]byte) (ancestors [][]byte, err error) {
	if len(envelopes) == 0 {
		return nil, nil
	}
	var forkError error
	for _, envelope := range envelopes {
		candidate, err := Verify(l.trusted, envelope)
		if err != nil {
			return nil, err
		}
		l.acceptMutex.Lock()
		forkError = cmp.Or(l.detectFork(candidate), forkError)
		// A descendant of a refused record is refused, although it may prove nothing by itself.
		if found := l.getFork(); forkError != nil && found != nil && candidate.State.Position.hasEpochOf(found.competitor.State.Position) {
			l.fork.Store(&fork{found.stored, SelectNewer(found.competitor, candidate)})
		} else {
			forkError = nil // a new epoch
		}
		l.acceptMutex.Unlock()
	}
	if forkError != nil {
		return nil, forkError
	}
	ancestors = slices.Clone(envelopes[:len(envelopes)-1])
	slices.Reverse(ancestors)
	_, err = l.Accept(envelopes[len(envelopes)-1])
	return ancestors, err
}

// AddAncestors adds records below the newest to the history, except those that conflict with one there.
func (l *Ledger) AddAncestors(ctx context.Context, envelopes [][]byte) error {
	for _, envelope := range envelopes {
		if err := cmp.Or(l.addAncestor(envelope), ctx.Err()); err != nil {
			return err
		}
	}
	return nil
}

func (l *Ledger) addAncestor(envelope []byte) error {
	ancestor, err := Verify(l.trusted, envelope)
	if err != nil {
		return err
	}
	l.acceptMutex.Lock()
	defer l.acceptMutex.Unlock()
	snapshot := l.snapshot.Load()
	index, isPresent := slices.BinarySearchFunc(snapshot.history, ancestor, ComparePositions)
	if isPresent || index == len(snapshot.history) || findFork(snapshot.history, ancestor) != nil {
		return nil
	}
	l.trusted.Revoke(ancestor.State.Position.Generation, ancestor.RevokedSerials)
	if err := durable.WriteFile(l.buildPath(ancestor), ancestor.Envelope, recordFileMode); err != nil {
		return err
	}
	history := l.pruneHistory(slices.Insert(slices.Clone(snapshot.history), index, ancestor))
	l.snapshot.Store(&ledgerSnapshot{history: history, storedPosition: snapshot.storedPosition, changed: snapshot.changed})
	return nil
}
