package simulator

import (
	"container/heap"
	"time"
)

// epoch is the wall-clock time that the nodes see at virtual time zero.
var epoch = time.Date(2000, time.January, 1, 0, 0, 0, 0, time.UTC)

// A clock runs callbacks in virtual time. Callbacks with equal times run in
// the order of their scheduling.
type clock struct {
	now        time.Duration
	timers     timerHeap
	timerCount uint64
}

type timer struct {
	dueAt    time.Duration
	sequence uint64
	callback func()
}

func (c *clock) runAfter(delay time.Duration, callback func()) {
	c.timerCount++
	c.timers = append(c.timers, timer{dueAt: c.now + max(delay, 0), sequence: c.timerCount, callback: callback})
	heap.Fix(&c.timers, len(c.timers)-1) // unlike heap.Push, does not allocate
}

// advance runs the callbacks that are due within duration.
func (c *clock) advance(duration time.Duration) {
	end := c.now + duration
	for len(c.timers) > 0 && c.timers[0].dueAt <= end {
		next := c.timers[0]
		heap.Pop(&c.timers)
		c.now = next.dueAt
		next.callback()
	}
	c.now = end
}

type timerHeap []timer

func (h *timerHeap) Len() int      { return len(*h) }
func (h *timerHeap) Swap(i, j int) { (*h)[i], (*h)[j] = (*h)[j], (*h)[i] }
func (h *timerHeap) Push(item any) { *h = append(*h, item.(timer)) }

func (h *timerHeap) Less(i, j int) bool {
	a, b := &(*h)[i], &(*h)[j]
	return a.dueAt < b.dueAt || (a.dueAt == b.dueAt && a.sequence < b.sequence)
}

// Pop returns nil, because advance reads the earliest timer beforehand.
func (h *timerHeap) Pop() any {
	*h = (*h)[:len(*h)-1]
	return nil
}
