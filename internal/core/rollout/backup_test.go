package rollout

import (
	"testing"

	"github.com/stretchr/testify/require"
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
