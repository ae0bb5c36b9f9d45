package consensus

import (
	"rackswarm/internal/core/consensus/consensuspb"
	"rackswarm/internal/format/record"
)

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
	Role    Role
	IsSelf  bool
}

// ListMembers describes the members in the order of their addresses.
func (r *Replica) ListMembers() []Member {
	var members []Member
	for _, address := range r.ListAddresses() {
		member := Member{Address: address, Role: RoleUnreachable, IsSelf: r.ownAddresses[address]}
		if member.IsSelf {
			member.Role = getRole(r.getStatus())
		} else if known := r.findPeer(address); known != nil {
			member.Role = getRole(known.status)
		}
		members = append(members, member)
	}
	return members
}

func getRole(status *consensuspb.Status) Role {
	switch {
	case status.GetIsLeader():
		return RoleLeader
	case status.GetIsVoting():
		return RoleFollower
	default:
		return RoleWaiting
	}
}

// CheckWritable returns why this member has no working cluster now, or nil.
func (r *Replica) CheckWritable() error {
	switch {
	case r.cluster == nil:
		return r.bootstrapError
	case r.hasLeader() && r.cluster.log.appliedIndex > adoptedEntryIndex &&
		r.config.Ledger.GetNewest().GetState().Trackers.ID == r.cluster.log.head.GetState().Trackers.ID:
		return nil
	default:
		return errElecting
	}
}

// Outcome is what a committed record proves about a proposed record.
type Outcome int

// The outcomes of a proposal.
const (
	OutcomeUndecided Outcome = iota
	OutcomeCommitted
	// OutcomeRejected means that another child of its parent is committed.
	OutcomeRejected
)

// FindOutcome returns what the committed record newest, which may be nil, proves about proposed, a child of parent.
func FindOutcome(newest, parent, proposed *record.Record) Outcome {
	switch {
	case newest.DescendsFrom(proposed):
		return OutcomeCommitted
	case newest.HasGroup() && newest.Includes(parent) && !canFollow(proposed, newest):
		return OutcomeRejected
	default:
		return OutcomeUndecided
	}
}
