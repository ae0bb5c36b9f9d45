package consensus

import (
	"cmp"
	"fmt"
	"time"
)

// A cluster may start on the answers of the servers, so that rollouts finish without the origins. A record that an origin alone
// has confirmed is then only on the members' disks. Unless those are known to be no older snapshots, the cluster
// accepts no record, which would fork the history, until the nodes rule such a record out or supply it.

// hasOwnDisks reports whether participants include, of every majority, one member with all that it has stored.
func hasOwnDisks(participants []bootstrapMember, memberCount int) bool {
	ownCount := 0
	for _, member := range participants {
		if status := member.status; !status.GetMayHaveOldDisk() && (status.GetIsCurrent() || !status.GetHasLostDisk()) {
			ownCount++
		}
	}
	return ownCount >= countIntersecting(memberCount)
}

// updateOriginError evaluates the answers after since, unless the cluster accepts records already.
func (r *Replica) updateOriginError(since time.Time) {
	if r.cluster.originError == nil {
		return
	}
	r.cluster.originError = nil
	if err := r.config.CheckWitnesses(Resumption{Since: since, PeerNodeCount: r.GetPeerNodeCount(), HasIntactDisks: true, NeedsOriginRecords: true}); err != nil {
		r.cluster.originError = fmt.Errorf("the trackers cannot tell their remounted disks from older snapshots, and accept no command: %w", err)
	}
}

// CheckAcceptsRecords is CheckWritable, and an error while the cluster runs only the rollout controller.
func (r *Replica) CheckAcceptsRecords() error {
	if r.cluster == nil {
		return r.bootstrapError
	}
	return cmp.Or(r.CheckWritable(), r.cluster.originError)
}

// MayHaveOldDisk returns that field of consensuspb.Status.
func (r *Replica) MayHaveOldDisk() bool { return r.mayHaveOldDisk }
