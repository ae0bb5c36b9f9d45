package lab

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rackswarm/test/lab/scenario"
)

// buildTimedScenario returns a scenario with a floor of 10 s.
func buildTimedScenario(steps ...scenario.Step) *scenario.Scenario {
	return &scenario.Scenario{Topology: scenario.Topology{UplinkRate: 8e6}, Release: scenario.Release{Size: 10e6}, Steps: steps}
}

func TestPlanTimelineReplacesTriggersWithTimes(t *testing.T) {
	planned, err := planTimeline(buildTimedScenario(
		scenario.Step{Action: "publish", Release: "v1"},
		scenario.Step{Action: "pause", AtProgress: 0.2, After: scenario.Duration{Duration: time.Second}},
		scenario.Step{Action: "publish", Release: "v2", AtProgress: 0.5, KeepsClock: true},
		scenario.Step{Action: "wait", Release: "v2"},
		scenario.Step{Action: "hold", AfterFloors: 0.5},
		scenario.Step{Action: "rollback", Release: "v1"},
		scenario.Step{Action: "wait", Release: "v1"},
	), 1.5)
	require.NoError(t, err)

	var actual [][3]float64
	for _, step := range planned.steps {
		actual = append(actual, [3]float64{step.start.Seconds(), step.end.Seconds(), step.clock.Seconds()})
	}
	require.Equal(t, [][3]float64{{0, 0, 0}, {3, 3, 0}, {5, 5, 0}, {5, 20, 0}, {20, 25, 0}, {25, 25, 25}, {25, 40, 25}}, actual)
	require.Equal(t, 40*time.Second, planned.getDuration())
}

func TestPlanTimelineRejectsStepsThatNeedCommunication(t *testing.T) {
	for expectedError, step := range map[string]scenario.Step{
		`action is "wait-reason"`: {Action: "wait-reason"},
		"@schedulers":             {Action: "kill", Nodes: []string{"@schedulers"}},
		"set-rate needs links":    {Action: "set-rate"},
		"wait needs a release":    {Action: "wait"},
		"reroute":                 {Action: "set-rate", Links: []string{"s1:s2"}, Reroutes: true},
	} {
		_, err := planTimeline(buildTimedScenario(step), 1.5)
		require.ErrorContains(t, err, expectedError)
	}
}
