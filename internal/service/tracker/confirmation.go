package tracker

import (
	"context"
	"slices"
	"time"
)

// confirmation is the tracker's last evidence that its ledger holds every successful command. A node may activate
// only on evidence from after its session opened: a tracker that was once current may since have been cut off.
type confirmation struct {
	// validAt is a time at which the ledger was current, or zero.
	validAt time.Time
	// hasRecord is false if the evidence concerned an empty ledger. It then ends with the first record.
	hasRecord bool
}

// confirmSessions renews t.confirmation, and reports whether it covers every session. It requires t.mutex.
func (t *Tracker) confirmSessions() (isComplete bool) {
	if hasRecord := t.ledger.GetNewest() != nil; hasRecord != t.confirmation.hasRecord {
		t.confirmation = confirmation{hasRecord: hasRecord}
	}
	if !t.isCaughtUp() {
		return false
	}
	if !slices.ContainsFunc(t.listSessions(), func(open *session) bool { return !t.isConfirmed(open) }) {
		return true
	}
	if !t.ledger.GetNewest().HasGroup() { // No command can have succeeded without a group.
		t.confirmation.validAt = time.Now()
		return true
	}
	if t.group.GetView().WriteError == nil {
		t.confirmationRequests.Notify()
	}
	return false
}

// runConfirmations has the leader confirm the ledger on request, until ctx is cancelled.
// To have a leader does not suffice: the ledger of a follower may lag.
func (t *Tracker) runConfirmations(ctx context.Context) {
	for t.confirmationRequests.Wait(ctx) {
		startedAt := time.Now()
		err := t.confirmNewest(ctx)
		t.mutex.Lock()
		if err == nil && startedAt.After(t.confirmation.validAt) && t.confirmation.hasRecord {
			t.confirmation.validAt = startedAt
			t.reconcileRequests.Notify()
		}
		t.mutex.Unlock()
	}
}

// confirmNewest succeeds once the ledger has every record that was committed before the call.
func (t *Tracker) confirmNewest(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, groupWaitTimeout)
	defer cancel()
	return t.group.ConfirmNewest(ctx)
}

// isConfirmed requires t.mutex.
func (t *Tracker) isConfirmed(current *session) bool {
	return t.confirmation.coversSession(current, t.ledger.GetNewest() != nil)
}

func (c confirmation) coversSession(current *session, hasRecord bool) bool {
	return !c.validAt.Before(current.openedAt) && c.hasRecord == hasRecord
}
