package replica

import (
	"context"
	"maps"
	"sync"
	"time"

	"rackswarm/internal/format/manifest"
	"rackswarm/internal/service/replica/replicapb"
	"rackswarm/internal/support/wakeup"
)

const (
	// maxRereadAge is how long one reread of an origin's copy answers the nodes that would delete theirs.
	maxRereadAge = time.Hour
	// MaxRereadWait is how long such an answer waits for the read. It is below holdingsTimeout.
	MaxRereadWait = 2 * time.Second
	// demandDuration is how long IsDemanded holds after a question, which a waiting node repeats.
	demandDuration = 3 * passInterval
	// maxQueuedRereadCount limits the rereads that wait for their turn.
	maxQueuedRereadCount = 64
)

// copyReread is one read of a stored release.
type copyReread struct {
	manifestDigest manifest.Digest
	requestTime    time.Time
	done           chan struct{}
	isIntact       bool // valid once done is closed
}

// isReusable reports whether r is running, or has found the copy intact within maxRereadAge.
func (r *copyReread) isReusable() bool {
	return !wakeup.IsClosed(r.done) || r.isIntact && time.Since(r.requestTime) < maxRereadAge
}

// rereadTable lets all nodes that ask about one release share a read. It is safe for concurrent use.
type rereadTable struct {
	queue chan *copyReread

	mutex       sync.Mutex
	rereads     map[manifest.Digest]*copyReread
	demandTimes map[manifest.Digest]time.Time
}

func newRereadTable() *rereadTable {
	return &rereadTable{queue: make(chan *copyReread, maxQueuedRereadCount), rereads: map[manifest.Digest]*copyReread{}, demandTimes: map[manifest.Digest]time.Time{}}
}

// runRereads reads one release at a time, until ctx ends.
func (s *Set) runRereads(ctx context.Context) {
	for {
		select {
		case reread := <-s.rereads.queue:
			reread.isIntact = s.config.VerifyStored(ctx, Reread{ManifestDigest: reread.manifestDigest})
			close(reread.done)
		case <-ctx.Done():
			return
		}
	}
}

// startReread returns the read that answers a question about a complete release, or nil if too many are queued.
func (t *rereadTable) startReread(manifestDigest manifest.Digest) *copyReread {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	maps.DeleteFunc(t.rereads, func(_ manifest.Digest, reread *copyReread) bool { return !reread.isReusable() })
	if t.rereads[manifestDigest] == nil && len(t.queue) < cap(t.queue) {
		t.rereads[manifestDigest] = &copyReread{manifestDigest: manifestDigest, requestTime: time.Now(), done: make(chan struct{})}
		t.queue <- t.rereads[manifestDigest]
	}
	return t.rereads[manifestDigest]
}

func (t *rereadTable) recordDemand(manifestDigest manifest.Digest) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	maps.DeleteFunc(t.demandTimes, func(_ manifest.Digest, demandTime time.Time) bool { return time.Since(demandTime) >= demandDuration })
	t.demandTimes[manifestDigest] = time.Now()
}

// IsDemanded reports whether another node would delete its copy of the release with manifestDigest once this origin has it.
func (s *Set) IsDemanded(manifestDigest manifest.Digest) bool {
	s.rereads.mutex.Lock()
	defer s.rereads.mutex.Unlock()
	return time.Since(s.rereads.demandTimes[manifestDigest]) < demandDuration
}

// waitForReread returns the result of a read of the release with manifestDigest within maxRereadAge. The read outlasts ctx.
func (t *rereadTable) waitForReread(ctx context.Context, manifestDigest manifest.Digest) (isIntact bool, err error) {
	var done <-chan struct{} // nil while too many reads are queued
	reread := t.startReread(manifestDigest)
	if reread != nil {
		done = reread.done
	}
	select {
	case <-done:
		return reread.isIntact, nil
	case <-ctx.Done():
		return false, ctx.Err()
	}
}

// applyReread implements replicapb.HoldingsRequest.NeedsReread for holdings, which have manifestDigest.
func (s *Set) applyReread(ctx context.Context, manifestDigest manifest.Digest, holdings []*replicapb.Holding) {
	if !holdings[0].GetIsComplete() {
		s.rereads.recordDemand(manifestDigest)
		return
	}
	ctx, cancel := context.WithTimeout(ctx, MaxRereadWait)
	defer cancel()
	isIntact, err := s.rereads.waitForReread(ctx, manifestDigest)
	for _, holding := range holdings {
		holding.IsComplete, holding.IsUnchecked = isIntact, err != nil
	}
}
