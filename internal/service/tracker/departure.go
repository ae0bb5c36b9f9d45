package tracker

import (
	"errors"
	"slices"
	"time"

	"rackswarm/internal/core/consensus"
	"rackswarm/internal/core/membership"
)

// errDeparted ends the session of a node that has announced its departure.
var errDeparted = errors.New("the node has shut down")

// recordDeparture removes the ephemeral node of current, and marks any other as departed,
// unless the name belongs to another process. It requires t.mutex.
func (t *Tracker) recordDeparture(current *session) {
	name := current.member.Name
	listed, isMember := t.replica.FindMember(name)
	if current.hasDeparted = true; !current.isOwner() || !isMember || listed != current.member {
		return
	}
	current.node.shutdownBootID = current.report.getBootID()
	t.controller.passRequests.Notify()
	t.logger.Info("node shut down", "node_name", name, "location", current.member.String())
	if t.replica.FindEntry(name).IsEphemeral() {
		t.finishTableChange(name, t.replica.RemoveWithCause(name, membership.RemovalDeparted))
	} else {
		t.finishTableChange(name, t.replica.MarkDeparted(name, current.storedPosition))
	}
}

// expireNodes removes the ephemeral nodes that have been silent for their expiry time, and reports
// whether others are silent. Silence counts only while this process runs, and since canExpireNodes holds. It requires t.mutex.
func (t *Tracker) expireNodes(now time.Time) (hasPendingExpiry bool) {
	if !canExpireNodes(t.group.GetView().Members) || t.isInMinority() {
		t.controller.expiringSince = time.Time{}
		return false
	}
	if t.controller.expiringSince.IsZero() {
		t.controller.expiringSince = now
	}
	uptime := min(t.measureListeningTime(now), now.Sub(t.controller.expiringSince))
	for entry, known := range t.iterateMembers() {
		if !entry.IsEphemeral() || known.isConnected(now) {
			continue
		}
		silence := min(t.measureSilence(known.lastReport, now), now.Sub(known.createdAt), uptime)
		if relayed := t.controller.relayedReports[entry.GetName()]; relayed != nil {
			silence = min(silence, now.Sub(relayed.relayedAt))
		}
		if silence < entry.GetExpireAfter() {
			hasPendingExpiry = true
			continue
		}
		t.logger.Info("ephemeral node expired", "node_name", entry.GetName(), "silence", silence.Round(time.Second))
		t.removeName(entry.GetName(), membership.RemovalExpired)
		known.createdAt = now // another tracker may add it again
	}
	return hasPendingExpiry
}

// canExpireNodes is false for a follower and a former member. The silent nodes may report to other members, of which only the leader learns.
func canExpireNodes(members []consensus.Member) bool {
	isMember := slices.ContainsFunc(members, func(member consensus.Member) bool { return member.IsSelf })
	isFollower := slices.ContainsFunc(members, func(member consensus.Member) bool { return member.Role == consensus.RoleLeader && !member.IsSelf })
	return len(members) == 0 || isMember && !isFollower
}

// isInMinority reports whether the tracker has a group, and reaches no majority of it.
func (t *Tracker) isInMinority() bool {
	members, unreachableCount := t.group.GetView().Members, 0
	for _, member := range members {
		unreachableCount += int(countIf(member.Role == consensus.RoleUnreachable))
	}
	return len(members) > 1 && 2*unreachableCount >= len(members)
}

// removeName closes the sessions of a member, and replaces its entry with a tombstone. It requires t.mutex.
func (t *Tracker) removeName(name string, cause membership.RemovalCause) {
	for _, silent := range t.getOrCreateNode(name).sessions {
		silent.close()
	}
	t.finishTableChange(name, t.replica.RemoveWithCause(name, cause))
}

// finishTableChange must follow each change that the tracker makes to the entry of name. err is its result. It requires t.mutex.
func (t *Tracker) finishTableChange(name string, err error) {
	if err != nil {
		t.logger.Warn("membership not updated", "node_name", name, "error", err)
		return
	}
	t.replica.rememberVersion()
	t.isDirty = true
	t.observation.notifyChange()
}
