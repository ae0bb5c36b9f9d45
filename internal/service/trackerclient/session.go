// Package trackerclient connects nodes and operator commands to the trackers.
//
// A Session belongs to an agent or origin. It keeps one stream to each tracker,
// reports status, and replicates records and membership in both directions.
// Each stream has a reader and a writer goroutine, and Session.mutex guards
// what the streams share. A Client makes the calls of an operator command.
//
// Trackers are trusted only for hints: every record is verified, and a tracker
// that has lost its state cannot shrink the persisted peer list.
package trackerclient

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"net"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
	"google.golang.org/protobuf/proto"

	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/core/membership"
	"rackswarm/internal/format/record"
	"rackswarm/internal/format/topology"
	"rackswarm/internal/format/trackerpb"
	"rackswarm/internal/service/transport"
	"rackswarm/internal/support/wakeup"
)

const (
	peerFileName = "peers.pb"
	// minSaveInterval bounds the syncs of the peer list while many nodes join.
	minSaveInterval = 2 * time.Second
	saveBurstCount  = 4
)

// Config describes the node that a Session represents.
type Config struct {
	Addresses []string // of trackers; the session adds the members of the group
	Dialer    *transport.Dialer
	Self      topology.Member
	// SelectAddress, if not nil, returns the Self.Address to use from now on, given the local
	// address of a new tracker connection. It must not call the Session.
	SelectAddress  func(localAddress net.Addr) string
	Ledger         *record.Ledger
	StateDirectory string // must exist; holds the peer list
	// HasLog, if not nil, returns that field of trackerpb.Inventory.
	HasLog func() bool
	// ListRelays, if not nil, returns the peers through which to reach a tracker, or none while the node needs no grant.
	ListRelays func() []string
	// ExpireAfter is 0 unless the node is ephemeral.
	ExpireAfter time.Duration
	// Shutdown, if it is closed when the context of Run ends, makes the session announce the node's departure.
	Shutdown <-chan struct{}
	// GetStatus must be fast and safe for concurrent use.
	GetStatus func() fleetstatus.Report
	// OnFleet receives the persisted membership when Run starts, then every
	// change. The fleet always contains Self. Calls are serialized.
	OnFleet func(*topology.Fleet)
	// OnAssignments, if not nil, is called after the result of GetAssignment or IsConfirmed may have changed. It must not block.
	OnAssignments func()
	// OnDialRequest, if not nil, receives the address and the token of a peer that has called RequestDial. It must not block.
	OnDialRequest func(address, token string)
	ExternalTable ExternalTable // nil in an agent or an origin
	Logger        *slog.Logger
}

// Session is the connection of one node to all trackers.
type Session struct {
	config              Config
	instanceID          uint64
	streams             atomic.Pointer[[]*stream]
	records             recordQueue
	assignments         assignmentTable
	confirmations       confirmationTable
	saveRequests        wakeup.Signal
	caughtUp            chan struct{}
	markCaughtUp        func()
	recordConfirmed     chan struct{}
	markRecordConfirmed func()
	rereadCopy          RereadFunc // may be nil

	dialRequests chan *trackerpb.DialRequest // to whichever stream is free

	saveMutex     sync.Mutex // orders the writes of the peer list; taken before mutex
	isSaveFailing bool

	mutex    sync.Mutex
	self     topology.Member
	table    membership.Table
	topology *trackerpb.Topology
	// awaitsFirstRecord is set until dropUncertainPeers has seen a record, and isTableReset if that has emptied table.
	awaitsFirstRecord, isTableReset bool
	voterAddresses                  []string // immutable
}

// NewSession validates config.Self and loads the persisted peer list.
func NewSession(config Config) (*Session, error) {
	if err := membership.ValidateMember(config.Self); err != nil {
		return nil, err
	}
	session := &Session{
		config:          config,
		instanceID:      rand.Uint64(),
		saveRequests:    wakeup.NewSignal(),
		dialRequests:    make(chan *trackerpb.DialRequest, trackerpb.MaxDialRequestCount),
		caughtUp:        make(chan struct{}),
		recordConfirmed: make(chan struct{}),
		self:            config.Self,
		records:         recordQueue{ledger: config.Ledger, changes: wakeup.NewSignal()},
	}
	session.awaitsFirstRecord = config.Ledger.GetNewest() == nil
	session.markCaughtUp = sync.OnceFunc(func() { close(session.caughtUp) })
	session.markRecordConfirmed = sync.OnceFunc(func() { close(session.recordConfirmed) })
	var file trackerpb.PeerFile
	err := trackerpb.ReadFile(session.getPeerFilePath(), &file)
	if err != nil && !errors.Is(err, trackerpb.ErrCorruptFile) {
		return nil, err
	}
	// Without a record, only its trackers show that a node has moved to another fleet, which must not receive this list.
	sharesTracker := slices.ContainsFunc(file.GetTrackerAddresses(), func(address string) bool { return slices.Contains(config.Addresses, address) })
	if len(file.GetTrackerAddresses()) > 0 && !sharesTracker && config.Ledger.GetNewest() == nil {
		file.Reset()
	}
	if err := errors.Join(err, session.table.Merge(file.GetMembership())); err != nil {
		config.Logger.Warn("peer list is damaged; it will be restored from a tracker", "error", err)
	}
	session.topology, session.voterAddresses = file.GetTopology(), file.GetVoterAddresses()
	return session, nil
}

// Run maintains the streams until ctx is cancelled, and then returns nil.
func (s *Session) Run(ctx context.Context) error {
	s.mutex.Lock()
	s.publishFleet()
	s.mutex.Unlock()

	var workers sync.WaitGroup
	workers.Go(func() { s.runStreams(ctx) })
	workers.Go(func() { s.storeRecords(ctx) })
	limiter := rate.NewLimiter(rate.Every(minSaveInterval), saveBurstCount)
	for ctx.Err() == nil && s.saveRequests.Wait(ctx) {
		_ = limiter.Wait(ctx) // on cancellation, save without delay
		s.savePeers()
	}
	workers.Wait()
	if len(s.saveRequests) > 0 {
		s.savePeers()
	}
	return nil
}

// NotifyStatusChanged sends a report at once if more than its byte counts changed. It does not block.
func (s *Session) NotifyStatusChanged() {
	for _, trackerStream := range s.listStreams() {
		trackerStream.wake.Notify()
	}
}

// WatchCaughtUp returns a channel that is closed once the ledger and the fleet are
// at least as new as those of a tracker that has itself caught up.
func (s *Session) WatchCaughtUp() <-chan struct{} { return s.caughtUp }

// WatchRecordConfirmed is WatchCaughtUp for a tracker that has a record. If both apply at once, it is closed first.
func (s *Session) WatchRecordConfirmed() <-chan struct{} { return s.recordConfirmed }

// IsConnected reports whether a tracker has answered on a stream that is still open.
func (s *Session) IsConnected() bool {
	return slices.ContainsFunc(s.listStreams(), func(trackerStream *stream) bool { return trackerStream.isConnected.Load() })
}

// SetAddress replaces Self.Address, and makes every stream register again. It also does what NotifyStatusChanged does.
func (s *Session) SetAddress(address string) {
	s.mutex.Lock()
	s.storeAddress(address)
	s.mutex.Unlock()
	s.NotifyStatusChanged()
}

// SetMeasured is SetAddress for Self.Measured.
func (s *Session) SetMeasured(placement topology.Placement) {
	s.mutex.Lock()
	s.self.Measured = placement
	s.publishFleet()
	s.mutex.Unlock()
	s.NotifyStatusChanged()
}

// resolveSelf returns this node as a connection from localAddress registers it.
func (s *Session) resolveSelf(localAddress net.Addr) topology.Member {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.config.SelectAddress != nil {
		s.storeAddress(s.config.SelectAddress(localAddress))
	}
	return s.self
}

// storeAddress requires s.mutex.
func (s *Session) storeAddress(address string) {
	if address != s.self.Address {
		s.self.Address = address
		s.publishFleet()
	}
}

func (s *Session) getSelf() topology.Member {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.self
}

// mergeFleet applies the membership and topology of message, which is from the tracker at address.
func (s *Session) mergeFleet(message *trackerpb.TrackerMessage, address string, isLedgerEmpty bool) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if external := s.config.ExternalTable; external != nil {
		return external.MergeMessage(message)
	}
	entries, err := message.DecodeMembership(transport.DecodeMessage)
	if err != nil {
		return err
	}
	own := cmp.Or(s.records.takeNext(nil), s.config.Ledger.GetNewest())
	if s.dropUncertainPeers(own); isLedgerEmpty && entries != nil && own.HasGroup() && !slices.Contains(own.State.Trackers.Addresses, address) {
		return errors.New("the tracker has no record, and is not a member of the node's group")
	}
	version := s.table.GetVersion()
	err = s.table.Merge(entries)
	isChanged := s.table.GetVersion() != version
	if links := message.GetSettings().GetTopology(); links != nil && !proto.Equal(links, s.topology) {
		s.topology, isChanged = links, true
	}
	if isChanged {
		s.publishFleet()
		s.saveRequests.Notify()
	}
	return err
}

// dropUncertainPeers empties the table at the node's first record if the node also lists a tracker outside
// that record's group, which may have supplied the peers of another fleet. It requires s.mutex.
func (s *Session) dropUncertainPeers(first *record.Record) {
	if !s.awaitsFirstRecord || first == nil {
		return
	}
	s.awaitsFirstRecord = false
	isOutsider := func(address string) bool { return !slices.Contains(first.State.Trackers.Addresses, address) }
	if first.HasGroup() && len(s.config.Addresses) > 1 && slices.ContainsFunc(s.config.Addresses, isOutsider) && s.table.GetDigest() != 0 {
		s.table, s.isTableReset = membership.Table{}, true
		s.publishFleet()
		s.saveRequests.Notify()
	}
}

func (s *Session) hasResetTable() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.isTableReset
}

// publishFleet requires s.mutex.
func (s *Session) publishFleet() {
	peers := slices.DeleteFunc(s.table.ListMembers(), func(member topology.Member) bool { return member.Name == s.self.Name })
	s.config.OnFleet(topology.NewFleet(append(peers, s.self), s.topology.ToSiteLinks()))
}

// getInventory returns the identity of the replicated state and, on request, the matching table.
func (s *Session) getInventory(isTableRequested bool) (*trackerpb.Inventory, *trackerpb.Membership) {
	inventory := &trackerpb.Inventory{RecordPosition: record.EncodePosition(s.config.Ledger.GetStoredPosition())}
	inventory.HasLog = s.config.HasLog != nil && s.config.HasLog()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.dropUncertainPeers(s.config.Ledger.GetNewest())
	if external := s.config.ExternalTable; external != nil {
		if inventory.MembershipDigest = external.GetDigest(); isTableRequested {
			return inventory, external.ListEntries()
		}
	} else if inventory.MembershipDigest = s.table.GetDigest(); isTableRequested {
		return inventory, s.table.ListChanges(0)
	}
	return inventory, nil
}

// savePeers logs only the first of consecutive failures.
func (s *Session) savePeers() {
	s.saveMutex.Lock()
	defer s.saveMutex.Unlock()
	s.mutex.Lock()
	file := &trackerpb.PeerFile{FormatVersion: trackerpb.FileFormatVersion, Membership: s.table.ListChanges(0), Topology: s.topology, TrackerAddresses: s.config.Addresses}
	file.VoterAddresses = s.voterAddresses
	s.mutex.Unlock()
	err := trackerpb.WriteFile(s.getPeerFilePath(), file)
	if err != nil && !s.isSaveFailing {
		s.config.Logger.Warn("peer list not saved; retrying", "error", err)
	}
	if s.isSaveFailing = err != nil; s.isSaveFailing {
		s.saveRequests.Notify()
	}
}

func (s *Session) getPeerFilePath() string {
	return filepath.Join(s.config.StateDirectory, peerFileName)
}
