package operator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/activation/rollout"
	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/format/record"
	"rackswarm/internal/format/topology"
)

func TestFormerCanaryKeepsItsReleaseWithoutItsActivationHistory(t *testing.T) {
	signer, head := newTestSigner(t)
	canary := topology.Member{Name: "canary"}
	head = signer.applyChanges(head, commitTo(record.DefaultChannel, "v1", false), commitTo(record.DefaultChannel, "v2", true, record.Selector{Server: canary.Name}),
		commitTo(record.DefaultChannel, "v3", true, record.Selector{Server: "other"}), commitTo(record.DefaultChannel, "v4", true))
	channel := head.State.GetChannel(record.DefaultChannel)
	require.Equal(t, "v2", rollout.ListCandidates(channel, canary)[0].Name)
	require.Equal(t, channel.Active, rollout.ListCandidates(channel, topology.Member{Name: "new"})[0])

	head = signer.applyChanges(head, editChannel(record.DefaultChannel, func(edit *channelEdit) error { return edit.rollBackTo(*channel.Active, false) }))
	require.Equal(t, "v1", rollout.ListCandidates(head.State.GetChannel(record.DefaultChannel), canary)[0].Name)
}

func newCanaryStatus(name string, report fleetstatus.ChannelReport) fleetstatus.NodeStatus {
	report.Name = record.DefaultChannel
	return fleetstatus.NodeStatus{Member: topology.Member{Name: name}, IsReachable: true, HasReport: true, Report: fleetstatus.Report{Channels: []fleetstatus.ChannelReport{report}}}
}

func TestStagingNeedsTheStateOfEveryUncordonedCanary(t *testing.T) {
	var model fleetModel
	model.publishRelease(t, "v1", false)
	model.publishRelease(t, "v2", true)
	require.NoError(t, model.activateRelease("v2", record.Selector{Server: "canary"}))
	staged := model.startPublication("v3", true)
	stageRelease := func(snapshot *fleetstatus.Snapshot, cordonedNames ...string) error {
		return model.applyChange(func(channel *channelEdit) error {
			channel.getSnapshot, channel.next.CordonedNames = func() *fleetstatus.Snapshot { return snapshot }, cordonedNames
			return staged.commitRelease(channel)
		})
	}
	snapshot := &fleetstatus.Snapshot{Nodes: []fleetstatus.NodeStatus{{Member: topology.Member{Name: "canary"}}, {Member: topology.Member{Name: "other"}}}}
	require.ErrorContains(t, stageRelease(nil), "no tracker has reported")
	require.ErrorContains(t, stageRelease(snapshot), "whether its canary canary runs it")
	snapshot.Nodes[0].IsEphemeral = true
	require.ErrorContains(t, stageRelease(snapshot), "whether its canary canary runs it")
	require.NoError(t, stageRelease(snapshot, "canary"))
	require.Equal(t, "v1", rollout.ListCandidates(model.getChannel(), topology.Member{Name: "canary"})[0].Name)
}

func TestNewOrRevertedServerIsNoFormerCanary(t *testing.T) {
	var model fleetModel
	model.publishRelease(t, "v1", false)
	model.publishRelease(t, "v2", true)
	require.NoError(t, model.activateRelease("v2", record.Selector{Percent: 100}))
	reverted := fleetstatus.ChannelReport{Name: record.DefaultChannel, ActiveRelease: "v1", FailedPosition: model.getChannel().Staged.Position}
	snapshot := &fleetstatus.Snapshot{Nodes: []fleetstatus.NodeStatus{
		newCanaryStatus("canary", fleetstatus.ChannelReport{ActiveRelease: "v2"}), newCanaryStatus("downloading", fleetstatus.ChannelReport{ActiveRelease: "v1"}),
		newCanaryStatus("halted", fleetstatus.ChannelReport{ActiveRelease: "v1", MaxReloadPercent: 25}), newCanaryStatus("reverted", reverted),
	}}
	staged := model.startPublication("v3", true)
	require.NoError(t, model.applyChange(func(channel *channelEdit) error {
		channel.getSnapshot = func() *fleetstatus.Snapshot { return snapshot }
		return staged.commitRelease(channel)
	}))
	for name, expected := range map[string]string{"canary": "v2", "reverted": "v1", "halted": "v1", "downloading": "v1", "new": "v1"} {
		require.Equal(t, expected, rollout.ListCandidates(model.getChannel(), topology.Member{Name: name})[0].Name, name)
	}
}

func TestServerThatCrashesHaveHaltedIsNoFormerCanary(t *testing.T) {
	var model fleetModel
	model.publishRelease(t, "v1", false)
	model.publishRelease(t, "v2", true)
	require.NoError(t, model.activateRelease("v2", record.Selector{Percent: 100}))
	halted := fleetstatus.ChannelReport{Name: record.DefaultChannel, ActiveRelease: "v1", MaxReloadPercent: 25}
	snapshot := &fleetstatus.Snapshot{Nodes: []fleetstatus.NodeStatus{
		{Member: topology.Member{Name: "crashed"}}, newCanaryStatus("halted", halted),
	}}
	entries := map[string]rollout.Entry{"crashed": {Phase: rollout.PhaseGranted}}
	snapshot.Controller.Channels = map[string]rollout.Channel{record.DefaultChannel: {Rollouts: []*rollout.Rollout{{Position: model.getChannel().Staged.Position, Entries: entries}}}}
	staged := model.startPublication("v3", true)
	require.NoError(t, model.applyChange(func(channel *channelEdit) error {
		channel.getSnapshot = func() *fleetstatus.Snapshot { return snapshot }
		return staged.commitRelease(channel)
	}))
	require.Equal(t, []record.Selector{{Server: "crashed"}}, model.getChannel().EarlierCanaries[0].Selectors)
}

func TestRestagingIsNoActivation(t *testing.T) {
	var model fleetModel
	model.publishRelease(t, "v1", false)
	model.publishRelease(t, "v2", false)
	model.publishRelease(t, "v1", true)
	require.True(t, model.getChannel().Recent[0].IsOnlyStaged)
}
