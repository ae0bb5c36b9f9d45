package swarm

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/swarm/swarmpb"
)

func TestFastNodeReportsBeforeItsLeasesRunOut(t *testing.T) {
	const batchInterval = 80 * time.Millisecond
	for name, test := range map[string]struct {
		wireBytes  uint32
		leaseCount int
		expected   time.Duration
	}{
		"half of the leases finished": {1 << 20, 1, batchInterval / 8},
		"most leases remain":          {1 << 20, 2, batchInterval},
		"slow link":                   {64 << 10, 0, batchInterval},
	} {
		t.Run(name, func(t *testing.T) {
			node, now := NewNode(Config{}), time.Unix(1, 0)
			node.now, node.reportedAt, node.reportAt, node.batchInterval = now, now, now.Add(time.Second), batchInterval
			for !node.pacer.GetReadyTime().After(now) {
				node.pacer.AddMessage(now, batchInterval)
			}
			for range test.leaseCount {
				node.fetches = append(node.fetches, &fetch{needsResult: true})
			}
			node.addResult(Transfer{}, &swarmpb.Result{WireBytes: test.wireBytes})
			require.Equal(t, test.expected, node.reportAt.Sub(now))
		})
	}
}

func TestNewDraftShortensBatching(t *testing.T) {
	const draftContent, batchInterval = testContent + 1, 80 * time.Millisecond
	for draftAge, expected := range map[time.Duration]struct{ have, report time.Duration }{
		0:           {4 * time.Millisecond, 4 * time.Millisecond},
		time.Second: {125 * time.Millisecond, batchInterval},
		time.Minute: {150 * time.Millisecond, batchInterval},
	} {
		n := startDownload("a1-x")
		n.receiveDirective("a1-x", &swarmpb.Directive{BatchIntervalMs: uint32(batchInterval.Milliseconds())})
		n.deliverEvent(ContentAdded{Content: draftContent, PieceCount: 100, UnknownPieceCount: 100, IsDownloading: true})
		n.node.draftAddedAt = n.node.draftAddedAt.Add(-draftAge)
		for baseRank := range 20 { // Each change is announced, which exhausts the pacer's burst.
			n.deliverEvent(BaseChanged{Content: draftContent, BaseRank: baseRank})
		}
		require.Equal(t, expected.have, n.node.haveAt.Sub(n.node.now), "draft age %s", draftAge)
		require.Equal(t, expected.report, n.node.reportAt.Sub(n.node.now), "draft age %s", draftAge)
	}
}
