package replica

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"rackswarm/internal/format/topology"
	"rackswarm/internal/support/parallel"
)

const (
	// holdingsTimeout bounds one request to a peer, and surveyTimeout those to all peers.
	holdingsTimeout   = 3 * time.Second
	surveyTimeout     = 2 * holdingsTimeout
	surveyWorkerCount = 64
)

// CallPeers runs call concurrently for the other origins, or for the servers, as far as surveyTimeout allows. It returns their number.
func (c *Config) CallPeers(ctx context.Context, asksOrigins bool, call func(context.Context, topology.Member)) (peerCount int) {
	peers := slices.DeleteFunc(c.ListPeers(), func(peer topology.Member) bool { return peer.IsOrigin != asksOrigins })
	// Otherwise one unreachable site would take every worker.
	rand.Shuffle(len(peers), func(a, b int) { peers[a], peers[b] = peers[b], peers[a] })
	ctx, cancel := context.WithTimeout(ctx, surveyTimeout)
	defer cancel()
	_ = parallel.RunJobs(ctx, surveyWorkerCount, len(peers), func(_, index int) error { // It fails only at the timeout.
		ctx, cancel := context.WithTimeout(ctx, holdingsTimeout)
		defer cancel()
		call(ctx, peers[index])
		return nil
	})
	return len(peers)
}
