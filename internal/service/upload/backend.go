// Package upload is the origin's publication protocol: the Server that the
// origin runs, and the Client that operator commands call it with.
//
// The origin serializes publications: it accepts a record only as the direct
// successor of the newest record that it knows, and a record that names a new
// release as active or staged only once that release is durable in its store.
package upload

import (
	"context"

	"rackswarm/internal/format/manifest"
)

// Backend is the origin's store and swarm, as seen by the Server.
type Backend interface {
	// WaitCaughtUp returns nil once the origin has learned the fleet's newest
	// record, so that an origin with an old or empty disk accepts no publication.
	WaitCaughtUp(ctx context.Context) error

	// OpenUpload saves the manifest, opens its release and shares both with the
	// swarm. Several uploads, also of one manifest, may be open at once, and the
	// ledger need not name any of them. ctx bounds only the call.
	OpenUpload(ctx context.Context, encodedManifest []byte, parsed *manifest.Manifest) (Upload, error)
}

// Upload is a release that stays open, and is not collected, until Close.
type Upload interface {
	// ListMissingPieces returns the ascending indexes of the pieces that the origin lacks.
	ListMissingPieces() []int

	// WritePiece stores piece and offers it to the swarm at once. Concurrent
	// calls are allowed, and a piece that is already held is ignored. The bytes
	// of piece are reused after the call.
	WritePiece(piece manifest.VerifiedPiece) error

	// WaitDurable returns nil once the manifest and every piece are durable. If
	// the store has a fault or loses a piece, it returns an error instead of waiting.
	WaitDurable(ctx context.Context) error

	// Close ends the upload. The release stays open if the newest record names it.
	Close()
}
