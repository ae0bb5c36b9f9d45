package upload

import (
	"time"

	"rackswarm/internal/format/manifest"
	"rackswarm/internal/format/record"
)

// protocolName is the ALPN name of the protocol, with its version.
const protocolName = "rackswarm-upload/1"

const (
	// maxConnectionCount bounds the connections that an origin serves at once.
	maxConnectionCount = 64
	// maxRequestSize admits a Commit with two envelopes.
	maxRequestSize = 2*record.MaxEnvelopeSize + 1024
	// maxResponseSize admits an envelope and every piece index as a 3-byte varint.
	maxResponseSize = record.MaxEnvelopeSize + 3*manifest.MaxPieceCount + 1<<16

	// heartbeatInterval is the origin's period between messages, so that a client
	// can tell a slow fsync from an origin that has stopped.
	heartbeatInterval = time.Second
	// silenceTimeout is how long a client waits for any message.
	silenceTimeout = 8 * time.Second
)

// RefusedError is a failure that the origin reported and a retry does not change.
type RefusedError struct {
	Message string
}

func (e *RefusedError) Error() string { return e.Message }

// transientError marks a failure of the origin that a retry may change.
type transientError struct{ error }
