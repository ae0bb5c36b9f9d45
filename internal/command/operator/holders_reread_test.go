package operator

import (
	"context"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/core/fleetstatus/fleetstatustest"
	"rackswarm/internal/format/record"
)

func TestRollbackAsksHoldersUntilOneIsIntact(t *testing.T) {
	const holderCount = 5 * maxAskedServerCount
	holders := slices.Repeat([]*fleetstatus.NodeStatus{{}}, holderCount)
	runRereads := func(isIntact bool, err error) (damagedCount, requestCount int) {
		var count atomic.Int64
		hasIntactCopy, damagedCount := rereadUntilIntact(t.Context(), holders, func(context.Context, *fleetstatus.NodeStatus) (bool, error) {
			count.Add(1)
			return isIntact, err
		})
		require.Equal(t, isIntact, hasIntactCopy)
		return damagedCount, int(count.Load())
	}
	damagedCount, _ := runRereads(false, nil)
	require.Equal(t, holderCount, damagedCount)
	damagedCount, requestCount := runRereads(true, nil)
	require.Zero(t, damagedCount)
	require.LessOrEqual(t, requestCount, maxAskedServerCount)
	damagedCount, _ = runRereads(false, syscall.ECONNREFUSED)
	require.Zero(t, damagedCount)
}

func TestRollbackWaitsForTheRereadOfASlowDisk(t *testing.T) {
	const sizeBytes, bytesPerSecond = 100e9, 10e6
	require.Greater(t, computeRollbackRereadTimeout(sizeBytes, 2), sizeBytes/bytesPerSecond*time.Second)
}

func TestRollbackYieldsOnlyToALaterActivation(t *testing.T) {
	for _, isStaged := range []bool{false, true} {
		var model fleetModel
		model.publishRelease(t, "v1", false)
		model.publishRelease(t, "v2", false)
		earlier := model.startPublication("v3", isStaged)
		initial, startPosition := model.state.Clone().GetChannel(record.DefaultChannel), model.state.Position
		require.NoError(t, model.applyChange(earlier.commitRelease))
		require.Nil(t, findLaterRelease(initial, model.getChannel(), startPosition, "v1"))
		isNeeded, err := checkPreviousTarget(initial, model.getChannel(), "v1")
		require.NoError(t, err)
		require.True(t, isNeeded)

		model.publishRelease(t, "checkpoint", true)
		require.Nil(t, findLaterRelease(initial, model.getChannel(), startPosition, "v1"))
		model.publishRelease(t, "fix", false)
		require.Equal(t, "fix", findLaterRelease(initial, model.getChannel(), startPosition, "v1").Name)
	}
}

func TestRollbackYieldsToALaterCommandUnderTheNameOfAnEarlierPublication(t *testing.T) {
	for _, command := range []string{"activate", "deploy", "publish"} {
		t.Run(command, func(t *testing.T) {
			var model fleetModel
			model.publishRelease(t, "v1", false)
			model.publishRelease(t, "v2", false)
			earlier := model.startPublication("v3", true)
			if command == "publish" {
				earlier.release.SizeBytes++ // The later command has other files.
			}
			require.NoError(t, model.applyChange(earlier.announceUpload))
			initial, startPosition := model.state.Clone().GetChannel(record.DefaultChannel), model.state.Position
			switch command {
			case "publish":
				model.publishRelease(t, "v3", false)
			case "deploy":
				require.NoError(t, model.applyChange(earlier.commitRelease))
				later := model.startPublication("v3", false)
				require.NoError(t, model.applyChange(func(channel *channelEdit) error {
					channel.plan = &record.Plan{}
					return later.commitRelease(channel)
				}))
			default:
				require.NoError(t, model.applyChange(earlier.commitRelease))
				require.NoError(t, model.applyChange(func(channel *channelEdit) error { return channel.activateStaged("v3", nil, false) }))
			}

			require.True(t, isNamed(findLaterRelease(initial, model.getChannel(), startPosition, "v1"), "v3"))
			_, err := checkPreviousTarget(initial, model.getChannel(), "v1")
			require.ErrorIs(t, err, ErrSuperseded)
		})
	}
}

func TestRollbackSupersedesTheRepetitionOfAnEarlierPublication(t *testing.T) {
	var model fleetModel
	model.publishRelease(t, "v1", false)
	model.publishRelease(t, "v2", false)
	model.announceRelease(t, "v3")
	initial, startPosition := model.state.Clone().GetChannel(record.DefaultChannel), model.state.Position
	model.publishRelease(t, "v3", false)

	require.Nil(t, findLaterRelease(initial, model.getChannel(), startPosition, "v1"))
	isNeeded, err := checkPreviousTarget(initial, model.getChannel(), "v1")
	require.NoError(t, err)
	require.True(t, isNeeded)
}

func TestRollbackYieldsToLaterCanariesOfAReplacedStagedRelease(t *testing.T) {
	var model fleetModel
	model.publishRelease(t, "v1", false)
	model.publishRelease(t, "v2", false)
	model.publishRelease(t, "v3", true)
	earlier := model.startPublication("v4", true)
	initial, startPosition := model.state.Clone().GetChannel(record.DefaultChannel), model.state.Position
	require.NoError(t, model.applyChange(func(channel *channelEdit) error {
		return channel.activateStaged("v3", []record.Selector{{Site: "ams"}}, false)
	}))
	require.NoError(t, model.applyChange(earlier.commitRelease))

	require.True(t, isNamed(findLaterRelease(initial, model.getChannel(), startPosition, "v1"), "v3"))
	_, err := checkPreviousTarget(initial, model.getChannel(), "v1")
	require.ErrorIs(t, err, ErrSuperseded)
}

func TestRereadIsForwardedThroughAnyOrigin(t *testing.T) {
	nodes := make([]*fleetstatus.NodeStatus, 4)
	for index, name := range []string{"holder", "origin-1", "origin-2", "origin-3"} {
		nodes[index] = &fleetstatus.NodeStatus{}
		nodes[index].Name, nodes[index].Address = name, name
	}
	var requests []string
	isIntact, err := requestReread(nodes[0], []string{nodes[1].Address, nodes[2].Address, nodes[3].Address}, func(address, forwardedNodeName string) (bool, error) {
		if requests = append(requests, address+">"+forwardedNodeName); address != "origin-2" {
			return false, syscall.ECONNREFUSED
		}
		return true, nil
	})
	require.NoError(t, err)
	require.True(t, isIntact)
	require.Equal(t, []string{"holder>", "origin-1>holder", "origin-2>holder"}, requests)
}

func TestRollbackYieldsToACanaryAfterAnotherRollbackToItsTarget(t *testing.T) {
	var model fleetModel
	model.publishRelease(t, "v1", false)
	model.publishRelease(t, "v2", false)
	initial, startPosition := model.state.Clone().GetChannel(record.DefaultChannel), model.state.Position
	require.NoError(t, model.applyChange(func(channel *channelEdit) error { return channel.rollBackTo(newRelease("v1"), true) }))
	require.Nil(t, findLaterRelease(initial, model.getChannel(), startPosition, "v1"))

	model.publishRelease(t, "fix", true)
	require.NoError(t, model.applyChange(func(channel *channelEdit) error {
		return channel.activateStaged("fix", []record.Selector{{Site: "ams"}}, false)
	}))
	require.True(t, isNamed(findLaterRelease(initial, model.getChannel(), startPosition, "v1"), "fix"))
}

func TestRollbackRereadsAHolderThatTheTrackersHaveYetToList(t *testing.T) {
	target, unlisted := fleetstatustest.NewRelease("v1", 1), fleetstatustest.NewServer("unlisted")
	for _, isStillComplete := range []bool{false, true} {
		search := &copySearch{
			wait:   &holderWait{channel: record.DefaultChannel, release: target, snapshot: fleetstatustest.NewSnapshot(record.Channel{}, unlisted)},
			reread: func(context.Context, *fleetstatus.NodeStatus) (bool, error) { return false, nil },
		}
		search.findPartialHolders = func() []*fleetstatus.NodeStatus {
			if search.damagedCount > 0 && !isStillComplete {
				return nil
			}
			return []*fleetstatus.NodeStatus{&unlisted}
		}
		require.Equal(t, isStillComplete, search.findCopy(t.Context()) == nil)
		require.Equal(t, []string{"unlisted"}, search.askedNames)
	}
}

func TestRollbackRereadsATargetThatWasActiveAtItsStart(t *testing.T) {
	var model fleetModel
	var rereads rollbackRereads
	model.publishRelease(t, "v1", false)
	checkVerified := func(contents ...*record.Release) error {
		return model.applyChange(func(channel *channelEdit) error { return rereads.checkVerified(channel, contents) })
	}
	target := model.getChannel().Active
	require.NoError(t, checkVerified())
	model.publishRelease(t, "v2", false)
	require.ErrorIs(t, checkVerified(target), errDeferred)
	require.Nil(t, findLaterRelease(rereads.initial, model.getChannel(), rereads.startPosition, "v1"))
	rereads.verifiedAt[target.ManifestDigest] = time.Now()
	require.NoError(t, checkVerified(target))
	model.publishRelease(t, "fix", false)
	require.True(t, isNamed(findLaterRelease(rereads.initial, model.getChannel(), rereads.startPosition, "v1"), "fix"))
}
