package operator

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"rackswarm/internal/format/manifest"
	"rackswarm/internal/format/record"
	"rackswarm/internal/format/topology"
)

// testHistory is the unsigned head of one history, built without the commands.
type testHistory struct{ record.State }

func (h *testHistory) fork() *testHistory { return &testHistory{h.Clone()} }

// commitRelease makes a release active or staged in channelName.
func (h *testHistory) commitRelease(channelName, name, content string, isStaged bool, canaries ...record.Selector) *testHistory {
	h.State = h.Clone()
	h.Position.Sequence, h.Position.Nonce = h.Position.Sequence+1, h.Position.Nonce*31+uint64(content[0])
	release := record.Release{Name: name, ManifestDigest: manifest.ComputeDigest([]byte(content)), Position: h.Position}
	channel := h.GetChannel(channelName)
	if channel.Staged, channel.Canaries = &release, canaries; !isStaged {
		channel.Active, channel.Staged, channel.Canaries = &release, nil, nil
	}
	channel.Recent = slices.Insert(channel.Recent, 0, release)
	channel.Recent[0].IsOnlyStaged = isStaged
	h.Channels[channelName], h.Names = channel, h.Names.Bind(channelName, release)
	return h
}

func (h *testHistory) publishRelease(name, content string) *testHistory {
	return h.commitRelease(record.DefaultChannel, name, content, false)
}

func (h *testHistory) buildHead() *record.Record {
	return &record.Record{State: h.State, Digest: sha256.Sum256(fmt.Appendf(nil, "%p", h))}
}

// recoverTestHistories returns the state after a recovery of histories with options.
func recoverTestHistories(options RecoveryOptions, histories ...*testHistory) (record.State, error) {
	var heads []*record.Record
	for _, history := range histories {
		heads = append(heads, history.buildHead())
	}
	slices.SortFunc(heads, func(a, b *record.Record) int { return record.ComparePositions(b, a) })
	selected, err := selectHistory(heads, options)
	if selected == nil {
		return record.State{}, cmp.Or[error](err, &SelectionError{})
	}
	next := selected.State.Clone()
	next.Position = record.Position{Generation: heads[0].State.Position.Generation, Epoch: 1, Sequence: 1}
	err = discardHistories(&next, selected, heads, options)
	return next, err
}

// recoverByReleases is recoverTestHistories with only --release flags.
func recoverByReleases(a, b *testHistory, releases ...string) (record.State, error) {
	return recoverTestHistories(RecoveryOptions{Releases: releases}, a, b)
}

// recoverByID is recoverTestHistories with the --history flag of selected.
func recoverByID(selected, discarded *testHistory, releases ...string) (record.State, error) {
	return recoverTestHistories(RecoveryOptions{HistoryID: selected.buildHead().GetHistoryID().String(), Releases: releases}, selected, discarded)
}

func TestRecoveryTakesEveryChannelFromTheSelectedHistory(t *testing.T) {
	common := new(testHistory).publishRelease("v1", "1")
	a, b := common.fork().commitRelease("asr", "a=1", "a", false), common.fork().commitRelease(record.DefaultChannel, "v2", "2", true)
	a.Limits, a.CordonedNames = record.Limits{RackIngressBitsPerSecond: 5, SiteLinkBitsPerSecond: 9}, []string{"x"}
	b.Limits, b.CordonedNames = record.Limits{IsPaused: true, SiteLinkBitsPerSecond: 7}, []string{"w", "x"}

	actual, err := recoverByID(a, b)
	require.NoError(t, err)
	require.Equal(t, a.Limits, actual.Limits)
	require.Equal(t, a.CordonedNames, actual.CordonedNames)
	require.Nil(t, actual.GetChannel(record.DefaultChannel).Staged)
	require.NotNil(t, findRecent(actual.GetChannel(record.DefaultChannel), "v2"))

	recovered := &record.Record{State: actual}
	require.NoError(t, checkSelectionInEffect(recovered, RecoveryOptions{HistoryID: a.buildHead().GetHistoryID().String(), Releases: []string{"asr=a=1", "v1"}}))
	require.ErrorContains(t, checkSelectionInEffect(recovered, RecoveryOptions{Releases: []string{"v2"}}), "not the active release")
	require.ErrorContains(t, checkSelectionInEffect(recovered, RecoveryOptions{HistoryID: b.buildHead().GetHistoryID().String()}), "know only the history")

	actual, err = recoverByID(b, a)
	require.NoError(t, err)
	require.Equal(t, b.Limits, actual.Limits)
	require.Nil(t, actual.GetChannel("asr").Active)
	require.True(t, isNamed(actual.GetChannel("asr").Staged, "a=1"))
}

func TestRecoveryNeedsASelectionUnlessTheHistoriesHaveEqualEffect(t *testing.T) {
	common := new(testHistory).publishRelease("v1", "1")
	paused, cordoned, longer := common.fork(), common.fork(), common.fork()
	paused.Limits.IsPaused, cordoned.CordonedNames, longer.Position.Sequence = true, []string{"x"}, 10
	for _, other := range []*testHistory{paused, cordoned, common.fork().stageRelease("v2"), common.fork().commitRelease("asr", "a1", "a", false)} {
		for _, releases := range [][]string{nil, {"v1"}} {
			_, err := recoverByReleases(common, other, releases...)
			require.ErrorContains(t, err, "--history")
		}
	}
	actual, err := recoverByReleases(common, longer)
	require.NoError(t, err)
	require.Equal(t, common.Channels, actual.Channels)
}

func TestRecoveryRefusesAMissingOrInvalidChoice(t *testing.T) {
	common := new(testHistory).publishRelease("v1", "1")
	a, b := common.fork().publishRelease("v2", "a"), common.fork().publishRelease("v2", "b")
	for _, options := range []RecoveryOptions{{}, {Releases: []string{"v1"}}, {Releases: []string{"v2"}}, {HistoryID: "unknown"}} {
		_, err := recoverTestHistories(options, a, b)
		require.ErrorContains(t, err, "--history")
	}
	for expected, releases := range map[string][]string{"the recent releases": {"v9"}, "selects both": {"v1", "default=v2"}, "expected [CHANNEL=]NAME": {"default="}} {
		_, err := recoverByID(a, b, releases...)
		require.ErrorContains(t, err, expected)
	}
	_, err := recoverByReleases(a.commitRelease("asr", "a1", "a", false), b.commitRelease("asr", "b1", "b", false), "asr=a1")
	require.ErrorContains(t, err, "--history", "the default channel differs too")
}

func TestRecoveryRenamesTheOtherReleaseWithTheSelectedName(t *testing.T) {
	a, b := new(testHistory).publishRelease("v2", "a"), new(testHistory).publishRelease("v2", "b")
	selected, other := a.GetChannel(record.DefaultChannel).Active, b.GetChannel(record.DefaultChannel).Active
	actual, err := recoverByReleases(a, b, qualifyName(selected))
	require.NoError(t, err)
	for name, expected := range map[string]*record.Release{"v2": selected, qualifyName(other): other} {
		binding, _ := actual.Names.FindBinding(record.DefaultChannel, name)
		require.True(t, binding.Matches(*expected))
		require.Equal(t, expected.ManifestDigest, findRecent(actual.GetChannel(record.DefaultChannel), name).ManifestDigest)
	}
}

func TestRecoveryActivatesNoReleaseOfAReplacedKeyWithoutAChoice(t *testing.T) {
	common := new(testHistory).publishRelease("v1", "1")
	rotated, replaced := common.fork().publishRelease("v2", "2"), common.fork().commitRelease("asr", "a1", "a", false)
	rotated.Position.Generation++
	for _, releases := range [][]string{nil, {"v1"}} {
		_, err := recoverByReleases(rotated, replaced, releases...)
		require.ErrorContains(t, err, "--history")
	}
	_, err := recoverByReleases(rotated, replaced, "v1", "asr=a1")
	require.NoError(t, err)
}

func TestRecoveryDoesNotStageASupersededReleaseAgain(t *testing.T) {
	common := new(testHistory).publishRelease("v1", "1").commitRelease(record.DefaultChannel, "v2", "2", true)
	actual, err := recoverByReleases(common.fork(), common.fork().publishRelease("fix", "f"), "fix")
	require.NoError(t, err)
	repeated := *common.GetChannel(record.DefaultChannel).Staged
	require.ErrorIs(t, (&Operator{channel: record.DefaultChannel}).readChannel(actual).checkName(repeated, false), ErrSuperseded)
}

func TestCordonedServerFollowsOnlyARollbackToAnOlderReleaseAfterAMerge(t *testing.T) {
	common := new(testHistory).publishRelease("v1", "1").publishRelease("v2", "2").publishRelease("v3", "3")
	common.CordonedNames = []string{"server"}
	actual, err := recoverByReleases(common.fork(), common.fork())
	require.NoError(t, err)
	for name, expected := range map[string]bool{"v1": false, "v3": true} {
		require.Equal(t, expected, actual.IsBlockedByCordon("server", record.DefaultChannel, "v2", &record.Release{Name: name, IsRollback: true}), name)
	}
}

func TestRecoveryMovesServersOnlyToTheChosenRelease(t *testing.T) {
	servers := []topology.Member{{Name: "canary"}, {Name: "other"}}
	rapid.Check(t, func(t *rapid.T) {
		names := []string{"0"}
		extendHistory := func(history *testHistory) *testHistory {
			for _, kind := range rapid.SliceOfN(rapid.IntRange(0, 2), 0, 2).Draw(t, "commands") {
				name := string(rune('0' + len(names)))
				names = append(names, name)
				history.commitRelease(record.DefaultChannel, name, name, kind > 0, []record.Selector{{Server: "canary"}}[:kind/2]...)
			}
			return history
		}
		common := extendHistory(new(testHistory).publishRelease("0", "0"))
		sides := []*testHistory{extendHistory(common.fork()), extendHistory(common.fork())}
		choices := rapid.SliceOfN(rapid.SampledFrom(names), 0, 1).Draw(t, "choices")
		state, err := recoverByID(sides[0], sides[1], choices...)
		require.NoError(t, err)
		recovered := state.GetChannel(record.DefaultChannel)
		require.Len(t, recovered.Recent, len(names))
		require.True(t, recovered.Staged == nil || recovered.Staged.Position.Compare(recovered.Active.Position) > 0)
		require.LessOrEqual(t, getTarget(recovered).Position.Compare(state.Position), 0)
		for _, server := range servers {
			target := recovered.SelectRelease(server)
			require.Equal(t, append(choices, sides[0].GetChannel(record.DefaultChannel).SelectRelease(server).Name)[0], target.Name)
			for _, side := range sides {
				running := side.GetChannel(record.DefaultChannel).SelectRelease(server)
				require.True(t, target.Name == running.Name || target.Position.Compare(running.Position) > 0)
			}
		}
	})
}
