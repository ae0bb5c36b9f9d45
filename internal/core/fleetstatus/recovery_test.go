package fleetstatus_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/fleetstatus"
	fixture "rackswarm/internal/core/fleetstatus/fleetstatustest"
	"rackswarm/internal/format/record"
	"rackswarm/test/knownissue"
)

// moveRelease returns release as a recovery continues it, offset records later.
func moveRelease(release record.Release, offset uint64) *record.Release {
	release.ContinuedPosition = release.Position
	release.Position.Sequence += offset
	return &release
}

func TestRollbackTargetIgnoresARollbackThatARecoveryRejected(t *testing.T) {
	active, rejected := moveRelease(*v3, 2), *v1
	rejected.Position, rejected.IsRollback = moveRelease(*v3, 1).Position, true
	findTarget := func(records ...*record.Record) string {
		channel := record.Channel{Active: active}
		for _, release := range []record.Release{*v2, *v1} {
			channel.PastRollouts = append(channel.PastRollouts, record.PastRollout{Release: release, Outcome: "succeeded", IsGood: true})
		}
		snapshot := fixture.NewSnapshot(channel, fixture.NewOrigin("origin", fixture.WithSealed(v1), fixture.WithSealed(v2)),
			fixture.NewServer("a", fixture.WithActive(active, fleetstatus.HookFailed)))
		return snapshot.DescribeDeployment(records, record.DefaultChannel, "v3", newFinder(fleetstatus.OutcomeSuperseded)).RollbackTarget
	}
	require.Equal(t, "v2", findTarget())
	stored := &record.Record{State: record.State{Channels: map[string]record.Channel{record.DefaultChannel: {Active: &rejected}}}}
	knownissue.ExpectFailure(t, "a rollback of the history that a recovery rejected withdraws the chosen history's good releases", findTarget(stored) == "v1")
}

func TestFailedServersOfAHaltAreNamedAfterTwoRecoveries(t *testing.T) {
	getState := func(active *record.Release) fleetstatus.State {
		snapshot := fixture.NewSnapshot(record.Channel{Active: active}, fixture.NewServer("a", fixture.WithActive(v2, fleetstatus.HookFailed)))
		for index := range snapshot.Nodes[0].Report.Channels[0].Releases {
			snapshot.Nodes[0].Report.Channels[0].Releases[index].IsHalted = true
		}
		return snapshot.DescribeNode(&snapshot.Nodes[0], record.DefaultChannel, active).State
	}
	movedOnce := moveRelease(*v2, 1)
	require.Equal(t, fleetstatus.StateFailed, getState(movedOnce))
	knownissue.ExpectFailure(t, "a release names only the position of its last move", getState(moveRelease(*movedOnce, 1)) != fleetstatus.StateFailed)
}
