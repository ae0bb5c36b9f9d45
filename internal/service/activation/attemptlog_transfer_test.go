package activation

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/format/record"
	"rackswarm/test/knownissue"
)

func TestCrashesOfCanariesOutlastAChangeOfTheTrackers(t *testing.T) {
	staged := &record.Release{Position: testKey.position}
	state := record.State{Position: testKey.position, Channels: map[string]record.Channel{testKey.channel: {Staged: staged}}}
	log := openTestLog(t, t.TempDir(), &state)
	log.mergeAttempts(testKey, newAttempt("a", outcomeSucceeded), newAttempt("b", outcomeSucceeded))
	monitor := mockMonitor(func(string) ServerStatus { return ServerStatus{IsSilent: true, IsOnProbation: true} })
	require.Len(t, log.ListFailed(monitor), 2)

	t.Run("replacement", func(t *testing.T) {
		added := openTestLog(t, t.TempDir(), &state)
		added.MergeFile(log.EncodeFile())
		withoutReports := mockMonitor(func(string) ServerStatus { return ServerStatus{IsSilent: true} })
		knownissue.ExpectFailure(t, "a new tracker does not learn that silent canaries were on probation", len(added.ListFailed(withoutReports)) == 0)
	})
	t.Run("recovery", func(t *testing.T) {
		state.Position = record.Position{Epoch: 1, Sequence: 1}
		staged.Position, staged.ContinuedPosition = state.Position, testKey.position
		log.listFailures(rolloutKey{channel: testKey.channel, position: state.Position}) // applies the recovery
		knownissue.ExpectFailure(t, "a recovery moves no crash on probation to the release's new position", len(log.ListFailed(monitor)) == 0)
	})
}

func TestLateSuccessEndsAFailureThatARecoveryHasMoved(t *testing.T) {
	active := &record.Release{Position: testKey.position}
	state := record.State{Position: testKey.position, Channels: map[string]record.Channel{testKey.channel: {Active: active}}}
	server, peer := openTestLog(t, t.TempDir(), &state), openTestLog(t, t.TempDir(), &state)
	started := newAttempt("a", outcomeStarted)
	server.mergeAttempts(testKey, started)
	peer.mergeAttempts(testKey, started)
	peer.markFailed(testKey, started)

	state.Position = record.Position{Epoch: 1, Sequence: 1}
	active.Position, active.ContinuedPosition = state.Position, testKey.position
	key := rolloutKey{channel: testKey.channel, position: state.Position}
	require.Len(t, peer.listFailures(key), 1)
	server.MergeFile(peer.EncodeFile())
	server.assertAttempt(testKey, newAttempt("a", outcomeSucceeded))
	peer.MergeFile(server.EncodeFile())
	knownissue.ExpectFailure(t, "a success at continued_position ends no failure by silence", len(peer.listFailures(key)) == 1)
}
