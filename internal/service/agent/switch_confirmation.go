package agent

import (
	"errors"
	"sync/atomic"
	"time"

	"rackswarm/internal/format/record"
)

const (
	// maxConfirmationAge is how long a confirmation serves after its first use, if the switch has not started.
	maxConfirmationAge = time.Second
	// firstMaxAnswerDelay bounds the age of the evidence for a switch. Each request that is answered too
	// late multiplies the bound by answerDelayFactor, so that slow trackers or peers confirm a later one.
	firstMaxAnswerDelay = 5 * time.Second
	answerDelayFactor   = 3
	// maxAnswerAge is how long an increased bound outlasts its request.
	maxAnswerAge = time.Minute
	// maxDecisionAge bounds the time from a confirmed decision to its switch, which a slow write or a disk fault can delay.
	maxDecisionAge = 5 * time.Second
)

// errUnconfirmedSwitch makes the activator decide again, and then repeat the switch.
var errUnconfirmedSwitch = errors.New("the switch was delayed, and waits for another confirmation of the record")

// decisionConfirmation passes the confirmation of the activator's last decision to its running switch. It is safe for concurrent use.
type decisionConfirmation struct {
	decidedAt atomic.Pointer[time.Time] // nil unless that decision was confirmed
	// refused is nil unless the last call of permitsRename has returned false.
	refused atomic.Pointer[refusedRenames]
}

// refusedRenames describes consecutive refusals of permitsRename.
type refusedRenames struct {
	position    record.Position // of the last one's release
	refusedAt   time.Time
	maxDuration time.Duration // of the next preparation
}

func (c *decisionConfirmation) recordDecision(isConfirmed bool, now time.Time) {
	if isConfirmed {
		c.decidedAt.Store(&now)
	} else {
		c.decidedAt.Store(nil)
	}
}

func (c *decisionConfirmation) isRecent(now time.Time) bool {
	decidedAt := c.decidedAt.Load()
	return decidedAt != nil && now.Sub(*decidedAt) <= maxDecisionAge
}

// permitsRename reports whether a switch to the release at position, which was confirmed at startedAt, may finish. Its preparation may take
// maxDecisionAge, and answerDelayFactor times as long after each refusal, so that a disk that is always slow finishes one.
// Another release inherits that bound only within maxAnswerAge, since frequent releases would otherwise supersede every repeated switch.
func (c *decisionConfirmation) permitsRename(position record.Position, startedAt, now time.Time) bool {
	maxDuration := maxDecisionAge
	if refused := c.refused.Load(); refused != nil && (refused.position == position || startedAt.Sub(refused.refusedAt) <= maxAnswerAge) {
		maxDuration = refused.maxDuration
	}
	if now.Sub(startedAt) > maxDuration && !c.isRecent(now) {
		c.refused.Store(&refusedRenames{position: position, refusedAt: now, maxDuration: answerDelayFactor * maxDuration})
		return false
	}
	c.refused.Store(nil)
	return true
}

// ledgerConfirmer confirms the ledger on request.
type ledgerConfirmer interface {
	RequestConfirmation() (number uint64)
	IsConfirmed(number uint64) bool
}

// confirmationRequest delays a switch without a grant until the ledger has been confirmed recently, and after the release was verified.
type confirmationRequest struct {
	position       record.Position // of the release
	sentAt         time.Time       // zero before the first request
	maxAnswerDelay time.Duration
	usedAt         time.Time // zero until it is answered in time
	isCanceled     bool      // the release is no longer verified or assigned
}

// checkAnswer reports whether the switch to the verified release at position may start. It calls sendRequest
// for each request that this needs. isConfirmedSince reports whether the ledger was current at its argument, or later.
func (r *confirmationRequest) checkAnswer(position record.Position, now time.Time, sendRequest func(), isConfirmedSince func(time.Time) bool) (isConfirmed bool) {
	if r.sentAt.IsZero() || r.isCanceled || r.position != position || !r.usedAt.IsZero() && now.Sub(r.usedAt) > maxConfirmationAge {
		*r = confirmationRequest{position: position, sentAt: now, maxAnswerDelay: r.computeNextMaxAnswerDelay(now)}
		sendRequest()
	}
	switch {
	case !r.usedAt.IsZero(), !isConfirmedSince(r.sentAt):
	case now.Sub(r.sentAt) <= r.maxAnswerDelay, isConfirmedSince(now.Add(-r.maxAnswerDelay)):
		r.usedAt = now
	default: // A rollback may have been committed since the oldest answer.
		r.sentAt, r.maxAnswerDelay = now, answerDelayFactor*r.maxAnswerDelay
		sendRequest()
	}
	return !r.usedAt.IsZero()
}

// computeNextMaxAnswerDelay returns the bound for a request that replaces r. It keeps as much of an increased
// bound as the last answer needed, since frequent releases would otherwise supersede every repeated request.
func (r *confirmationRequest) computeNextMaxAnswerDelay(now time.Time) time.Duration {
	if now.Sub(r.sentAt) > r.maxAnswerDelay+maxAnswerAge {
		return firstMaxAnswerDelay
	}
	bound := r.maxAnswerDelay
	for bound > firstMaxAnswerDelay && !r.usedAt.IsZero() && r.usedAt.Sub(r.sentAt) <= bound/answerDelayFactor {
		bound /= answerDelayFactor
	}
	return bound
}

// switchConfirmation asks the trackers' leader. A stream stays open for seconds behind a partition, and a rollback may be committed in that time.
type switchConfirmation struct {
	request confirmationRequest
	number  uint64 // of the last request
}

// checkSwitch is confirmationRequest.checkAnswer.
func (c *switchConfirmation) checkSwitch(confirmer ledgerConfirmer, position record.Position, now time.Time) (isConfirmed bool) {
	return c.request.checkAnswer(position, now, func() { c.number = confirmer.RequestConfirmation() }, func(since time.Time) bool {
		return !c.request.sentAt.Before(since) && confirmer.IsConfirmed(c.number)
	})
}

// noteWaiting records whether a switch waits for a confirmation.
func (s *switcher) noteWaiting(isWaiting bool) {
	if isWaiting {
		s.waitingSince.CompareAndSwap(nil, new(time.Now()))
	} else {
		s.waitingSince.Store(nil)
	}
}

// isConfirmationOverdue reports whether a switch has waited for so long that the report should say so.
func (s *switcher) isConfirmationOverdue() bool {
	since := s.waitingSince.Load()
	return since != nil && time.Since(*since) > streamTimeout
}
