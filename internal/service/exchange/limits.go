package exchange

import (
	"time"

	"rackswarm/internal/format/manifest"
)

// Limits on control messages.
const (
	maxHelloBytes          = 4 << 10
	maxControlMessageBytes = 4 << 20
	// maxControlQueueBytes bounds the unsent messages to one peer. A peer that
	// falls further behind is disconnected.
	maxControlQueueBytes = 2 * maxControlMessageBytes
	// maxUnsentControlBytes is the TCP_NOTSENT_LOWAT of a control connection.
	maxUnsentControlBytes = 128 << 10
)

// Limits on pieces in memory. A byte limit admits a piece while any of it is
// free, so a piece larger than the limit still moves.
const (
	// maxPipelinedRequests bounds the unanswered requests of one link. It exceeds what a node is leased.
	maxPipelinedRequests = 4096
	// A request overtakes those for a content that is urgentSizeRatio times as large. Leases would
	// otherwise run out before the hashes or the manifest that the next ones need had arrived.
	urgentSizeRatio = 100

	// In-rack and cross-rack uploads have separate quotas, so neither starves the other.
	maxUploadSlots          = 512
	maxInRackUploadBytes    = 32 << 20
	maxCrossRackUploadBytes = 64 << 20

	// maxDownloadBytes bounds the pieces that are being written.
	// It is a strict limit, which the largest manifest fits.
	maxDownloadBytes = manifest.MaxEncodedSize

	// maxDecryptedBytes bounds the plaintext copies of the pieces that are being decoded and written.
	maxDecryptedBytes = 16 << 20

	// maxDecodedBytes bounds the encoded pieces that are being decoded and written, by
	// their decoded size. The others wait in their smaller form.
	maxDecodedBytes = 16 << 20

	// The number of cores, within these bounds, limits the pieces that are being read and encoded for uploads, and how
	// many queued pieces of a link are read before their turn.
	// An origin encodes every piece, and runs no service that needs its cores.
	minConcurrentLoads       = 4
	maxConcurrentLoads       = 8
	maxConcurrentOriginLoads = 16

	// maxDeltaEncodeBytes bounds the pieces that a server encodes as deltas at once. A low-rank term takes several times their size.
	maxDeltaEncodeBytes = 4 << 20

	maxCachedPieces = 96
	maxCachedBytes  = 48 << 20
	// originCacheScale multiplies both, and maxCrossRackUploadBytes, at an origin, so that it encodes a piece once
	// for receivers that are up to 1.5 s apart at 1 Gbit/s.
	originCacheScale = 4

	// maxInlineBytes is the largest piece that a connection's own goroutine
	// hashes, codes, reads or writes. The socket buffers keep the wire busy for
	// that long; a larger piece gets a goroutine.
	maxInlineBytes = 128 << 10
)

// The slowest receivers that keep their upload slots, in bytes per second. An
// uplink is shared by many transfers, so its minimum is lower.
const (
	minInRackUploadRate    = 128 << 10
	minCrossRackUploadRate = 4 << 10
)

// connectionLimits bound the number and the durations of connections. Tests lower them.
type connectionLimits struct {
	maxControlSessions int
	maxUploadLinks     int

	// stallTimeout bounds a dial, a hello, unacknowledged TCP data and the
	// silence of a peer that has an unanswered request.
	stallTimeout time.Duration
	// redialDelay is the least time from a lost control connection to the next dial.
	redialDelay time.Duration
	// idleTimeout is how long a link without requests stays open.
	idleTimeout time.Duration
	// maintenanceInterval is the period of the stall and idle checks. They run
	// only while a link is open or a piece is cached.
	maintenanceInterval time.Duration
	// baseSuspension is how long a node does without a delta base that is slow to read.
	baseSuspension time.Duration
}

// A stall timeout of 4 s fits the three round trips of a connection setup at
// 1.1 s each, and ends TCP's exponential backoff before a gap exceeds 2 s.
var defaultLimits = connectionLimits{
	maxControlSessions:  4096,
	maxUploadLinks:      2048,
	stallTimeout:        4 * time.Second,
	redialDelay:         200 * time.Millisecond,
	idleTimeout:         time.Minute,
	maintenanceInterval: time.Second,
	baseSuspension:      10 * time.Second,
}
