package origin

import (
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"rackswarm/internal/core/piecestore"
	"rackswarm/internal/service/upload"
)

// uploadRehash reads, in the background, the stored pieces that an upload does not send. Each
// must be intact before the commit, unless a server has it too. replicaRehash reads those.
type uploadRehash struct {
	view       *piecestore.View
	replicated []*piecestore.View // the releases that a server holds
	startTime  time.Time
	ctx        context.Context
	cancel     context.CancelFunc

	mutex     sync.Mutex
	segments  errgroup.Group
	readMutex sync.Mutex // lets one segment read at a time
}

func (o *Origin) newUploadRehash(view *piecestore.View, request upload.OpenRequest) *uploadRehash {
	r := &uploadRehash{view: view, startTime: time.Now()}
	r.ctx, r.cancel = context.WithCancel(context.Background())
	go func() {
		defer r.cancel()
		select {
		case <-request.Ended:
		case <-r.ctx.Done():
		}
	}()
	for _, digest := range request.ReplicatedDigests {
		if replicated := o.engine.FindRelease(digest); replicated != nil {
			r.replicated = append(r.replicated, replicated)
		}
	}
	return r
}

// addSegment schedules the known pieces from start on, except those at the ascending missingIndexes.
func (r *uploadRehash) addSegment(start int, missingIndexes []int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	indexes := slices.DeleteFunc(r.view.ListExclusivePieces(start, r.replicated), func(index int) bool {
		_, isMissing := slices.BinarySearch(missingIndexes, index)
		return isMissing
	})
	if len(indexes) > 0 {
		r.segments.Go(func() error {
			r.readMutex.Lock()
			defer r.readMutex.Unlock()
			return r.view.RehashPieces(r.ctx, indexes, r.startTime)
		})
	}
}

// waitForReads returns once every damaged piece among the scheduled ones is withdrawn.
func (r *uploadRehash) waitForReads() error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.segments.Wait()
}

func (r *uploadRehash) stopReads() {
	r.cancel()
	_ = r.waitForReads() // The upload has ended.
}
