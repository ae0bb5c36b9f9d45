package consensus

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"rackswarm/internal/core/consensus/consensuspb"
	"rackswarm/internal/format/record"
)

// An operator forms or recovers the group with a record that has a new group ID. The trackers that it names
// found a cluster on that record alone, and on the state of whichever of them has the most advanced one.

const (
	// offerTimeout is how long such a record stays on offer.
	offerTimeout        = 3 * time.Second
	backupFormatVersion = 1
)

// Source is what a tracker contributes to the first state of a group, besides its log.
type Source struct {
	// Backup, unless it is nil, replaces the state of a log that lacks its head.
	Backup *State
	// History holds the excerpts of the committed records that the tracker has, in ascending order.
	History []*record.Record
}

// Offer tries to found the group of proposed, which has a new group ID. It is safe to repeat.
// Of concurrent offers the lowest group ID prevails, so that the trackers agree on one.
func (r *Replica) Offer(now time.Time, proposed *record.Record, source *Source) {
	r.now = now
	isRecovery, own := proposed.State.Action == record.ActionRecoverGroup, &r.founding
	isPreferred := own.offer == nil || getGroupID(proposed) <= getGroupID(own.offer) && r.node == nil || own.offer.Digest == proposed.Digest
	if !r.CanCommit(proposed) || !isPreferred || !isRecovery && r.node != nil && own.offer == nil {
		return
	}
	if own.offer.GetDigest() != proposed.Digest {
		r.becomeIdle(r.identity.GetDiskState())
		own.firstOfferedAt = now
	}
	own.offer, own.offeredAt, own.source = proposed, now, source
	r.reviewMembers()
}

func (r *Replica) expireOffer() {
	if own := &r.founding; own.offer != nil && (r.now.Sub(own.offeredAt) > offerTimeout || !r.CanCommit(own.offer)) {
		own.offer, own.source = nil, nil
	}
}

// tryOffer founds the group on offer, if this tracker has the most advanced state of a majority that includes all that answer.
func (r *Replica) tryOffer() {
	own, offer := r.getStatus(), r.founding.offer
	members := listTrackerVoters(offer)
	answering, absent := r.listParticipants(members)
	// A tracker that the command does not reach gets no offer, and joins later.
	participants := slices.DeleteFunc(slices.Clone(answering), func(found participant) bool { return found.status.GetOfferedGroupId() != getGroupID(offer) })
	isComplete := len(participants) == len(members) || r.now.Sub(r.founding.firstOfferedAt) > retryInterval+3*r.measureRoundTrip()
	switch r.founding.err = errElecting; {
	case !slices.ContainsFunc(members, r.isSelf):
		r.founding.err = newNotMemberError(offer)
	case 2*len(absent) >= len(members):
		r.founding.err = newMinorityError(members, absent)
	case 2*len(participants) <= len(members), !isComplete:
	case slices.ContainsFunc(participants, func(found participant) bool { return found.status.GetGroupId() == getGroupID(offer) }):
		r.retryOffer(participants)
	case slices.ContainsFunc(participants, func(found participant) bool { return compareStates(found.status, own) > 0 }):
	case r.collectTwice(participants):
		r.foundCluster(r.buildFirstState(), &foundingPlan{voters: members, participants: participants}, nil, 1, 1)
	}
}

// retryOffer continues the log of an earlier attempt to found the group on offer.
func (r *Replica) retryOffer(participants []participant) {
	if getGroupID(r.getHead()) == getGroupID(r.founding.offer) && !r.hasMoreAdvancedPeer() && !r.log.isEstablished() && r.collectTwice(participants) {
		r.continueLog(&foundingPlan{voters: listTrackerVoters(r.founding.offer), participants: participants})
	}
}

// buildFirstState returns the state with which the group on offer starts.
func (r *Replica) buildFirstState() *State {
	offer, source, first := r.founding.offer, r.founding.source, NewState()
	previous := r.getState()
	if backup := source.Backup; backup != nil && (previous == nil || !previous.Head.SharesAncestryWith(offer) || !previous.Head.Includes(backup.Head)) {
		previous = backup
	}
	if previous != nil && previous.Head.SharesAncestryWith(offer) {
		first, _ = decodeState(previous.encode(), func([]byte) (*record.Record, error) { return previous.Head, nil }) // a copy
	}
	if first.Controller.IsStarted = false; offer.State.Action == record.ActionRecoverGroup {
		first.Controller.State = first.Controller.State.MarkIncomplete()
		first.Events.MarkRecovery(offer.State.Position)
	}
	first.Events.RestoreCommands(source.History, r.now)
	index := slices.IndexFunc(source.History, func(stored *record.Record) bool { return stored.Digest == offer.State.ParentDigest })
	var parent *record.Record
	if index >= 0 {
		parent = source.History[index]
	}
	first.Head = offer
	first.Events.RecordCommand(offer, parent, r.now)
	return first
}

// EncodeBackup returns the file of "trackers backup" for state.
func EncodeBackup(state *State) []byte {
	snapshot := state.encode()
	digest := sha256.Sum256(snapshot)
	return mustMarshal(&consensuspb.Backup{FormatVersion: backupFormatVersion, Snapshot: snapshot, Digest: digest[:]})
}

// DecodeBackup is the inverse of EncodeBackup.
func DecodeBackup(encoded []byte, verify VerifyFunc) (*State, error) {
	var backup consensuspb.Backup
	if proto.Unmarshal(encoded, &backup) != nil || backup.GetFormatVersion() == 0 {
		return nil, errors.New("the file is no backup of a tracker group")
	}
	if version := backup.GetFormatVersion(); version != backupFormatVersion {
		return nil, fmt.Errorf("the backup has format version %d, expected %d", version, backupFormatVersion)
	}
	if digest := sha256.Sum256(backup.GetSnapshot()); !bytes.Equal(digest[:], backup.GetDigest()) {
		return nil, errors.New("the backup is damaged: its checksum does not match")
	}
	return decodeState(backup.GetSnapshot(), verify)
}
