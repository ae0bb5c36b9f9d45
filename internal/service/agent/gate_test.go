package agent

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/activation/rollout"
	"rackswarm/internal/format/manifest"
	"rackswarm/internal/format/record"
)

func TestGateRequiresRehashSinceTheStartOrTheEndOfABlock(t *testing.T) {
	active, target, startTime := newRelease("v1", 1), newRelease("v2", 2), time.Unix(1000, 0)
	gate, now := new(switchGate), startTime.Add(time.Hour)
	channel, assignment := record.Channel{Active: active}, rollout.Assignment{}
	updateTimes := func(now time.Time) map[manifest.Digest]time.Time {
		return gate.updateRehashTimes(newView(newState(active, active), channel, assignment), channel, now)
	}
	require.Empty(t, updateTimes(startTime), "a restart does not read the running release")

	channel.Active = target
	require.Equal(t, map[manifest.Digest]time.Time{target.GetID(): startTime}, updateTimes(now))

	assignment.BlockedPositions = []record.Position{target.Position}
	require.Empty(t, updateTimes(now))
	assignment.BlockedPositions = nil
	for _, passTime := range []time.Time{now, now.Add(time.Minute)} {
		require.Equal(t, map[manifest.Digest]time.Time{target.GetID(): now}, updateTimes(passTime))
	}

	target.SkipsRehash = true
	require.Equal(t, map[manifest.Digest]time.Time{target.GetID(): {}}, updateTimes(now))
}

func TestGateRequiresRehashOfAReleaseThatARecoveryHasMoved(t *testing.T) {
	for _, skipsRehash := range []bool{false, true} {
		discarded, moved, startTime := newRelease("x", 2), newRelease("v1", 3), time.Unix(1000, 0)
		moved.ContinuedPosition, moved.SelectedPosition, moved.SkipsRehash = newRelease("v1", 1).Position, newRelease("v1", 1).Position, skipsRehash
		gate, channel, now := &switchGate{startTime: startTime}, record.Channel{Active: moved}, startTime.Add(time.Hour)
		actual := gate.updateRehashTimes(newView(newState(discarded, discarded), channel, rollout.Assignment{}), channel, now)
		require.Equal(t, map[manifest.Digest]time.Time{moved.GetID(): now}, actual)
	}
}
