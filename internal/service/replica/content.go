package replica

import (
	"context"
	"slices"
	"sync/atomic"

	"github.com/bits-and-blooms/bitset"

	"rackswarm/internal/core/swarm"
	"rackswarm/internal/format/manifest"
	"rackswarm/internal/service/content"
	"rackswarm/internal/service/exchange"
)

// filesContent presents an open copy to the swarm.
//
// If the release's ID is that of a draft, the swarm numbers extents, also after the commit. Every
// node declares an extent held if it repeats the hash of an earlier one, so it is never transferred.
type filesContent struct {
	pieces   Pieces
	exchange *exchange.Exchange
	id       swarm.ContentID
	layout   *manifest.Manifest // with the swarm's piece indexes
	// verifyPiece takes the engine's piece indexes.
	verifyPiece func(index int, data []byte) (manifest.VerifiedPiece, error)
	draft       *manifest.Draft // nil if the copy was opened with its manifest
	// engineIndexes maps the swarm's piece indexes to the engine's. It is nil if they are equal.
	engineIndexes []int32
	// writeCount is the number of running calls of Pieces.WritePiece.
	writeCount atomic.Int32

	// Only the replica's goroutine uses the remaining fields.
	firstExtents  []int32 // by the engine's piece index: the swarm's first piece with that hash; nil if engineIndexes is
	detachDeltas  func()
	knownCount    int // the leading pieces whose hashes are known
	isDownloading bool
}

// openContent opens the manifest of described, or else its draft, and adds it to the swarm.
func openContent(ctx context.Context, config *Config, id manifest.Digest, described *documents, mayDownload func(Pieces) bool, onChange func()) (_ *filesContent, err error) {
	c := &filesContent{exchange: config.Exchange, id: content.GetFilesID(id)}
	if described.manifest != nil {
		release := described.deduplicateManifest()
		c.pieces, err = config.Engine.OpenRelease(ctx, id, release, onChange)
		c.layout = release
		if id != described.manifestDocument.GetDigest() {
			c.numberExtents(release)
		}
		c.knownCount = len(c.layout.Pieces)
		c.verifyPiece = release.VerifyPiece
	} else {
		c.pieces, err = config.Engine.OpenDraft(ctx, described.draft, onChange)
		c.draft, c.layout, c.verifyPiece = described.draft, described.draft.Layout, described.draft.VerifyPiece
	}
	if err != nil {
		return nil, err
	}
	c.detachDeltas = config.Deltas.AttachLayout(ctx, id, c.layout)
	if c.isDownloading = mayDownload(c.pieces); described.manifest == nil {
		c.exchange.AddDraft(c.id, c, c.isDownloading)
		config.Logger.Info("draft opened", "release_id", id.String(), "piece_count", c.GetPieceCount())
		return c, nil
	}
	held, heldBytes := c.takeHeldPieces(), int64(0)
	for index := range held.EachSet() {
		heldBytes += int64(c.layout.Pieces[index].Size)
	}
	c.exchange.AddContent(c.id, c, held, c.isDownloading)
	config.Logger.Info("release opened", "release_id", id.String(), "piece_count", c.GetPieceCount(), "held_piece_count", held.Count(), "held_bytes", heldBytes)
	return c, nil
}

// isIdentity reports whether extentPieces, which lists each of pieceCount pieces, has each at its own index.
func isIdentity(extentPieces []int32, pieceCount int) bool {
	return len(extentPieces) == pieceCount && slices.IsSorted(extentPieces)
}

func (c *filesContent) numberExtents(release *manifest.Manifest) {
	indexes := release.ListExtentPieces()
	if isIdentity(indexes, len(release.Pieces)) {
		return
	}
	c.layout, c.engineIndexes, c.firstExtents = release.BuildLayout(), indexes, make([]int32, len(release.Pieces))
	for extent, index := range slices.Backward(indexes) {
		c.firstExtents[index] = int32(extent)
	}
}

func translateIndex(table []int32, index int) int {
	if table == nil {
		return index
	}
	return int(table[index])
}

func (c *filesContent) takeChanges() (acquired, lost []int) {
	acquired, lost = c.pieces.TakeChanges()
	if c.engineIndexes != nil {
		acquired = c.listFirstExtents(acquired)
	}
	return acquired, c.listFirstExtents(lost)
}

// listFirstExtents reuses the memory of engineIndexes.
func (c *filesContent) listFirstExtents(engineIndexes []int) []int {
	extents := engineIndexes[:0]
	for _, index := range engineIndexes {
		if c.draft != nil {
			index = c.draft.GetFirstOccurrence(index)
		}
		extents = append(extents, translateIndex(c.firstExtents, index))
	}
	slices.Sort(extents)
	return slices.Compact(extents)
}

func (c *filesContent) takeHeldPieces() *bitset.BitSet {
	held := bitset.New(uint(c.GetPieceCount()))
	for extent, index := range c.engineIndexes {
		held.SetTo(uint(extent), int(c.firstExtents[index]) != extent)
	}
	acquired, lost := c.takeChanges()
	for _, index := range acquired {
		held.Set(uint(index))
	}
	for _, index := range lost {
		held.Clear(uint(index))
	}
	return held
}

// offerChanges tells the engine of new hashes, and the swarm of those and of the pieces that are held.
func (c *filesContent) offerChanges(ctx context.Context) {
	previousCount := c.knownCount
	repeated := c.learnHashes(ctx)
	acquired, lost := c.takeChanges()
	if c.pieces.GetProgress().Fault != nil {
		c.setDownloading(false) // The swarm would otherwise request new or lost pieces that cannot be stored.
	}
	if acquired = append(acquired, repeated...); len(acquired) > 0 {
		slices.Sort(acquired)
		c.exchange.AddPieces(c.id, slices.Compact(acquired))
	}
	if len(lost) > 0 {
		c.exchange.WithdrawPieces(c.id, lost)
	}
	if c.knownCount > previousCount {
		c.exchange.LearnHashes(c.id, c.knownCount)
	}
}

// learnHashes returns the newly known pieces that repeat an earlier one.
func (c *filesContent) learnHashes(ctx context.Context) (repeated []int) {
	if c.knownCount == c.GetPieceCount() {
		return nil
	}
	knownCount := len(c.draft.GetKnownPieces())
	if knownCount == c.knownCount {
		return nil
	}
	for ; c.knownCount < knownCount; c.knownCount++ {
		if c.draft.GetFirstOccurrence(c.knownCount) != c.knownCount {
			repeated = append(repeated, c.knownCount)
		}
	}
	c.pieces.LearnHashes(ctx, knownCount)
	return repeated
}

func (c *filesContent) setDownloading(isDownloading bool) {
	if isDownloading != c.isDownloading {
		c.isDownloading = isDownloading
		c.exchange.SetDownloading(c.id, isDownloading)
	}
}

func (c *filesContent) close() error {
	c.exchange.RemoveContent(c.id)
	c.detachDeltas()
	return c.pieces.Close()
}

func (c *filesContent) GetPieceCount() int { return len(c.layout.Pieces) }

func (c *filesContent) GetPieceSize(index int) int { return c.layout.Pieces[index].Size }

func (c *filesContent) ReadPiece(index int, buffer []byte) ([]byte, error) {
	return c.pieces.ReadPiece(translateIndex(c.engineIndexes, index), buffer)
}

func (c *filesContent) WritePiece(index int, data []byte) error {
	piece, err := c.verifyPiece(translateIndex(c.engineIndexes, index), data)
	if err != nil {
		return err
	}
	c.writeCount.Add(1)
	defer c.writeCount.Add(-1)
	return c.pieces.WritePiece(piece)
}
