package origin

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/format/record"
	"rackswarm/internal/service/replica"
)

func TestCopyThatOnlyALeaseKeepsReplacesNone(t *testing.T) {
	state := record.State{Channels: map[string]record.Channel{"a": {Staged: &record.Release{Name: "v3"}}}}
	for _, isOnlyLeased := range []bool{false, true} {
		holding := peerHolding{Holding: replica.Holding{Channel: "a", IsOnlyLeased: isOnlyLeased}}
		holding.peer.IsOrigin = true
		require.Equal(t, !isOnlyLeased, holding.canReplace(&replica.Holding{Channel: "a"}, state), "IsOnlyLeased %t", isOnlyLeased)
	}
}
