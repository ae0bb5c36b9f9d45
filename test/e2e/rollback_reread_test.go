package e2e

import (
	"encoding/binary"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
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
			crashed := fleet.Agents[1]
			var result Result
			// Silence counts only within the tracker's uptime, which a stall or an overload resets. A refusal is then correct.
			WaitUntil(t, "the rollback succeeds, or the tracker has been listening since the crash", func() bool {
				if !crashed.IsRunning() {
					crashed.Start()
				}
				fleet.WaitUntilServers("is reachable", func(server ServerStatus) bool { return server.State != "unreachable" })
				crashed.Kill()
				crashTime := time.Now()
				fleet.WaitUntilServers("is reachable only if it runs", func(server ServerStatus) bool {
					return (server.State == "unreachable") == (server.Name == crashed.Name)
				})
				result = fleet.Run(append([]string{"rollback", "v1"}, args...)...)
				silentDuration := time.Since(crashTime)
				return result.ExitCode == 0 || fetchSnapshot(t, fleet).Uptime >= silentDuration
			})
			result.RequireSuccess(t)
			require.Equal(t, "v1", fleet.GetStatus().TargetRelease)
		})
	}
}

func TestRollbackNeedsTheVariantOfAServerThatReturnsDuringItsReread(t *testing.T) {
	t.Parallel()
	fleet := startMixedFleetWithoutOrigin(t, false)
	for range 2 { // The suspended holders must not be a majority of the voters.
		fleet.MustRun("trackers", "add", fleet.StartTracker().Address)
	}
	var result Result
	// A stalled machine can exceed the timeout of the reread, which refuses the rollback for the other variant.
	WaitUntil(t, "the reread of variant gpu=h100 outlasts the return of agent-2", func() bool {
		var hasRequestedReread bool
		result, hasRequestedReread = rollBackWhileServerReturns(t, fleet)
		return result.ExitCode == 0 || hasRequestedReread && !strings.Contains(result.Stderr, "variant gpu=h100: ")
	})
	result.RequireFailure(t, 1, `variant gpu=a100: cannot roll back to release "v1"`)
	require.Equal(t, "v2", fleet.GetStatus().TargetRelease)
}

// rollBackWhileServerReturns runs a rollback to v1 that begins while agent-2 is absent. The other agents answer no reread until it has returned.
func rollBackWhileServerReturns(t *testing.T, fleet *Fleet) (result Result, hasRequestedReread bool) {
	t.Helper()
	returning, holders := fleet.Agents[1], slices.Delete(slices.Clone(fleet.Agents), 1, 2)
	returning.Stop()
	WaitUntil(t, "v1 needs only variant gpu=h100", func() bool {
		return slices.Contains(listHeldReleases(t, fleet, len(holders)), "v1")
	})
	for _, holder := range holders {
		holder.SendSignal(syscall.SIGSTOP)
	}
	rollback := fleet.StartCommand("rollback", "v1")
	WaitUntil(t, "the rollback requests a reread or exits", func() bool {
		hasRequestedReread = slices.ContainsFunc(holders, func(holder *Node) bool { return hasTCPConnection(t, rollback, holder.Address) })
		return hasRequestedReread || !rollback.IsRunning()
	})
	returning.Start()
	WaitUntil(t, "agent-2 is reachable", func() bool {
		return slices.ContainsFunc(fleet.GetStatus().Servers, func(server ServerStatus) bool { return server.Name == returning.Name && server.State != "unreachable" })
	})
	for _, holder := range holders {
		holder.SendSignal(syscall.SIGCONT)
	}
	return rollback.Wait(), hasRequestedReread
}

// hasTCPConnection reports whether process has a socket whose remote address is the IPv4 address and port in address.
func hasTCPConnection(t *testing.T, process *Process, address string) bool {
	t.Helper()
	const remoteAddressColumn, inodeColumn = 2, 9
	remote := netip.MustParseAddrPort(address)
	remoteText := fmt.Sprintf("%08X:%04X", binary.NativeEndian.Uint32(remote.Addr().AsSlice()), remote.Port())
	table, err := os.ReadFile("/proc/net/tcp")
	require.NoError(t, err)
	descriptorPaths, err := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", process.GetPID()))
	require.NoError(t, err)
	for row := range strings.Lines(string(table)) {
		if columns := strings.Fields(row); columns[remoteAddressColumn] == remoteText && slices.ContainsFunc(descriptorPaths, func(path string) bool {
			target, _ := os.Readlink(path) // The process may have closed the descriptor.
			return target == "socket:["+columns[inodeColumn]+"]"
		}) {
			return true
		}
	}
	return false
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
