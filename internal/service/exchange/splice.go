package exchange

import (
	"errors"
	"slices"
	"time"
)

// A node that sends fast lets its sockets reference the cached ciphertext instead of copying it. The kernel does not tell when
// a receiver on the same host has read those pages, so a buffer is reused only after that peer's receipt. See journal/agent-cpu.md.
const (
	// kindReceiptFlag is added to the kind of a piece's frame on the wire to request a kindReceipt.
	kindReceiptFlag frameKind = 1024
	// maxSplicedBytes, times pieceCache.scale, bounds the pieces that await a receipt. Further ones are copied.
	maxSplicedBytes = 32 << 20
	// maxDeferredReceiptBytes is how much a connection reads before its receipts stop waiting for the next request.
	maxDeferredReceiptBytes = 4 << 20
)

var errUnexpectedReceipt = errors.New("receipt is not for the oldest piece that awaits one")

// The functions of this file are called under Exchange.mutex, except reserveSplice.

// reserveSplice reports whether the loaded piece is to be sent without a copy. If so, it references piece until its receipt.
func (u *uploader) reserveSplice(now time.Time, piece *cachedPiece) bool {
	e := u.exchange
	e.mutex.Lock()
	defer e.mutex.Unlock()
	rate := e.uploadRate.getRate(now)
	e.uploadRate.addBytes(now, piece.sizeBytes)
	if rate < e.limits.minFastRate || e.splicedBytes >= e.cache.scale*maxSplicedBytes || e.uploaders[u.stripeKey] != u ||
		piece.frame.spliceable == nil || !u.conn.hello.GetSendsReceipts() || !u.conn.acceptsDetached(piece.frame.cipher) {
		return false
	}
	piece.referenceCount++
	u.spliced, e.splicedBytes = append(u.spliced, piece), e.splicedBytes+piece.sizeBytes
	return true
}

func (u *uploader) handleReceipt(key pieceKey) error {
	if len(u.spliced) == 0 || u.spliced[0].pieceKey != key {
		return errUnexpectedReceipt
	}
	u.releaseSpliced(1)
	return nil
}

// releaseSpliced releases the oldest pieceCount pieces that await a receipt.
func (u *uploader) releaseSpliced(pieceCount int) {
	for _, piece := range u.spliced[:pieceCount] {
		u.exchange.splicedBytes -= piece.sizeBytes
		piece.release()
	}
	u.spliced = slices.Delete(u.spliced, 0, pieceCount)
}

// abandonSpliced releases the pieces of a closed connection, whose peer may still read them.
func (u *uploader) abandonSpliced() {
	for _, piece := range u.spliced {
		piece.frame.spliceable.IsReferenced = true
	}
	u.releaseSpliced(len(u.spliced))
}

// queueReceipt confirms that the payload of response has been read.
func (d *downloader) queueReceipt(response header) {
	if len(d.outbox.queued) == 0 {
		d.deferredReceiptBytes = 0
	}
	d.outbox.queued = header{kind: kindReceipt, key: response.key}.appendTo(d.outbox.queued)
	if d.deferredReceiptBytes += response.payloadBytes; d.deferredReceiptBytes >= maxDeferredReceiptBytes {
		d.flushReceipts()
	}
}

func (d *downloader) flushReceipts() {
	if len(d.outbox.queued) > 0 {
		d.outbox.wakeups.Notify()
	}
}
