package activation

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/format/record"
)

func TestHaltOutlastsTheRebootOfHostsThatCrashedAfterTheirHook(t *testing.T) {
	runInVirtualTime(t, "rack", testFleetConfig{rackSizes: []int{6}}, func(t *testing.T, fleet *testFleet) {
		t.Helper()
		crashedCount := fleet.runRollout(testRollout{sequence: 1, getBehavior: behaveEverywhere(hookSucceedsThenCrashesHost)}).switchCount
		require.Less(t, crashedCount, 6)
		for _, server := range fleet.servers {
			if server.isDown.Swap(false) {
				fleet.startServer(server)
				server.group.restoreOutcome(record.Position{Sequence: 1}, outcomeSucceeded)
			}
		}
		actual := fleet.runRollout(testRollout{sequence: 1})
		require.Greater(t, actual.duration, probationDuration)
		require.Equal(t, 6-crashedCount, actual.switchCount, "servers that stay up end the halt")
	})
}
