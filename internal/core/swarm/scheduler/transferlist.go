package scheduler

import (
	"iter"
	"time"
)

// A transferList holds the running transfers in order of issue, and removes one in constant time.
type transferList struct {
	slots []*transfer // nil where one was removed
	count int
}

func (l *transferList) addTransfer(t *transfer) {
	t.slotIndex, l.slots, l.count = len(l.slots), append(l.slots, t), l.count+1
	t.receiver.transfers[t.piece] = t
	t.receiver.pending.Set(t.piece)
}

// removeTransfer may be called during an iteration.
func (l *transferList) removeTransfer(t *transfer) {
	l.slots[t.slotIndex], l.count = nil, l.count-1
	delete(t.receiver.transfers, t.piece)
	t.receiver.pending.Clear(t.piece)
}

// compactSlots must not be called during an iteration.
func (l *transferList) compactSlots() {
	if len(l.slots) <= 2*l.count {
		return
	}
	kept := make([]*transfer, 0, 2*l.count)
	for t := range l.iterateAll() {
		t.slotIndex, kept = len(kept), append(kept, t)
	}
	l.slots = kept
}

func (l *transferList) iterateAll() iter.Seq[*transfer] {
	return func(yield func(*transfer) bool) {
		for _, t := range l.slots {
			if t != nil && !yield(t) {
				return
			}
		}
	}
}

// iterateUntil yields the transfers that started no later than startedAt.
func (l *transferList) iterateUntil(startedAt time.Time) iter.Seq[*transfer] {
	return func(yield func(*transfer) bool) {
		for t := range l.iterateAll() {
			if t.startedAt.After(startedAt) || !yield(t) {
				return
			}
		}
	}
}
