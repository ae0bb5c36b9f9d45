package operator

import (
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
	h.Channels[channelName], h.Names = channel, h.Names.Bind(channelName, release)
	return h
}

func (h *testHistory) publishRelease(name, content string) *testHistory {
	return h.commitRelease(record.DefaultChannel, name, content, false)
}

func mergeTestHistories(a, b *testHistory, releases ...string) (record.State, error) {
	heads := []*record.Record{{State: a.State}, {State: b.State}}
	slices.SortFunc(heads, func(a, b *record.Record) int { return record.ComparePositions(b, a) })
	next := heads[0].State.Clone()
	next.Position.Epoch, next.Position.Sequence = 1, 1
	err := mergeHistories(&next, heads, releases)
	return next, err
}

func TestMergeKeepsTheChannelsCordonsAndStricterLimitsOfBothHistories(t *testing.T) {
	common := new(testHistory).publishRelease("v1", "1")
	a, b := common.fork().commitRelease("asr", "a=1", "a", false), common.fork().commitRelease(record.DefaultChannel, "v2", "2", true)
	a.Limits, a.CordonedNames = record.Limits{RackIngressBitsPerSecond: 5, SiteLinkBitsPerSecond: 9}, []string{"x"}
	b.Limits, b.CordonedNames = record.Limits{IsPaused: true, SiteLinkBitsPerSecond: 7}, []string{"w", "x"}

	actual, err := mergeTestHistories(a, b)
	require.NoError(t, err)
	require.Equal(t, record.Limits{IsPaused: true, RackIngressBitsPerSecond: 5, SiteLinkBitsPerSecond: 7}, actual.Limits)
	require.Equal(t, []string{"w", "x"}, actual.CordonedNames)
	require.Equal(t, map[string]record.Channel{"asr": a.Channels["asr"], record.DefaultChannel: b.Channels[record.DefaultChannel]}, actual.Channels)
	require.NoError(t, checkReleasesActive(actual, []string{"asr=a=1", "v1"}))
	require.ErrorContains(t, checkReleasesActive(actual, []string{"v2"}), "not the active release")
}

func TestMergeRefusesAMissingOrInvalidChoice(t *testing.T) {
	common := new(testHistory).publishRelease("v1", "1")
	a, b := common.fork().publishRelease("v2", "a"), common.fork().publishRelease("v2", "b")
	for expected, releases := range map[string][]string{
		"select different releases": nil,
		"is ambiguous":              {"v2"},
		"the recent releases":       {"v9"},
		"selects both":              {"v1", "default=v2"},
		"expected [CHANNEL=]NAME":   {"default="},
	} {
		_, err := mergeTestHistories(a, b, releases...)
		require.ErrorContains(t, err, expected)
	}
}

func TestMergeRenamesTheOtherReleaseWithTheSelectedName(t *testing.T) {
	a, b := new(testHistory).publishRelease("v2", "a"), new(testHistory).publishRelease("v2", "b")
	selected, other := a.GetChannel(record.DefaultChannel).Active, b.GetChannel(record.DefaultChannel).Active
	actual, err := mergeTestHistories(a, b, qualifyName(selected))
	require.NoError(t, err)
	for name, expected := range map[string]*record.Release{"v2": selected, qualifyName(other): other} {
		binding, _ := actual.Names.FindBinding(record.DefaultChannel, name)
		require.True(t, binding.Matches(*expected))
		require.Equal(t, expected.ManifestDigest, findRecent(actual.GetChannel(record.DefaultChannel), name).ManifestDigest)
	}
}

func TestMergeActivatesNoReleaseOfAReplacedKeyWithoutAChoice(t *testing.T) {
	common := new(testHistory).publishRelease("v1", "1")
	rotated, replaced := common.fork(), common.fork().commitRelease("asr", "a1", "a", false)
	rotated.Position.Generation++
	_, err := mergeTestHistories(rotated, replaced)
	require.ErrorContains(t, err, "only a replaced key")
	_, err = mergeTestHistories(rotated, replaced, "asr=a1")
	require.NoError(t, err)
}

func TestMergeDoesNotStageASupersededReleaseAgain(t *testing.T) {
	common := new(testHistory).publishRelease("v1", "1").commitRelease(record.DefaultChannel, "v2", "2", true)
	actual, err := mergeTestHistories(common.fork(), common.fork().publishRelease("fix", "f"), "fix")
	require.NoError(t, err)
	repeated := *common.GetChannel(record.DefaultChannel).Staged
	require.ErrorIs(t, (&Operator{channel: record.DefaultChannel}).readChannel(actual).checkName(repeated, false), ErrSuperseded)
}

func TestCordonedServerFollowsOnlyARollbackToAnOlderReleaseAfterAMerge(t *testing.T) {
	common := new(testHistory).publishRelease("v1", "1").publishRelease("v2", "2").publishRelease("v3", "3")
	common.CordonedNames = []string{"server"}
	actual, err := mergeTestHistories(common.fork(), common.fork())
	require.NoError(t, err)
	for name, expected := range map[string]bool{"v1": false, "v3": true} {
		require.Equal(t, expected, actual.IsBlockedByCordon("server", record.DefaultChannel, "v2", &record.Release{Name: name, IsRollback: true}), name)
	}
}

func TestMergeMovesServersOnlyToTheChosenRelease(t *testing.T) {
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
		state, err := mergeTestHistories(sides[0], sides[1], choices...)
		if err != nil {
			require.Empty(t, choices, err)
			return
		}
		merged := state.GetChannel(record.DefaultChannel)
		require.Len(t, merged.Recent, len(names))
		require.True(t, merged.Staged == nil || merged.Staged.Position.Compare(merged.Active.Position) > 0)
		for _, side := range sides {
			for _, server := range servers {
				running, target := side.GetChannel(record.DefaultChannel).SelectRelease(server), merged.SelectRelease(server)
				require.Equal(t, append(choices, running.Name)[0], target.Name)
				require.True(t, target.Name == running.Name || target.Position.Compare(running.Position) > 0)
			}
		}
	})
}
