package lab

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/test/lab/testbed"
)

func TestSchedulerSelectionIsEmptyOnlyWithoutRequiredFailover(t *testing.T) {
	successor := &testbed.Node{Name: "s1-r1-04"}
	var (
		throttled  = serverObservation{server: &testbed.Node{Name: "s1-r1-01"}, isScheduler: true, isRunning: true}
		stopped    = serverObservation{server: throttled.server, isScheduler: true}
		complete   = serverObservation{server: &testbed.Node{Name: "s1-r1-02"}, isCandidate: true, isRunning: true, hasTarget: true}
		incomplete = serverObservation{server: &testbed.Node{Name: "s1-r1-03"}, isCandidate: true, isRunning: true}
		elected    = serverObservation{server: successor, isCandidate: true, isScheduler: true, isRunning: true, hasTarget: true}
	)
	for name, test := range map[string]struct {
		observations  []serverObservation
		expected      []*testbed.Node
		expectedError string
	}{
		"failover during the rollout": {observations: []serverObservation{throttled, incomplete, elected}, expected: []*testbed.Node{successor}},
		"failover after the rollout":  {observations: []serverObservation{stopped, complete, elected}, expected: []*testbed.Node{successor}},
		"throttled after the rollout": {observations: []serverObservation{throttled, complete}},
		"throttled during the rollout": {
			observations: []serverObservation{throttled, complete, incomplete}, expectedError: "not active on s1-r1-03",
		},
		"stopped after the rollout": {observations: []serverObservation{stopped, complete}, expectedError: "no running scheduler"},
		"no scheduler":              {observations: []serverObservation{complete}, expectedError: "no running scheduler"},
	} {
		t.Run(name, func(t *testing.T) {
			schedulers, err := selectSchedulers(test.observations)
			if test.expectedError == "" {
				require.NoError(t, err)
			} else {
				require.ErrorContains(t, err, test.expectedError)
			}
			require.Equal(t, test.expected, schedulers)
		})
	}
}
