package tracker

import "time"

// claimName makes the membership agree with the owner of a name. It requires t.mutex.
func (t *Tracker) claimName(known *node, now time.Time) {
	if !known.isReachable(now) {
		return
	}
	owner := known.owner
	channels := owner.listSubscriptions()
	if t.replica.HasEntry(owner.member, channels...) || !owner.claimLimiter.AllowN(now, 1) {
		return
	}
	if err := t.replica.Add(owner.member, channels...); err != nil {
		t.logger.Warn("membership not updated", "node_name", owner.member.Name, "error", err)
		return
	}
	t.replica.rememberVersion()
	t.isDirty = true
	t.logger.Debug("node added", "node_name", owner.member.Name, "location", owner.member.Location, "address", owner.member.Address)
}
