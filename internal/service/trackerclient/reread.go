package trackerclient

import (
	"context"

	"rackswarm/internal/format/manifest"
	"rackswarm/internal/format/trackerpb"
)

// RereadFunc answers a trackerpb.Reread. It is called concurrently.
type RereadFunc func(ctx context.Context, manifestDigest manifest.Digest, precedesDeletion bool) (isIntact bool, err error)

// SetRereadFunc precedes Run. Without it, the trackers forward no reread to the node.
func (s *Session) SetRereadFunc(rereadCopy RereadFunc) { s.rereadCopy = rereadCopy }

// rereadRunner runs the rereads that a tracker requests on one connection. One goroutine calls its methods.
// Nothing awaits a cancelled reread, since a hung disk must not delay the reconnection.
type rereadRunner struct {
	rereadCopy RereadFunc
	results    chan *trackerpb.RereadResult
	cancels    map[uint64]context.CancelFunc // by ID; the tracker also cancels a finished reread
}

func newRereadRunner(rereadCopy RereadFunc) *rereadRunner {
	return &rereadRunner{rereadCopy: rereadCopy, results: make(chan *trackerpb.RereadResult), cancels: map[uint64]context.CancelFunc{}}
}

func (r *rereadRunner) applyRequests(ctx context.Context, requests []*trackerpb.Reread) {
	for _, request := range requests {
		if cancel := r.cancels[request.GetId()]; cancel != nil {
			cancel()
			delete(r.cancels, request.GetId())
		}
		if r.rereadCopy != nil && len(request.GetManifestDigest()) == len(manifest.Digest{}) {
			rereadCtx, cancel := context.WithCancel(ctx)
			r.cancels[request.GetId()] = cancel
			go r.runReread(rereadCtx, request)
		}
	}
}

func (r *rereadRunner) runReread(ctx context.Context, request *trackerpb.Reread) {
	isIntact, err := r.rereadCopy(ctx, manifest.Digest(request.GetManifestDigest()), request.GetPrecedesDeletion())
	result := &trackerpb.RereadResult{Id: request.GetId(), IsIntact: isIntact}
	if err != nil {
		result.Error = err.Error()
	}
	select {
	case r.results <- result:
	case <-ctx.Done():
	}
}

func (r *rereadRunner) cancelRereads() {
	for _, cancel := range r.cancels {
		cancel()
	}
}
