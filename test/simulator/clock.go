package simulator

import "time"

// epoch is the wall-clock time that the nodes see at virtual time zero.
var epoch = time.Date(2000, time.January, 1, 0, 0, 0, 0, time.UTC)

// A clock runs callbacks in virtual time. Callbacks with equal times run in
// the order of their scheduling.
type clock struct {
	now        time.Duration
	timers     []timer // a binary heap; container/heap would take a third of a run's time
	timerCount uint64
}

type timer struct {
	dueAt    time.Duration
	sequence uint64
	callback func()
}

func (t *timer) isBefore(other *timer) bool {
	return t.dueAt < other.dueAt || (t.dueAt == other.dueAt && t.sequence < other.sequence)
}

func (c *clock) runAfter(delay time.Duration, callback func()) {
	c.timerCount++
	c.timers = append(c.timers, timer{})
	c.siftUp(len(c.timers)-1, timer{dueAt: c.now + max(delay, 0), sequence: c.timerCount, callback: callback})
}

// advance runs the callbacks that are due within duration.
func (c *clock) advance(duration time.Duration) {
	end := c.now + duration
	for len(c.timers) > 0 && c.timers[0].dueAt <= end {
		next := c.popTimer()
		c.now = next.dueAt
		next.callback()
	}
	c.now = end
}

// siftUp stores added at the free index, or at an ancestor of it.
func (c *clock) siftUp(index int, added timer) {
	for ; index > 0 && added.isBefore(&c.timers[(index-1)/2]); index = (index - 1) / 2 {
		c.timers[index] = c.timers[(index-1)/2]
	}
	c.timers[index] = added
}

func (c *clock) popTimer() timer {
	first, count := c.timers[0], len(c.timers)-1
	index := 0
	for child := 1; child < count; child = 2*index + 1 {
		if child+1 < count && c.timers[child+1].isBefore(&c.timers[child]) {
			child++
		}
		c.timers[index], index = c.timers[child], child
	}
	c.siftUp(index, c.timers[count])
	c.timers = c.timers[:count]
	return first
}
