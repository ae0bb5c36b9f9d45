package tracker

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"rackswarm/internal/core/membership"
	"rackswarm/internal/format/record"
)

// A session is admitted once its node's record is known to share an ancestor with the
// tracker's. Until then it has no name, neither sends nor receives the membership,
// and is no voter. So a node of another fleet has no effect on this one.

// recordRelation relates the record on a node's disk to the tracker's newest.
type recordRelation uint8

const (
	relationUnknown    recordRelation = iota // the node has yet to upload it
	relationIncluded                         // it is the newest or an ancestor, or the node has none
	relationDescendant                       // the tracker has yet to store it
	relationForked                           // it conflicts, and has a common ancestor
	relationUnrelated                        // it conflicts and has none, an empty ledger has declined it, or --fleet excludes it
)

func (r recordRelation) isConflict() bool { return r == relationForked || r == relationUnrelated }

var errRedundantStream = errors.New("the node has a stream to this tracker at another address")

// classifyRecord requires t.mutex.
func (t *Tracker) classifyRecord(current *session) recordRelation {
	if t.ledger.FindEntry(current.storedPosition) != nil && !t.isPinnedToOtherFleet(current) {
		return relationIncluded // without decoding that record
	}
	switch held, newest := t.findRecord(current.storedPosition), t.ledger.GetNewest(); {
	case held == nil && current.storedPosition != record.Position{}:
		return relationUnknown
	case t.isPinnedToOtherFleet(current):
		return relationUnrelated
	case newest.Includes(held):
		return relationIncluded
	case t.ledger.CheckPinnedFleet(held) != nil:
		return relationUnrelated
	case newest == nil && t.uploads[current.storedPosition] != nil && t.uploads[current.storedPosition].isDeclined:
		return relationUnrelated
	case held.Includes(newest):
		return relationDescendant
	case held.SharesAncestryWith(newest):
		return relationForked
	default:
		return relationUnrelated
	}
}

// isPinnedToOtherFleet reports whether the --fleet flag of a node excludes the tracker's fleet.
func (t *Tracker) isPinnedToOtherFleet(current *session) bool {
	return current.hasPinnedFleet && !slices.Contains([]string{"", current.hello.GetPinnedFleetName()}, t.ledger.GetFleetName())
}

// canMergeTable reports whether the table of a node is known to be this fleet's. One that was admitted
// without a record may have taken another fleet's table, and then stores that fleet's record. It requires t.mutex.
func (t *Tracker) canMergeTable(current *session) bool {
	relation, hasRecord := t.classifyRecord(current), current.storedPosition != record.Position{}
	return current.node != nil && relation != relationUnknown && relation != relationUnrelated && hasRecord == (t.ledger.GetNewest() != nil)
}

// listSessions includes those that are not admitted. It requires t.mutex.
func (t *Tracker) listSessions() []*session {
	if t.admitted == nil {
		t.admitted = make([]*session, 0, t.sessionCount)
		for _, known := range t.nodes {
			t.admitted = append(t.admitted, known.sessions...)
		}
	}
	return slices.Concat(t.unadmitted, t.admitted)
}

// checkRedundant keeps one stream of a process that knows this tracker by two
// addresses, and prefers an address from its flags. It requires t.mutex.
func (t *Tracker) checkRedundant(opened *session, now time.Time) error {
	isConfigured := func(open *session) bool {
		return slices.Contains(open.hello.GetConfiguredAddresses(), open.hello.GetTrackerAddress())
	}
	others := t.unadmitted
	if known := t.nodes[opened.member.Name]; known != nil {
		others = slices.Concat(others, known.sessions)
	}
	for _, other := range others {
		if other.hello.GetInstanceId() == opened.hello.GetInstanceId() && other.hello.GetTrackerAddress() != opened.hello.GetTrackerAddress() &&
			other.isLive(now) && (isConfigured(other) || !isConfigured(opened)) {
			return errRedundantStream
		}
	}
	return nil
}

// tryAdmission adds candidate to the sessions of its name if its record allows that. It requires t.mutex.
func (t *Tracker) tryAdmission(candidate *session, now time.Time) (isAdmitted bool, err error) {
	relation, name := t.classifyRecord(candidate), candidate.member.Name
	if relation == relationUnknown || relation == relationUnrelated || relation == relationDescendant && t.ledger.GetNewest() == nil {
		return false, nil
	}
	if t.nodes[name] == nil && len(t.nodes) >= membership.MaxMemberCount {
		return false, fmt.Errorf("node %q: %w of %d node names; run `rackswarm remove-node` for those that are gone, and start autoscaled servers with --ephemeral",
			name, errLimitReached, membership.MaxMemberCount)
	}
	if err := t.getOrCreateNode(name).addSession(candidate, now); err != nil {
		return false, err
	}
	t.admitted = nil
	_, isMember := t.replica.FindMember(name)
	candidate.node, candidate.hasNewName = t.nodes[name], !isMember
	t.resolveDigest(candidate)
	candidate.node.storedPosition = candidate.storedPosition
	if candidate.report.getBootID() == candidate.node.shutdownBootID {
		candidate.node.shutdownBootID = 0 // The agent runs in that boot again.
	}
	t.reconcileNode(candidate.node, now)
	return true, nil
}

// reconcileAdmissions requires t.mutex.
func (t *Tracker) reconcileAdmissions(now time.Time) {
	t.unadmitted = slices.DeleteFunc(t.unadmitted, func(candidate *session) bool {
		isAdmitted, err := t.tryAdmission(candidate, now)
		if err != nil || now.Sub(candidate.reportDeadline) > sessionTimeout {
			candidate.close()
		}
		return isAdmitted
	})
	for _, open := range t.listSessions() {
		if open.node != nil && t.classifyRecord(open) == relationUnrelated {
			t.expelSession(open)
		}
	}
}

// expelSession ends the session of a node whose disk was empty, and has received another fleet's record.
// It removes the name if that session has added it. It requires t.mutex.
func (t *Tracker) expelSession(expelled *session) {
	known := expelled.node
	known.sessions = slices.DeleteFunc(known.sessions, func(other *session) bool { return other == expelled })
	expelled.node, t.admitted = nil, nil
	expelled.close()
	known.electOwner(time.Now())
	if _, isMember := t.replica.FindMember(expelled.member.Name); isMember && expelled.hasNewName && len(known.sessions) == 0 {
		if err := t.replica.Remove(expelled.member.Name); err != nil {
			t.logger.Warn("membership not updated", "node_name", expelled.member.Name, "error", err)
		}
		t.replica.rememberVersion()
		t.isDirty = true
	}
}
