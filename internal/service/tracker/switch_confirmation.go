package tracker

import (
	"context"

	"rackswarm/internal/format/trackerpb"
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

// runSwitchConfirmations answers all waiting requests after one call of confirm with the entries of their servers, until
// ctx is cancelled. If that call fails, it drops them: a node repeats its request in every report.
func (t *Tracker) runSwitchConfirmations(ctx context.Context, confirm func(context.Context, []*trackerpb.Member) error) {
	for t.switchConfirmations.requests.Wait(ctx) {
		t.lockWithLowPriority()
		numbers := t.switchConfirmations.numbers
		t.switchConfirmations.numbers = nil
		var entries []*trackerpb.Member
		for source := range numbers {
			if entry := t.replica.FindEntry(source.member.Name); entry != nil {
				entries = append(entries, entry)
			}
		}
		t.mutex.Unlock()
		if len(numbers) == 0 || confirm(ctx, entries) != nil {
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

// confirmSwitches is confirmNewest after the log has entries. So every tracker that commits
// a later command knows those servers, and --wait awaits them even if this tracker is then cut off.
func (t *Tracker) confirmSwitches(ctx context.Context, entries []*trackerpb.Member) error {
	if err := t.commitMembers(ctx, entries); err != nil {
		return err
	}
	return t.confirmNewest(ctx)
}
