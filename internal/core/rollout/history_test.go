package rollout

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/format/record"
	"rackswarm/internal/format/topology"
)

func TestLoadedPositionsAreBoundedAndFollowARevert(t *testing.T) {
	earlier, later := record.Position{Generation: 1, Sequence: 1}, record.Position{Generation: 1, Sequence: 2}
	positions := map[string]record.Position{"canary": later, "reverted": later}
	for index := range minRemovedHistoryCount {
		positions[fmt.Sprint("removed-", index)] = earlier
	}
	reverted := Server{
		Member: topology.Member{Name: "reverted"}, HasReport: true, IsReachable: true,
		Report: Report{RunningName: "v1", RunningPosition: earlier, IsLoaded: true, FailedPosition: later, MaxReloadPercent: 25},
	}
	log := Log{IsStarted: true, State: State{Version: 1, Channels: map[string]Channel{"llm": {LoadedPositions: positions}}}}
	fleet := record.State{Position: later, Channels: map[string]record.Channel{"llm": {Active: &record.Release{Name: "v2", Position: later}}}}
	log = log.ApplyEntry(log.NewEntry(Input{Fleet: fleet, Servers: map[string][]Server{"llm": {reverted}}}, 0))
	actual := DecodeLog(EncodeLog(log)).State.Channels["llm"].LoadedPositions
	require.Len(t, actual, minRemovedHistoryCount+1)
	require.Equal(t, []record.Position{later, earlier}, []record.Position{actual["canary"], actual["reverted"]})
}
