package fleetstatus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRestartOfOneTrackerDoesNotShortenASilence(t *testing.T) {
	for expected, nodes := range map[time.Duration][]NodeStatus{
		time.Hour:   {{SilentTime: time.Hour}, {SilentTime: time.Second, HasNeverReported: true}},
		time.Minute: {{SilentTime: time.Second, HasNeverReported: true}, {SilentTime: time.Minute, HasNeverReported: true}},
		time.Second: {{SilentTime: time.Hour, HasNeverReported: true}, {SilentTime: time.Second}, {SilentTime: time.Minute}},
	} {
		var sources []AgedSnapshot
		for _, node := range nodes {
			sources = append(sources, AgedSnapshot{Snapshot: &Snapshot{Nodes: []NodeStatus{node}}})
		}
		require.Equal(t, expected, MergeSnapshots(sources, AgedSnapshot{}).Nodes[0].SilentTime)
	}
}
