package operator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/format/manifest"
	"rackswarm/internal/format/record"
	"rackswarm/test/knownissue"
)

func TestStreamedPromotionKeepsTheIDOfItsDraft(t *testing.T) {
	history := new(testHistory).commitRelease("staging", "v2", "2", false)
	draft := record.Release{Name: "v2", IsDraft: true, ManifestDigest: manifest.ComputeDigest([]byte("draft"))}
	history.applyEdit(func(channel *channelEdit) {
		position := channel.next.Position
		channel.Publications = []record.Publication{{ReleaseName: draft.Name, Position: position}}
		require.NoError(t, channel.announceUpload(position, draft))
		require.NoError(t, channel.commitRelease(position, *history.GetChannel("staging").Active, false))
	})
	knownissue.ExpectFailure(t, "the commit of a streamed promotion changes its ID, so servers receive more than publish reports",
		history.GetChannel(record.DefaultChannel).Active.GetID() != draft.GetID())
}
