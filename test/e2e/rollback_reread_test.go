package e2e

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRollbackOmitsNoRereadWhileTheTrackerIsSilent(t *testing.T) {
	t.Parallel()
	const outageDuration = 3 * time.Second // It exceeds the timeout of an optional snapshot.
	for name, isDamaged := range map[string]bool{"damaged": true, "intact": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			model := GenerateBytes(1, largeSize)
			fleet, disk := startFleetWithSoleHolder(t, model)
			if intactBytes := model[len(model)/2:][:64]; isDamaged {
				for disk.containsBytes(intactBytes) {
					disk.flipBit(intactBytes)
				}
				disk.evictFiles("pieces/*/*")
			}
			fleet.Trackers[0].Stop()
			rollback := fleet.StartCommand("rollback", "v1")
			time.Sleep(outageDuration)
			fleet.Trackers[0].Start()
			if result := rollback.Wait(); isDamaged {
				result.RequireFailure(t, 1, `cannot roll back to release "v1"`)
				require.Equal(t, "v3", fleet.GetStatus().TargetRelease)
			} else {
				require.Zero(t, result.ExitCode, result.Stderr)
				require.Equal(t, "v1", fleet.GetStatus().TargetRelease)
			}
		})
	}
}
