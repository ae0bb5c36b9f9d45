package record

import (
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
		if index > 0 && parent != (Digest{}) && parent != history[index-1].Digest || index == 0 && len(history) < MaxHistoryCount {
			return stored.State.Position, true
		}
	}
	return Position{}, false
}

// AddAncestor adds a record below the newest to the history, if it is the parent of
// one there. A record from before the fleet had a tracker group needs no child, since none named its parent.
func (l *Ledger) AddAncestor(envelope []byte) error {
	ancestor, err := Verify(l.trusted, envelope)
	if err != nil {
		return err
	}
	l.acceptMutex.Lock()
	defer l.acceptMutex.Unlock()
	snapshot := l.snapshot.Load()
	index, isPresent := slices.BinarySearchFunc(snapshot.history, ancestor, ComparePositions)
	if isPresent || index == len(snapshot.history) {
		return nil
	}
	if isParent := snapshot.history[index].State.ParentDigest == ancestor.Digest; !isParent && (ancestor.State.Trackers.ID != 0 || findFork(snapshot.history, ancestor) != nil) {
		return nil
	}
	if err := durable.WriteFile(l.buildPath(ancestor), ancestor.Envelope, recordFileMode); err != nil {
		return err
	}
	history := l.pruneHistory(slices.Insert(slices.Clone(snapshot.history), index, ancestor))
	l.snapshot.Store(&ledgerSnapshot{history: history, storedPosition: snapshot.storedPosition, changed: snapshot.changed})
	return nil
}
