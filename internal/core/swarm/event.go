package swarm

import (
	"time"

	"github.com/bits-and-blooms/bitset"

	"rackswarm/internal/core/swarm/scheduler"
	"rackswarm/internal/core/swarm/swarmpb"
	"rackswarm/internal/format/record"
	"rackswarm/internal/format/topology"
)

// ContentID identifies a sequence of pieces that the fleet distributes: the
// files of a release, or its manifest as a single piece.
type ContentID uint64

// Transfer identifies one fetch of one piece from one peer.
type Transfer struct {
	Peer    string
	Content ContentID
	Piece   int
}

// Event is an input of Node.HandleEvent.
type Event interface{ isEvent() }

// FleetChanged replaces the membership.
type FleetChanged struct{ Fleet *topology.Fleet }

// LimitsChanged replaces the operator's limits with those of the record at Position.
type LimitsChanged struct {
	Limits   Limits
	Position record.Position
}

// Limits are the operator's fleet-wide limits. A node applies the caps; its
// caller applies a pause, with DownloadingChanged.
type Limits = scheduler.Limits

// YieldingLink is a link on which transfers yield to other traffic.
type YieldingLink = scheduler.YieldingLink

// ContentAdded starts sharing a content. The node takes ownership of Held.
type ContentAdded struct {
	Content       ContentID
	PieceCount    int
	SizeBytes     int64 // sum of the piece sizes
	Held          *bitset.BitSet
	IsDownloading bool // false: serve only
	Request       Request
	// UnknownPieceCount is the number of trailing pieces whose hashes the node
	// does not know yet. It fetches none of them until HashesLearned.
	UnknownPieceCount int
	// BaseRank identifies the closest delta base that the node holds: 0 for none, and
	// higher for a base that gives smaller deltas. Every node ranks the bases alike.
	BaseRank int
}

// HashesLearned reports that the node knows the hashes of the first
// KnownPieceCount pieces. The caller first reports those that it holds by local
// reuse, in PiecesAcquired, since its rack imports the others from now on.
type HashesLearned struct {
	Content         ContentID
	KnownPieceCount int
}

// BaseChanged replaces ContentAdded.BaseRank.
type BaseChanged struct {
	Content  ContentID
	BaseRank int
}

// ContentRemoved stops sharing a content and cancels its fetches.
type ContentRemoved struct{ Content ContentID }

// DownloadingChanged suspends or resumes the download of a content, for
// example while the disk is full. The node keeps serving what it holds.
type DownloadingChanged struct {
	Content       ContentID
	IsDownloading bool
}

// PiecesAcquired reports pieces that arrived by upload, by local reuse, or after their fetch was cancelled.
type PiecesAcquired struct {
	Content ContentID
	Pieces  []int
}

// PiecesLost withdraws pieces that failed verification on the local disk.
type PiecesLost struct {
	Content ContentID
	Pieces  []int
}

// MessageReceived delivers a control message. The node does not modify it.
type MessageReceived struct {
	Peer    string
	Message *swarmpb.Message
}

// PeerDisconnected reports that the control connection to Peer failed or could
// not be established, so messages in either direction may have been lost.
type PeerDisconnected struct{ Peer string }

// BytesReceived reports piece bytes read from Peer since its previous
// BytesReceived, whether or not they completed a piece. The caller sends one
// before each TimerFired for every peer whose counter advanced.
type BytesReceived struct {
	Peer      string
	ByteCount int
}

// ReceiveBlocked reports that pieces from Peer wait for this node's memory, decoder or
// disk. The caller sends one before each TimerFired for every such peer.
type ReceiveBlocked struct{ Peer string }

// FetchFinished ends a FetchPiece. Every FetchPiece gets exactly one,
// cancelled or not.
type FetchFinished struct {
	Transfer
	Outcome   Outcome
	WireBytes int // payload size as transferred, after compression
	// QueueDelay is how long the piece's bytes waited in queues on their way from
	// the peer. It is zero if that is unknown, or within the noise of the path.
	QueueDelay time.Duration
	// MinRoundTrip is the least round trip to a peer in another rack, or zero if that is unknown.
	MinRoundTrip time.Duration
}

// Outcome is the result of a fetch.
type Outcome uint8

// The outcomes of a fetch.
const (
	OutcomeStored      Outcome = iota // verified, and servable from now on
	OutcomeBusy                       // the peer has no free upload slot
	OutcomeMissing                    // the peer does not hold the piece
	OutcomeCorrupt                    // the bytes did not decode or match the hash
	OutcomeUnreachable                // the connection failed
	OutcomeCancelled                  // CancelFetch took effect
	OutcomeLocalError                 // the local store rejected the write
)

// TimerFired tells the node that Node.NextDeadline has passed.
type TimerFired struct{}

func (FleetChanged) isEvent()       {}
func (LimitsChanged) isEvent()      {}
func (ContentAdded) isEvent()       {}
func (HashesLearned) isEvent()      {}
func (BaseChanged) isEvent()        {}
func (ContentRemoved) isEvent()     {}
func (DownloadingChanged) isEvent() {}
func (PiecesAcquired) isEvent()     {}
func (PiecesLost) isEvent()         {}
func (MessageReceived) isEvent()    {}
func (PeerDisconnected) isEvent()   {}
func (BytesReceived) isEvent()      {}
func (ReceiveBlocked) isEvent()     {}
func (FetchFinished) isEvent()      {}
func (TimerFired) isEvent()         {}

// Action is an output of Node.HandleEvent, which the caller performs in order.
type Action interface{ isAction() }

// SendMessage sends Message on the control connection to Peer, dialling if
// needed. Delivery is in order until a PeerDisconnected. Several actions may
// share one Message, so the caller must not modify it.
type SendMessage struct {
	Peer    string
	Message *swarmpb.Message
}

// FetchPiece requests a piece. Requests to one peer are pipelined, and may finish in any order.
type FetchPiece struct {
	Transfer
	IsCrossRack bool // the transfer crosses an uplink
	// QueueBudgetBytes is how much this fetch may keep queued on its path. It is zero
	// inside a rack, and for a lease that states no budget.
	QueueBudgetBytes int
	// JitterTolerance is the delay that all fetches with a budget ignore from now on, before they yield.
	JitterTolerance time.Duration
	// MinRoundTrip is the least that any importer has measured to the peer's site, or zero.
	MinRoundTrip time.Duration
}

// CancelFetch abandons a FetchPiece whose result is no longer needed.
type CancelFetch struct{ Transfer }

// DisconnectPeer closes the control connection to Peer, and the data connections on which this node fetches from it.
type DisconnectPeer struct{ Peer string }

func (DisconnectPeer) isAction() {}
func (SendMessage) isAction()    {}
func (FetchPiece) isAction()     {}
func (CancelFetch) isAction()    {}
