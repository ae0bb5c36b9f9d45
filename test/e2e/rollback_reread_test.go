package e2e

import (
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/fleetstatus"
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

// startMixedFleetWithoutOrigin returns a mixed fleet at v2 whose origin has stopped. Only agent-2 has gpu=a100, and it holds v1 if holdsFirstRelease.
func startMixedFleetWithoutOrigin(t *testing.T, holdsFirstRelease bool) *Fleet {
	t.Helper()
	fleet := startMixedFleet(t)
	for range 2 {
		fleet.StartAgent("ams", "r1", "--label", "gpu=h100")
	}
	fleet.WaitUntilRegistered()
	fleet.MustRun(writeVariants(t, 1).buildArgs("publish", "v1", "--wait")...)
	second := writeVariants(t, 2)
	fleet.MustRun(second.buildArgs("publish", "v2", "--wait")...)
	if agent := fleet.Agents[1]; !holdsFirstRelease {
		agent.Stop()
		agent.EraseDataDirectory()
		agent.Start()
		Run(t, "wait", "--data-dir", agent.DataDirectory).RequireSuccess(t)
	}
	fleet.Origins[0].Stop()
	return fleet
}

func TestRollbackNeedsNoVariantOfAServerThatHasJustCrashed(t *testing.T) {
	t.Parallel()
	for name, args := range map[string][]string{"reread": nil, "no reread": {"--skip-rehash"}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			fleet := startMixedFleetWithoutOrigin(t, true)
			fleet.Agents[1].Kill()
			fleet.WaitUntilServers("is reachable only if it runs", func(server ServerStatus) bool { return (server.State == "unreachable") == (server.Name == "agent-2") })
			fleet.MustRun(append([]string{"rollback", "v1"}, args...)...)
			require.Equal(t, "v1", fleet.GetStatus().TargetRelease)
		})
	}
}

func TestRollbackNeedsTheVariantOfAServerThatReturnsDuringItsReread(t *testing.T) {
	t.Parallel()
	fleet := startMixedFleetWithoutOrigin(t, false)
	returning, holders := fleet.Agents[1], slices.Delete(slices.Clone(fleet.Agents), 1, 2)
	returning.Stop()
	// If either delay is too short, the rollback needs the variant from its start, with the same result.
	time.Sleep(fleetstatus.AbsenceTimeout + time.Second)
	for _, holder := range holders {
		holder.SendSignal(syscall.SIGSTOP) // This prolongs the reread.
	}
	rollback := fleet.StartCommand("rollback", "v1")
	time.Sleep(time.Second)
	returning.Start()
	WaitUntil(t, "agent-2 is reachable", func() bool {
		return slices.ContainsFunc(fleet.GetStatus().Servers, func(server ServerStatus) bool { return server.Name == returning.Name && server.State != "unreachable" })
	})
	for _, holder := range holders {
		holder.SendSignal(syscall.SIGCONT)
	}
	rollback.Wait().RequireFailure(t, 1, `cannot roll back to release "v1"`)
	require.Equal(t, "v2", fleet.GetStatus().TargetRelease)
}

func TestSilentTrackerBlocksNoRollbackToManyVariants(t *testing.T) {
	t.Parallel()
	fleet := NewFleet(t)
	for range 3 {
		fleet.StartTracker()
	}
	fleet.StartOrigin("ams")
	fleet.WaitUntilRegistered()
	for _, tracker := range fleet.Trackers {
		tracker.WaitForStderr("tracker started")
	}
	for _, name := range []string{"v1", "v2"} {
		files, args := map[string][]byte{}, []string{"--name", name}
		for _, label := range []string{"a", "b", "c", "d", "e", "f", "g"} {
			files[label+"/model.bin"], args = []byte(name+label), append(args, "--variant", "gpu="+label+":"+label)
		}
		fleet.MustRun(append([]string{"publish", WriteFiles(t, files)}, args...)...)
	}
	fleet.Trackers[2].SendSignal(syscall.SIGSTOP)
	defer fleet.Trackers[2].SendSignal(syscall.SIGCONT)
	WaitUntil(t, "the other trackers commit a command", func() bool { return fleet.Run("resume").ExitCode == 0 })
	fleet.MustRun("rollback", "v1")
	require.Equal(t, "v1", fleet.GetStatus().TargetRelease)
}
