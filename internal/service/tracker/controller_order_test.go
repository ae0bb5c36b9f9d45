package tracker

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/rollout"
	"rackswarm/internal/format/trackerpb"
)

func TestOutdatedReportDoesNotEndTheSilenceOfAServer(t *testing.T) {
	for name, endSilence := range map[string]func(leader *fixture, server *fakeNode){
		"current report": func(_ *fixture, server *fakeNode) { server.setHealth(2, rollout.HealthHealthy) },
		"timeout":        func(leader *fixture, _ *fakeNode) { leader.advance(rollout.LossTimeout) },
		"new process": func(leader *fixture, server *fakeNode) {
			leader.disconnect(server)
			server.instanceID++
			leader.connect(server)
		},
	} {
		synctest.Test(t, func(t *testing.T) {
			leader, follower := newFixture(t), newFixture(t)
			delayed, current := leader.startFleet(1)[0], follower.startFleet(1)[0]
			current.session.report.instanceID = delayed.instanceID
			delayed.setHealth(1, rollout.HealthHealthy)
			current.setHealth(2, rollout.HealthHealthy)
			isReachable := func() bool { return leader.getOnlyControlledServer(leader.startedAt).IsReachable }

			delayed.isSilent = true
			follower.advance(2 * rollout.SilenceTimeout)
			response, err := follower.listRelayedReports(t.Context(), &trackerpb.RelayRequest{NodeNames: []string{current.member.Name}})
			require.NoError(t, err)
			leader.storeRelayedReports(response.GetNodes())
			require.True(t, isReachable())
			leader.advance(rollout.SilenceTimeout)
			require.False(t, isReachable())

			delayed.isSilent = false
			leader.advance(reconcileInterval)
			require.False(t, isReachable(), "the report on the leader's own connection precedes the relayed one")
			endSilence(leader, delayed)
			leader.advance(2 * reconcileInterval)
			require.True(t, isReachable(), name)
		})
	}
}
