package tracker

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/fleetstatus"
)

func TestRefusedNodeIsFailedUntilItStopsConnecting(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		name := f.startFleet(1)[0].member.Name
		require.NoError(t, f.save())
		f.restart(f.directory)
		f.mutex.Lock()
		f.nodes[name].otherVersionHelloAt = time.Now()
		f.mutex.Unlock()
		for _, expected := range []fleetstatus.State{fleetstatus.StateFailed, fleetstatus.StateUnreachable} {
			require.Equal(t, expected, f.GetSnapshot().DescribeFleet("", time.Now()).Servers[0].State)
			time.Sleep(fleetstatus.AbsenceTimeout)
		}
	})
}
