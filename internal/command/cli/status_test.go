package cli

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/fleetstatus/fleetstatustest"
	"rackswarm/internal/format/record"
)

func TestPipedWatchPrintsOnlyChangesAsPlainText(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var output strings.Builder
		handle := new(statusCommand).newWatchHandler(&output)
		for _, release := range []string{"v1", "v1", "v2"} {
			_, err := handle(fleetstatustest.NewSnapshot(record.Channel{Active: fleetstatustest.NewRelease(release, 1)}))
			require.NoError(t, err)
			time.Sleep(pipedWatchInterval)
		}
		require.Equal(t, 2, strings.Count(output.String(), "Target:"))
		require.NotContains(t, output.String(), "\x1b")
	})
}

func TestShortScreenShowsStragglersInsteadOfRacks(t *testing.T) {
	snapshot := fleetstatustest.NewSnapshot(record.Channel{})
	for index := range 1000 {
		snapshot.Nodes = append(snapshot.Nodes, fleetstatustest.NewServer(fmt.Sprintf("site-%d/rack-%d/server-%d", index/200, index/40, index)))
	}
	snapshot.Nodes[999].Report.Reason = "disk is full"
	for height, hasRacks := range map[int]bool{24: false, 60: true} {
		screen := new(statusCommand).formatScreen(snapshot, height)
		require.Contains(t, screen, "disk is full")
		require.Equal(t, hasRacks, strings.Contains(screen, "rack-0"))
	}
}
