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
	encoded  atomic.Pointer[[]byte]
	received chan struct{} // closed once encoded is set

	isDownloading atomic.Bool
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

// WatchReceipt returns a channel that is closed once GetBytes has a result.
func (d *Document) WatchReceipt() <-chan struct{} { return d.received }

// GetDigest returns the hash that the document has.
func (d *Document) GetDigest() manifest.Digest { return d.digest }

// GetBytes returns the verified document, or nil.
func (d *Document) GetBytes() []byte {
	if encoded := d.encoded.Load(); encoded != nil {
		return *encoded
	}
	return nil
}

// Supply offers a copy that arrived outside the swarm, and ignores any other bytes.
func (d *Document) Supply(encoded []byte) {
	if d.GetBytes() == nil && d.WritePiece(0, encoded) == nil {
		d.exchange.AddPieces(d.id, []int{0})
	}
}

// GetPieceCount implements exchange.Content.
func (d *Document) GetPieceCount() int { return 1 }

// GetPieceSize implements exchange.Content.
func (d *Document) GetPieceSize(int) int { return d.size }

// ReadPiece implements exchange.Content.
func (d *Document) ReadPiece(_ int, buffer []byte) ([]byte, error) {
	if d.GetBytes() == nil {
		return nil, errors.New("document is not held")
	}
	return append(buffer[:0], d.GetBytes()...), nil
}

// WritePiece implements exchange.Content.
func (d *Document) WritePiece(_ int, data []byte) error {
	if manifest.ComputeDigest(data) != d.digest {
		return fmt.Errorf("document %.12s: %w", d.digest, manifest.ErrHashMismatch)
	}
	if d.encoded.CompareAndSwap(nil, new(bytes.Clone(data))) {
		close(d.received)
	}
	return nil
}
