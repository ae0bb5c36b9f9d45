package exchange

import (
	"context"
	"errors"
	"time"
)

// On a node that receives more than connectionLimits.minFastRate, a connection's reader stores the raw pieces of rack peers itself, while they
// are in the cache of its core. That also saves waking a worker, and the memory of the pieces that wait for one. See journal/agent-cpu.md.
const (
	// maxInlineTimeShare bounds the reader's time for that. Workers take the other pieces, so one core does not limit the connection.
	maxInlineTimeShare = 0.5
	// maxInlineDuration is how long one write may block a reader before another goroutine replaces it.
	maxInlineDuration = 20 * time.Millisecond
)

var errReaderReplaced = errors.New("another goroutine reads the connection")

// canStoreInline accounts for the received payload of response, and reports whether to call storeInline. It requires Exchange.mutex.
// Workers store all imports: with a reader that pauses, an uplink takes twice as long to reach its rate.
func (d *downloader) canStoreInline(now time.Time, response header, isImport bool) bool {
	e := d.exchange
	isFast := e.downloadRate.getRate(now) >= e.limits.minFastRate
	e.downloadRate.addBytes(now, response.payloadBytes)
	return isFast && !isImport && response.kind == kindRawPiece && d.inlineNanoseconds.getRate(now) < maxInlineTimeShare*float64(time.Second)
}

// storeInline calls store on the reader of conn. After errReaderReplaced, the caller must not use d or conn.
func (d *downloader) storeInline(ctx context.Context, conn *connection, store func()) error {
	goroutines, startTime := &d.exchange.goroutines, time.Now()
	goroutines.Add(1)
	replacement := time.AfterFunc(maxInlineDuration, func() {
		defer goroutines.Done()
		d.inlineNanoseconds.addBytes(time.Now(), int(maxInlineDuration))
		d.receiveResponses(ctx, conn)
	})
	if store(); !replacement.Stop() {
		return errReaderReplaced
	}
	goroutines.Done()
	d.inlineNanoseconds.addBytes(time.Now(), int(time.Since(startTime)))
	return nil
}
