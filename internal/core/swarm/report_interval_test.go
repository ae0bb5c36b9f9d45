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
			node.reportedAt, node.reportAt, node.batchInterval = now, now.Add(time.Second), batchInterval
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
