package operator

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/format/record"
)

func TestReservationThatNeverCommitsBlocksNothing(t *testing.T) {
	var model fleetModel
	running := model.startPublication("v1", false)
	model.announceRelease(t, "abandoned")
	require.NoError(t, model.applyChange(running.announceUpload))
	require.Len(t, model.getChannel().ListUploads(), 2)
	require.NoError(t, model.applyChange(running.commitRelease))
	require.Equal(t, "v1", model.getChannel().Active.Name)
}

func TestReservationIsSupersededOnlyInItsChannel(t *testing.T) {
	var model fleetModel
	running := model.startPublication("v1", false)
	other := model.state.Clone()
	other.Position.Sequence++
	altered := newRelease("v1")
	altered.ManifestDigest[0]++
	require.NoError(t, editChannel("diarization", func(channel *channelEdit) error {
		channel.addPublication("v1")
		return channel.commitRelease(other.Position, altered, false)
	})(&other))
	model.state = other
	require.NoError(t, model.applyChange(running.commitRelease))
	require.Equal(t, []string{record.DefaultChannel, "diarization"}, model.state.ListChannelNames())
}

func TestNameKeepsItsContentAfterItLeavesTheRecentReleases(t *testing.T) {
	var model fleetModel
	for index := range 10 * record.MaxRecentCount {
		model.publishRelease(t, fmt.Sprint("v", index), false)
	}
	require.Nil(t, findRecent(model.getChannel(), "v0"))
	altered := model.startPublication("v0", true)
	altered.release.ManifestDigest[0]++
	require.ErrorContains(t, model.applyChange(altered.commitRelease), "different content")
	require.ErrorIs(t, model.applyChange(model.startPublication("v0", false).commitRelease), ErrSuperseded)
	model.publishRelease(t, "v0", true)
}
