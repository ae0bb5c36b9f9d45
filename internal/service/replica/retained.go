package replica

import (
	"context"
	"errors"
	"slices"

	"github.com/bits-and-blooms/bitset"

	"rackswarm/internal/core/swarm/pieceset"
	"rackswarm/internal/format/manifest"
	"rackswarm/internal/service/content"
)

// maxServedRetainedCount leaves half of the pieces that peers accept of one node to the releases of the record.
const maxServedRetainedCount = pieceset.MaxTotalPieceCount / pieceset.MaxPieceCount / 2

const (
	// maxRequestedPieceCount bounds the releases that a node serves on request, beyond maxServedRetainedCount.
	maxRequestedPieceCount = 8 * pieceset.MaxPieceCount
	// minChargedPieceCount limits their number to 1,024, since each has a replica.
	minChargedPieceCount = maxRequestedPieceCount / 1024
)

// requestedRelease is a release whose manifest was fetched for a refill or a pull.
type requestedRelease struct {
	id         manifest.Digest
	pieceCount int
}

// addRequestedRelease returns added, and then the leading others of releases that fit into maxRequestedPieceCount.
func addRequestedRelease(releases []requestedRelease, added requestedRelease) []requestedRelease {
	releases = slices.Insert(slices.DeleteFunc(releases, func(other requestedRelease) bool { return other.id == added.id }), 0, added)
	totalCount := 0
	for index, release := range releases {
		if totalCount += max(release.pieceCount, minChargedPieceCount); totalCount > maxRequestedPieceCount {
			return releases[:index]
		}
	}
	return releases
}

// countOfferedPieces returns an upper bound for the pieces that serveRetained offers of a release. It may wait for the disk.
func (s *Set) countOfferedPieces(manifestDigest manifest.Digest) int {
	if s.config.FindRetained != nil {
		if stored := s.config.FindRetained(manifestDigest); stored != nil {
			if pieceSizes, extentPieces := stored.ListEncodedCuts(); pieceSizes != nil {
				return min(max(len(pieceSizes), len(extentPieces)), pieceset.MaxPieceCount)
			}
		}
	}
	return pieceset.MaxPieceCount
}

// RetainedPieces is a stored release that is not open, so the engine may delete it at any time.
// Its methods are called concurrently, and only ListEncodedCuts and ReadPiece wait for the disk.
type RetainedPieces interface {
	// ListEncodedCuts is that of the manifest, whose encoding has the piece indexes of the
	// other methods. It returns nil if the manifest cannot be loaded. Callers do not modify the results.
	ListEncodedCuts() (pieceSizes, extentPieces []int32)
	ReadPiece(index int, buffer []byte) ([]byte, error)
	GetHeldPieces() *bitset.BitSet
	// GetChangeCount increases whenever the result of GetHeldPieces changes.
	GetChangeCount() int64
}

// serveRetained offers the stored pieces of a release that the record omits, until ctx ends, so that a server
// which still runs it can repair it. It neither opens nor writes the release, so it has no effect on retention.
//
// Without Goal.offersManifest, it does not offer the manifest. After a rollback, a server that lacks the release
// therefore requests no piece until an ordinary replica has replaced this one.
func (r *replica) serveRetained(ctx context.Context) {
	contentID := content.GetFilesID(r.id)
	defer r.config.Exchange.RemoveContent(contentID)
	var offered RetainedPieces
	var offeredChangeCount int64
	described := documents{engine: r.config.Engine, exchange: r.config.Exchange}
	defer described.close()
	var detachLayout func()
	defer func() {
		if detachLayout != nil {
			detachLayout()
		}
	}()
	for r.wake.Notify(); r.wake.Wait(ctx); {
		goal := r.getStatus().Goal
		manifestDigest := goal.Release.ManifestDigest
		stored := r.config.FindRetained(manifestDigest)
		described.offerStoredManifest(goal.Release, goal.offersManifest && stored != nil)
		if goal.offersDeltas && detachLayout == nil {
			detachLayout = r.attachRetainedLayout(ctx, described.manifestDocument)
		}
		if stored == offered && (stored == nil || stored.GetChangeCount() == offeredChangeCount) {
			continue
		}
		r.config.Exchange.RemoveContent(contentID)
		if offered = nil; stored == nil {
			continue
		}
		if pieceSizes, extentPieces := stored.ListEncodedCuts(); pieceSizes != nil {
			offered, offeredChangeCount = stored, stored.GetChangeCount()
			retained := &retainedContent{pieces: stored, pieceSizes: pieceSizes, onReadError: r.wake.Notify}
			if r.id != manifestDigest && !isIdentity(extentPieces, len(pieceSizes)) {
				retained.engineIndexes = extentPieces
			}
			r.config.Exchange.AddContent(contentID, retained, retained.getHeldPieces(), false)
		}
	}
}

// retainedContent is a read-only exchange.Content, with the piece indexes of filesContent.
type retainedContent struct {
	pieces        RetainedPieces
	engineIndexes []int32 // by the swarm's piece index; nil for the identity
	pieceSizes    []int32 // by the engine's piece index
	onReadError   func()
}

func (c *retainedContent) getHeldPieces() *bitset.BitSet {
	stored, held := c.pieces.GetHeldPieces(), bitset.New(uint(c.GetPieceCount()))
	for index := range c.GetPieceCount() {
		held.SetTo(uint(index), stored.Test(uint(translateIndex(c.engineIndexes, index))))
	}
	return held
}

func (c *retainedContent) GetPieceCount() int {
	if c.engineIndexes != nil {
		return len(c.engineIndexes)
	}
	return len(c.pieceSizes)
}

func (c *retainedContent) GetPieceSize(index int) int {
	return int(c.pieceSizes[translateIndex(c.engineIndexes, index)])
}

func (c *retainedContent) ReadPiece(index int, buffer []byte) ([]byte, error) {
	data, err := c.pieces.ReadPiece(translateIndex(c.engineIndexes, index), buffer)
	if err != nil {
		c.onReadError()
	}
	return data, err
}

func (*retainedContent) WritePiece(int, []byte) error {
	return errors.New("retained release is read-only")
}
