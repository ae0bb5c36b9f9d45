package rollout

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/format/record"
	"rackswarm/internal/format/topology"
)

func TestGrantNamesItsFallback(t *testing.T) {
	rollback := newTestRelease("v1", 3)
	rollback.IsRollback = true
	own, good := newTestRelease("v2", 2), newTestRelease("v3", 3)
	for name, test := range map[string]struct {
		past        *record.Release
		lastGood    *record.Release
		entryInPast Entry
		expected    *record.Release
	}{
		"last good release":     {good, own, Entry{}, own},
		"empty disk":            {good, &record.Release{}, Entry{}, good},
		"restored disk":         {good, own, Entry{Phase: PhaseLoaded}, good},
		"missed rollback":       {rollback, own, Entry{}, rollback},
		"rollback has failed":   {rollback, own, Entry{Phase: PhaseFailed, Cause: "exit status 1"}, own},
		"rollback to that name": {good, newTestRelease("v4", 1), Entry{}, &record.Release{}},
	} {
		active := newTestRelease("v4", 4)
		fleet := record.State{Position: active.Position, Channels: map[string]record.Channel{"llm": {Active: active, PastRollouts: []record.PastRollout{{Release: *test.past, IsGood: true}}}}}
		server := Server{Member: topology.Member{Name: "a"}, HasReport: true, Report: Report{
			RunningName: test.lastGood.Name, RunningPosition: test.lastGood.Position, LastGoodName: test.lastGood.Name, LastGoodPosition: test.lastGood.Position,
			AwaitedPosition: active.Position, MaxReloadPercent: 25,
		}}
		var channel Channel
		channel.addRollout(test.past.Position, test.past.Name).setEntry("a", test.entryInPast)
		state := Advance(State{Channels: map[string]Channel{"llm": channel}}, Input{Fleet: fleet, Servers: map[string][]Server{"llm": {server}}})
		require.Equal(t, Grant{Position: active.Position, FallbackPosition: test.expected.Position}, state.Assign(fleet, "llm", server.Member, server.Report).Grant, name)
	}
}

func TestRackLimitCountsEveryServerThatIsOutOfService(t *testing.T) {
	cutOff := func(servers []Server, assignedName string) {
		for index := range servers {
			server := &servers[index]
			server.Presence, server.Report.IsOutOfService, server.Report.AssignedName = PresenceSilent, true, assignedName
		}
	}
	// The rack has 8 servers and 2 slots. Servers 0 to 3 request v2, and the others run it.
	for name, test := range map[string]struct {
		edit     func(own, other []Server)
		expected []int
	}{
		"idle rack":                  {func(_, _ []Server) {}, []int{0, 1}},
		"drain without a grant":      {func(own, _ []Server) { own[7].Report.IsOutOfService = true }, []int{0}},
		"hook of another channel":    {func(_, other []Server) { other[7].Report.IsOutOfService = true }, []int{0}},
		"drained servers go first":   {func(own, _ []Server) { own[2].Report.IsOutOfService, own[3].Report.IsOutOfService = true, true }, []int{2, 3}},
		"drained, and then cut off":  {func(own, _ []Server) { cutOff(own[2:4], "v2") }, nil},
		"cut off before the command": {func(own, _ []Server) { cutOff(own[2:4], "v1") }, []int{0}},
		"unhealthy server":           {func(own, _ []Server) { own[3].Report.Health = HealthUnhealthy }, []int{0, 3}},
		"unhealthy, and downloading": {func(own, _ []Server) {
			own[3].Report.Health, own[3].Report.AwaitedPosition = HealthUnhealthy, record.Position{}
		}, []int{0}},
	} {
		fleet, servers := newLargeFleet()
		fleet.Channels["other"] = record.Channel{}
		own, other := servers[:8], slices.Clone(servers[:8])
		for index := range own {
			if other[index].Report.AwaitedPosition = (record.Position{}); index >= 4 {
				report := &own[index].Report
				report.RunningName, report.RunningPosition, report.AwaitedPosition = "v2", fleet.Position, record.Position{}
			}
		}
		test.edit(own, other)
		state := Advance(State{}, Input{Fleet: fleet, Servers: map[string][]Server{"llm": own, "other": other}})
		require.Equal(t, test.expected, listGrantedIndexes(state, fleet, own), name)
	}
}

func TestLimitAlsoHoldsAmongTheSubscribersOfAChannel(t *testing.T) {
	fleet, servers := newLargeFleet()
	fleet.Channels["other"] = record.Channel{}
	own := slices.Clone(servers[:4])
	own[3].Report.RunningName, own[3].Report.RunningPosition, own[3].Report.AwaitedPosition = "v2", fleet.Position, record.Position{}
	state := Advance(State{}, Input{Fleet: fleet, Servers: map[string][]Server{"llm": own, "other": servers[:40]}})
	require.Equal(t, []int{0}, listGrantedIndexes(state, fleet, own))
}

func TestLimitOfAChannelHoldsForServersWithAGrantInAnother(t *testing.T) {
	// The rack has 8 servers and 2 slots. Its 4 subscribers of llm have 1 slot. Servers 0 and 1 request v2, and the others run it.
	fleet, servers := newLargeFleet()
	fleet.Channels["other"] = fleet.Channels["llm"]
	other := servers[:8]
	for index := 2; index < len(other); index++ {
		report := &other[index].Report
		report.RunningName, report.RunningPosition, report.AwaitedPosition = "v2", fleet.Position, record.Position{}
	}
	own := slices.Clone(other[:4])
	require.Equal(t, []int{0}, listGrantedIndexes(Advance(State{}, Input{Fleet: fleet, Servers: map[string][]Server{"llm": own}}), fleet, own))

	state := Advance(State{}, Input{Fleet: fleet, Servers: map[string][]Server{"other": other}})
	input := Input{Fleet: fleet, Servers: map[string][]Server{"llm": own, "other": other}}
	state = Advance(state, input)
	require.Empty(t, listGrantedIndexes(state, fleet, own))
	other[1].Report = other[2].Report
	require.Equal(t, []int{0}, listGrantedIndexes(Advance(state, input), fleet, own))
}

func TestGrantKeepsTheLimitOfEveryChannelOfItsServer(t *testing.T) {
	// The rack has 8 servers and 2 slots. Servers 0 and 1 also subscribe to a channel without a rollout, which has 1 slot.
	fleet, servers := newLargeFleet()
	fleet.Channels["other"] = record.Channel{}
	own := servers[:8]
	own[7].Report.RunningName, own[7].Report.RunningPosition, own[7].Report.AwaitedPosition = "v2", fleet.Position, record.Position{}
	state := Advance(State{}, Input{Fleet: fleet, Servers: map[string][]Server{"llm": own, "other": own[:2]}})
	require.Equal(t, []int{0, 2}, listGrantedIndexes(state, fleet, own))
}

func TestAbsentServerOfAnotherRolloutLeavesTheLastSlotOnlyToARollback(t *testing.T) {
	for isRollback, expected := range map[bool][]int{false: nil, true: {1}} {
		fleet, servers := newLargeFleet()
		own := servers[:4]
		fleet.Channels["other"] = record.Channel{Active: new(*fleet.Channels["llm"].Active)}
		state := Advance(State{}, Input{Fleet: fleet, Servers: map[string][]Server{"other": own}})
		own[0].Presence, fleet.Channels["llm"].Active.IsRollback = PresenceSilent, isRollback
		state = Advance(state, Input{Fleet: fleet, Servers: map[string][]Server{"llm": own, "other": own}})
		require.Equal(t, expected, listGrantedIndexes(state, fleet, own), "isRollback=%t", isRollback)
	}
}

func TestNoReleaseSharesTheSlotThatOnlyARollbackMayTake(t *testing.T) {
	fleet, servers := newLargeFleet()
	own := servers[:4]
	state := Advance(State{}, Input{Fleet: fleet, Servers: map[string][]Server{"llm": own}})
	rollback := *fleet.Channels["llm"].Active
	own[0].Presence, rollback.IsRollback = PresenceSilent, true
	fleet.Channels["other"] = record.Channel{Active: &rollback}
	state = Advance(state, Input{Fleet: fleet, Servers: map[string][]Server{"llm": own, "other": own}})
	require.Equal(t, PhaseGranted, state.Channels["other"].FindRollout(rollback.Position).GetEntry(own[1].Name).Phase)
	require.Equal(t, []int{0}, listGrantedIndexes(state, fleet, own))
}

func TestSecondHalfOfALargeRackWaitsForTheSoak(t *testing.T) {
	for healthyTime, expectedCount := range map[time.Duration]int{time.Second: 0, 6 * time.Second: 3} {
		fleet, servers := newLargeFleet()
		servers = servers[:12]
		for index := range servers[:6] {
			report := &servers[index].Report
			report.RunningName, report.RunningPosition, report.AwaitedPosition, servers[index].HealthyTime = "v2", fleet.Position, record.Position{}, healthyTime
		}
		state := Advance(State{}, Input{Fleet: fleet, Servers: map[string][]Server{"llm": servers}})
		require.Len(t, listGrantedIndexes(state, fleet, servers), expectedCount)
	}
}
