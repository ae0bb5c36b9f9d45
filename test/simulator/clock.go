package simulator

import (
	"math"
	"math/bits"
	"time"
)

// epoch is the wall-clock time that the nodes see at virtual time zero. It has a monotonic
// reading, as an agent's times do, which makes their differences several times cheaper.
var epoch = func() time.Time {
	now := time.Now()
	return now.Add(time.Date(2000, time.January, 1, 0, 0, 0, 0, time.UTC).Sub(now))
}()

// A clock fires timers in virtual time. Timers with equal times fire in
// the order of their scheduling.
type clock struct {
	now        time.Duration
	timers     []timer // a binary heap; container/heap would take a third of a run's time
	timerCount uint64
}

// A timerHandler is a callback or a packet, which needs no closure for each hop.
type timerHandler interface{ handleTimer() }

type timerCallback func()

func (callback timerCallback) handleTimer() { callback() }

type timer struct {
	dueAt    time.Duration
	sequence uint64
	handler  timerHandler
}

// countIfBefore returns 1 if t fires before other, and otherwise 0. It has no branch, which would be mispredicted half of the time.
func (t *timer) countIfBefore(other *timer) int {
	_, borrow := bits.Sub64(t.sequence, other.sequence, 0)
	_, borrow = bits.Sub64(uint64(t.dueAt), uint64(other.dueAt), borrow)
	return int(borrow)
}

func (c *clock) runAfter(delay time.Duration, callback func()) {
	c.addTimer(c.now+delay, timerCallback(callback))
}

// addTimer schedules handler for dueAt, or for now if dueAt has passed.
func (c *clock) addTimer(dueAt time.Duration, handler timerHandler) {
	c.timerCount++
	c.timers = append(c.timers, timer{})
	c.siftUp(len(c.timers)-1, timer{dueAt: max(dueAt, c.now), sequence: c.timerCount, handler: handler})
}

// getNextDueTime returns the time of the first timer, or the highest duration if there is none.
func (c *clock) getNextDueTime() time.Duration {
	if len(c.timers) == 0 {
		return math.MaxInt64
	}
	return c.timers[0].dueAt
}

// advanceTo fires the timers that are due until end, and returns their number.
func (c *clock) advanceTo(end time.Duration) (firedCount int) {
	for ; c.getNextDueTime() <= end; firedCount++ {
		next := c.popTimer()
		c.now = next.dueAt
		next.handler.handleTimer()
	}
	c.now = end
	return firedCount
}

// siftUp stores added at the free index, or at an ancestor of it.
func (c *clock) siftUp(index int, added timer) {
	timers := c.timers
	for ; index > 0 && added.countIfBefore(&timers[(index-1)/2]) > 0; index = (index - 1) / 2 {
		timers[index] = timers[(index-1)/2]
	}
	timers[index] = added
}

func (c *clock) popTimer() timer {
	timers := c.timers
	first, count := timers[0], len(timers)-1
	index := 0
	for child := 1; child < count; child = 2*index + 1 {
		if child+1 < count {
			child += timers[child+1].countIfBefore(&timers[child])
		}
		timers[index], index = timers[child], child
	}
	c.siftUp(index, timers[count])
	c.timers = timers[:count]
	return first
}
