package origin

import (
	"context"
	"fmt"
	"sync"

	"rackswarm/internal/format/topology"
	"rackswarm/internal/service/replica"
)

// peerHolding is a release that peer retains.
type peerHolding struct {
	replica.Holding

	peer topology.Member
}

// surveyPeers returns the holdings of the other origins, or of the servers, that answer in time.
func (o *Origin) surveyPeers(ctx context.Context, asksOrigins bool) []peerHolding {
	answers, _ := o.surveyPeersWithErrors(ctx, asksOrigins)
	return answers
}

// surveyPeersWithErrors is surveyPeers with an error for each peer that was asked and has not answered.
func (o *Origin) surveyPeersWithErrors(ctx context.Context, asksOrigins bool) (answers []peerHolding, failures []error) {
	var mutex sync.Mutex
	o.config.CallPeers(ctx, asksOrigins, func(ctx context.Context, peer topology.Member) {
		holdings, err := replica.FetchHoldings(ctx, o.config.Dialer, peer.Address, "")
		mutex.Lock()
		defer mutex.Unlock()
		if err != nil {
			failures = append(failures, fmt.Errorf("node %q does not answer: %w", peer.Name, err))
		}
		for _, holding := range holdings {
			answers = append(answers, peerHolding{holding, peer})
		}
	})
	return answers, failures
}
