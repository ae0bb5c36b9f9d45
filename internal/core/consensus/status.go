package consensus

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"rackswarm/internal/core/consensus/consensuspb"
	"rackswarm/internal/format/record"
)

// Errors of CheckWritable.
var (
	ErrNoGroup   = errors.New("the fleet has no tracker group yet; the first command that changes the fleet forms it")
	ErrNotMember = errors.New("the tracker is not a member of the group")
)

func newNotMemberError(signed *record.Record) error {
	return fmt.Errorf("%w, whose members are %s", ErrNotMember, strings.Join(signed.State.Trackers.Addresses, ", "))
}

// Role is the part that a member has in its group, as another member sees it.
type Role string

// The roles of a member.
const (
	RoleLeader   Role = "leader"
	RoleFollower Role = "follower"
	// RoleWaiting is that of a member that has no leader, or is catching up with it.
	RoleWaiting     Role = "waiting"
	RoleUnreachable Role = "unreachable"
)

// Member describes one member of the group.
type Member struct {
	Address string
	// NodeName is empty for a tracker.
	NodeName           string
	Role               Role
	IsSelf, HasWebhook bool
}

// ListMembers describes the trackers that the newest record names, in the order of their addresses, and the nodes that vote.
func (r *Replica) ListMembers() (trackers, nodes []Member) {
	configuration := r.getConfiguration()
	if getGroupID(r.getHead()) != getGroupID(r.GetNewest()) {
		configuration = nil
	}
	for _, named := range listTrackerVoters(cmp.Or(r.founding.offer, r.GetNewest())) {
		trackers = append(trackers, r.describeMember(cmp.Or(findVoter(configuration.GetVoters(), named), named)))
	}
	for _, voter := range configuration.GetVoters() {
		if voter.GetNodeName() != "" {
			nodes = append(nodes, r.describeMember(voter))
		}
	}
	return trackers, nodes
}

func (r *Replica) describeMember(voter *consensuspb.Voter) Member {
	member := Member{Address: r.resolveAddress(voter), NodeName: voter.GetNodeName(), Role: RoleUnreachable, IsSelf: r.isSelf(voter)}
	var status *consensuspb.Status
	if known := r.findPeer(voter); member.IsSelf {
		status = r.getStatus()
	} else if known != nil {
		status = known.status
	}
	switch member.HasWebhook = status.GetHasWebhook(); {
	case status.GetIsLeader():
		member.Role = RoleLeader
	case status.GetIsVoting():
		member.Role = RoleFollower
	case status != nil:
		member.Role = RoleWaiting
	}
	return member
}

// CheckWritable returns why this member has no working cluster now, or nil.
func (r *Replica) CheckWritable() error {
	if err := r.CheckDisk(); err != nil {
		return err
	}
	newest := cmp.Or(r.founding.offer, r.GetNewest())
	switch {
	case r.hasLeader() && r.isCaughtUp():
		return nil
	case r.hasLeader():
		return errElecting
	case !newest.HasGroup():
		return ErrNoGroup
	case r.isTracker() && !slices.ContainsFunc(r.listKnownMembers(), r.isSelf):
		return newNotMemberError(newest)
	default:
		return r.founding.err
	}
}

// isCaughtUp reports whether a voter has applied an entry of its leader. In a cluster that
// awaits members, it also leaves the nodes time to supply a record that the log lacks.
func (r *Replica) isCaughtUp() bool {
	if !r.identity.GetOwnsLog() || !r.log.isEstablished() || getGroupID(r.getHead()) != getGroupID(r.GetNewest()) {
		return false
	}
	appliedTerm, _ := r.log.Term(r.log.appliedIndex) // The applied entry has a term.
	return appliedTerm == r.hardState.GetTerm() && (len(r.getConfiguration().GetAwaited()) == 0 || r.now.Sub(r.joinedAt) > 2*adoptionDelay)
}

// CheckAcceptsRecords is CheckWritable, and an error while the cluster awaits members.
func (r *Replica) CheckAcceptsRecords() error {
	if err := r.CheckWritable(); err != nil {
		return err
	}
	if awaited := r.getConfiguration().GetAwaited(); len(awaited) > 0 {
		return newAbsenceError(awaited)
	}
	return nil
}

// HasLog reports whether this process holds a log, or is about to receive one.
func (r *Replica) HasLog() bool { return r.log != nil || r.node != nil }

// HasLostDisk reports whether the disk was empty or restored, and has not caught up since.
func (r *Replica) HasLostDisk() bool {
	return r.identity.GetDiskState() == consensuspb.DiskState_DISK_STATE_LOST
}

// GetPending returns the child of the newest record that this member has accepted, or nil.
// It may have been committed without this member's knowledge.
func (r *Replica) GetPending() *record.Record {
	if r.log == nil {
		return nil
	}
	if last := r.log.findLastRecord(); last.State.ParentDigest == r.GetNewest().GetDigest() && getGroupID(last) == getGroupID(r.GetNewest()) {
		return last
	}
	return nil
}
