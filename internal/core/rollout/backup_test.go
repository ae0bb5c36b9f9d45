package rollout

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/format/record"
)

func TestFailureBackupIsLimitedAndRestoresItsHalt(t *testing.T) {
	fleet, servers := newLargeFleet()
	healthy := servers[len(servers)-1]
	for index := range servers[:len(servers)-1] {
		servers[index].Report.FailedName, servers[index].Report.FailedPosition, servers[index].Report.FailureRecordPosition = "v2", fleet.Position, fleet.Position
	}
	halted := DecodeState(EncodeState(Advance(State{}, Input{Fleet: fleet, Servers: map[string][]Server{"llm": servers}})))
	healthy.Report.FailureBackup = halted.Assign(fleet, "llm", healthy.Member, healthy.Report).FailureBackup
	require.InDelta(t, MaxFailureBackupSize-100, len(healthy.Report.FailureBackup), 100)

	intact := Advance(State{}, Input{Fleet: fleet, Servers: map[string][]Server{"llm": {healthy}}})
	require.Empty(t, intact.ListFailures(fleet, "llm", fleet.Position), "only a new cluster trusts a copy")

	emptied := Advance(State{}, Input{Fleet: fleet, IsNewCluster: true})
	require.Empty(t, emptied.Assign(fleet, "llm", healthy.Member, healthy.Report).FailureBackup, "the server keeps its copy")
	restored := Advance(emptied, Input{Fleet: fleet, Servers: map[string][]Server{"llm": {healthy}}})
	require.True(t, restored.Channels["llm"].FindRollout(fleet.Position).IsHalted())
	require.Greater(t, len(restored.ListFailures(fleet, "llm", fleet.Position)), 50)
}

func TestInvalidFailureBackupRestoresNothing(t *testing.T) {
	fleet, servers := newLargeFleet()
	servers[0].Report.FailureBackup = "\xff"
	require.Empty(t, Advance(State{}, Input{Fleet: fleet, Servers: map[string][]Server{"llm": servers[:2]}}).ListFailures(fleet, "llm", fleet.Position))
}

func TestFailureBackupLimitsTheFailuresOfReplacedReleases(t *testing.T) {
	fleet, servers := newLargeFleet()
	active := newTestRelease("active", 100)
	fleet.Position, fleet.Channels["llm"] = active.Position, record.Channel{Active: active}
	var channel Channel
	for sequence := range uint64(20) {
		replaced := channel.addRollout(newTestRelease("", sequence+2).Position, fmt.Sprint("replaced-", sequence))
		for _, server := range servers[1:11] {
			replaced.Entries[server.Name] = Entry{Phase: PhaseFailed, Cause: "exit status 1", Location: server.Location}
		}
	}
	input := Input{Fleet: fleet, Servers: map[string][]Server{"llm": servers[:1]}}
	servers[0].Report.FailureBackup = Advance(State{Channels: map[string]Channel{"llm": channel}}, input).Channels["llm"].FailureBackup
	require.Len(t, Advance(State{}, input).Channels["llm"].Rollouts, 1, "only a new cluster trusts a copy")
	input.IsNewCluster = true
	restored := Advance(State{}, input)
	for index, replaced := range channel.Rollouts {
		require.Len(t, restored.ListFailures(fleet, "llm", replaced.Position), map[bool]int{true: 4}[index >= 12], replaced.ReleaseName)
	}
	require.Equal(t, servers[0].Report.FailureBackup.decode().GetEpoch(), restored.Channels["llm"].FailureBackup.decode().GetEpoch())
}
