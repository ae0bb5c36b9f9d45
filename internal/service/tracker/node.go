package tracker

import (
	"fmt"
	"slices"
	"time"

	"rackswarm/internal/format/record"
)

// maxSessionsPerName limits the processes that claim one name.
const maxSessionsPerName = 64

// node is what a tracker knows about one name.
type node struct {
	// shutdownBootID is rollout.Server.ShutdownBootID.
	shutdownBootID uint64
	createdAt      time.Time
	sessions       []*session // oldest first; more than one after a restart, or for a duplicate name
	owner          *session   // the session that the name stands for; nil if none is open
	// lastReport is the report of the owner, or of the previous owner. It is never nil.
	lastReport *report
	// storedPosition is that of the newest record on its disk, by the last report of any session.
	storedPosition record.Position
	// otherVersionHelloAt is the time of the last hello under the name that was refused for its protocol version.
	otherVersionHelloAt time.Time
}

// addSession probes the other sessions of the name: after a power loss, the
// connection of the previous process is still open, but does not answer.
func (n *node) addSession(added *session, now time.Time) error {
	if len(n.sessions) >= maxSessionsPerName {
		return fmt.Errorf("node name %q has reached the limit of %d connections", added.member.Name, maxSessionsPerName)
	}
	n.sessions = slices.DeleteFunc(n.sessions, func(other *session) bool {
		isSameProcess := other.hello.GetInstanceId() == added.hello.GetInstanceId()
		if isSameProcess {
			other.close()
		} else {
			other.sendProbe(now)
		}
		return isSameProcess
	})
	n.sessions = append(n.sessions, added)
	return nil
}

// electOwner gives the name to the oldest live session. A session with an open
// probe yields at once to a newer one at its address, which it cannot still hold.
func (n *node) electOwner(now time.Time) {
	n.owner = nil
	for _, candidate := range n.sessions {
		isReplaced := n.owner != nil && !n.owner.probedAt.IsZero() && n.owner.member.Address == candidate.member.Address
		if n.owner == nil || isReplaced || !n.owner.isLive(now) && candidate.isLive(now) {
			n.owner = candidate
		}
	}
	n.adoptOwnerReport()
}

// adoptOwnerReport must follow each change of the owner or of its base, so that a reachable node has the report of its running process.
func (n *node) adoptOwnerReport() {
	if n.owner != nil && n.owner.base != nil {
		n.lastReport = n.owner.report
	}
}

// isReachable reports whether the owner of the name is reporting, and the
// tracker includes its membership table. Without the second condition, the first
// node to reach an emptied tracker would appear to be the whole fleet.
func (n *node) isReachable(now time.Time) bool {
	return n.isConnected(now) && n.owner.base != nil
}

func (n *node) isConnected(now time.Time) bool { return n.owner != nil && n.owner.isLive(now) }

// isDuplicate reports whether other and the owner are both known to be running.
func (n *node) isDuplicate(other *session, now time.Time) bool {
	return other != n.owner && other.isLive(now) && other.probedAt.IsZero() && n.isReachable(now) && n.owner.probedAt.IsZero()
}
