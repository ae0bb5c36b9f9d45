package consensus

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"maps"
	"slices"
	"time"

	"rackswarm/internal/core/consensus/consensuspb"
	"rackswarm/internal/format/record"
)

const (
	// minStatusTimeout is the age after which a status is disregarded, on a path without delay.
	minStatusTimeout = 2500 * time.Millisecond
	// callerTimeout is how long a process polls another that has polled it, and maxCallerCount how many such.
	callerTimeout  = 10 * time.Second
	maxCallerCount = 16
	// maxRoundTrip bounds the round trip to which the timeouts adapt.
	maxRoundTrip = 2 * time.Second
)

// peer is the process that answers at an address. Whoever answers at the address
// of a tracker is that member: a certificate proves only that it belongs to the fleet.
type peer struct {
	address string
	status  *consensuspb.Status // nil until it has answered
	voterID uint64              // from its last status or message
	// polledAt is the start of the poll that status has answered. answeredAt is zero after a failure.
	polledAt, answeredAt time.Time
	// usableAt is the last time at which it answered without a disk error, or else the start of the first poll.
	usableAt   time.Time
	hasFailed  bool             // the last poll
	roundTrips [3]time.Duration // of the last polls, of which the first on a connection includes its handshakes
	// stoppingDigest is the token digest of the last process at address that has announced its stop.
	stoppingDigest []byte
}

func (p *peer) isStopping() bool {
	return p.status != nil && bytes.Equal(p.stoppingDigest, p.status.GetTokenDigest())
}

// peerTable holds what a process knows about the others.
type peerTable struct {
	byAddress map[string]*peer
	// callers has the time of the last poll from each address. Such a process may be a leader that invites this one.
	callers      map[string]time.Time
	ownAddresses map[string]bool
	// lastOwnAddress is where a peer has last reached this process, whether it is a member or not.
	lastOwnAddress string
}

func newPeerTable() peerTable {
	return peerTable{byAddress: map[string]*peer{}, callers: map[string]time.Time{}, ownAddresses: map[string]bool{}}
}

func (t *peerTable) expireCallers(now time.Time) {
	maps.DeleteFunc(t.callers, func(_ string, polledAt time.Time) bool { return now.Sub(polledAt) > callerTimeout })
}

// findFirst returns the matching peer that has answered last, or nil.
func (t *peerTable) findFirst(isMatch func(*peer) bool) (found *peer) {
	for _, known := range t.byAddress {
		if known.status != nil && isMatch(known) && (found == nil || known.polledAt.After(found.polledAt) || known.polledAt.Equal(found.polledAt) && known.address < found.address) {
			found = known
		}
	}
	return found
}

func (t *peerTable) findSender(token []byte) *peer {
	digest := sha256.Sum256(token)
	return t.findFirst(func(known *peer) bool { return bytes.Equal(known.status.GetTokenDigest(), digest[:]) })
}

func (t *peerTable) findByVoterID(id uint64) *peer {
	return t.findFirst(func(known *peer) bool { return known.voterID == id })
}

// IsMemberToken reports whether HandleMessage accepts messages with token.
func (r *Replica) IsMemberToken(token []byte) bool { return r.peers.findSender(token) != nil }

// measureRoundTrip returns the longest round trip to a process that has a log, or that this one's log names.
func (r *Replica) measureRoundTrip() (longest time.Duration) {
	for _, known := range r.peers.byAddress {
		if known.status.GetGroupId() != 0 || hasVoterID(r.getConfiguration().GetVoters(), known.voterID) && known.voterID != 0 {
			longest = max(longest, slices.Min(known.roundTrips[:]))
		}
	}
	return min(longest, maxRoundTrip)
}

// computeStatusTimeout allows for the handshakes of a new connection.
func (r *Replica) computeStatusTimeout() time.Duration {
	return minStatusTimeout + 4*r.measureRoundTrip()
}

func (r *Replica) isAnswering(known *peer) bool {
	return known != nil && !known.answeredAt.IsZero() && r.now.Sub(known.answeredAt) < r.computeStatusTimeout()
}

// IsAnswering reports whether another process has answered the last poll of address, and recently.
func (r *Replica) IsAnswering(address string) bool { return r.isAnswering(r.peers.byAddress[address]) }

// listAnswering returns the peers that answer, in the order of their addresses.
func (r *Replica) listAnswering() (peers []*peer) {
	for _, address := range slices.Sorted(maps.Keys(r.peers.byAddress)) {
		if known := r.peers.byAddress[address]; r.isAnswering(known) {
			peers = append(peers, known)
		}
	}
	return peers
}

// findPeer returns the other process that answers for member, or nil.
func (r *Replica) findPeer(member *consensuspb.Voter) *peer {
	known := r.peers.byAddress[member.GetAddress()]
	if name := member.GetNodeName(); name != "" { // A node may have a new address.
		known = r.peers.findFirst(func(other *peer) bool { return other.status.GetNodeName() == name && r.isAnswering(other) })
	}
	if !r.isAnswering(known) || known.status.GetNodeName() != member.GetNodeName() {
		return nil
	}
	return known
}

// recordContacts updates r.contacted, which has only present members.
func (r *Replica) recordContacts() {
	r.contacted = slices.DeleteFunc(uniteVoters(listVoterSets(r.getConfiguration())...), func(member *consensuspb.Voter) bool {
		return r.findPeer(member) == nil && findVoter(r.contacted, member) == nil
	})
}

// FindNodeName returns the name of the origin or server that is expected at address, or "" if a tracker may be.
func (r *Replica) FindNodeName(address string) (name string) {
	for _, member := range r.listKnownMembers() {
		if r.resolveAddress(member) == address {
			if name = member.GetNodeName(); name == "" {
				return ""
			}
		}
	}
	if name == "" && slices.Contains(r.listCandidateAddresses(), address) {
		if index := slices.IndexFunc(r.candidates.Candidates, func(node Candidate) bool { return node.Address == address }); index >= 0 {
			name = r.candidates.Candidates[index].Name
		}
	}
	return name
}

// isSelf reports whether member is this process, whatever its ID.
func (r *Replica) isSelf(member *consensuspb.Voter) bool {
	if member.GetNodeName() != "" || !r.isTracker() {
		return member.GetNodeName() == r.config.NodeName
	}
	return r.findPeer(member) == nil && (r.peers.ownAddresses[member.GetAddress()] || member.GetId() == r.identity.GetVoterId())
}

// listKnownMembers returns every member that the log, the ledger or an offer names.
func (r *Replica) listKnownMembers() []*consensuspb.Voter {
	var sets [][]*consensuspb.Voter
	if r.log != nil {
		sets = append(r.log.listVoterSets(), r.getConfiguration().GetAwaited())
	}
	if r.isTracker() || r.log != nil {
		sets = append(sets, listTrackerVoters(r.founding.offer), listTrackerVoters(r.GetNewest()))
	}
	return uniteVoters(sets...)
}

// ListAddresses returns the addresses that the owner polls, in ascending order.
func (r *Replica) ListAddresses() []string {
	addresses := slices.AppendSeq(r.listCandidateAddresses(), maps.Keys(r.peers.callers))
	for _, member := range r.listKnownMembers() {
		if name := member.GetNodeName(); name == "" || name != r.config.NodeName {
			addresses = append(addresses, r.resolveAddress(member))
		}
	}
	slices.Sort(addresses)
	addresses = slices.Compact(addresses)
	maps.DeleteFunc(r.peers.byAddress, func(address string, _ *peer) bool { return !slices.Contains(addresses, address) })
	return addresses
}

// AddOwnAddress records that an operator, a member or a node has reached this process at address.
// A tracker behind address translation may be unable to learn that by polling.
func (r *Replica) AddOwnAddress(now time.Time, address string) {
	r.now = now
	if tracker := (&consensuspb.Voter{Address: address}); r.isTracker() && findVoter(r.listKnownMembers(), tracker) != nil && r.findPeer(tracker) == nil {
		r.peers.ownAddresses[address] = true
	}
}

// IsOwnAddress reports whether address is known to lead to this process.
func (r *Replica) IsOwnAddress(address string) bool { return r.peers.ownAddresses[address] }

// NewPollRequest returns the request with which to poll address. nodeAddress is where peers reach an origin or a server.
func (r *Replica) NewPollRequest(now time.Time, address, nodeAddress string) *consensuspb.PollRequest {
	if r.now = now; r.peers.byAddress[address] == nil {
		r.peers.byAddress[address] = &peer{address: address, usableAt: now}
	}
	r.peers.lastOwnAddress = cmp.Or(nodeAddress, r.peers.lastOwnAddress)
	request, members := &consensuspb.PollRequest{Token: r.config.Token, IsStopping: r.isStopping()}, r.listKnownMembers()
	_, isCaller := r.peers.callers[address]
	isSought := !isCaller || slices.Contains(r.listCandidateAddresses(), address)
	for _, member := range members {
		if r.isSelf(member) && r.isTracker() {
			nodeAddress = member.GetAddress()
		}
		if r.resolveAddress(member) != address {
			continue
		}
		if isSought = true; member.GetNodeName() == "" {
			request.TrackerAddress = address
		}
		if findVoter(r.getConfiguration().GetAwaited(), member) != nil {
			request.HeadPosition = record.EncodePosition(r.getHead().State.Position)
		}
	}
	if r.log != nil && !r.hasLeader() { // A tracker that has been removed may have to found the next cluster.
		nodeAddress = cmp.Or(nodeAddress, r.peers.lastOwnAddress)
	}
	if isSought { // Two processes would otherwise poll each other for ever.
		request.CallerAddress = nodeAddress
	}
	return request
}

// HandlePoll answers a poll, from a member or from any other holder of node credentials.
func (r *Replica) HandlePoll(now time.Time, request *consensuspb.PollRequest) *consensuspb.Status {
	if r.now = now; !bytes.Equal(request.GetToken(), r.config.Token) {
		r.AddOwnAddress(now, request.GetTrackerAddress())
		r.peers.lastOwnAddress = cmp.Or(request.GetTrackerAddress(), r.peers.lastOwnAddress)
		if _, isKnown := r.peers.callers[request.GetCallerAddress()]; request.GetCallerAddress() != "" && (isKnown || len(r.peers.callers) < maxCallerCount) {
			r.peers.callers[request.GetCallerAddress()] = now
		}
	}
	caller := r.peers.findSender(request.GetToken())
	if caller != nil && request.GetIsStopping() {
		caller.stoppingDigest = caller.status.GetTokenDigest()
		r.reviewMembers()
	}
	status := r.getStatus()
	// A process that cannot dial the caller could send it no message.
	status.IsAvailable = status.GetIsAvailable() && r.isAnswering(caller) && r.isAvailableTo(caller)
	// Nodes take every signed record as committed, so only a member may receive one that is not.
	status.HasComparedHead = request.GetHeadPosition() != nil
	if status.GetIsAvailable() && status.GetHasComparedHead() && r.log != nil {
		status.Members = uniteVoters(r.log.listVoterSets()...)
		last, position := r.log.findLastRecord(), record.DecodePosition(request.GetHeadPosition())
		if last.State.Position.Compare(position) > 0 || last.State.Position.IsSiblingOf(position) {
			status.LastEnvelope = last.Envelope
		}
	}
	return status
}

func (r *Replica) getStatus() *consensuspb.Status {
	status := &consensuspb.Status{
		TokenDigest: r.tokenDigest, NodeName: r.config.NodeName, Identity: r.identity,
		HasLeader: r.hasLeader() && r.CheckDisk() == nil, IsLeader: r.isLeader() && r.CheckDisk() == nil,
		IsVoting:    r.CheckWritable() == nil && len(r.getConfiguration().GetPrevious()) == 0,
		IsAvailable: r.node == nil && r.writes.isEmpty() && r.CheckDisk() == nil && !r.isStopping(), HasDiskError: r.CheckDisk() != nil,
		IsSettled: r.isLeader() && r.isSettled(), HasWebhook: r.hasWebhook && r.CheckWritable() == nil, OfferedGroupId: getGroupID(r.founding.offer),
	}
	status.HasStableMembers = r.isLeader() && r.now.Sub(r.stableSince) > stabilityDelay
	if !status.GetHasLeader() {
		status.Contacted = r.contacted
	}
	if retired := r.handover.retiredIdentity; retired != nil && !r.writes.isEmpty() { // After a crash, it could still resume that ID.
		status.Identity = retired
	}
	if r.log != nil {
		head := r.getHead().State
		status.LastIndex, status.LastTerm = r.log.getLast()
		status.GroupId, status.FleetName, status.HeadPosition = head.Trackers.ID, head.GetFleetName(), record.EncodePosition(head.Position)
		status.AppliedIndex, status.ControllerVersion, status.Configuration = r.log.appliedIndex, r.log.state.Controller.State.Version, r.getConfiguration()
	}
	return status
}

// isAvailableTo reports whether this process, while idle, may join a cluster of inviter.
func (r *Replica) isAvailableTo(inviter *peer) bool {
	status, newest := inviter.status, r.GetNewest().GetState()
	trackers := newest.Trackers
	if offer := r.founding.offer; offer != nil {
		return slices.Contains([]uint64{status.GetOfferedGroupId(), status.GetGroupId()}, getGroupID(offer)) && offer.State.Trackers.HasMember(inviter.address)
	}
	switch pinnedName := r.config.Ledger.GetPinnedFleetName(); {
	case status.GetGroupId() == 0, pinnedName != "" && pinnedName != status.GetFleetName():
		return false
	case trackers.ID == 0:
		return true
	case trackers.ID != status.GetGroupId() && (newest.GetFleetName() != status.GetFleetName() || newest.Position.Compare(record.DecodePosition(status.GetHeadPosition())) > 0):
		return false
	default: // Enough trackers need no node, so none can make one of them follow it, unless it is a voter already.
		isVoter := findVoter(r.listKnownMembers(), &consensuspb.Voter{Address: inviter.address, NodeName: status.GetNodeName()}) != nil
		return !r.isTracker() || len(trackers.Addresses) < minVoterCount || isVoter
	}
}

// HandleStatus applies the answer to a poll of address that has started at polledAt, or its failure if status is nil.
func (r *Replica) HandleStatus(now time.Time, address string, polledAt time.Time, status *consensuspb.Status) {
	r.now = now
	known := r.peers.byAddress[address]
	switch {
	case known == nil || polledAt.Before(known.polledAt):
		return
	case status == nil:
		known.answeredAt, known.hasFailed = time.Time{}, true
	case bytes.Equal(status.GetTokenDigest(), r.tokenDigest):
		r.peers.ownAddresses[address], *known = true, peer{address: address, polledAt: polledAt}
	default:
		delete(r.peers.ownAddresses, address)
		known.hasFailed = false
		if known.status == nil {
			known.roundTrips = [...]time.Duration{now.Sub(polledAt) / 3, maxRoundTrip, maxRoundTrip}
		} else {
			known.roundTrips = [...]time.Duration{now.Sub(polledAt), known.roundTrips[0], known.roundTrips[1]}
		}
		known.status, known.voterID, known.polledAt, known.answeredAt = status, status.GetIdentity().GetVoterId(), polledAt, now
		if !status.GetHasDiskError() {
			known.usableAt = now
		}
		r.acceptCustody(known)
	}
	r.reviewMembers()
}
