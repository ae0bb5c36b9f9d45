package tracker

import (
	"context"

	"rackswarm/internal/support/wakeup"
)

// switchConfirmations holds the requests of servers that are about to switch without a grant. Tracker.mutex guards numbers.
type switchConfirmations struct {
	numbers  map[*session]uint64 // trackerpb.NodeMessage.ConfirmationNumber
	requests wakeup.Signal
}

// addRequest ignores the number 0.
func (c *switchConfirmations) addRequest(source *session, number uint64) {
	if number == 0 {
		return
	}
	if c.numbers == nil {
		c.numbers = map[*session]uint64{}
	}
	c.numbers[source] = number
	c.requests.Notify()
}

// runSwitchConfirmations answers all waiting requests after one call of confirmNewest, until ctx is
// cancelled. If that call fails, it drops them: a node repeats its request in every report.
func (t *Tracker) runSwitchConfirmations(ctx context.Context, confirmNewest func(context.Context) error) {
	for t.switchConfirmations.requests.Wait(ctx) {
		t.lockWithLowPriority()
		numbers := t.switchConfirmations.numbers
		t.switchConfirmations.numbers = nil
		t.mutex.Unlock()
		if len(numbers) == 0 || confirmNewest(ctx) != nil {
			continue
		}
		t.lockWithLowPriority()
		for source, number := range numbers {
			source.outbox.ConfirmationNumber = number // takeMessage adds the newest record.
			source.wake.Notify()
		}
		t.mutex.Unlock()
	}
}
