package upload

import (
	"fmt"
	"time"

	"rackswarm/internal/format/manifest"
	"rackswarm/internal/format/record"
)

// The ALPN names of the control connection, and of the connections of a piecelink.Link.
const (
	protocolName      = "rackswarm-upload/4"
	pieceProtocolName = "rackswarm-upload-pieces/1"
)

const (
	// maxConnectionCount bounds the control connections that an origin serves at once.
	maxConnectionCount = 1024
	// maxUnconfirmedBytes bounds the payloads that a client has sent and the origin has not written. It fills 10 Gbit/s at 200 ms.
	maxUnconfirmedBytes = 256 << 20
	// maxBatchSize bounds the segments of one AddHashes, and the data of one ReadFile.
	maxBatchSize = 1 << 20
	// maxRequestSize admits a batch or a record.
	maxRequestSize = 2*maxBatchSize + record.MaxEnvelopeSize
	// maxManifestsSize bounds the manifests of one GetManifests. It admits those of the
	// same name, the base and the active release at any size.
	maxManifestsSize = 3 * manifest.MaxEncodedSize
	maxResponseSize  = maxManifestsSize + maxRequestSize

	// heartbeatInterval is the origin's period between messages, so that a client
	// can tell a slow fsync from an origin that has stopped.
	heartbeatInterval = time.Second
	// silenceTimeout is how long a client waits for any message.
	silenceTimeout = 8 * time.Second
	// acknowledgmentTimeout is how long a client waits for TCP to deliver any of the bytes in flight.
	acknowledgmentTimeout = 15 * time.Second

	// A client sends a request every keepaliveInterval. The origin closes the upload of one that
	// has sent none for clientTimeout, so that a stopped process holds no space.
	keepaliveInterval = 5 * time.Second
	clientTimeout     = 30 * time.Second
)

var errSendStalled = fmt.Errorf("no sent byte was acknowledged for %s; the path may drop large packets", acknowledgmentTimeout)

// computeMinConnectionCount returns the least connections of an upload's link. One core of an origin receives only 0.5 to 1 GB/s.
func computeMinConnectionCount(draft *manifest.Draft) int {
	const minCount, largeSizeBytes = 4, 1 << 30
	if draft.Layout.GetSizeBytes() >= largeSizeBytes {
		return 2 * minCount
	}
	return minCount
}

// RefusedError is a failure that an origin reported and a retry there does not change.
type RefusedError struct {
	Message string
	// DeletionDigests are the manifest digests of the retained releases whose space the known pieces of the upload need, or nil.
	DeletionDigests []manifest.Digest
	// SpareBytes would remain beside the whole upload after the deletion of every release that is not pinned.
	SpareBytes int64
}

func (e *RefusedError) Error() string { return e.Message }

// SourceError is a failure to read a piece from the source, in which the origin has no part.
type SourceError struct{ error }

func (e *SourceError) Unwrap() error { return e.error }

// transientError marks a failure of the origin that a retry may change.
type transientError struct{ error }
