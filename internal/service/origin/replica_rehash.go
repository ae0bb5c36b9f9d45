package origin

import (
	"context"
	"sync"
	"time"

	"rackswarm/internal/core/piecestore"
	"rackswarm/internal/support/wakeup"
)

// rehashRetryDelay separates the attempts after a read error that is no damage.
const rehashRetryDelay = time.Second

// replicaRehash implements replica.Pieces.RequireRehash. It delays neither a commit nor a transfer,
// but only the report that the origin holds a copy.
type replicaRehash struct {
	view     *piecestore.View
	onChange func()
	wake     wakeup.Signal
	cancel   context.CancelFunc
	reader   sync.WaitGroup

	mutex sync.Mutex
	since time.Time
	// Of the knownCount leading pieces whose hashes are known, rehashedCount were verified after since, or absent.
	knownCount, rehashedCount int
	err                       error
}

func startReplicaRehash(view *piecestore.View, knownCount int, onChange func()) *replicaRehash {
	ctx, cancel := context.WithCancel(context.Background())
	r := &replicaRehash{view: view, onChange: onChange, wake: wakeup.NewSignal(), cancel: cancel, knownCount: knownCount}
	r.reader.Go(func() {
		for r.wake.Wait(ctx) {
			if r.readKnownPieces(ctx) != nil && wakeup.Sleep(ctx, rehashRetryDelay) {
				r.wake.Notify()
			}
		}
	})
	return r
}

func (r *replicaRehash) readKnownPieces(ctx context.Context) error {
	r.mutex.Lock()
	since, start, end := r.since, r.rehashedCount, r.knownCount
	r.mutex.Unlock()
	if since.IsZero() || start == end {
		return nil
	}
	err := r.view.RehashPieces(ctx, listRange(start, end), since)
	defer r.onChange()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.err = err; err == nil && r.since.Equal(since) {
		r.rehashedCount = end
	}
	return err
}

func listRange(start, end int) []int {
	indexes := make([]int, end-start)
	for offset := range indexes {
		indexes[offset] = start + offset
	}
	return indexes
}

func (r *replicaRehash) requireSince(since time.Time) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if !since.Equal(r.since) {
		r.since, r.rehashedCount, r.err = since, 0, nil
		r.wake.Notify()
	}
}

func (r *replicaRehash) setKnownCount(knownCount int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.knownCount = knownCount
	r.wake.Notify()
}

// getResult also returns the error of the last attempt.
func (r *replicaRehash) getResult() (isRehashed bool, err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.since.IsZero() || r.rehashedCount == r.view.GetPieceCount(), r.err
}

func (r *replicaRehash) stopReads() {
	r.cancel()
	r.reader.Wait()
}
