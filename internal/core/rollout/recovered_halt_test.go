package rollout

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"rackswarm/internal/format/record"
	"rackswarm/internal/format/trackerpb"
)

// advanceWithSecondHalt returns a recovered plan that has halted on the loss of its first server, after a server has
// reported the copy of a halt by the failed hook of the second. isReachable applies to the first server from the next pass on.
func advanceWithSecondHalt(t *testing.T, isReachable bool, editFleet func(fleet *record.State, failedName string)) *Rollout {
	t.Helper()
	fleet, servers := newLargeFleet()
	servers = servers[:4]
	active, lost, failed := fleet.Channels["llm"].Active, &servers[0], &servers[1]
	fleet.Position.Epoch = 1
	fleet.Channels["llm"] = record.Channel{Active: active, Plan: &record.Plan{
		ReleasePosition: active.Position, Steps: []record.Step{{{Server: lost.Name}}}, Fallback: newTestRelease("v1", 1), MaxFailureCount: 2,
	}}
	editFleet(&fleet, failed.Name)
	var channel Channel
	rollout := channel.addRollout(active.Position, "v2")
	rollout.PredatesCluster, rollout.HaltingCount, rollout.StepIndex = true, 1, 1
	rollout.Entries[lost.Name] = Entry{Phase: PhaseObserved, Presence: PresenceLost, IsHalting: true}
	lost.Report, lost.IsReachable, lost.SilentTime = Report{RunningName: "v2", RunningPosition: active.Position, IsLoaded: true, MaxReloadPercent: 100}, false, LossTimeout
	failure := Entry{Phase: PhaseFailed, Cause: "-", RecordPosition: active.Position, IsHalting: true}
	encoded, err := proto.Marshal(&trackerpb.FailureBackup{Epoch: minIntactEpoch, Rollouts: []*trackerpb.RolloutChange{
		{Position: record.EncodePosition(active.Position), ReleaseName: "v2", HaltingCount: 1, Entries: []*trackerpb.RolloutEntry{encodeEntry(failed.Name, failure)}},
	}})
	require.NoError(t, err)
	servers[2].Report.FailureBackup = FailureBackup(encoded)
	input := Input{Fleet: fleet, Servers: map[string][]Server{"llm": servers}, ListeningTime: LossTimeout}
	state := Advance(State{Channels: map[string]Channel{"llm": channel}}, input)
	if isReachable {
		lost.IsReachable, lost.SilentTime = true, 0
	}
	return Advance(state, input).Channels["llm"].FindRollout(active.Position)
}

func TestHaltOfOmittedMembersOutlastsAHaltOnASilence(t *testing.T) {
	require.Equal(t, HaltFailed, advanceWithSecondHalt(t, true, func(*record.State, string) {}).Halt)
}

func TestHaltOfOmittedMembersOnACordonedServerEndsNoHaltOnASilence(t *testing.T) {
	cordonServer := func(fleet *record.State, failedName string) { fleet.CordonedNames = []string{failedName} }
	require.Equal(t, HaltFailed, advanceWithSecondHalt(t, false, cordonServer).Halt)
}
