package operator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/rollout"
	"rackswarm/internal/format/record"
	"rackswarm/internal/format/topology"
)

// deployRelease makes a release active with a plan whose fallback is the recent release v1.
func (h *testHistory) deployRelease(name string) *testHistory {
	replaced := *h.GetChannel(record.DefaultChannel).Active
	channel := h.publishRelease(name, name).GetChannel(record.DefaultChannel)
	channel.AddPastRollout(record.PastRollout{Release: replaced, IsGood: replaced.Name == "v1"})
	channel.Plan = &record.Plan{ReleasePosition: channel.Active.Position, Fallback: findRecent(channel, "v1"), RollsBack: true}
	h.Channels[record.DefaultChannel] = channel
	return h
}

// forkEpoch returns a history that a recovery has continued from h in a later epoch.
func (h *testHistory) forkEpoch() *testHistory {
	forked := h.fork()
	forked.Position.Epoch, forked.Position.Sequence = h.Position.Epoch+1, 1
	return forked
}

func (h *testHistory) getTarget() *record.Release {
	return getTarget(h.GetChannel(record.DefaultChannel))
}

// discardHistory returns the history after a recovery that selects h.
func (h *testHistory) discardHistory(t *testing.T, discarded *testHistory, releases ...string) *testHistory {
	t.Helper()
	next, heads := h.Clone(), []*record.Record{h.buildHead(), discarded.buildHead()}
	next.Position = record.Position{Epoch: max(h.Position.Epoch, discarded.Position.Epoch) + 1, Sequence: 1}
	require.NoError(t, discardHistories(&next, heads[0], heads, RecoveryOptions{Releases: releases}))
	return &testHistory{next}
}

// selectNextRelease returns the name of the release that a server on running switches to while blocked is withheld, or "".
func (h *testHistory) selectNextRelease(running, blocked *record.Release) string {
	report := rollout.Report{RunningName: running.Name, RunningPosition: running.Position}
	assignment := rollout.Assignment{BlockedPositions: []record.Position{blocked.Position}}
	if release := rollout.SelectRelease(h.State, record.DefaultChannel, topology.Member{Name: "canary"}, report, assignment); release != nil {
		return release.Name
	}
	return ""
}

func TestRecoveriesMoveOnlyServersWithDiscardedReleasesToTheFallback(t *testing.T) {
	history := new(testHistory).publishRelease("v0", "0")
	expected := map[*record.Release]string{history.getTarget(): "v1"}
	expected[history.publishRelease("v1", "1").getTarget()] = ""
	expected[history.commitRelease(record.DefaultChannel, "staged", "s", true, record.Selector{Server: "canary"}).getTarget()] = ""
	expected[history.deployRelease("v2").getTarget()] = ""
	expected[history.deployRelease("v3").getTarget()] = ""
	for _, name := range []string{"x", "y", "z"} {
		discarded := history.forkEpoch().publishRelease(name, name)
		expected[discarded.getTarget()], history = "v1", history.discardHistory(t, discarded)
		for running, expectedName := range expected {
			require.Equal(t, expectedName, history.selectNextRelease(running, history.getTarget()), "%s, after %s is discarded", running.Name, name)
			require.Equal(t, "v3", history.selectNextRelease(running, &record.Release{}), running.Name)
		}
		expected[history.GetChannel(record.DefaultChannel).Plan.Fallback] = ""
	}
}

func TestCanaryOfAHaltedReleaseKeepsItAfterARecovery(t *testing.T) {
	selected := new(testHistory).publishRelease("v1", "1").commitRelease(record.DefaultChannel, "v2", "2", true, record.Selector{Server: "canary"})
	discarded := selected.forkEpoch().publishRelease("x", "x")
	recovered := selected.discardHistory(t, discarded)
	require.Empty(t, recovered.selectNextRelease(selected.getTarget(), recovered.getTarget()))
	require.Equal(t, "v1", selected.discardHistory(t, discarded, "v1").selectNextRelease(selected.getTarget(), &record.Release{}))
}

func TestServerLeavesAStagedReleaseThatOnlyADiscardedHistoryHasActivated(t *testing.T) {
	for _, canaries := range [][]record.Selector{nil, {{Server: "other"}}} {
		for _, isReplaced := range []bool{false, true} {
			selected := new(testHistory).publishRelease("v1", "1").commitRelease(record.DefaultChannel, "v2", "2", true, canaries...)
			staged, discarded := selected.getTarget(), selected.forkEpoch()
			discarded.Channels[record.DefaultChannel] = record.Channel{Active: staged, Recent: discarded.GetChannel(record.DefaultChannel).Recent}
			if isReplaced {
				selected.commitRelease(record.DefaultChannel, "v3", "3", true)
			}
			require.Equal(t, "v1", selected.discardHistory(t, discarded).selectNextRelease(staged, &record.Release{}), "canaries %v, replaced: %t", canaries, isReplaced)
		}
	}
}

func TestServerLeavesADiscardedPromotionDuringAPlan(t *testing.T) {
	selected := new(testHistory).publishRelease("v1", "1").commitRelease(record.DefaultChannel, "v2", "2", true)
	staged, discarded := selected.getTarget(), selected.forkEpoch()
	discarded.Channels[record.DefaultChannel] = record.Channel{Active: staged, Recent: discarded.GetChannel(record.DefaultChannel).Recent}
	recovered := selected.deployRelease("v3").discardHistory(t, discarded)
	require.Equal(t, "v1", recovered.selectNextRelease(staged, recovered.getTarget()))
}

func TestCanaryThatTheRecordOmitsKeepsItsReleaseAfterARecovery(t *testing.T) {
	selected := new(testHistory).publishRelease("v1", "1").commitRelease(record.DefaultChannel, "v2", "2", true, record.Selector{Server: "canary"})
	running := selected.getTarget()
	selected.commitRelease(record.DefaultChannel, "v3", "3", true) // The canary is absent, so EarlierCanaries omits it.
	require.Empty(t, selected.selectNextRelease(running, &record.Release{}))
	for _, name := range []string{"x", "y"} {
		selected = selected.discardHistory(t, selected.forkEpoch().publishRelease(name, name))
		require.Empty(t, selected.selectNextRelease(running, &record.Release{}), "after %s is discarded", name)
	}
}

func TestRecoveryMovesOnlyTheFallbackOfALaterHistory(t *testing.T) {
	common := new(testHistory).publishRelease("v1", "1")
	selected, discarded := common.forkEpoch().deployRelease("v2"), common.fork().publishRelease("x", "x")
	recovered := selected.discardHistory(t, discarded)
	require.Equal(t, selected.getTarget(), recovered.getTarget())
	require.Equal(t, "v1", recovered.selectNextRelease(discarded.getTarget(), recovered.getTarget()))
	require.Empty(t, recovered.selectNextRelease(common.getTarget(), recovered.getTarget()))
}

func TestServerLeavesDiscardedFilesWithTheNameOfAWithheldRelease(t *testing.T) {
	common := new(testHistory).publishRelease("v1", "1")
	for content, expected := range map[string]string{"other": "v1", "v2": ""} {
		discarded := common.forkEpoch().publishRelease("v2", content)
		recovered := common.fork().deployRelease("v2").discardHistory(t, discarded)
		require.Equal(t, expected, recovered.selectNextRelease(discarded.getTarget(), recovered.getTarget()), content)
	}
}

func TestServerKeepsTheReleaseThatAHaltedChoiceHasReplaced(t *testing.T) {
	selected := new(testHistory).publishRelease("v1", "1").deployRelease("v2")
	recovered := selected.discardHistory(t, selected.forkEpoch().publishRelease("x", "x").publishRelease("z", "z"), "x")
	require.Empty(t, recovered.selectNextRelease(selected.getTarget(), recovered.getTarget()))
	require.Contains(t, recovered.GetChannel(record.DefaultChannel).PastRollouts, record.PastRollout{Release: *selected.getTarget()})
}
