package activation

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/format/record"
)

func TestLogMovesFailuresToThePositionOfARecovery(t *testing.T) {
	directory, active := t.TempDir(), &record.Release{Position: testKey.position}
	state := record.State{Position: testKey.position, Channels: map[string]record.Channel{testKey.channel: {Active: active}}}
	running := openTestLog(t, directory, &state)
	running.mergeAttempts(testKey, newAttempt("a", outcomeFailed), newAttempt("b", outcomeSucceeded))
	running.mergeAttempts(testKey, newAttempt("repaired", outcomeFailed))
	running.assertAttempt(testKey, newAttempt("repaired", outcomeSucceeded))
	require.NoError(t, running.save())

	state.Position = record.Position{Epoch: 1, Sequence: 1}
	active.Position, active.ContinuedPosition = state.Position, testKey.position
	key := rolloutKey{channel: testKey.channel, position: state.Position}
	for _, log := range []*AttemptLog{running, openTestLog(t, directory, &state)} {
		require.Equal(t, []attempt{newAttempt("a", outcomeFailed)}, log.listFailures(key))
		require.Zero(t, log.getAttempt(key, "b"))
		log.assertAttempt(key, newAttempt("a", outcomeSucceeded))
		log.mergeAttempts(testKey, newAttempt("a", outcomeFailed))    // from a peer without the recovery
		log.mergeAttempts(key, newAttempt("repaired", outcomeFailed)) // from a peer that has missed the retry
		require.Empty(t, log.listFailures(key))
	}
}
