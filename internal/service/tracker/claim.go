package tracker

import (
	"time"

	"rackswarm/internal/core/membership"
)

// claimName makes the membership agree with the owner of a name. It requires t.mutex.
func (t *Tracker) claimName(known *node, now time.Time) {
	if !known.isReachable(now) {
		return
	}
	owner := known.owner
	checked := statusParts{t.replica.FindEntry(owner.member.Name), owner.report.details}
	if checked.member != nil && checked == owner.registered {
		return
	}
	registration := membership.Registration{Member: owner.member, Channels: owner.listSubscriptions(), ExpireAfter: owner.hello.GetMember().GetExpireAfter()}
	if t.replica.IsRegistered(registration) {
		owner.registered = checked
		return
	}
	if t.replica.IsRemoved(owner.member.Name) && t.isRevoked(owner) {
		return
	}
	// No other process claims a name that is missing, as after a compaction or an expiry at another tracker.
	if _, isMember := t.replica.FindMember(owner.member.Name); (isMember || registration.ExpireAfter == 0) && !owner.claimLimiter.AllowN(now, 1) {
		return
	}
	t.finishTableChange(owner.member.Name, t.replica.Register(registration))
	t.logger.Debug("node added", "node_name", owner.member.Name, "location", owner.member.Location, "address", owner.member.Address)
}

// isRevoked reports whether the certificate of a session that is still open is revoked, also by an uploaded record
// that the ledger has yet to store. It requires t.mutex.
func (t *Tracker) isRevoked(current *session) bool {
	for _, uploaded := range t.uploads {
		if current.identity.IsListed(uploaded.newest.RevokedSerials) && uploaded.newest.Includes(t.ledger.GetNewest()) {
			return true
		}
	}
	return t.credentials.CheckNotRevoked(current.identity) != nil
}
