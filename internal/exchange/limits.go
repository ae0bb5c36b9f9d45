package exchange

import (
	"time"

	"rackswarm/internal/manifest"
)

// Limits on connections and control messages.
const (
	maxControlSessions     = 4096
	maxUploadConnections   = 2048
	maxHelloBytes          = 4 << 10
	maxControlMessageBytes = 4 << 20
	// maxControlQueueBytes bounds the unsent messages to one peer. A peer that
	// falls further behind is disconnected.
	maxControlQueueBytes = 2 * maxControlMessageBytes
)

// Limits on pieces in memory. A byte limit admits a piece while any of it is
// free, so a piece larger than the limit still moves.
const (
	// maxPipelinedRequests and maxPipelinedBytes bound the unanswered requests
	// of one data connection, and with them the quota that one receiver holds.
	maxPipelinedRequests = 64
	maxPipelinedBytes    = 8 << 20

	// In-rack and cross-rack uploads have separate quotas, so neither starves the other.
	maxUploadSlots          = 512
	maxInRackUploadBytes    = 32 << 20
	maxCrossRackUploadBytes = 64 << 20

	// maxDownloadBytes bounds the pieces that are being received or written.
	// It is a strict limit, which the largest manifest fits.
	maxDownloadBytes = manifest.MaxEncodedSize

	// maxConcurrentLoads bounds the disk reads and encodings for uploads.
	maxConcurrentLoads = 4

	maxCachedPieces = 96
	maxCachedBytes  = 48 << 20

	// maxInlineBytes is the largest piece that a connection's own goroutine
	// hashes, codes, reads or writes. The socket buffers keep the wire busy for
	// that long; a larger piece gets a goroutine.
	maxInlineBytes = 128 << 10

	// maxUnsentSocketBytes is the TCP_NOTSENT_LOWAT of data connections. Later
	// pieces wait in user space, where a cancellation still removes them.
	maxUnsentSocketBytes = 128 << 10
)

// The slowest receivers that keep their upload slots, in bytes per second. An
// uplink is shared by many transfers, so its minimum is lower.
const (
	minInRackUploadRate    = 128 << 10
	minCrossRackUploadRate = 4 << 10
)

// timeouts are the durations of an Exchange. Tests shorten them.
type timeouts struct {
	// stall bounds a dial, a hello, unacknowledged TCP data and the silence of
	// a peer that owes a piece.
	stall time.Duration
	// redial is the least time from a lost control connection to the next dial.
	redial time.Duration
	// idle is how long a data connection without requests stays open.
	idle        time.Duration
	maintenance time.Duration
}

// A stall timeout of 4 s fits the three round trips of a connection setup at
// 1.1 s each, and ends TCP's exponential backoff before a gap exceeds 2 s.
var defaultTimeouts = timeouts{
	stall:       4 * time.Second,
	redial:      200 * time.Millisecond,
	idle:        time.Minute,
	maintenance: maintenanceInterval,
}
