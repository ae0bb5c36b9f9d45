// Package upload is the protocol by which the publish command sends a release to an
// origin: the Server that the origin runs, and the Client that the command calls it with.
//
// An upload opens with a draft. Hash segments follow as the source is read, the origin
// answers each with the pieces that it lacks, and those are sent at once. The origin
// orders nothing: publications are committed at the trackers.
package upload

import (
	"context"
	"io"

	"rackswarm/internal/core/deltacoder"
	"rackswarm/internal/core/effort"
	"rackswarm/internal/format/manifest"
	"rackswarm/internal/format/record"
)

// Backend is the origin, as seen by the Server.
type Backend interface {
	// WaitReady returns nil once the origin has opened its store and learned the fleet's newest record.
	WaitReady(ctx context.Context) error
	// CheckHealth returns an error while the origin's disk hangs. It does not block.
	CheckHealth() error

	// ListRetainedReleases returns the releases of channel that the origin keeps for rollbacks.
	ListRetainedReleases(channel string) []record.Release
	// LoadManifest returns the encoded manifest of a retained release, or nil.
	LoadManifest(digest manifest.Digest) []byte
	// OpenFile returns a reader of a file of a retained release.
	OpenFile(digest manifest.Digest, fileIndex int) (io.ReaderAt, error)
	// OpenDeltaBase returns a retained release, of which pieces may be missing.
	OpenDeltaBase(digest manifest.Digest) (deltacoder.Base, error)
	// GetSpace returns an upper bound of MeasureSpace. It does not block.
	GetSpace() Space
	// MeasureSpace returns the room for an upload. With includesRetained, it counts the releases that a refusal under channelScope could name.
	MeasureSpace(includesRetained bool, channelScope string) Space

	// OpenUpload starts the upload of draft, to which the Server adds the segments. Several
	// uploads, also of one draft, may be open at once, and no record need name them.
	OpenUpload(request OpenRequest) (Upload, error)
}

// Space is an origin's room for new pieces.
type Space struct {
	// AvailableBytes counts the free space and the releases that would be evicted.
	AvailableBytes int64
}

// MaxReplicatedCount limits OpenRequest.ReplicatedDigests.
const MaxReplicatedCount = 16

// OpenRequest describes a new upload.
type OpenRequest struct {
	EncodedDraft []byte
	Draft        *manifest.Draft
	// Publication is the record.Publication.Position of the upload.
	Publication record.Position
	// BaseDigest is the manifest digest of the release that supplies the files which the source lacks, or zero.
	BaseDigest manifest.Digest
	// LaterBaseDigests have the BaseDigest of each variant that the publication uploads after this one.
	LaterBaseDigests []manifest.Digest
	// SkipsRehash is record.Release.SkipsRehash.
	SkipsRehash bool
	// ChannelScope is the channel of a publisher's credentials, or empty. A refusal proposes no deletion outside it.
	ChannelScope string
	// ReplicatedDigests are up to MaxReplicatedCount manifests that a reachable server of the channel holds completely.
	ReplicatedDigests []manifest.Digest
	// Ended is closed once the publisher has disconnected or fallen silent. A blocked call of the Upload must then return.
	Ended <-chan struct{}
}

// Payload is the form in which a piece has arrived.
type Payload struct {
	// Encoded is the compressed piece or the delta, or nil if the piece was raw.
	Encoded []byte
	Level   effort.Level
	// CoderID is the deltacoder.Coder.GetID of a delta.
	CoderID uint32
}

// Upload is a draft whose stored pieces are not removed until Close. Its methods are called concurrently.
type Upload interface {
	// LearnHashes takes up the draft's known hashes, and returns the ascending indexes of
	// the pieces from start on that the origin lacks. It fails if they cannot fit.
	LearnHashes(start int) (missing []int, err error)

	// WritePiece stores piece and offers it to the swarm at once. A piece that is
	// already held is ignored. The bytes of piece and payload are reused after the call.
	WritePiece(piece manifest.VerifiedPiece, payload Payload) error

	// Finish returns nil once the manifest and every piece are durable. It fails if a piece is missing.
	Finish() error

	Close()
}
