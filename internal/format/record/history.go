package record

import (
	"cmp"
	"context"
	"slices"

	"rackswarm/internal/support/durable"
)

// FindGap returns a position above the highest ancestor of the newest record that the history
// lacks. It disregards the ancestors that a full history has dropped.
func (l *Ledger) FindGap() (position Position, hasGap bool) {
	history := l.snapshot.Load().history
	isStored := make(map[uint32]bool, len(history))
	for _, stored := range history {
		isStored[stored.Digest.getPrefix()] = true
	}
	for index, stored := range slices.Backward(history) {
		state := &stored.State
		hasGap = state.ParentDigest != (Digest{}) && !isStored[state.ParentDigest.getPrefix()]
		if state.Action == ActionRecoverGroup { // it may have several parents
			hasGap = hasGap || slices.ContainsFunc(state.Lineage, func(segment Segment) bool {
				return len(history) < MaxHistoryCount && !isStored[segment.DigestPrefixes[len(segment.DigestPrefixes)-1]]
			})
		}
		if hasGap && (index > 0 || len(history) < MaxHistoryCount) {
			return state.Position, true
		}
	}
	return Position{}, false
}

// AddAncestors adds to the history those of envelopes from which the newest record descends.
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
	if isPresent || !l.GetNewest().DescendsFrom(ancestor) {
		return nil
	}
	l.trusted.Revoke(ancestor.State.Position.Generation, ancestor.RevokedSerials)
	if err := l.writes.Run(func() error { return durable.WriteFile(l.buildPath(ancestor), ancestor.Envelope, recordFileMode) }); err != nil {
		return err
	}
	history := l.pruneHistory(slices.Insert(slices.Clone(snapshot.history), index, ancestor))
	l.snapshot.Store(&ledgerSnapshot{history: history, storedPosition: snapshot.storedPosition, changed: snapshot.changed})
	return nil
}

// FindRecord returns the retained record at position, or nil.
func (l *Ledger) FindRecord(position Position) *Record {
	history := l.snapshot.Load().history
	if index, isFound := slices.BinarySearchFunc(history, position, func(stored *Record, sought Position) int {
		return stored.State.Position.Compare(sought)
	}); isFound {
		return history[index]
	}
	return nil
}
