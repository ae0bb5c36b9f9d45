package activation

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/format/record"
	"rackswarm/test/knownissue"
)

// crashAndRebootHosts returns the number of hosts that crashed before the halt.
func crashAndRebootHosts(t *testing.T, fleet *testFleet) int {
	t.Helper()
	crashedCount := fleet.runRollout(testRollout{sequence: 1, getBehavior: behaveEverywhere(hookSucceedsThenCrashesHost)}).switchCount
	require.Less(t, crashedCount, 6)
	fleet.rebootHosts()
	return crashedCount
}

// rebootHosts restarts the servers that are down, whose hooks have succeeded in the rollout with sequence 1.
func (f *testFleet) rebootHosts() {
	for _, server := range f.servers {
		if server.isDown.Swap(false) {
			f.startServer(server)
			server.group.restoreOutcome(record.Position{Sequence: 1}, outcomeSucceeded)
		}
	}
}

func TestHaltOutlastsTheRebootOfHostsThatCrashedAfterTheirHook(t *testing.T) {
	runInVirtualTime(t, "rack", testFleetConfig{rackSizes: []int{6}}, func(t *testing.T, fleet *testFleet) {
		t.Helper()
		crashedCount := crashAndRebootHosts(t, fleet)
		actual := fleet.runRollout(testRollout{sequence: 1})
		require.Greater(t, actual.duration, probationDuration)
		require.Equal(t, 6-crashedCount, actual.switchCount, "servers that stay up end the halt")
	})
}

// runRolloutWithCrashes returns the result of a release that crashes each host crashDelay after its successful hook.
func (f *testFleet) runRolloutWithCrashes(crashDelay time.Duration) rolloutResult {
	return f.runRollout(testRollout{sequence: 1, getBehavior: func(index int) hookBehavior {
		time.AfterFunc(testHookDuration+crashDelay, func() { f.servers[index].isDown.Store(true) })
		return hookSucceeds
	}})
}

// runCrashingRollout calls runRolloutWithCrashes on a new rack of serverCount servers.
func runCrashingRollout(t *testing.T, serverCount int, crashDelay time.Duration) (result rolloutResult) {
	t.Helper()
	runInVirtualTime(t, crashDelay.String(), testFleetConfig{rackSizes: []int{serverCount}, hasTracker: true}, func(t *testing.T, fleet *testFleet) {
		t.Helper()
		result = fleet.runRolloutWithCrashes(crashDelay)
	})
	return result
}

func TestCrashWithinTheSoakTimeSparesHalfOfTheRack(t *testing.T) {
	for _, crashDelay := range []time.Duration{8 * time.Second, 14 * time.Second, 19 * time.Second} {
		actual := runCrashingRollout(t, 40, crashDelay)
		require.LessOrEqual(t, actual.switchCount, 20, crashDelay)
		require.Len(t, actual.haltReasons, 40-actual.switchCount, crashDelay)
	}
}

func TestReleaseThatCrashesHostsLateSparesMostOfTheRack(t *testing.T) {
	knownissue.ExpectFailure(t, "a release that crashes its host after the soak time reaches the whole rack", runCrashingRollout(t, 12, 30*time.Second).switchCount > 6)
}

func TestHaltOutlastsHostsThatCrashedOnceAndStayUp(t *testing.T) {
	var laterSwitchCount int
	runInVirtualTime(t, "rack", testFleetConfig{rackSizes: []int{6}}, func(t *testing.T, fleet *testFleet) {
		t.Helper()
		crashAndRebootHosts(t, fleet)
		laterSwitchCount = fleet.runRollout(testRollout{sequence: 1}).switchCount
	})
	knownissue.ExpectFailure(t, "a halt ends without a command once the crashed hosts have stayed up for a minute", laterSwitchCount > 0)
}

func TestOnlyASurvivorEndsTheSoakTime(t *testing.T) {
	for name, hasRebooted := range map[string]bool{"dead canary": false, "rebooted canary": true} {
		runInVirtualTime(t, name, testFleetConfig{rackSizes: []int{12}, maxReloadPercent: 50, hasTracker: true}, func(t *testing.T, fleet *testFleet) {
			t.Helper()
			last := fleet.servers[11].group
			for index, server := range fleet.servers[:6] {
				server.group.turnPosition = testKey.position
				server.group.recordOutcome(testKey.position, outcomeSucceeded)
				last.HandleRequest(server.group.buildMessage(testKey, nil))
				if index == 0 {
					time.Sleep(2 * probationDuration)
				}
			}
			fleet.startServer(fleet.servers[0])
			fleet.servers[0].isDown.Store(!hasRebooted)
			require.False(t, last.claimSlot(t.Context(), newSwitchTurn(testKey)))
			time.Sleep(12 * soakTimePerServer)
			require.True(t, last.claimSlot(t.Context(), newSwitchTurn(testKey)))
			last.calls.Wait()
		})
	}
}

func TestCleanlyStoppedServersDoNotProlongTheSoakTime(t *testing.T) {
	runInVirtualTime(t, "rack", testFleetConfig{rackSizes: []int{12}, hasTracker: true}, func(t *testing.T, fleet *testFleet) {
		t.Helper()
		for _, server := range fleet.servers[:6] {
			server.group.recordOutcome(testKey.position, outcomeSucceeded)
			server.group.AnnounceStop(t.Context())
			server.refusesCalls.Store(true)
		}
		require.True(t, fleet.servers[6].group.claimSlot(t.Context(), newSwitchTurn(testKey)))
	})
}

func TestSoakTimeSparesHalfOfTheLiveServers(t *testing.T) {
	runInVirtualTime(t, "rack", testFleetConfig{rackSizes: []int{40}, hasTracker: true}, func(t *testing.T, fleet *testFleet) {
		t.Helper()
		for _, server := range fleet.servers[20:] {
			server.isDown.Store(true)
		}
		require.LessOrEqual(t, fleet.runRolloutWithCrashes(14*time.Second).switchCount, 10)
	})
}

func TestSoakTimeSparesHalfOfTheUncordonedServers(t *testing.T) {
	runInVirtualTime(t, "rack", testFleetConfig{rackSizes: []int{20}, hasTracker: true}, func(t *testing.T, fleet *testFleet) {
		t.Helper()
		for _, server := range fleet.servers[10:] {
			fleet.cordonedNames, server.switchedAt.Sequence = append(fleet.cordonedNames, server.member.Name), 1
		}
		require.LessOrEqual(t, fleet.runRolloutWithCrashes(8*time.Second).switchCount, 5)
	})
}

func TestAnswerFromWithinTheSoakTimeDoesNotEndIt(t *testing.T) {
	runInVirtualTime(t, "rack", testFleetConfig{rackSizes: []int{12}, maxReloadPercent: 50, hasTracker: true}, func(t *testing.T, fleet *testFleet) {
		t.Helper()
		last := fleet.servers[11].group
		for _, server := range fleet.servers[:6] {
			server.group.turnPosition = testKey.position
			server.group.recordOutcome(testKey.position, outcomeSucceeded)
			last.HandleRequest(server.group.buildMessage(testKey, nil))
		}
		fleet.servers[10].isDown.Store(true) // The claim waits for it beyond the end of the soak time.
		time.Sleep(11 * soakTimePerServer)
		require.False(t, last.claimSlot(t.Context(), newSwitchTurn(testKey)))
		require.True(t, last.claimSlot(t.Context(), newSwitchTurn(testKey)))
		last.calls.Wait()
	})
}

func TestOnlyACrashWithinTheProbationOfACanaryIsRemembered(t *testing.T) {
	for uptime, expected := range map[time.Duration]bool{probationDuration - time.Second: true, probationDuration + time.Second: false} {
		synctest.Test(t, func(t *testing.T) {
			channel := record.Channel{Staged: &record.Release{Name: "v2", Position: testKey.position}}
			log := openTestLog(t, t.TempDir(), &record.State{Channels: map[string]record.Channel{testKey.channel: channel}})
			config := Config{StateDirectory: t.TempDir(), Channel: testKey.channel, Group: NewReloadGroup(ReloadGroupConfig{Attempts: log}), Logger: log.logger}
			(&Activator{config: config}).startProbation(testKey.position)
			time.Sleep(uptime)
			for _, config.IsRestored = range []bool{false, true} {
				restarted := &Activator{config: config, history: history{}.addEntry(entry{Position: testKey.position, HookState: fleetstatus.HookSucceeded})}
				restarted.loadProbationMarker()
				require.Equal(t, expected && !config.IsRestored, restarted.HasCrashedOnProbation(channel))
			}
		})
	}
}

func TestClearHaltExcusesNoLaterCrashOnProbation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		channel := record.Channel{Staged: &record.Release{Name: "v2", Position: testKey.position}}
		state := &record.State{Channels: map[string]record.Channel{testKey.channel: channel}}
		log := openTestLog(t, t.TempDir(), state)
		config := Config{StateDirectory: t.TempDir(), Channel: testKey.channel, Group: NewReloadGroup(ReloadGroupConfig{Attempts: log}), Logger: log.logger}
		crashed := &Activator{config: config}
		crashed.startProbation(testKey.position)
		channel.HaltClearedPosition = laterKey.position
		state.Channels[testKey.channel] = channel
		crashed.UpdateProbation()
		restarted := &Activator{config: config, history: history{}.addEntry(entry{Position: testKey.position, HookState: fleetstatus.HookSucceeded})}
		restarted.loadProbationMarker()
		require.True(t, restarted.HasCrashedOnProbation(channel))
	})
}
