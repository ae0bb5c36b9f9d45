package activation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/format/record"
)

func TestSecondCrashesAfterRebootsHaltUntilClearHalt(t *testing.T) {
	for _, crashDelay := range []time.Duration{2 * time.Second, 4 * time.Second} {
		runInVirtualTime(t, crashDelay.String(), testFleetConfig{rackSizes: []int{12}, hasTracker: true}, func(t *testing.T, fleet *testFleet) {
			t.Helper()
			crashedCount := fleet.runRolloutWithCrashes(crashDelay).switchCount
			fleet.rebootHosts()
			require.Equal(t, 2, fleet.runRolloutWithCrashes(crashDelay).switchCount)
			fleet.rebootHosts()
			require.Len(t, fleet.runRollout(testRollout{sequence: 1}).haltReasons, 10-crashedCount)
			fleet.haltClearedPosition.Store(&laterKey.position)
			require.Equal(t, 10-crashedCount, fleet.runRollout(testRollout{sequence: 1}).switchCount)
		})
	}
}

func TestRolloutResumesAfterOnePowerLoss(t *testing.T) {
	runInVirtualTime(t, "rack", testFleetConfig{rackSizes: []int{12}, hasTracker: true}, func(t *testing.T, fleet *testFleet) {
		t.Helper()
		halted := fleet.runRolloutWithCrashes(2 * time.Second)
		require.NotEmpty(t, halted.haltReasons)
		fleet.rebootHosts()
		resumed := fleet.runRollout(testRollout{sequence: 1})
		require.Equal(t, 12-halted.switchCount, resumed.switchCount)
		require.Equal(t, 3, resumed.maxConcurrentCount)
	})
}

func TestOneRebootedCanaryLeadsToTrials(t *testing.T) {
	runInVirtualTime(t, "rack", testFleetConfig{rackSizes: []int{12}, hasTracker: true}, func(t *testing.T, fleet *testFleet) {
		t.Helper()
		fleet.servers[0].switchedAt.Sequence = 1
		fleet.servers[0].isDown.Store(true)
		fleet.rebootHosts()
		require.Equal(t, 2, fleet.runRolloutWithCrashes(4*time.Second).switchCount)
	})
}

func TestCanaryOfAFixDoesNotProveTheReleaseThatCrashedIt(t *testing.T) {
	runInVirtualTime(t, "rack", testFleetConfig{rackSizes: []int{12}, hasTracker: true}, func(t *testing.T, fleet *testFleet) {
		t.Helper()
		fleet.servers[0].switchedAt.Sequence = 1
		fleet.servers[0].isDown.Store(true)
		fleet.rebootHosts()
		fleet.servers[0].group.turnPosition = laterKey.position
		require.Equal(t, 2, fleet.runRolloutWithCrashes(4*time.Second).switchCount)
	})
}

func TestReportDoesNotWithdrawTheFailureOfATrial(t *testing.T) {
	log, trial := openTestLog(t, t.TempDir(), &record.State{}), newAttempt("a", outcomeFailed)
	trial.isTrial = true
	log.mergeAttempts(testKey, trial)
	require.Len(t, log.ListFailed(mockMonitor(func(string) ServerStatus {
		return ServerStatus{ReportedAt: time.Now().Add(time.Hour), HasSucceeded: true}
	})), 1)
}
