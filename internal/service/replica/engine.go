// Package replica keeps a node's copies of the releases that the newest record names. Agent and
// origin differ only in their storage Engine, and in the channels that they pass to Set.Apply.
//
// A replica belongs to a release's ID, from the announcement of its draft until no channel needs
// it. The commit supplies its manifest, and neither closes its files nor cancels a transfer.
//
// # Invariants
//
//   - A release expires only for a reason that a record gives, and only after the node has caught up.
//     Any other release that no channel needs is cache.
//   - A release that the record lists is deleted only after Set.CheckDeletion has found it on an origin.
//   - An upload delays no committed release, and no channel waits for another.
//   - A replica that makes no progress reports a reason.
//
// # Concurrency
//
// Each replica has a goroutine, which does all of its disk I/O, so Set.Apply never waits for
// the disk. Other goroutines read the immutable Plan that Apply returns.
package replica

import (
	"context"
	"time"

	"rackswarm/internal/core/retention"
	"rackswarm/internal/format/manifest"
	"rackswarm/internal/format/record"
)

// Engine stores the pieces of releases. Its methods are called concurrently.
type Engine interface {
	// LoadDocument returns the stored manifest or draft of release, or nil.
	LoadDocument(release *record.Release) []byte
	// OpenDraft resumes or starts a copy whose piece indexes are those of the draft. It calls
	// onChange, which does not block, when TakeChanges or GetProgress may have a new result.
	OpenDraft(ctx context.Context, draft *manifest.Draft, onChange func()) (Pieces, error)
	// OpenRelease is OpenDraft with the piece indexes of a manifest. It also resumes the draft that has the digest id.
	OpenRelease(ctx context.Context, id manifest.Digest, release *manifest.Manifest, onChange func()) (Pieces, error)
	// FindUpload returns the open upload that writes release to this engine, or nil.
	FindUpload(release *record.Release) *Upload

	// ListReleases returns the ID or the manifest digest of every stored release.
	ListReleases() ([]manifest.Digest, error)
	// SetPolicy must not block. The engine deletes nothing before its first call.
	SetPolicy(policy retention.Policy)
	// Collect deletes what the policy has expired.
	Collect(ctx context.Context) error
}

// Upload is what a publisher has sent directly to this node.
type Upload struct {
	Draft        *manifest.Draft
	EncodedDraft []byte
	Manifest     *manifest.Manifest // nil until every hash is known
	IsFinished   bool
}

// Pieces is an open copy of a release. ReadPiece, WritePiece, RequireRehash and GetProgress are
// called concurrently, and the last two must not block. One goroutine calls the other methods.
type Pieces interface {
	ReadPiece(index int, buffer []byte) ([]byte, error)
	// WritePiece also fills every other piece that has the same hash.
	WritePiece(piece manifest.VerifiedPiece) error
	// RequireRehash clears Progress.IsComplete until every piece was received or read from the disk after since.
	// The zero time ends the requirement.
	RequireRehash(since time.Time)
	GetProgress() Progress

	// LearnHashes extends a draft to its first knownCount pieces, whose hashes it has.
	LearnHashes(ctx context.Context, knownCount int)
	// FindReusablePieces acquires the pieces that other releases gained while the download was suspended.
	FindReusablePieces(ctx context.Context)
	// TakeChanges returns each piece that became held, other than by WritePiece, and each that was lost.
	TakeChanges() (acquired, lost []int)
	// Persist is called after every change, and stores release, which is nil until the manifest is
	// known. An error suspends the download until a later call succeeds.
	Persist(release *manifest.Manifest) error
	Close() error
}

// Progress is the state of an open copy.
type Progress struct {
	DurableBytes, DamagedPieceCount int64
	// IsComplete is set while the manifest and every piece are durable and verified.
	IsComplete bool
	// HasUnreadPieces is as in fleetstatus.ReleaseReport. It is read after IsComplete.
	HasUnreadPieces bool
	// Fault suspends the download. Warning only explains its rate.
	Fault, Warning error
}
