package exchange

import (
	"context"
	"math"
	"time"
)

// With Linux's default socket buffers, a TCP connection has at most about
// connectionWindowBytes in flight, which is 210 Mbit/s at 80 ms. Requests to a
// distant peer therefore spread over several data connections, called stripes.
const (
	connectionWindowBytes = 2 << 20
	// maxStripeBacklog is how long requests may wait for a stripe's window before the next stripe is used.
	maxStripeBacklog = 25 * time.Millisecond
	maxStripeCount   = 32
)

// stripeKey identifies a data connection in one direction.
type stripeKey struct {
	peer  string
	index int
}

// computeStripeCapacity returns the unanswered bytes that saturate a connection whose
// round trip without queueing is roundTrip. An unknown round trip is zero.
func computeStripeCapacity(roundTrip time.Duration) float64 {
	if roundTrip <= 0 {
		return math.Inf(1)
	}
	return connectionWindowBytes * (1 + maxStripeBacklog.Seconds()/roundTrip.Seconds())
}

// selectStripe returns the first stripe to peer that has capacity left, and dials it if
// needed. The low stripes thus stay busy and keep their congestion windows.
// The caller holds e.mutex.
func (e *Exchange) selectStripe(peer string) *downloader {
	var roundTrip time.Duration
	var leastLoaded *downloader
	for index := range maxStripeCount {
		key := stripeKey{peer, index}
		d := e.downloaders[key]
		if d == nil {
			return e.startDownloader(key, roundTrip)
		}
		if roundTrip = d.roundTrip; float64(d.countUnansweredBytes()) < computeStripeCapacity(roundTrip) {
			return d
		}
		if leastLoaded == nil || d.countUnansweredBytes() < leastLoaded.countUnansweredBytes() {
			leastLoaded = d
		}
	}
	return leastLoaded
}

func (e *Exchange) startDownloader(key stripeKey, roundTrip time.Duration) *downloader {
	ctx, cancel := context.WithCancel(e.lifetime)
	d := &downloader{exchange: e, stripeKey: key, cancel: cancel, outbox: newOutbox(), roundTrip: roundTrip}
	e.downloaders[key] = d
	e.scheduleMaintenance()
	e.goroutines.Go(func() { d.runConnection(ctx) })
	return d
}

// countUnansweredBytes returns the size of the requested pieces, before encoding.
func (d *downloader) countUnansweredBytes() int {
	byteCount := d.sentBytes
	for _, fetch := range d.waiting {
		byteCount += fetch.sizeBytes
	}
	return byteCount
}
