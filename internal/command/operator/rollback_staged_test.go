package operator

import (
	"testing"

	"github.com/stretchr/testify/require"

	fixture "rackswarm/internal/core/fleetstatus/fleetstatustest"
	"rackswarm/internal/format/record"
)

func TestRollbackAcceptsAStagedReleaseOnlyIfItIsActiveToo(t *testing.T) {
	for activeName, isAccepted := range map[string]bool{"v2": true, "v3": false} {
		staged := fixture.NewRelease("v2", 4)
		channel := &channelEdit{Channel: record.Channel{Active: fixture.NewRelease(activeName, 3), Staged: staged}, next: &record.State{Position: fixture.NewestPosition}}
		require.Equal(t, isAccepted, channel.rollBackTo(*staged, false) == nil, activeName)
		require.Equal(t, isAccepted, channel.Staged == nil, activeName)
	}
}
