package mockpeer

import (
	"bytes"
	"context"
	"errors"
	"sync"

	"github.com/bits-and-blooms/bitset"

	"rackswarm/internal/format/manifest"
	"rackswarm/internal/format/record"
	"rackswarm/internal/service/content"
)

// claimReleases downloads the manifest of each release that a record names, then claims all its pieces.
func (p *peer) claimReleases(ctx context.Context) error {
	isKnown := map[manifest.Digest]bool{}
	for {
		changed := p.ledger.WatchChanges()
		if newest := p.ledger.GetNewest(); newest != nil {
			for _, release := range newest.State.GetChannel(record.DefaultChannel).ListReleases() {
				if !isKnown[release.ManifestDigest] {
					isKnown[release.ManifestDigest] = true
					manifestID := content.GetReleaseDocumentID(release.GetID(), release.ManifestDigest)
					p.exchange.AddContent(manifestID, &manifestContent{peer: p, release: release}, bitset.New(1), true)
				}
			}
		}
		select {
		case <-ctx.Done():
			return nil
		case <-changed:
		}
	}
}

// forgePiece answers a request for a piece that the mock claims.
func (p *peer) forgePiece(buffer []byte) ([]byte, error) {
	if p.Mode != ModeStall { // which misbehaves in its proxy
		p.Logger.Info(misbehaviorMessage, "mode", p.Mode)
	}
	if p.Mode == ModeFalseHoldings {
		return nil, errors.New("the mock peer holds no pieces")
	}
	clear(buffer)
	return buffer, nil
}

// manifestContent is a manifest, which the mock reads but never serves correctly.
type manifestContent struct {
	peer    *peer
	release *record.Release
	once    sync.Once
}

func (c *manifestContent) GetPieceCount() int   { return 1 }
func (c *manifestContent) GetPieceSize(int) int { return int(c.release.ManifestSize) }

func (c *manifestContent) ReadPiece(_ int, buffer []byte) ([]byte, error) {
	return c.peer.forgePiece(buffer)
}

func (c *manifestContent) WritePiece(_ int, data []byte) error {
	if manifest.ComputeDigest(data) != c.release.ManifestDigest {
		return manifest.ErrHashMismatch
	}
	parsed, err := manifest.Parse(bytes.Clone(data))
	if err != nil {
		return err
	}
	c.once.Do(func() {
		filesID := content.GetFilesID(c.release.GetID())
		c.peer.exchange.AddContent(filesID, claimedContent{c.peer, parsed.Pieces}, bitset.New(uint(len(parsed.Pieces))).SetAll(), false)
	})
	return nil
}

// claimedContent is the files of a release, which the mock does not have.
type claimedContent struct {
	peer   *peer
	pieces []manifest.Piece
}

func (c claimedContent) GetPieceCount() int         { return len(c.pieces) }
func (c claimedContent) GetPieceSize(index int) int { return c.pieces[index].Size }

func (c claimedContent) ReadPiece(_ int, buffer []byte) ([]byte, error) {
	return c.peer.forgePiece(buffer)
}

func (c claimedContent) WritePiece(int, []byte) error {
	return errors.New("the mock peer stores no pieces")
}
