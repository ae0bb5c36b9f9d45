package rollout

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"rackswarm/internal/format/record"
	"rackswarm/internal/format/topology"
)

// newLargeFleet returns a record with a new release, and 10,000 servers in racks of 40 that request it.
func newLargeFleet() (record.State, []Server) {
	previous, next := record.Position{Generation: 1, Sequence: 1}, record.Position{Generation: 1, Sequence: 2}
	servers := make([]Server, 10_000)
	for index := range servers {
		servers[index] = Server{
			Member:    topology.Member{Name: fmt.Sprintf("server-%05d", index), Location: topology.Location{Site: "ams", Rack: fmt.Sprint("r", index/40)}},
			Report:    Report{RunningName: "v1", RunningPosition: previous, IsLoaded: true, AwaitedPosition: next, MaxReloadPercent: 25, MaxFailureCount: 2},
			HasReport: true, HealthyTime: 30 * time.Second,
		}
	}
	return record.State{Position: next, Channels: map[string]record.Channel{"llm": {Active: &record.Release{Name: "v2", Position: next}}}}, servers
}

func TestOneEntryGrantsEveryRack(t *testing.T) {
	fleet, servers := newLargeFleet()
	var log Log
	var grantCounts []int
	for range 10 {
		entry := log.NewEntry(Input{Fleet: fleet, Servers: map[string][]Server{"llm": servers}}, 0)
		require.Less(t, proto.Size(entry), 256<<10)
		log = log.ApplyEntry(entry)
		require.Equal(t, log, DecodeLog(EncodeLog(log)))
		grantCount := 0
		for index, server := range servers {
			if log.State.Assign(fleet, "llm", server.Member, server.Report).Grant.Position == fleet.Position && server.Report.RunningName == "v1" {
				report := &servers[index].Report
				report.RunningName, report.RunningPosition, report.AwaitedPosition, grantCount = "v2", fleet.Position, record.Position{}, grantCount+1
			}
		}
		grantCounts = append(grantCounts, grantCount)
	}
	require.Equal(t, []int{250, maxGrantCount}, grantCounts[:2])
	require.Equal(t, ResultSucceeded, log.State.Channels["llm"].Rollouts[0].Result)
	require.Nil(t, log.NewEntry(Input{Fleet: fleet, Servers: map[string][]Server{"llm": servers}}, 0), "the same input changes nothing")
}

func TestLogIgnoresAChangeOfAnotherState(t *testing.T) {
	fleet, servers := newLargeFleet()
	lateStart := Log{}.NewEntry(Input{}, 9)
	log := Log{}.ApplyEntry(Log{}.NewEntry(Input{}, 0))
	first, second := log.NewEntry(Input{Fleet: fleet, Servers: map[string][]Server{"llm": servers[:1]}}, 5), log.NewEntry(Input{Fleet: fleet, Servers: map[string][]Server{"llm": servers[1:2]}}, 6)
	expected := log.ApplyEntry(first)
	require.Len(t, expected.State.Channels["llm"].FindRollout(fleet.Position).Entries, 1)
	require.Equal(t, expected, expected.ApplyEntry(second).ApplyEntry(lateStart))
}

func BenchmarkNewEntry(b *testing.B) {
	fleet, servers := newLargeFleet()
	log := Log{}.ApplyEntry(Log{}.NewEntry(Input{Fleet: fleet, Servers: map[string][]Server{"llm": servers}}, 0))
	for b.Loop() {
		log.NewEntry(Input{Fleet: fleet, Servers: map[string][]Server{"llm": servers}}, 0)
	}
}
