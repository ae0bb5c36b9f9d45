package tracker

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/core/fleetstatus/fleetstatustest"
	"rackswarm/internal/format/record"
)

func TestSeriesDoNotGrowWithRacksTimesChannels(t *testing.T) {
	snapshot := fleetstatustest.NewSnapshot(record.Channel{})
	for index := range 1000 {
		snapshot.Nodes = append(snapshot.Nodes, fleetstatustest.NewServer(fmt.Sprintf("site%02d/r%02d/gpu-%d", index/40, index%40, index)))
	}
	channel := snapshot.DescribeChannel(record.DefaultChannel)
	for channelCount, expectedGroupCount := range map[int]int{2: 1000, 3: 25, 100: 25, 1000: 1} {
		listGroups := selectGrouping(slices.Repeat([]*fleetstatus.Channel{channel}, channelCount))
		require.Len(t, listGroups(channel.Target), expectedGroupCount, "%d channels", channelCount)
	}
}
