package exchange

import (
	"context"
	"slices"
	"time"

	"rackswarm/internal/core/swarm"
	"rackswarm/internal/support/wakeup"
)

// Where CPU time limits a rack, its imports would outrun its forwarding. They would leave the cache
// unsent, and reading, hashing and encrypting them again would slow the rack further. See journal/forwarding.md.
const (
	// maxUnforwardedBytes is how far an importer gets ahead of its fastest rack peer.
	maxUnforwardedBytes = 12 << 20
	// minForwardingRate, in bytes per second, exceeds 1 Gbit/s. Rack peers that request new imports more slowly delay none.
	minForwardingRate = 150e6
	// forwardingCheckInterval is how often a waiting import checks that rate.
	forwardingCheckInterval = 10 * time.Millisecond
)

// forwardingBacklog lists the imports of the last swarm.RecentPieceAge that no rack peer has requested. It is guarded by Exchange.mutex.
type forwardingBacklog struct {
	imports        []unforwardedImport // oldest first
	sizeBytes      int
	forwardingRate rateMeter
	wakeups        wakeup.Signal
}

type unforwardedImport struct {
	key        pieceKey
	wireBytes  int
	receivedAt time.Time
}

func (b *forwardingBacklog) addImport(now time.Time, key pieceKey, wireBytes int) {
	b.imports, b.sizeBytes = append(b.imports, unforwardedImport{key, wireBytes, now}), b.sizeBytes+wireBytes
}

// recordRequest accounts for a rack peer's request for key.
func (b *forwardingBacklog) recordRequest(now time.Time, key pieceKey) {
	if index := slices.IndexFunc(b.imports, func(listed unforwardedImport) bool { return listed.key == key }); index >= 0 {
		b.forwardingRate.addBytes(now, b.imports[index].wireBytes)
		b.removeImport(index)
		b.wakeups.Notify()
	}
}

func (b *forwardingBacklog) removeImport(index int) {
	b.sizeBytes -= b.imports[index].wireBytes
	b.imports = slices.Delete(b.imports, index, index+1)
}

// isFull expires old imports, and reports whether further ones must wait.
func (b *forwardingBacklog) isFull(now time.Time) bool {
	for len(b.imports) > 0 && now.Sub(b.imports[0].receivedAt) > swarm.RecentPieceAge {
		b.removeImport(0)
	}
	return b.sizeBytes > maxUnforwardedBytes && b.forwardingRate.getRate(now) > minForwardingRate
}

// waitForForwarding returns once this node may store another import, or ctx ends. The caller does not hold e.mutex.
func (e *Exchange) waitForForwarding(ctx context.Context) {
	for ctx.Err() == nil {
		e.mutex.Lock()
		isFull := e.unforwarded.isFull(time.Now())
		e.mutex.Unlock()
		if !isFull {
			e.unforwarded.wakeups.Notify() // Another connection may be waiting.
			return
		}
		select {
		case <-e.unforwarded.wakeups:
		case <-time.After(forwardingCheckInterval):
		case <-ctx.Done():
		}
	}
}
