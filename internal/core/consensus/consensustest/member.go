// Package consensustest runs a consensus.Replica in virtual time, with a disk in memory.
package consensustest

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"time"

	"google.golang.org/protobuf/proto"

	"rackswarm/internal/core/consensus"
	"rackswarm/internal/core/consensus/consensuspb"
	"rackswarm/internal/format/record"
	"rackswarm/internal/format/trackerpb"
)

// PollInterval separates the polls of each address.
const PollInterval = 200 * time.Millisecond

// Records stands in for signatures: it has every record that a test has made, by envelope.
type Records map[string]*record.Record

// Sign returns a record with state.
func (r Records) Sign(state record.State) *record.Record {
	envelope := fmt.Appendf(nil, "record %s (#%d, %s)", state.Position, len(r), state.Action)
	r[string(envelope)] = &record.Record{State: state, Envelope: envelope, Digest: sha256.Sum256(envelope)}
	return r[string(envelope)]
}

// Verify is a consensus.VerifyFunc.
func (r Records) Verify(envelope []byte) (*record.Record, error) {
	if signed := r[string(envelope)]; signed != nil {
		return signed, nil
	}
	return nil, record.ErrInvalid
}

// Environment is the simulation around one Member.
type Environment struct {
	GetTime func() time.Time
	// Schedule calls run after delay, unless the process has ended by then. A pause defers it.
	Schedule func(delay time.Duration, run func())
	// SendPacket calls deliver with the running member at address, unless the packet is lost.
	SendPacket func(address string, deliver func(receiver *Member))
	// OnRecord, which may be nil, receives each record that the member takes for committed.
	OnRecord func(*record.Record)
	Records  Records
	Random   *rand.Rand
	Logger   *slog.Logger // may be nil
}

// Disk is what outlasts a process. A copy of it is a backup.
type Disk struct {
	Stored consensus.Stored
	// Newest is the newest record of the ledger.
	Newest *record.Record
}

// Member is a tracker, or a node that may become a voter.
type Member struct {
	Environment
	Disk

	Address, NodeName string
	Replica           *consensus.Replica
	// MaxWriteTime bounds the random duration of a write, and no write finishes before HungUntil.
	MaxWriteTime time.Duration
	HungUntil    time.Time
	IsDiskFull   bool

	startCount int
}

// GetNewest implements consensus.Ledger.
func (m *Member) GetNewest() *record.Record { return m.Newest }

// GetPinnedFleetName implements consensus.Ledger.
func (*Member) GetPinnedFleetName() string { return "" }

// AcceptRecord stores committed in the ledger if it continues that.
func (m *Member) AcceptRecord(committed *record.Record) {
	if committed.Includes(m.Newest) {
		m.Newest = committed
	}
}

// Start starts a process, which can tell diskState about its disk. The caller has ended any earlier one.
func (m *Member) Start(diskState consensuspb.DiskState) {
	m.startCount++
	logger := m.Logger
	if logger == nil {
		logger = slog.New(slog.DiscardHandler)
	}
	m.Replica = consensus.NewReplica(consensus.Config{
		NodeName: m.NodeName, Stored: m.Stored, DiskState: diskState, Ledger: m, VerifyRecord: m.Records.Verify,
		OnRecord: func(committed *record.Record) {
			if m.AcceptRecord(committed); m.OnRecord != nil {
				m.OnRecord(committed)
			}
		},
		OnMembers: func(*trackerpb.Membership) {},
		SendMessage: func(address string, message *consensuspb.Message) {
			m.SendPacket(address, func(receiver *Member) {
				receiver.Apply(func(now time.Time) { receiver.Replica.HandleMessage(now, message) })
			})
		},
		Token: fmt.Append(nil, m.Address, " ", m.startCount), Random: m.Random, Logger: logger,
	}, m.GetTime())
	m.repeat(consensus.TickInterval-5*time.Millisecond+time.Duration(m.Random.Int64N(int64(10*time.Millisecond))), func() { m.Apply(m.Replica.Tick) })
	m.repeat(PollInterval, m.pollMembers)
}

func (m *Member) repeat(interval time.Duration, run func()) {
	m.Schedule(interval, func() {
		run()
		m.repeat(interval, run)
	})
}

// Apply calls input, which uses the Replica, and starts the write that it has caused.
func (m *Member) Apply(input func(now time.Time)) {
	input(m.GetTime())
	if write := m.Replica.StartWrite(); write != nil {
		m.Schedule(time.Duration(m.Random.Int64N(int64(m.MaxWriteTime)+1)), func() { m.finishWrite(write) })
	}
}

var errDiskFull = errors.New("the disk is full")

func (m *Member) finishWrite(write *consensus.Write) {
	if delay := m.HungUntil.Sub(m.GetTime()); delay > 0 {
		m.Schedule(delay, func() { m.finishWrite(write) })
		return
	}
	var err error
	if m.IsDiskFull && write.Identity != nil {
		err = errDiskFull
	} else {
		m.Stored = m.Stored.Apply(write)
	}
	m.Apply(func(now time.Time) { m.Replica.FinishWrite(now, err) })
}

func (m *Member) pollMembers() {
	replica, polledAt, nodeAddress := m.Replica, m.GetTime(), ""
	if m.NodeName != "" {
		nodeAddress = m.Address
	}
	for _, address := range replica.ListAddresses() {
		request := replica.NewPollRequest(polledAt, address, nodeAddress)
		m.SendPacket(address, func(callee *Member) {
			var status *consensuspb.Status
			callee.Apply(func(now time.Time) { status = proto.CloneOf(callee.Replica.HandlePoll(now, request)) })
			callee.SendPacket(m.Address, func(*Member) {
				if m.Replica == replica {
					m.Apply(func(now time.Time) { replica.HandleStatus(now, address, polledAt, status) })
				}
			})
		})
	}
}

// Submit tries once to commit proposed, as a tracker does for a command.
func (m *Member) Submit(parent, proposed *record.Record) {
	m.Apply(func(now time.Time) {
		if proposed.State.Trackers.ID == parent.GetState().Trackers.ID {
			m.Replica.Propose(now, proposed)
		} else {
			m.Replica.Offer(now, proposed, &consensus.Source{})
		}
	})
}
