package cli

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/fleetstatus"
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
