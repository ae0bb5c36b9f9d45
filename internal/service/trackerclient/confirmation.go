package trackerclient

import (
	"sync"
	"time"

	"rackswarm/internal/format/trackerpb"
)

// confirmationTimeout is the time after which trackers that claim to have a leader count as silent, unless one has answered.
const confirmationTimeout = acknowledgementTimeout

// confirmationTable numbers the requests for a confirmation of the ledger. An answer covers every earlier request. It is safe for concurrent use.
type confirmationTable struct {
	mutex                           sync.Mutex
	requestedNumber, answeredNumber uint64
	// While a request is unanswered, timer calls onTimeout at deadline.
	deadline time.Time
	timer    *time.Timer
	// onTimeout must not block.
	onTimeout func()
}

func (t *confirmationTable) addRequest() (number uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.requestedNumber++; t.timer == nil {
		t.startTimer()
	}
	return t.requestedNumber
}

// startTimer requires t.mutex.
func (t *confirmationTable) startTimer() {
	t.deadline = time.Now().Add(confirmationTimeout)
	t.timer = time.AfterFunc(confirmationTimeout, t.onTimeout)
}

// addAnswer reports whether number covers a request that was unanswered.
func (t *confirmationTable) addAnswer(number uint64) (isNew bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if number <= t.answeredNumber || number > t.requestedNumber {
		return false
	}
	t.timer.Stop()
	if t.answeredNumber, t.timer = number, nil; number < t.requestedNumber {
		t.startTimer()
	}
	return true
}

// getUnansweredNumber returns the number of the last request, or 0 if that is answered.
func (t *confirmationTable) getUnansweredNumber() uint64 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.answeredNumber == t.requestedNumber {
		return 0
	}
	return t.requestedNumber
}

// RequestConfirmation asks each tracker that has a leader for every record that is committed by now. It does not block.
func (s *Session) RequestConfirmation() (number uint64) {
	defer s.NotifyStatusChanged()
	return s.confirmations.addRequest()
}

// IsConfirmed reports whether the ledger has every record that was committed before the RequestConfirmation that returned number.
func (s *Session) IsConfirmed(number uint64) bool {
	s.confirmations.mutex.Lock()
	defer s.confirmations.mutex.Unlock()
	return number <= s.confirmations.answeredNumber
}

// IsConfirmationOverdue reports whether a request has had no answer for confirmationTimeout.
// A stream stays open if the tracker's process is suspended, or a proxy stops forwarding.
func (s *Session) IsConfirmationOverdue() bool {
	s.confirmations.mutex.Lock()
	defer s.confirmations.mutex.Unlock()
	return s.confirmations.timer != nil && !time.Now().Before(s.confirmations.deadline)
}

// hasController reports whether the tracker has a leader, and belongs to the group of the node's newest record.
func (s *stream) hasController() bool {
	assignments := s.assignments.Load()
	return assignments.GetVersion() != 0 && assignments.GetGroupId() == s.session.config.Ledger.GetNewest().GetState().Trackers.ID
}

// getConfirmationNumber returns that field of the next trackerpb.NodeMessage.
func (c *connection) getConfirmationNumber() uint64 {
	if number := c.session.confirmations.getUnansweredNumber(); number > c.answeredNumber && c.settings.GetAnswersConfirmations() && c.hasController() {
		return number
	}
	return 0
}

// advanceConfirmation applies the tracker's last answer once the ledger has the record that came with it, and sends a new request.
func (c *connection) advanceConfirmation() error {
	number := c.session.confirmations.getUnansweredNumber()
	if number == 0 || c.settings == nil || !c.hasController() {
		return nil
	}
	if !c.settings.GetAnswersConfirmations() { // An earlier version offers no evidence but its open stream.
		c.answeredNumber = number
	}
	if c.refusal == nil && c.session.config.Ledger.GetNewest().Includes(c.received) && c.session.confirmations.addAnswer(c.answeredNumber) {
		c.session.notifyAssignments()
	}
	if c.getConfirmationNumber() > c.requestedNumber {
		return c.sendReport(&trackerpb.NodeMessage{}, false)
	}
	return nil
}
