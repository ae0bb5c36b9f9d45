package agent

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLastServerOfALargeFleetCollectsTheAnswerOfEveryVoter(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		groupConfirmed := make(chan struct{})
		close(groupConfirmed)
		network, detectors := newTestNetwork(t, 12, 40, fakeSession{groupConfirmed: groupConfirmed}), map[string]*isolationDetector{}
		lastName := network.nameVotersAndLoseOrigin()[1].Name
		for name, node := range network.nodes {
			close(node.recordConfirmed)
			detectors[name] = newIsolationDetector(node, func() bool { return true })
		}
		network.startAll(func(node *gossip, ctx context.Context) { detectors[node.peers.selfName].run(ctx, func() {}) })
		require.True(t, detectors[lastName].checkIsolation(false, true))
		time.Sleep(answerRefreshAge)
		require.False(t, detectors[lastName].checkIsolation(false, true))
	})
}
