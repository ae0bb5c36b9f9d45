package consensus

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"rackswarm/internal/core/consensus/consensuspb"
	"rackswarm/internal/format/record"
)

// A cluster is founded by idle members, the participants. They must include a holder of every committed entry, although
// the disk of any one member may be old. The founder has the most advanced of their logs, and commits all of it.
//
// The founder polls the participants twice. If each has kept its ID, there was an instant at which all were idle, with
// the logs that they describe. No earlier cluster commits after it, and each ID joins one cluster at most.
//
// If a member is absent, and the others cannot rule out that it is the only holder of a command, they wait for it. The one
// exception keeps rollouts going after a power loss: a majority in which every process has restarted since it last heard from
// the absent members, and no disk is known to be lost, founds a cluster that confirms switches, but accepts no command until
// those have answered.

// absenceTimeout is how long a process that has started waits for absent members, before it founds a cluster that awaits them.
const absenceTimeout = 5 * time.Second

// forgottenTermCount is how many terms a cluster that awaits members skips, since only they and an old disk may have known those.
const forgottenTermCount = 1 << 20

var errElecting = errors.New("the tracker group is electing a leader")

// founding is the state of a process without a leader.
type founding struct {
	// offer is an operator's record that forms or recovers the group, or nil.
	offer                     *record.Record
	firstOfferedAt, offeredAt time.Time
	source                    *Source
	// ids are those of the participants in the first poll, which ended at collectedAt.
	ids         []uint64
	collectedAt time.Time
	// err is why the process cannot found a cluster.
	err error
}

// participant is a member that answers, and has no leader.
type participant struct {
	member   *consensuspb.Voter
	status   *consensuspb.Status
	polledAt time.Time
}

func (p participant) getID() uint64 { return p.status.GetIdentity().GetVoterId() }

// listParticipants returns those of members that could found a cluster once they are idle, and the others.
func (r *Replica) listParticipants(members []*consensuspb.Voter) (participants []participant, absent []*consensuspb.Voter) {
	for _, member := range members {
		found := participant{member: member}
		if known := r.findPeer(member); known != nil {
			found.status, found.polledAt = known.status, known.polledAt
			found.member = &consensuspb.Voter{Address: known.address, NodeName: member.GetNodeName()}
		} else if r.isSelf(member) {
			found.status, found.polledAt = r.getStatus(), r.now
		}
		isRepeated := slices.ContainsFunc(participants, func(other participant) bool { return other.getID() == found.getID() })
		if found.status == nil || found.status.GetHasDiskError() || isRepeated {
			absent = append(absent, member)
		} else {
			participants = append(participants, found)
		}
	}
	return participants, absent
}

// evidence counts the participants of one set of voters by what their disks prove.
type evidence struct {
	voterCount, presentCount     int
	intactCount, unverifiedCount int
	lost                         []*consensuspb.Voter
}

func (r *Replica) countEvidence(voters []*consensuspb.Voter, participants []participant) evidence {
	counts := evidence{voterCount: len(voters)}
	for _, voter := range voters {
		index := slices.IndexFunc(participants, func(found participant) bool { return isSameMember(found.member, voter) })
		if index < 0 { // Even a member with a placeholder may have confirmed a command, in a later cluster.
			continue
		}
		counts.presentCount++
		status := participants[index].status
		identity := status.GetIdentity()
		switch diskState := identity.GetDiskState(); {
		case diskState == consensuspb.DiskState_DISK_STATE_LOST && voter.GetId() != 0 && slices.Contains(append(slices.Clip(identity.GetEarlierIds()), identity.GetVoterId()), voter.GetId()):
			counts.unverifiedCount++ // It has become a voter with this disk, and has yet to receive the log.
		case status.GetGroupId() != getGroupID(r.getHead()), diskState == consensuspb.DiskState_DISK_STATE_LOST:
			counts.lost = append(counts.lost, voter)
		case diskState == consensuspb.DiskState_DISK_STATE_UNVERIFIED:
			counts.unverifiedCount++
		default:
			counts.intactCount++
		}
	}
	return counts
}

func (e evidence) hasMajority() bool { return 2*e.presentCount > e.voterCount }

// includesHolder reports whether the participants include, of every majority, a member with all that it has acknowledged.
// One disk may be old: a lost one, or else any that is unverified. A sole voter has no other disk to rely on.
func (e evidence) includesHolder() bool {
	reliableCount := e.intactCount + e.unverifiedCount
	if len(e.lost) == 0 && e.unverifiedCount > 0 && e.presentCount < e.voterCount {
		reliableCount--
	}
	return reliableCount >= e.voterCount-e.voterCount/2
}

// haveRestartedWithout reports whether every one of participants has restarted since it last heard from any of absent.
func haveRestartedWithout(participants []participant, absent []*consensuspb.Voter) bool {
	return !slices.ContainsFunc(participants, func(found participant) bool {
		return len(omitVoters(absent, found.status.GetContacted()...)) < len(absent)
	})
}

// foundingPlan describes a cluster that this process could found.
type foundingPlan struct {
	voters       []*consensuspb.Voter
	participants []participant
	awaited      []*consensuspb.Voter
	// returns are the results of newReturnEntry for the members that the log awaits, and that have answered.
	returns []*consensuspb.Entry
}

// planFounding returns the cluster that continues this process's log, or why there can be none.
func (r *Replica) planFounding() (*foundingPlan, error) {
	sets, awaited := r.log.listVoterSets(), r.getConfiguration().GetAwaited()
	// A snapshot must not replace the log of an awaited member before the state has its records.
	var returns []*consensuspb.Entry
	awaited = slices.DeleteFunc(slices.Clone(awaited), func(member *consensuspb.Voter) bool {
		entry := r.newReturnEntry(member, r.log.findLastRecord())
		isReturned := entry != nil && len(entry.GetAwaited()) == 0
		if isReturned {
			returns = append(returns, entry)
		}
		return isReturned
	})
	participants, absent := r.listParticipants(omitVoters(uniteVoters(sets...), awaited...))
	if !slices.ContainsFunc(participants, func(found participant) bool { return found.getID() == r.identity.GetVoterId() }) { // The last change has removed this process.
		if r.peers.lastOwnAddress == "" {
			return nil, errElecting
		}
		participants = append(participants, participant{&consensuspb.Voter{Address: r.peers.lastOwnAddress, NodeName: r.config.NodeName}, r.getStatus(), r.now})
	}
	plan := &foundingPlan{voters: sets[0], participants: participants, awaited: awaited, returns: returns}
	for _, voters := range sets {
		switch counts := r.countEvidence(voters, participants); {
		case !counts.hasMajority():
			return nil, newMinorityError(voters, uniteVoters(absent, awaited))
		case counts.includesHolder():
		case len(counts.lost) == 0 && haveRestartedWithout(participants, absent):
			plan.awaited = uniteVoters(awaited, absent)
		case 2*len(counts.lost) >= len(voters) || len(absent) == 0:
			return nil, fmt.Errorf("%s: %w", describeVoters(counts.lost), errMajorityLost)
		default:
			return nil, newAbsenceError(absent)
		}
	}
	return plan, nil
}

var errMajorityLost = errors.New("most members of the tracker group have lost their disks; run `rackswarm trackers recover`")

func newMinorityError(voters, absent []*consensuspb.Voter) error {
	return fmt.Errorf("the tracker group has no majority: %d of %d members are required, and %s cannot be reached", len(voters)/2+1, len(voters), describeVoters(absent))
}

func newAbsenceError(absent []*consensuspb.Voter) error {
	return fmt.Errorf("the tracker group waits for %s, which may hold a command that a restarted member has lost; if that is gone for good, run `rackswarm trackers recover`", describeVoters(absent))
}

func describeVoters(voters []*consensuspb.Voter) string {
	names := make([]string, len(voters))
	for index, voter := range voters {
		names[index] = cmp.Or(voter.GetNodeName(), voter.GetAddress())
	}
	return strings.Join(names, ", ")
}

// tryFounding makes a voter idle if only a new cluster can continue, and makes an idle process found it.
func (r *Replica) tryFounding() {
	if r.founding.offer != nil && r.node == nil {
		r.tryOffer()
		return
	}
	if r.founding.err = r.explainWaiting(); r.founding.err != nil {
		r.founding.ids = nil
		return
	}
	if r.node != nil && r.tryFoundingAsCustodian() {
		return
	}
	plan, err := r.planFounding()
	r.founding.err = cmp.Or(err, errElecting)
	isEarly := err == nil && len(omitVoters(plan.awaited, r.getConfiguration().GetAwaited()...)) > 0 && r.now.Sub(r.startedAt) < absenceTimeout
	switch remainingCount, goneCount, voterCount := r.countVoters(); {
	case r.node != nil && 2*remainingCount > voterCount:
		r.founding.err = errElecting
	case r.node != nil && (2*goneCount >= voterCount || err == nil && !isEarly && goneCount > 0):
		r.leaveCluster("too few of its voters remain")
	case r.node != nil, err != nil, isEarly, r.isTracker() && !r.candidates.AreCollected, r.hasMoreAdvancedPeer():
		r.founding.ids = nil
	case r.collectTwice(plan.participants):
		r.continueLog(plan)
	}
}

// explainWaiting returns an error if this process depends on another to found a cluster, or to admit it.
func (r *Replica) explainWaiting() error {
	groupID := getGroupID(r.GetNewest())
	if slices.ContainsFunc(r.listAnswering(), func(known *peer) bool { return known.status.GetHasLeader() && known.status.GetGroupId() == groupID }) {
		return errors.New("the member is catching up with the leader")
	}
	if r.node != nil && !r.identity.GetOwnsLog() {
		return errElecting
	}
	if r.log != nil {
		return nil
	}
	for _, known := range r.listAnswering() { // Another member's log says for whom the group waits.
		if voters := known.status.GetConfiguration().GetVoters(); known.status.GetGroupId() == groupID && len(voters) > 0 {
			participants, absent := r.listParticipants(voters)
			if absent = slices.DeleteFunc(absent, r.isConnectedWithoutLog); len(absent) > 0 {
				return newAbsenceError(absent)
			}
			isLost := func(found participant) bool {
				return found.status.GetGroupId() != groupID || found.status.GetIdentity().GetDiskState() == consensuspb.DiskState_DISK_STATE_LOST
			}
			if 2*len(slices.DeleteFunc(participants, isLost)) >= len(voters) {
				return errElecting
			}
			return errMajorityLost
		}
	}
	if _, absent := r.listParticipants(listTrackerVoters(r.GetNewest())); len(absent) > 0 {
		return newAbsenceError(absent)
	}
	return errors.New("the tracker has lost its disk, and reaches no member with a log; start them, or run `rackswarm trackers recover`")
}

// countVoters counts the members that still have their voter ID, and those that answer without it.
// In a joint configuration, it returns the counts of the set with the smallest remaining share.
func (r *Replica) countVoters() (remainingCount, goneCount, voterCount int) {
	sets := listVoterSets(r.getConfiguration())
	if !r.log.isEstablished() { // The other sets belong to the earlier cluster.
		sets = sets[:1]
	}
	for _, voters := range sets {
		remaining, gone := 0, 0
		for _, voter := range voters {
			switch known := r.findPeer(voter); {
			case known != nil && known.status.GetHasDiskError():
			case voter.GetId() == r.identity.GetVoterId() || known != nil && r.isInCluster(known, voter):
				remaining++
			case known != nil || r.isSelf(voter) || voter.GetIsPlaceholder():
				gone++
			}
		}
		if voterCount == 0 || remaining*voterCount < remainingCount*len(voters) {
			remainingCount, goneCount, voterCount = remaining, gone, len(voters)
		}
	}
	return remainingCount, goneCount, voterCount
}

// isInCluster reports whether known has the ID of voter, and has joined no other cluster with it.
func (r *Replica) isInCluster(known *peer, voter *consensuspb.Voter) bool {
	clusterID := known.status.GetIdentity().GetClusterId()
	return known.voterID == voter.GetId() && (clusterID == 0 || clusterID == r.identity.GetClusterId())
}

func (r *Replica) hasMoreAdvancedPeer() bool {
	own := r.getStatus()
	return slices.ContainsFunc(r.listAnswering(), func(known *peer) bool {
		return known.status.GetGroupId() == own.GetGroupId() && !known.status.GetHasDiskError() && compareLogs(known.status, own) > 0
	})
}

// collectTwice reports whether participants are available, and have kept their IDs since an earlier call with the same ones.
func (r *Replica) collectTwice(participants []participant) bool {
	var ids []uint64
	isRepeated := true
	for _, found := range participants {
		if !found.status.GetIsAvailable() {
			r.founding.ids = nil
			return false
		}
		ids, isRepeated = append(ids, found.getID()), isRepeated && !found.polledAt.Before(r.founding.collectedAt)
	}
	if !slices.Equal(ids, r.founding.ids) {
		r.founding.ids, r.founding.collectedAt = ids, r.now.Add(time.Nanosecond)
		return len(ids) == 1 && ids[0] == r.identity.GetVoterId()
	}
	return isRepeated
}

// continueLog founds the cluster of plan on the whole log of this process.
func (r *Replica) continueLog(plan *foundingPlan) {
	var previous []*consensuspb.VoterSet
	for _, voters := range r.log.listVoterSets() {
		if !slices.ContainsFunc(previous, func(set *consensuspb.VoterSet) bool { return slices.EqualFunc(set.GetVoters(), voters, isSameMember) }) {
			previous = append(previous, &consensuspb.VoterSet{Voters: voters})
		}
	}
	lastIndex, lastTerm := r.log.getLast()
	r.log.applyUntil(lastIndex)
	for _, entry := range plan.returns {
		r.log.state.applyEntry(entry, r.config.VerifyRecord)
		if returned := entry.GetReturned(); findVoter(r.getConfiguration().GetAwaited(), returned) != nil { // It conflicts with an earlier one.
			plan.awaited = append(plan.awaited, returned)
			plan.participants = slices.DeleteFunc(plan.participants, func(found participant) bool { return isSameMember(found.member, returned) })
		}
	}
	r.foundCluster(r.log.state, plan, previous, lastIndex, lastTerm)
}

// foundCluster makes state the snapshot at index and term of a new cluster, and starts its first election.
func (r *Replica) foundCluster(state *State, plan *foundingPlan, previous []*consensuspb.VoterSet, index, term uint64) {
	configuration := &consensuspb.Configuration{ClusterId: r.generateID(), Previous: previous, FoundingIndex: index, Awaited: plan.awaited}
	if configuration.Examined = state.configuration.GetExamined(); len(state.configuration.GetAwaited()) == 0 {
		configuration.Examined = &consensuspb.LogEnd{Term: term, Index: index}
	}
	maxTerm, members := term, plan.voters
	for _, found := range plan.participants {
		if maxTerm = max(maxTerm, found.status.GetIdentity().GetMaxTerm()); found.getID() == r.identity.GetVoterId() {
			members = uniteVoters(members, []*consensuspb.Voter{found.member}) // The last change may have removed the founder.
		}
	}
	if len(plan.awaited) > 0 {
		maxTerm += forgottenTermCount
	}
	for _, member := range members {
		voter := &consensuspb.Voter{Address: member.GetAddress(), NodeName: member.GetNodeName(), Id: r.generateID(), IsPlaceholder: true}
		if index := slices.IndexFunc(plan.participants, func(found participant) bool { return isSameMember(found.member, member) }); index >= 0 {
			voter.Address, voter.Id, voter.IsPlaceholder = plan.participants[index].member.GetAddress(), plan.participants[index].getID(), false
		}
		configuration.Voters = append(configuration.Voters, voter)
	}
	state.configuration = configuration
	snapshot := newSnapshot(state, index, term)
	r.log, r.hardState, r.founding.ids = newLog(snapshot, state, r.config.VerifyRecord), &raftpb.HardState{Term: &maxTerm}, nil
	r.writes.replaceLog(snapshot)
	r.editIdentity(func(next *consensuspb.Identity) {
		next.ClusterId, next.OwnsLog, next.DiskState = configuration.GetClusterId(), true, r.selectDiskState()
	})
	r.config.Logger.Info("founded a cluster", "voters", describeVoters(configuration.GetVoters()), "awaited", describeVoters(plan.awaited))
	r.startVoter()
	_ = r.node.Campaign() // It fails only for a message that is not local.
}

// newReturnEntry returns the entry that ends the wait for a member, with any record beyond head that it holds.
// It returns nil if the member has not answered, if that record conflicts with head, or if its log would outrank those of this cluster.
func (r *Replica) newReturnEntry(awaited *consensuspb.Voter, head *record.Record) *consensuspb.Entry {
	known := r.findPeer(awaited)
	if known == nil || !known.status.GetIsAvailable() || !known.status.GetHasComparedHead() {
		return nil
	}
	entry, envelope := &consensuspb.Entry{UnixMicroseconds: r.now.UnixMicro(), Returned: awaited}, known.status.GetLastEnvelope()
	if known.status.GetGroupId() != getGroupID(head) {
		return entry
	}
	configuration, last := r.getConfiguration(), &consensuspb.LogEnd{Term: known.status.GetLastTerm(), Index: known.status.GetLastIndex()}
	if examined := configuration.GetExamined(); cmp.Or(cmp.Compare(last.GetTerm(), examined.GetTerm()), cmp.Compare(last.GetIndex(), examined.GetIndex())) > 0 {
		if _, ownTerm := r.log.getLast(); last.GetTerm() >= ownTerm {
			return nil
		}
		// An old disk may have forgotten a change of members, after which those have confirmed commands.
		entry.Examined, entry.Awaited = last, omitVoters(known.status.GetMembers(), append(slices.Clip(configuration.GetVoters()), awaited)...)
	}
	if len(envelope) == 0 {
		return entry
	}
	switch last := decodeRecord(envelope, nil, r.config.VerifyRecord); {
	case isAdoptable(head, last):
		entry.AdoptedRecord = envelope
	case last == nil || !head.Includes(last):
		return nil
	}
	return entry
}

// collectAwaited makes the leader commit the return of each awaited member that answers.
func (r *Replica) collectAwaited() {
	for _, awaited := range r.getConfiguration().GetAwaited() {
		if r.now.Sub(r.changedAt) < retryInterval {
			return
		}
		if entry := r.newReturnEntry(awaited, r.getHead()); entry != nil {
			r.changedAt = r.now
			r.proposeEntry(entry)
		}
	}
}
