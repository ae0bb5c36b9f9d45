package tracker

import (
	"context"
	"slices"
	"sort"
	"time"

	"rackswarm/internal/core/witness"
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
	view, waiting := t.group.GetView(), slices.DeleteFunc(t.listSessions(), t.isConfirmed)
	if t.hasMembership = t.hasMembership || view.WriteError == nil; view.WriteError == nil && len(waiting) > 0 {
		t.confirmationRequests.Notify()
	}
	slices.SortFunc(waiting, func(a, b *session) int { return a.openedAt.Compare(b.openedAt) })
	if view.WriteError == nil && len(waiting) > 0 && time.Since(waiting[0].openedAt) < groupWaitTimeout {
		return false // The leader is about to answer, and the search makes several passes over the fleet.
	}
	confirmedCount := sort.Search(len(waiting), func(index int) bool {
		isRecent := func(state witnessState) bool { return !state.answeredAt.Before(waiting[index].openedAt) }
		return t.checkAnswers(view.PeerNodeCount, witness.Poll.CheckQuorum, isRecent) != nil
	})
	if confirmedCount > 0 {
		t.confirmation.validAt = waiting[confirmedCount-1].openedAt
	}
	return confirmedCount == len(waiting)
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
