package tracker

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/format/record"
)

func TestDroppedVotersAlsoConfirmTheNextCommandOfACurrentOperator(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		origin, nodes := f.startOrigin("origin"), f.startFleet(1)
		next, err := record.DeriveChild(f.fleet.Operator, f.runCommand())
		require.NoError(t, err)
		require.False(t, next.Voters.IsEmpty())
		next.Voters, next.PreviousVoters, next.VotersPosition = record.Voters{}, record.Voters{}, record.Position{}
		f.submit(next)
		f.advance(time.Second)
		f.kill(origin, nodes[0])
		f.startOrigin("new-origin")
		f.connect(newFakeNode("new-server", "192.0.2.2:1"))
		f.advance(time.Second)
		for range 2 {
			require.ErrorContains(t, f.waitForCopies(t.Context(), f.commitCommand()), "start origin, node-000")
		}

		f.connect(origin)
		f.advance(time.Second)
		state := f.runCommand().State
		require.Equal(t, []string{"new-origin", "origin"}, state.Voters.OriginNames)
		require.Equal(t, []string{"origin"}, state.PreviousVoters.OriginNames)
	})
}
