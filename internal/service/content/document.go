package content

import (
	"bytes"
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/bits-and-blooms/bitset"

	"rackswarm/internal/core/swarm"
	"rackswarm/internal/format/manifest"
	"rackswarm/internal/service/exchange"
)

// Document is a content of one piece, whose digest and size are in a signed record.
type Document struct {
	exchange *exchange.Exchange
	id       swarm.ContentID
	digest   manifest.Digest
	size     int
	held     atomic.Pointer[heldDocument]
	received chan struct{} // closed once held is set

	isDownloading atomic.Bool
}

// heldDocument has exactly one of its fields.
type heldDocument struct {
	encoded []byte
	parsed  *manifest.Manifest
}

// ShareDocument serves a document until Close. It holds it at once if stored is an intact copy.
func ShareDocument(peers *exchange.Exchange, digest manifest.Digest, size int, stored []byte) *Document {
	return ShareReleaseDocument(peers, digest, digest, size, stored)
}

// ShareReleaseDocument is ShareDocument for the draft or manifest of the release with the given ID.
func ShareReleaseDocument(peers *exchange.Exchange, id, digest manifest.Digest, size int, stored []byte) *Document {
	d := &Document{exchange: peers, id: GetReleaseDocumentID(id, digest), digest: digest, size: size, received: make(chan struct{})}
	isHeld := d.WritePiece(0, stored) == nil
	peers.AddContent(d.id, d, bitset.New(1).SetTo(0, isHeld), false)
	return d
}

// Close stops sharing the document.
func (d *Document) Close() { d.exchange.RemoveContent(d.id) }

// SetDownloading starts or suspends the download, which is suspended at first.
func (d *Document) SetDownloading(isDownloading bool) {
	if d.isDownloading.Swap(isDownloading) != isDownloading {
		d.exchange.SetDownloading(d.id, isDownloading)
	}
}

// WatchReceipt returns a channel that is closed once IsHeld is true.
func (d *Document) WatchReceipt() <-chan struct{} { return d.received }

// GetDigest returns the hash that the document has.
func (d *Document) GetDigest() manifest.Digest { return d.digest }

// IsHeld reports whether the node has the document.
func (d *Document) IsHeld() bool { return d.held.Load() != nil }

// GetBytes returns the verified document. It returns nil if that is not held, and after SupplyManifest has accepted one.
func (d *Document) GetBytes() []byte {
	if held := d.held.Load(); held != nil {
		return held.encoded
	}
	return nil
}

// SupplyManifest reports whether the document is the encoding of parsed. If so, it keeps no bytes, and encodes parsed for each request.
func (d *Document) SupplyManifest(parsed *manifest.Manifest) bool {
	if parsed.ComputeDigest() != d.digest {
		return false
	}
	if d.held.Swap(&heldDocument{parsed: parsed}) == nil {
		close(d.received)
		d.exchange.AddPieces(d.id, []int{0})
	}
	return true
}

// Supply offers a copy that arrived outside the swarm, and ignores any other bytes.
func (d *Document) Supply(encoded []byte) {
	if !d.IsHeld() && d.WritePiece(0, encoded) == nil {
		d.exchange.AddPieces(d.id, []int{0})
	}
}

// GetPieceCount implements exchange.Content.
func (d *Document) GetPieceCount() int { return 1 }

// GetPieceSize implements exchange.Content.
func (d *Document) GetPieceSize(int) int { return d.size }

// ReadPiece implements exchange.Content.
func (d *Document) ReadPiece(_ int, buffer []byte) ([]byte, error) {
	switch held := d.held.Load(); {
	case held == nil:
		return nil, errors.New("document is not held")
	case held.parsed != nil:
		return held.parsed.AppendEncoding(buffer[:0]), nil
	default:
		return append(buffer[:0], held.encoded...), nil
	}
}

// WritePiece implements exchange.Content.
func (d *Document) WritePiece(_ int, data []byte) error {
	if manifest.ComputeDigest(data) != d.digest {
		return fmt.Errorf("document %.12s: %w", d.digest, manifest.ErrHashMismatch)
	}
	if !d.IsHeld() && d.held.CompareAndSwap(nil, &heldDocument{encoded: bytes.Clone(data)}) {
		close(d.received)
	}
	return nil
}
