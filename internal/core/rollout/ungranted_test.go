package rollout

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/format/record"
)

// mixedRack has four servers and one slot. The first predates the controller, and the others have requested a grant for claimTimeout.
type mixedRack struct {
	fleet   record.State
	servers []Server
	state   State
	// hasLaterRecord is set once a command has followed the upgrade.
	hasLaterRecord bool
}

func newMixedRack() (rack *mixedRack, old *Server) {
	fleet, servers := newLargeFleet()
	for index := range 4 {
		servers[index].RequestTime = claimTimeout
	}
	servers[0].Report = Report{RunningName: "v2", RunningPosition: fleet.Position, MaxReloadPercent: 25, MaxFailureCount: 2, PredatesController: true, IsHookRunning: true}
	return &mixedRack{fleet: fleet, servers: servers[:4]}, &servers[0]
}

// listGrantedIndexes advances the state, through its encoding, and returns the indexes of the servers with a grant.
func (r *mixedRack) listGrantedIndexes() (indexes []int) {
	r.state = DecodeState(EncodeState(Advance(r.state, Input{Fleet: r.fleet, PredatesController: !r.hasLaterRecord, Servers: map[string][]Server{"llm": r.servers}})))
	for index, server := range r.servers {
		if r.state.Assign(r.fleet, "llm", server.Member, server.Report).GrantedPosition == r.fleet.Position {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

func TestUngrantedHookOccupiesASlot(t *testing.T) {
	rack, old := newMixedRack()
	require.Empty(t, rack.listGrantedIndexes())
	old.Report.IsHookRunning, old.Report.IsLoaded = false, true
	rack.servers[1].RequestTime = claimTimeout - 1
	require.Equal(t, []int{2}, rack.listGrantedIndexes())
}

func TestHookThatAnUpgradeHasInterruptedNeedsASlot(t *testing.T) {
	rack, old := newMixedRack()
	require.Empty(t, rack.listGrantedIndexes())
	peer := &rack.servers[1]
	peer.Report = old.Report
	old.Report.PredatesController, old.Report.IsHookRunning, old.Report.AwaitedPosition = false, false, rack.fleet.Position
	require.Empty(t, rack.listGrantedIndexes())
	peer.Report.IsHookRunning, peer.Report.IsLoaded = false, true
	require.Equal(t, []int{0}, rack.listGrantedIndexes())
}

func TestCrashInAnUngrantedHookIsAFailureUntilItSucceeds(t *testing.T) {
	rack, old := newMixedRack()
	countFailures := func() int {
		rack.listGrantedIndexes()
		return len(rack.state.ListFailures(rack.fleet, "llm", rack.fleet.Position))
	}
	old.IsReachable, old.SilentTime = false, SilenceTimeout
	require.Equal(t, 1, countFailures())
	old.IsReachable, old.SilentTime = true, 0
	require.Equal(t, 1, countFailures())
	old.Report.IsHookRunning, old.Report.IsLoaded = false, true
	require.Zero(t, countFailures())
}

func newRackWithUnreachableOldAgent() (rack *mixedRack, old *Server) {
	rack, old = newMixedRack()
	old.Report = rack.servers[1].Report
	old.Report.PredatesController, old.Report.AwaitedPosition, old.IsReachable, old.SilentTime = true, record.Position{}, false, LossTimeout
	return rack, old
}

func TestUnreachableOldAgentOccupiesASlot(t *testing.T) {
	for name, freeSlot := range map[string]func(*mixedRack, *Server){
		"cordon": func(rack *mixedRack, old *Server) { rack.fleet.CordonedNames = []string{old.Name} },
		"exit":   func(_ *mixedRack, old *Server) { old.HasExited = true },
	} {
		rack, old := newRackWithUnreachableOldAgent()
		require.Empty(t, rack.listGrantedIndexes())
		rack.hasLaterRecord = true
		require.Empty(t, rack.listGrantedIndexes())
		freeSlot(rack, old)
		require.Equal(t, []int{1}, rack.listGrantedIndexes(), name)
	}
}

func TestUnreachableOldAgentDelaysNoReleaseThatItCannotRead(t *testing.T) {
	rack, _ := newRackWithUnreachableOldAgent()
	rack.hasLaterRecord = true
	require.Equal(t, []int{1}, rack.listGrantedIndexes())
}
