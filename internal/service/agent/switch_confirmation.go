package agent

import (
	"time"

	"rackswarm/internal/format/record"
)

// maxConfirmationAge is how long a switchConfirmation serves after its first use, if the switch has not started.
const maxConfirmationAge = time.Second

// ledgerConfirmer is the part of trackerclient.Session that confirms the ledger on request.
type ledgerConfirmer interface {
	RequestConfirmation() (number uint64)
	IsConfirmed(number uint64) bool
	IsConfirmationOverdue() bool
}

// switchConfirmation delays a switch without a grant until the trackers' leader has confirmed the ledger, after the release
// was verified. A stream stays open for seconds behind a partition, and a rollback may be committed in that time.
type switchConfirmation struct {
	position record.Position // of the release
	number   uint64          // of the request, or 0
	usedAt   time.Time       // zero until it is answered
}

// checkSwitch reports whether the switch to the verified release at position may start. It makes the request that this needs.
func (c *switchConfirmation) checkSwitch(confirmer ledgerConfirmer, position record.Position, now time.Time) (isConfirmed bool) {
	if c.number == 0 || c.position != position || !c.usedAt.IsZero() && now.Sub(c.usedAt) > maxConfirmationAge {
		*c = switchConfirmation{position: position, number: confirmer.RequestConfirmation()}
	}
	if c.usedAt.IsZero() && confirmer.IsConfirmed(c.number) {
		c.usedAt = now
	}
	return !c.usedAt.IsZero()
}

// peerConfirmation replaces switchConfirmation while the agent has no leader.
type peerConfirmation struct {
	position   record.Position // of the release
	verifiedAt time.Time
}

// checkSwitch reports whether the switch to the verified release at position may start.
func (c *peerConfirmation) checkSwitch(detector *isolationDetector, position record.Position, now time.Time) (isConfirmed bool) {
	if c.position != position {
		*c = peerConfirmation{position: position, verifiedAt: now}
	}
	return detector.checkSwitch(c.verifiedAt)
}
