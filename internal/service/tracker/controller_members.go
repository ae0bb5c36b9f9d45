package tracker

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"rackswarm/internal/core/activation/rollout"
	"rackswarm/internal/core/membership"
	"rackswarm/internal/format/trackerpb"
)

// listedServer is what the leader knows about a server. It outlasts the server's entry in the membership.
type listedServer struct {
	member      *trackerpb.Member // the last entry that was no tombstone
	status      *report           // never nil
	isReachable bool
	// removalCause is that of the tombstone, if there is one.
	removalCause membership.RemovalCause
	passNumber   uint64 // of the last pass that has found an entry
}

func (l *listedServer) classifyPresence(silentTime time.Duration) rollout.Presence {
	switch {
	case l.isReachable:
		return rollout.PresenceReporting
	case isFinalRemoval(l.removalCause):
		return rollout.PresenceRemoved
	case l.member.GetHasDeparted():
		return rollout.PresenceShutDown
	case silentTime >= rollout.SilenceTimeout:
		return rollout.PresenceSilent
	default:
		return rollout.PresenceReconnecting
	}
}

// isFinalRemoval is false if the server may still run.
func isFinalRemoval(cause membership.RemovalCause) bool {
	return cause == membership.RemovalRequested || cause == membership.RemovalDeparted
}

// listKnownServers returns the servers of the membership and of the other members' answers, and then the
// removed ones that have reported within rollout.RemovalDelay, unless an operator has removed them. It requires t.mutex.
func (t *Tracker) listKnownServers(now time.Time) []*listedServer {
	if t.controller.passCount++; t.controller.listed == nil {
		t.controller.listed = map[string]*listedServer{}
	}
	servers := make([]*listedServer, 0, len(t.controller.listed))
	addMember := func(member *trackerpb.Member) {
		if member.GetIsRemoved() || member.GetIsOrigin() {
			return
		}
		listed := t.controller.listed[member.GetName()]
		if listed == nil {
			listed = &listedServer{status: &report{}}
			t.controller.listed[member.GetName()] = listed
		}
		listed.member, listed.removalCause, listed.passNumber = member, membership.RemovalUnknown, t.controller.passCount
		t.updateListedReport(listed, now)
		servers = append(servers, listed)
	}
	for _, entry := range t.listEntries() {
		addMember(t.selectNewestEntry(entry.GetName(), entry))
	}
	for _, name := range slices.Sorted(maps.Keys(t.controller.relayedReports)) {
		if t.replica.FindEntry(name) == nil {
			addMember(t.controller.relayedReports[name].member)
		}
	}
	return append(servers, t.listRemovedServers(now)...)
}

// listRemovedServers returns, in ascending order of name, the servers that stay listed although this pass has found no entry. It drops the others.
func (t *Tracker) listRemovedServers(now time.Time) (servers []*listedServer) {
	for name, listed := range t.controller.listed {
		if listed.passNumber == t.controller.passCount {
			continue
		}
		t.updateListedReport(listed, now)
		listed.removalCause = cmp.Or(t.findRemovalCause(name), listed.removalCause)
		if listed.isReachable || listed.removalCause != membership.RemovalRequested && now.Sub(listed.status.receivedAt) < rollout.RemovalDelay {
			servers = append(servers, listed)
		} else {
			delete(t.controller.listed, name)
		}
	}
	slices.SortFunc(servers, func(a, b *listedServer) int { return cmp.Compare(a.member.GetName(), b.member.GetName()) })
	return servers
}

// updateListedReport selects the tracker's own report of a server that it reaches, and otherwise the latest.
func (t *Tracker) updateListedReport(listed *listedServer, now time.Time) {
	known, relayed := t.nodes[listed.member.GetName()], t.controller.relayedReports[listed.member.GetName()]
	if listed.isReachable = known != nil && known.isReachable(now); listed.isReachable || known != nil && !known.lastReport.receivedAt.Before(listed.status.receivedAt) {
		listed.status = known.lastReport
	}
	if !listed.isReachable && relayed != nil && !relayed.relayedAt.IsZero() && (known == nil || relayed.report.receivedAt.After(known.lastReport.receivedAt)) {
		listed.status, listed.isReachable = relayed.report, now.Sub(relayed.relayedAt) < relayTimeout
	}
}

// selectNewestEntry returns own, which is the table's entry of name or nil, unless another member has relayed a later one.
func (t *Tracker) selectNewestEntry(name string, own *trackerpb.Member) *trackerpb.Member {
	if relayed := t.controller.relayedReports[name]; relayed != nil && isLaterEntry(relayed.member, own) {
		return relayed.member
	}
	return own
}

// isLaterEntry compares two entries of one name. A generation starts again after a compaction. other may be nil.
func isLaterEntry(entry, other *trackerpb.Member) bool {
	if entry.IsEphemeral() && other.IsEphemeral() && entry.GetShardEpoch() != other.GetShardEpoch() {
		return entry.GetShardEpoch() > other.GetShardEpoch()
	}
	return other == nil || entry.GetGeneration() > other.GetGeneration()
}

// findRemovalCause returns why rollout.Input.Servers lacks name. A member that a channel lacks has ended its subscription. It requires t.mutex.
func (t *Tracker) findRemovalCause(name string) membership.RemovalCause {
	entry := t.selectNewestEntry(name, t.replica.FindEntry(name))
	if listed := t.controller.listed[name]; entry != nil && !entry.GetIsRemoved() && (entry.GetIsOrigin() || listed != nil && listed.member == entry) {
		return membership.RemovalRequested
	}
	return membership.RemovalCause(entry.GetRemovalCause())
}
