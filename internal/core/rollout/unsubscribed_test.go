package rollout

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/membership"
	"rackswarm/internal/format/record"
)

func TestCleanRestartWithoutTheChannelIsNoSilence(t *testing.T) {
	for name, test := range map[string]struct {
		presence, expected Presence
		followsCleanExit   bool
	}{
		"clean exit":               {PresenceReporting, PresenceDeparted, true},
		"crash":                    {PresenceReporting, PresenceLost, false},
		"clean exit after a crash": {PresenceLost, PresenceLost, true},
	} {
		fleet, servers := newLargeFleet()
		active, restartedName := fleet.Channels["llm"].Active, servers[1].Name
		fleet.Channels["llm"] = record.Channel{Active: active, Plan: &record.Plan{ReleasePosition: active.Position}}
		var channel Channel
		channel.addRollout(active.Position, "v2").Entries[restartedName] = Entry{Phase: PhaseObserved, Presence: test.presence, HasSwitched: true}
		state := Advance(State{Channels: map[string]Channel{"llm": channel}}, Input{
			Fleet: fleet, Servers: map[string][]Server{"llm": servers[:1]}, ListeningTime: LossTimeout,
			FindRemovalCause: func(string) membership.RemovalCause { return membership.RemovalRequested },
			FollowsCleanExit: func(string) bool { return test.followsCleanExit },
		})
		require.Equal(t, test.expected, state.Channels["llm"].FindRollout(active.Position).Entries[restartedName].Presence, name)
	}
}

func TestCleanExitOfALaterProcessEndsNoLoss(t *testing.T) {
	for presence, expected := range map[Presence]Presence{PresenceSilent: PresenceDeparted, PresenceLost: PresenceLost} {
		fleet, servers := newLargeFleet()
		active, departedName := fleet.Channels["llm"].Active, servers[1].Name
		fleet.Channels["llm"] = record.Channel{Active: active, Plan: &record.Plan{ReleasePosition: active.Position}}
		var channel Channel
		channel.addRollout(active.Position, "v2").Entries[departedName] = Entry{Phase: PhaseObserved, Presence: presence, HasSwitched: true}
		state := Advance(State{Channels: map[string]Channel{"llm": channel}}, Input{
			Fleet: fleet, Servers: map[string][]Server{"llm": servers[:1]}, ListeningTime: LossTimeout,
			FindRemovalCause: func(string) membership.RemovalCause { return membership.RemovalDeparted },
		})
		require.Equal(t, expected, state.Channels["llm"].FindRollout(active.Position).Entries[departedName].Presence, presence)
	}
}

func TestCleanExitOfALaterProcessExplainsNoEmptyDisk(t *testing.T) {
	for presence, hasFailed := range map[Presence]bool{PresenceSilent: false, PresenceLost: true} {
		fleet, servers := newLargeFleet()
		active, emptied := fleet.Channels["llm"].Active, &servers[1]
		fleet.Channels["llm"] = record.Channel{Active: active, Plan: &record.Plan{ReleasePosition: active.Position}}
		emptied.Report, emptied.IsReachable, emptied.FollowsCleanExit = Report{MaxReloadPercent: 25}, true, true
		var channel Channel
		channel.addRollout(active.Position, "v2").Entries[emptied.Name] = Entry{Phase: PhaseObserved, Presence: presence, HasSwitched: true, HadRelease: true}
		state := Advance(State{Channels: map[string]Channel{"llm": channel}}, Input{
			Fleet: fleet, Servers: map[string][]Server{"llm": servers[:2]}, ListeningTime: LossTimeout,
		})
		require.Equal(t, hasFailed, state.Channels["llm"].FindRollout(active.Position).Entries[emptied.Name].isFailure(), presence)
	}
}
