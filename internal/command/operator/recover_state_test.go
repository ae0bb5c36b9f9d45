package operator

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/rollout"
	"rackswarm/internal/format/record"
	"rackswarm/internal/format/topology"
)

func TestRecoveryKeepsTheRollbackAndClearHaltOfOnlyTheChosenHistory(t *testing.T) {
	common := new(testHistory).publishRelease("v1", "1").publishRelease("v2", "2")
	rolledBack := common.fork().publishRelease("v1", "1")
	channel := rolledBack.GetChannel(record.DefaultChannel)
	channel.Active.IsRollback, channel.HaltClearedPosition = true, rolledBack.Position
	rolledBack.Channels[record.DefaultChannel] = channel
	published := common.fork().publishRelease("v3", "3").publishRelease("v4", "4")
	mergeChannel := func(choice string) record.Channel {
		state, err := recoverByReleases(rolledBack, published, choice)
		require.NoError(t, err)
		return state.GetChannel(record.DefaultChannel)
	}
	t.Run("rollback", func(t *testing.T) { require.Nil(t, mergeChannel("v4").ReplacedRollback) })
	t.Run("clear-halt", func(t *testing.T) {
		require.Zero(t, mergeChannel("v4").HaltClearedPosition)
		require.Equal(t, rolledBack.Position, mergeChannel("v1").HaltClearedPosition)
	})
}

func TestRecoveryUnstagesAReleaseWhoseCanariesItRecalls(t *testing.T) {
	common := new(testHistory).publishRelease("v1", "1").publishRelease("v2", "2")
	withCanary := common.fork().publishRelease("v3", "3").commitRelease(record.DefaultChannel, "v4", "4", true, record.Selector{Server: "canary"})
	other := common.fork().publishRelease("a", "a").publishRelease("b", "b").publishRelease("c", "c")
	actual, err := recoverByReleases(withCanary, other, "c")
	require.NoError(t, err)
	require.Nil(t, actual.GetChannel(record.DefaultChannel).Staged)
	require.NotNil(t, findRecent(actual.GetChannel(record.DefaultChannel), "v4"))
}

func TestRecoveryKeepsOnlyTheRollbacksThatPrecedeAReplacedChoice(t *testing.T) {
	// rollBackAndPublish leaves a successful rollback to v1 among the past rollouts.
	rollBackAndPublish := func(history *testHistory, name string) (*testHistory, record.Position) {
		rollback := *history.publishRelease("v1", "1").GetChannel(record.DefaultChannel).Active
		rollback.IsRollback = true
		channel := history.publishRelease(name, name).GetChannel(record.DefaultChannel)
		channel.ReplacedRollback, channel.PastRollouts = &rollback, slices.Insert(channel.PastRollouts, 0, record.PastRollout{Release: rollback, IsGood: true})
		history.Channels[record.DefaultChannel] = channel
		return history, rollback.Position
	}
	common, commonPosition := rollBackAndPublish(new(testHistory).publishRelease("v1", "1").publishRelease("v2", "2"), "v3")
	rejected, rejectedPosition := rollBackAndPublish(common.fork(), "a")
	state, err := recoverByID(common.fork().publishRelease("b", "b"), rejected, "v3")
	require.NoError(t, err)
	actual := state.GetChannel(record.DefaultChannel)
	t.Run("common", func(t *testing.T) {
		require.NotNil(t, actual.ReplacedRollback)
		require.Equal(t, commonPosition, actual.ReplacedRollback.Position)
	})
	t.Run("common, after the choice", func(t *testing.T) {
		state, err := recoverByID(common.fork(), common.fork().publishRelease("b", "b"), "v2")
		require.NoError(t, err)
		require.NotNil(t, state.GetChannel(record.DefaultChannel).ReplacedRollback)
	})
	t.Run("rejected", func(t *testing.T) {
		for _, candidate := range rollout.ListCandidates(actual, topology.Member{}) {
			require.NotEqual(t, rejectedPosition, candidate.Position)
		}
	})
}

func (h *testHistory) stageRelease(name string, canaries ...record.Selector) *testHistory {
	return h.applyEdit(func(channel *channelEdit) {
		channel.stageRelease(record.Release{Name: name})
		channel.Canaries = canaries
	})
}

// applyEdit adds a record that applies edit to the default channel.
func (h *testHistory) applyEdit(edit func(*channelEdit)) *testHistory {
	h.State = h.Clone()
	h.Position.Sequence++
	_ = editChannel(record.DefaultChannel, func(channel *channelEdit) error {
		edit(channel)
		return nil
	})(&h.State)
	return h
}

func TestRecoveryDoesNotReviveARecalledCanary(t *testing.T) {
	first, second := record.Selector{Server: "first"}, record.Selector{Server: "second"}
	common := new(testHistory).publishRelease("v1", "1").stageRelease("v2", first)
	recalled := common.fork().applyEdit(func(channel *channelEdit) { require.NoError(t, channel.rollBackTo(*channel.Active, false)) }).stageRelease("v2", second)
	_, err := recoverByReleases(common, recalled)
	require.ErrorContains(t, err, "--history")
	actual, err := recoverByID(recalled, common)
	require.NoError(t, err)
	require.Equal(t, []record.Selector{second}, actual.GetChannel(record.DefaultChannel).Canaries)
}

func TestPublicationThatARecoveryEndedIsListedOrSuperseded(t *testing.T) {
	for name, countPerHistory := range map[string]int{"displaced later": record.MaxPublicationCount/2 - 1, "beyond the limit": record.MaxPublicationCount} {
		t.Run(name, func(t *testing.T) {
			var names []string
			addPublications := func(history *testHistory, count int) *testHistory {
				for range count {
					names = append(names, fmt.Sprint("release-", len(names)))
					history.applyEdit(func(channel *channelEdit) { channel.addPublication(names[len(names)-1]) })
				}
				return history
			}
			common := addPublications(new(testHistory).publishRelease("v1", "1"), 2)
			merged, err := recoverByReleases(addPublications(common.fork(), countPerHistory), addPublications(common.fork(), countPerHistory))
			require.NoError(t, err)
			actual := addPublications(&testHistory{merged}, 1)
			publications := actual.GetChannel(record.DefaultChannel).Publications
			require.Len(t, publications, record.MaxPublicationCount)
			for _, name := range names {
				_, isSuperseded := actual.Names.FindBinding(record.DefaultChannel, name)
				require.NotEqual(t, isSuperseded, slices.ContainsFunc(publications, func(listed record.Publication) bool { return listed.ReleaseName == name }), name)
			}
		})
	}
}

func TestRecoveryTakesNoOutcomeFromARejectedRollback(t *testing.T) {
	common := new(testHistory).publishRelease("v1", "1").publishRelease("v2", "2")
	replaced := *common.GetChannel(record.DefaultChannel).Active
	published := common.fork().publishRelease("v3", "3").applyEdit(func(channel *channelEdit) {
		channel.AddPastRollout(record.PastRollout{Release: replaced, Outcome: "succeeded", IsGood: true})
	})
	for _, test := range []struct{ outcome, choice, expected string }{
		{"rolled_back", "v3", "succeeded"}, {"rolled_back", "v1", "rolled_back"},
	} {
		rolledBack := common.fork().applyEdit(func(channel *channelEdit) {
			require.NoError(t, channel.rollBackTo(*findRecent(channel.Channel, "v1"), false))
			channel.AddPastRollout(record.PastRollout{Release: replaced, Outcome: test.outcome})
		})
		actual, err := recoverByReleases(published, rolledBack, test.choice)
		require.NoError(t, err)
		require.Equal(t, test.expected, actual.GetChannel(record.DefaultChannel).PastRollouts[0].Outcome, test)
	}
}

func TestRecoveryMovesReleasesAboveARevertedCanary(t *testing.T) {
	common := new(testHistory).publishRelease("v1", "1")
	longer := common.fork()
	longer.Position.Sequence += 10
	failedPosition := longer.stageRelease("v2").Position
	replaceFailedCanary := func(skipsRehash bool) *testHistory {
		return longer.fork().applyEdit(func(channel *channelEdit) {
			channel.addCanary(record.Selector{Server: "canary"}, skipsRehash)
			channel.Canaries = nil // as resolveCanaries omits a server that has reverted
		}).stageRelease("v3")
	}
	published := common.fork().publishRelease("v4", "4")
	for name, test := range map[string]struct {
		a, b    *testHistory
		choices []string
	}{
		"chosen":                 {published, replaceFailedCanary(true), []string{"v4"}},
		"chosen after restaging": {published, replaceFailedCanary(false).stageRelease("v2"), []string{"v4"}},
		"staged":                 {common.fork().stageRelease("v3").stageRelease("v4"), replaceFailedCanary(true), nil},
	} {
		t.Run(name, func(t *testing.T) {
			actual, err := recoverByID(test.a, test.b, test.choices...)
			require.NoError(t, err)
			require.Positive(t, findRecent(actual.GetChannel(record.DefaultChannel), "v4").Position.Compare(failedPosition))
		})
	}
}

func TestRecoveryMovesThePlanAndTheCanariesWithTheActiveRelease(t *testing.T) {
	common := new(testHistory).publishRelease("v1", "1")
	selected, discarded := common.fork().publishRelease("v2", "2").stageRelease("v3", record.Selector{Server: "first"}), common.fork()
	selected.stageRelease("v4", record.Selector{Server: "second"}).applyEdit(func(channel *channelEdit) {
		channel.Plan = &record.Plan{ReleasePosition: channel.Active.Position, Fallback: findRecent(channel.Channel, "v1"), RollsBack: true}
	})
	discarded.Position.Sequence += 10
	state, err := recoverByID(selected, discarded.publishRelease("other", "o"))
	require.NoError(t, err)
	before, actual := selected.GetChannel(record.DefaultChannel), state.GetChannel(record.DefaultChannel)
	require.Equal(t, before.Active.Position, actual.Active.ContinuedPosition)
	require.Equal(t, before.Staged.Position, actual.Staged.ContinuedPosition)
	positions := []record.Position{
		discarded.Position, actual.Active.Position, actual.GetPlanRollback().Position, actual.EarlierCanaries[0].Release.Position, actual.Staged.Position,
	}
	for index := range positions[1:] {
		require.Negative(t, positions[index].Compare(positions[index+1]), index)
	}

	state, err = recoverByID(selected, discarded, "other")
	require.NoError(t, err)
	require.Nil(t, state.GetChannel(record.DefaultChannel).GetPlan())
}

func TestRecoveryKeepsTheStagedFixOfARevertedCanary(t *testing.T) {
	common := new(testHistory).publishRelease("v1", "1")
	fixed := common.fork().publishRelease("v2", "2").stageRelease("v3").applyEdit(func(channel *channelEdit) {
		channel.addCanary(record.Selector{Server: "canary"}, false)
		channel.Canaries = nil // as resolveCanaries omits a server that has reverted
	}).stageRelease("v4")
	actual, err := recoverByReleases(common, fixed, "v2")
	require.NoError(t, err)
	require.True(t, isNamed(actual.GetChannel(record.DefaultChannel).Staged, "v4"))
}

func TestRecoveryReachesARevertedCanaryThatSkippedTheChosenRelease(t *testing.T) {
	common := new(testHistory).publishRelease("v1", "1")
	chosen := common.fork().publishRelease("v2", "2").stageRelease("v3")
	failedPosition := chosen.Position
	chosen.applyEdit(func(channel *channelEdit) {
		channel.addCanary(record.Selector{Server: "canary"}, false)
		channel.Canaries = nil // as resolveCanaries omits a server that has reverted
	}).stageRelease("v4")
	actual, err := recoverByReleases(common, chosen, "v2")
	require.NoError(t, err)
	active := actual.GetChannel(record.DefaultChannel).Active
	require.True(t, isNamed(active, "v2"))
	require.Positive(t, active.Position.Compare(failedPosition))
}

func TestRecentReleasesOfTheSelectedHistoryKeepTheirEntries(t *testing.T) {
	common := new(testHistory).publishRelease("v1", "1").publishRelease("v2", "2")
	selected, discarded := common.fork().commitRelease(record.DefaultChannel, "checkpoint", "c", true).publishRelease("v3", "3"), common.fork()
	findRecent(selected.GetChannel(record.DefaultChannel), "checkpoint").IsOnlyStaged = true
	for index := range record.MaxRecentCount {
		discarded.publishRelease(fmt.Sprint("x", index), fmt.Sprint("x", index))
	}
	state, err := recoverByID(selected, discarded.publishRelease("v1", "1"))
	require.NoError(t, err)
	require.Equal(t, selected.GetChannel(record.DefaultChannel).Recent[1:], state.GetChannel(record.DefaultChannel).Recent[1:4])
}

func TestRecoveryMarksOnlyTheDiscardedSelectionOfACommonRelease(t *testing.T) {
	common := new(testHistory).publishRelease("v1", "1").publishRelease("v2", "2")
	selected, discarded := common.fork().publishRelease("v3", "3"), common.fork()
	discarded.Position = record.Position{Epoch: 1}
	next := selected.Clone()
	next.Position = record.Position{Epoch: 2, Sequence: 1}
	heads := []*record.Record{selected.buildHead(), discarded.publishRelease("v1", "1").buildHead()}
	require.NoError(t, discardHistories(&next, heads[0], heads, RecoveryOptions{}))
	var isDiscarded []bool
	for _, release := range discarded.GetChannel(record.DefaultChannel).Recent {
		isDiscarded = append(isDiscarded, next.Names.IndexDiscardMarkers().IsDiscarded(record.DefaultChannel, &release))
	}
	require.Equal(t, []bool{true, false, false}, isDiscarded, "the rollback to v1, v2, and the publication of v1")
}
