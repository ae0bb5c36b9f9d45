package tracker

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"time"

	"rackswarm/internal/format/trackerpb"
	holders "rackswarm/internal/service/replica"
	"rackswarm/internal/service/transport"
)

// rereadPollInterval is how often a forwarded reread checks that its session is live.
const rereadPollInterval = 250 * time.Millisecond

// registerRereads lets a rollback have a holder reread its copy although the command can dial neither that nor an origin.
func (t *Tracker) registerRereads(server *transport.Server, operatorRoutes *http.ServeMux) {
	server.AllowPublishers(holders.RegisterForwarder(operatorRoutes, t.forwardReread)...)
}

func (t *Tracker) forwardReread(ctx context.Context, nodeName string, reread holders.Reread) (isIntact bool, err error) {
	return t.requestReread(ctx, nodeName, &trackerpb.Reread{ManifestDigest: reread.ManifestDigest[:]})
}

// requestReread sets the ID of request. It uses the node's stream, since a firewall may admit no tracker to a node.
func (t *Tracker) requestReread(ctx context.Context, nodeName string, request *trackerpb.Reread) (isIntact bool, err error) {
	id, results := rand.Uint64(), make(chan *trackerpb.RereadResult, 1)
	t.rereadResults.Store(id, results)
	defer t.rereadResults.Delete(id)
	asked := t.findLiveSession(nodeName)
	if asked == nil || !asked.hello.GetAnswersRereads() {
		return false, fmt.Errorf("node %q has no stream that accepts a reread", nodeName)
	}
	request.Id = id
	t.sendReread(asked, request)
	defer t.sendReread(asked, &trackerpb.Reread{Id: id})
	for t.findLiveSession(nodeName) == asked {
		select {
		case result := <-results:
			if result.GetError() != "" {
				return false, fmt.Errorf("node %q: %.1000s", nodeName, result.GetError())
			}
			return result.GetIsIntact(), nil
		case <-ctx.Done():
			return false, ctx.Err()
		case <-time.After(rereadPollInterval):
		}
	}
	return false, fmt.Errorf("node %q has become unreachable during its reread", nodeName)
}

func (t *Tracker) findLiveSession(nodeName string) *session {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if known := t.nodes[nodeName]; known != nil && known.isConnected(time.Now()) {
		return known.owner
	}
	return nil
}

func (t *Tracker) sendReread(asked *session, reread *trackerpb.Reread) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	asked.outbox.Rereads = append(asked.outbox.Rereads, reread)
	asked.wake.Notify()
}

// deliverRereadResult never blocks, and ignores a result that no request awaits.
func (t *Tracker) deliverRereadResult(result *trackerpb.RereadResult) {
	if results, isAwaited := t.rereadResults.LoadAndDelete(result.GetId()); isAwaited {
		results.(chan *trackerpb.RereadResult) <- result
	}
}
