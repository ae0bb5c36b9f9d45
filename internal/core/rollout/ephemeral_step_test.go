package rollout

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/format/record"
)

func TestStepWaitsForAGrantedEphemeralServerThatReturnsWithAnEmptyDisk(t *testing.T) {
	fleet, servers := newLargeFleet()
	planned, baked, emptied := fleet.Channels["llm"], servers[0], servers[1]
	planned.Plan = &record.Plan{ReleasePosition: fleet.Position, Steps: []record.Step{{{Server: baked.Name}, {Server: emptied.Name}}}, BakeDuration: time.Second}
	planned.PastRollouts = []record.PastRollout{{Release: *newTestRelease("v1", 1), IsGood: true}} // Only then may a step omit a server that joins.
	fleet.Channels["llm"] = planned
	baked.Report.RunningName, baked.Report.RunningPosition, baked.Report.AwaitedPosition = "v2", fleet.Position, record.Position{}
	emptied.JoinPosition, emptied.Report = fleet.Position, Report{MaxReloadPercent: 25}
	var channel Channel
	entries := channel.addRollout(fleet.Position, "v2").Entries
	entries[baked.Name] = Entry{Phase: PhaseObserved, Location: baked.Location}
	entries[emptied.Name] = Entry{Phase: PhaseGranted, Presence: PresenceSilent, Location: emptied.Location}
	state := Advance(State{Channels: map[string]Channel{"llm": channel}}, Input{Fleet: fleet, Servers: map[string][]Server{"llm": {baked, emptied, servers[2]}}})
	require.Zero(t, state.Channels["llm"].Rollouts[0].StepIndex)
}
