package rollout

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"rackswarm/internal/format/record"
	"rackswarm/internal/format/topology"
	"rackswarm/internal/format/trackerpb"
)

func newTestRelease(name string, sequence uint64) *record.Release {
	return &record.Release{Name: name, Position: record.Position{Generation: 1, Sequence: sequence}}
}

// newFuzzedFleet returns a valid record. Each bit of flags enables one feature.
func newFuzzedFleet(flags byte) record.State {
	good, fleet := newTestRelease("v1", 1), record.State{Position: newTestRelease("", 5).Position}
	channel := record.Channel{Active: newTestRelease("v2", 3), PastRollouts: []record.PastRollout{{Release: *good, IsGood: true}}}
	for bit, enableFeature := range []func(){
		func() {
			channel.Plan = &record.Plan{ReleasePosition: channel.Active.Position, Steps: []record.Step{{{Rack: "r0"}}}, BakeDuration: time.Minute, Fallback: good, RollsBack: flags&2 != 0}
		},
		func() { channel.Active.IsRollback = channel.Plan == nil },
		func() { channel.Staged, channel.Canaries = newTestRelease("v3", 4), []record.Selector{{Rack: "r1"}} },
		func() { channel.Active.ContinuedPosition = newTestRelease("v2", 2).Position },
		func() { channel.HaltClearedPosition = fleet.Position },
		func() { channel.HookRetryPosition = fleet.Position },
		func() { fleet.CordonedNames = []string{"server-0"} },
		func() { fleet.Limits.IsPaused = true },
	} {
		if flags>>bit&1 != 0 {
			enableFeature()
		}
	}
	fleet.Channels = map[string]record.Channel{"llm": channel}
	return fleet
}

// newFuzzedServers returns one server for every 3 bytes of data, and at most 12.
func newFuzzedServers(data []byte) (servers []Server) {
	releases := []*record.Release{
		{}, newTestRelease("v1", 1), newTestRelease("v2", 2), newTestRelease("v2", 3), newTestRelease("v3", 4), newTestRelease("v9", 9),
		{Name: "v1", Position: newTestRelease("v2", 3).Position.GetPlanRollbackPosition()}, {Name: "v1"},
	}
	for fields := range slices.Chunk(data[:3*min(len(data)/3, 12)], 3) {
		isSet := func(bit int) bool { return fields[2]>>bit&1 != 0 }
		running, failed, duration := releases[fields[0]&7], releases[fields[1]&7], time.Duration(fields[1]>>6)*30*time.Second
		servers = append(servers, Server{
			Member: topology.Member{Name: fmt.Sprint("server-", len(servers)), Location: topology.Location{Site: "ams", Rack: fmt.Sprint("r", fields[1]>>3&1)}},
			Report: Report{
				RunningName: running.Name, RunningPosition: running.Position, AwaitedPosition: releases[fields[0]>>3&7].Position,
				Health:         []Health{HealthNone, HealthUnknown, HealthHealthy, HealthUnhealthy}[fields[0]>>6],
				FailedPosition: failed.Position, FailureRecordPosition: failed.Position, FailedName: failed.Name, BootID: uint64(fields[2] & 1),
				IsLoaded: !isSet(1), IsActivating: isSet(2), IsOutOfService: isSet(3), MaxReloadPercent: []int{25, 0, 50, 100}[fields[1]>>4&3], MaxFailureCount: 2,
			},
			HasReport: !isSet(4), Presence: min(Presence(fields[2]>>5), PresenceRemoved), HealthyTime: duration,
		})
	}
	return servers
}

func FuzzAdvanceDecodedState(f *testing.F) {
	// The servers request v2, run it, have failed on it, request v3, are silent, are unhealthy, and run the plan's rollback.
	seedServers := []byte{0o31, 0, 0, 0o3, 0o300, 0, 0o3, 0o3, 2, 0o41, 0o10, 0, 0o31, 0o200, 32, 0o303, 0, 1, 0o6, 0, 0}
	for flags := range byte(64) {
		state := Advance(State{}, Input{Fleet: newFuzzedFleet(flags), Servers: map[string][]Server{"llm": newFuzzedServers(seedServers[:3+3*(flags%7)])}})
		encoded, err := proto.Marshal(EncodeState(state))
		require.NoError(f, err)
		f.Add(encoded, seedServers[3*(flags%3):], flags*5, flags%2 == 0)
	}
	f.Fuzz(func(t *testing.T, stateData, serverData []byte, flags byte, isIncomplete bool) {
		var encoded trackerpb.ControllerChange
		if proto.Unmarshal(stateData, &encoded) != nil {
			return
		}
		encoded.IsIncomplete = isIncomplete
		state, fleet, servers := DecodeState(&encoded), newFuzzedFleet(flags), newFuzzedServers(serverData)
		input := Input{Fleet: fleet, Servers: map[string][]Server{"llm": servers}, Now: int64(flags), ListeningTime: time.Duration(flags) * time.Second}
		next := Advance(state, input)
		require.Equal(t, DecodeState(&encoded), state, "Advance has modified its argument")
		require.Equal(t, next, Advance(state, input), "Advance is not deterministic")
		require.Equal(t, next, DecodeState(EncodeState(next)))
		require.Equal(t, next, applyChange(state, encodeChange(state, next)))

		signed := fleet.GetChannel("llm")
		for _, controller := range []State{state, next} {
			applied := controller.ApplyRollbacks(fleet)
			for _, server := range servers {
				assignment := controller.Assign(applied, "llm", server.Member, server.Report)
				require.Equal(t, assignment, DecodeAssignments(&trackerpb.Assignments{Assignments: []*trackerpb.Assignment{EncodeAssignment("llm", assignment)}})["llm"])
				if selected := SelectRelease(applied, "llm", server.Member, server.Report, assignment); selected != nil {
					require.Contains(t, append(ListCandidates(signed, server.Member), signed.GetPlanRollback()), selected)
					require.Positive(t, selected.Position.Compare(server.Report.RunningPosition))
				}
			}
		}
		require.Equal(t, newFuzzedFleet(flags), fleet, "the record was modified")
	})
}
