package tracker

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// newLargeNodes returns nodes whose reports each have over reasonSize bytes.
func newLargeNodes(prefix string, count, reasonSize int) (nodes []*fakeNode) {
	reason := strings.Repeat("x", reasonSize)
	for index := range count {
		nodes = append(nodes, newFakeNode(fmt.Sprint(prefix, index), fmt.Sprint("192.0.2.2:", 1000+index)))
		nodes[index].details.Reason = reason
	}
	return nodes
}

func (f *fixture) sumRetainedReasonSizes() (size int) {
	for _, known := range f.nodes {
		size += len(known.lastReport.details.GetReason())
	}
	return size
}

func TestRetainedReportsHaveAJointSizeLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, acceptedCount := newFixture(t), 0
		for _, peer := range newLargeNodes("large-", 1000, 32<<20) {
			if _, err := f.handleHello(peer.identity, peer.buildHello(), func() { t.Error("a stream was closed before its refusal") }, time.Now()); err == nil {
				acceptedCount++
			} else {
				require.ErrorIs(t, err, errLimitReached)
			}
		}
		require.Equal(t, 31, acceptedCount)
		require.Equal(t, 31*32<<20, f.sumRetainedReasonSizes())
	})
}

func TestReportsOfDisconnectedNodesAreDiscardedFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, connected := newFixture(t), newLargeNodes("connected-", 1, 33<<20)[0]
		f.connect(connected)
		for _, peer := range newLargeNodes("large-", 100, 32<<20) {
			f.connect(peer)
			f.disconnect(peer)
		}
		require.False(t, connected.isClosed)
		require.Equal(t, (33+30*32)<<20, f.sumRetainedReasonSizes())
	})
}

func TestLargeReportsDisplaceNoSmallerOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, large, small := newFixture(t), newLargeNodes("large-", 31, 32<<20), newLargeNodes("small-", 40, 1<<20)
		f.connect(append(large, small...)...)
		closedCount := 0
		for _, peer := range large {
			if peer.isClosed {
				closedCount++
				require.False(t, peer.session.node.isReachable(time.Now()))
				require.ErrorIs(t, f.handleMessage(peer.session, small[0].buildReport(), time.Now()), errLimitReached)
			}
		}
		require.Equal(t, 1, closedCount)
		require.Equal(t, (30*32+40)<<20, f.sumRetainedReasonSizes())

		grown := newLargeNodes("small-", 1, 33<<20)[0].buildReport()
		require.ErrorIs(t, f.handleMessage(small[0].session, grown, time.Now()), errLimitReached)
		require.Equal(t, (30*32+39)<<20, f.sumRetainedReasonSizes())
	})
}
