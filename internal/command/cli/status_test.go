package cli

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/fleetstatus"
)

func TestPipedWatchPrintsOnlyChangesAsPlainText(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var output strings.Builder
		handle := new(statusCommand).newWatchHandler(&output)
		for _, release := range []string{"v1", "v1", "v2"} {
			_, err := handle(&fleetstatus.Fleet{TargetRelease: release})
			require.NoError(t, err)
			time.Sleep(pipedWatchInterval)
		}
		require.Equal(t, 2, strings.Count(output.String(), "Target:"))
		require.NotContains(t, output.String(), "\x1b")
	})
}

func TestShortScreenShowsStragglersInsteadOfRacks(t *testing.T) {
	fleet := &fleetstatus.Fleet{}
	for index := range 1000 {
		fleet.Servers = append(fleet.Servers, fleetstatus.Node{
			Name: fmt.Sprint("server-", index), Site: fmt.Sprint("site-", index/200), Rack: fmt.Sprint("rack-", index/40), State: fleetstatus.StateIdle,
		})
	}
	fleet.Servers[999].Reason = "disk is full"
	for height, hasRacks := range map[int]bool{24: false, 60: true} {
		screen := new(statusCommand).formatScreen(fleet, height)
		require.Contains(t, screen, "disk is full")
		require.Equal(t, hasRacks, strings.Contains(screen, "rack-0"))
	}
}
