package tracker

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/consensus"
)

func TestOneReachableMemberSendsEachBatchOfALargeFleet(t *testing.T) {
	listSenders := func(now time.Time, interval time.Duration, isLastUnreachable bool) (indexes []int) {
		for index := range 3 {
			members := make([]consensus.Member, 3)
			if members[index].IsSelf = true; isLastUnreachable {
				members[2].Role = consensus.RoleUnreachable
			}
			delay := computeBatchDelay(now, interval, members)
			require.LessOrEqual(t, delay, 3*interval)
			if delay == interval {
				indexes = append(indexes, index)
			}
		}
		return indexes
	}
	for second, expected := range []int{0, 0, 1, 1, 2, 2, 0} {
		require.Equal(t, []int{expected}, listSenders(time.Unix(int64(second), 0), 2200*time.Millisecond, false))
	}
	require.Len(t, listSenders(time.Unix(4, 0), 2200*time.Millisecond, true), 3, "the slot of an unreachable member")
	require.Len(t, listSenders(time.Unix(4, 0), 900*time.Millisecond, false), 3, "a fleet of 4,500 nodes")
}
