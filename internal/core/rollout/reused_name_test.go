package rollout

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/format/record"
)

func TestReplacementWithoutAGrantDelaysNoStep(t *testing.T) {
	fleet, servers := newLargeFleet()
	active, healthy, replacement := fleet.Channels["llm"].Active, &servers[0], &servers[1]
	fleet.Channels["llm"] = record.Channel{Active: active, Plan: &record.Plan{
		ReleasePosition: active.Position, Steps: []record.Step{{{Server: healthy.Name}, {Server: replacement.Name}}}, BakeDuration: time.Minute,
	}}
	healthy.Report, replacement.Report = Report{RunningName: "v2", RunningPosition: active.Position, IsLoaded: true}, Report{}
	for healthyTime, expectedStepIndex := range map[time.Duration]int{time.Second: 0, time.Minute: 1} {
		var channel Channel
		rollout := channel.addRollout(active.Position, "v2")
		rollout.IsBaking, healthy.HealthyTime = true, healthyTime
		rollout.Entries[replacement.Name] = Entry{Phase: PhaseObserved, Presence: PresenceDeparted, HasSwitched: true}
		state := Advance(State{Channels: map[string]Channel{"llm": channel}}, Input{Fleet: fleet, Servers: map[string][]Server{"llm": servers[:3]}, ListeningTime: LossTimeout})
		require.Equal(t, expectedStepIndex, state.Channels["llm"].FindRollout(active.Position).StepIndex, healthyTime)
	}
}
