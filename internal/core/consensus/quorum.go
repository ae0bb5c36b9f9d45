package consensus

import (
	"slices"
	"time"

	"rackswarm/internal/format/record"
)

// Resumption describes members that are about to form a cluster, and of which too few have kept running.
type Resumption struct {
	// Since is the time after which the nodes must have answered.
	Since time.Time
	// PeerNodeCount is as in Replica.GetPeerNodeCount.
	PeerNodeCount int
	// HasIntactDisks is set if they include, of every majority, one member that has detected no loss of its disk.
	HasIntactDisks bool
	// HasOwnDisks is set if those disks are also known to be no older snapshots.
	HasOwnDisks bool
	// NeedsOriginRecords is set if the answers must also show a record that an origin alone has confirmed.
	NeedsOriginRecords bool
}

// IsDiskCurrent reports whether the disk holds every record that any process at this address has accepted.
func (r *Replica) IsDiskCurrent() bool { return r.isCurrent && r.writes.isEmpty() }

// GetPeerNodeCount returns the most nodes, other than ephemeral ones, that another running member knows.
// Only nodes carry the membership between trackers, so one with an empty or old disk may know too few.
func (r *Replica) GetPeerNodeCount() (count int) {
	for _, address := range r.ListAddresses() {
		if known := r.findPeer(address); known != nil && !r.hasConflictWith(known) {
			count = max(count, int(known.status.GetNodeCount()))
		}
	}
	return count
}

// memberChange is a change of the members that this process has seen, as in consensuspb.Status.PreviousAddresses, or zero.
type memberChange struct {
	position          record.Position
	previousAddresses []string
}

// trackMembers sets r.memberChange if the newest record has other members of the same group.
func (r *Replica) trackMembers() {
	newest := r.GetNewest()
	if newest == nil {
		return
	}
	if group := newest.State.Trackers; group.ID != r.members.ID {
		r.memberChange = memberChange{}
	} else if !slices.Equal(group.Addresses, r.members.Addresses) {
		r.memberChange = memberChange{newest.State.Position, record.MergeNames(r.memberChange.previousAddresses, r.members.Addresses)}
	}
	r.members = newest.State.Trackers
}

// mayHaveLostMemberChange reports whether the previous members may have resumed without the last change of
// the members, since one of them has restarted. The two groups could then confirm commands on disjoint nodes.
func mayHaveLostMemberChange(participants []bootstrapMember) bool {
	return !slices.ContainsFunc(participants, func(member bootstrapMember) bool {
		return member.status.GetIsCurrent() && !slices.ContainsFunc(participants, func(other bootstrapMember) bool {
			return !other.status.GetIsCurrent() && slices.Contains(member.status.GetPreviousAddresses(), other.address)
		})
	})
}

// RestartVoter makes the member catch up as after a restart. Call it on evidence that another
// process has answered at its address: that one may have resumed the group, and may still run.
func (r *Replica) RestartVoter(now time.Time) {
	r.now, r.isCurrent, r.firstRecord = now, false, nil
	if r.cluster != nil {
		r.leaveCluster("another process has answered at its address")
	}
	r.voterID, r.voterCreatedAt = r.generateID(), now
	r.advance()
}
