package operator

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/fleetstatus"
	fixture "rackswarm/internal/core/fleetstatus/fleetstatustest"
	"rackswarm/internal/core/rollout"
	"rackswarm/internal/format/record"
)

// newPlannedFork returns two histories after v1. One has published v2, and deployed has v3 under a plan that rolls back.
func newPlannedFork(t *testing.T) (signer testSigner, deployed, other *record.Record) {
	t.Helper()
	signer, first := newTestSigner(t)
	common := signer.applyChanges(first, commitTo(record.DefaultChannel, "v1", false))
	deployed = signer.applyChanges(common, commitTo(record.DefaultChannel, "v3", true), editChannel(record.DefaultChannel, func(channel *channelEdit) error {
		channel.plan = &record.Plan{RollsBack: true, Fallback: channel.Active}
		return channel.deployStaged("v3", false)
	}))
	return signer, deployed, signer.applyChanges(common, commitTo(record.DefaultChannel, "v2", false))
}

func TestRecoveryNeverActivatesARolledBackRelease(t *testing.T) {
	signer, deployed, other := newPlannedFork(t)
	rollback := deployed.State.GetChannel(record.DefaultChannel).GetPlanRollback()
	for source, snapshot := range map[string]*fleetstatus.Snapshot{
		"controller": {Controller: rollout.State{Channels: map[string]rollout.Channel{record.DefaultChannel: {RollbackPosition: rollback.Position}}}},
		"server":     fixture.NewSnapshot(record.Channel{}, fixture.NewServer("a", fixture.WithActive(rollback, fleetstatus.HookSucceeded))),
	} {
		t.Run(source, func(t *testing.T) {
			evidence := planEvidence{{}, snapshot}
			heads := evidence.applyRollbacks([]*record.Record{deployed, other})
			history := describeHistories(heads, nil, []*record.Record{deployed})[0]
			require.Equal(t, deployed.GetHistoryID().String(), history.ID)
			require.Equal(t, qualifyName(rollback), history.ActiveReleases[record.DefaultChannel])
			require.Equal(t, "v3", history.Commands[0].Release)
			require.Empty(t, evidence.listPossibleRollbacks(heads[0]))

			selected, err := selectHistory(heads, RecoveryOptions{Releases: []string{"v1"}})
			require.NoError(t, err)
			require.Same(t, heads[0], selected)
			recovered := signer.recoverHistories(selected, heads[1]).State.GetChannel(record.DefaultChannel)
			require.Equal(t, "v1", recovered.Active.Name)
			require.True(t, recovered.Active.IsRollback)
			for _, selected := range append(slices.Clone(heads), nil) {
				require.ErrorContains(t, evidence.checkReleaseChoices(heads, selected, []string{"v3"}), `has rolled back to "v1"`)
			}
		})
	}
}

func TestRecoveryActivatesAnUnprovenReleaseOnlyUnderItsPlan(t *testing.T) {
	_, deployed, other := newPlannedFork(t)
	channel, heads := deployed.State.GetChannel(record.DefaultChannel), []*record.Record{deployed, other}
	evidence := planEvidence{fixture.NewSnapshot(channel)}
	require.Equal(t, map[string]string{record.DefaultChannel: qualifyName(channel.Plan.Fallback)}, evidence.listPossibleRollbacks(evidence.applyRollbacks(heads)[0]))
	require.NoError(t, evidence.checkReleaseChoices(heads, deployed, []string{"v3"}))
	require.ErrorContains(t, evidence.checkReleaseChoices(heads, other, []string{"v3"}), "not known to have succeeded")

	fixture.EditRollout(evidence[0], channel.Active).Result = rollout.ResultSucceeded
	require.Empty(t, evidence.listPossibleRollbacks(deployed))
	require.NoError(t, evidence.checkReleaseChoices(heads, other, []string{"v3"}))
}

func TestRollbackOfAnotherHistoryUndoesNoSuccess(t *testing.T) {
	signer, deployed, _ := newPlannedFork(t)
	channel, cutOff := deployed.State.GetChannel(record.DefaultChannel), *signer.applyChanges(deployed, setLimits(record.Limits{SiteLinkBitsPerSecond: 1e9}))
	deployed = signer.applyChanges(deployed, setLimits(record.Limits{RackIngressBitsPerSecond: 1e9}))
	cutOff.State.Trackers.ID++
	own := &fleetstatus.Snapshot{State: deployed.State}
	fixture.EditRollout(own, channel.Active).Result = rollout.ResultSucceeded
	other := &fleetstatus.Snapshot{State: cutOff.State, Controller: rollout.State{Channels: map[string]rollout.Channel{record.DefaultChannel: {RollbackPosition: channel.GetPlanRollback().Position}}}}
	heads := planEvidence{own, other}.applyRollbacks([]*record.Record{deployed, &cutOff})
	require.Equal(t, "v1", heads[1].State.GetChannel(record.DefaultChannel).Active.Name)
	recovered := signer.recoverHistories(heads[0], heads[1]).State.GetChannel(record.DefaultChannel)
	require.Equal(t, "v3", recovered.Active.Name)
	require.Positive(t, recovered.Active.Position.Compare(channel.GetPlanRollback().Position))
	require.Nil(t, recovered.GetPlanRollback())
}

func TestRecoveryMovesTheFallbackAboveTheDiscardedReleases(t *testing.T) {
	signer, deployed, other := newPlannedFork(t)
	other = signer.applyChanges(other, commitTo(record.DefaultChannel, "v4", false), commitTo(record.DefaultChannel, "v5", false))
	published := signer.applyChanges(deployed, editChannel(record.DefaultChannel, func(channel *channelEdit) error {
		channel.AddPastRollout(record.PastRollout{Release: *channel.Plan.Fallback, IsGood: true})
		channel.Plan = nil
		return nil
	}))
	for _, selected := range []*record.Record{deployed, published} {
		recovery := signer.recoverHistories(selected, other).State
		recovered := recovery.GetChannel(record.DefaultChannel)
		fallback := rollout.GetFallback(recovered)
		require.Equal(t, "v1", fallback.Name)
		require.Positive(t, fallback.Position.Compare(other.State.Position))
		require.Negative(t, fallback.Position.Compare(recovered.Active.Position))
	}
}

func TestDiscardedReleasesAreRetainedLikeStagedOnes(t *testing.T) {
	signer, deployed, other := newPlannedFork(t)
	recovered := signer.recoverHistories(deployed, other).State.GetChannel(record.DefaultChannel)
	require.False(t, findRecent(recovered, "v1").IsOnlyStaged)
	require.True(t, findRecent(recovered, "v2").IsOnlyStaged)
}
