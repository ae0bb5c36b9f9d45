package trackerclient

import (
	"slices"
	"sync"

	"rackswarm/internal/format/record"
	"rackswarm/internal/format/trackerpb"
)

// confirmationTable numbers the requests for a confirmation of the ledger. An answer covers every earlier request.
type confirmationTable struct {
	mutex                           sync.Mutex
	requestedNumber, answeredNumber uint64
	answered                        chan struct{} // closed by the next answer; nil while nobody waits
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
	s.confirmations.mutex.Lock()
	defer s.confirmations.mutex.Unlock()
	s.confirmations.requestedNumber++
	return s.confirmations.requestedNumber
}

// AddConfirmation records that the ledger has every record that was committed before the RequestConfirmation that returned number.
func (s *Session) AddConfirmation(number uint64) {
	table := &s.confirmations
	table.mutex.Lock()
	isNew := number > table.answeredNumber && number <= table.requestedNumber
	if isNew {
		if table.answeredNumber = number; table.answered != nil {
			close(table.answered)
			table.answered = nil
		}
	}
	if table.mutex.Unlock(); isNew {
		s.notifyAssignments()
	}
}

// IsConfirmed reports whether AddConfirmation has had number, or a higher one.
func (s *Session) IsConfirmed(number uint64) bool {
	s.confirmations.mutex.Lock()
	defer s.confirmations.mutex.Unlock()
	return number <= s.confirmations.answeredNumber
}

// WatchConfirmations returns a channel that is closed when the next request is answered.
func (s *Session) WatchConfirmations() <-chan struct{} {
	s.confirmations.mutex.Lock()
	defer s.confirmations.mutex.Unlock()
	if s.confirmations.answered == nil {
		s.confirmations.answered = make(chan struct{})
	}
	return s.confirmations.answered
}

// HasLeader reports whether a connected tracker can answer RequestConfirmation.
func (s *Session) HasLeader() bool { return slices.ContainsFunc(s.listStreams(), (*stream).hasLeader) }

// hasLeader reports whether the tracker has a leader, and belongs to the group of the node's newest record.
func (s *stream) hasLeader() bool {
	groupID := s.workingGroupID.Load()
	return groupID != 0 && groupID == s.session.config.Ledger.GetNewest().GetState().Trackers.ID
}

// ListVoterAddresses returns the origins and servers that were members of the group at the last contact with it. The caller must not modify them.
func (s *Session) ListVoterAddresses() []string {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.voterAddresses
}

// SetVoterAddresses replaces the result of ListVoterAddresses, for later processes too.
func (s *Session) SetVoterAddresses(addresses []string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if addresses = addresses[:min(len(addresses), record.MaxTrackerCount)]; !slices.Equal(addresses, s.voterAddresses) {
		s.voterAddresses = addresses
		s.saveRequests.Notify()
	}
}

// getConfirmationNumber returns that field of the next trackerpb.NodeMessage.
func (c *connection) getConfirmationNumber() uint64 {
	if number := c.session.confirmations.getUnansweredNumber(); number > c.answeredNumber && c.hasLeader() {
		return number
	}
	return 0
}

// advanceConfirmation applies the tracker's last answer once the ledger has the record that came with it, and sends a new request.
func (c *connection) advanceConfirmation() error {
	if c.session.confirmations.getUnansweredNumber() == 0 || !c.hasLeader() {
		return nil
	}
	if c.refusal == nil && c.session.config.Ledger.GetNewest().Includes(c.received) {
		c.session.AddConfirmation(c.answeredNumber)
	}
	if c.getConfirmationNumber() > c.requestedNumber {
		return c.sendReport(&trackerpb.NodeMessage{}, false)
	}
	return nil
}
