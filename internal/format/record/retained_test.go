package record

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/format/manifest"
)

// applyCommits commits each of names. One that starts with "s" is only staged, and one with "bad" is replaced as no good release.
// The content is the part of a name before "=".
func applyCommits(channel *Channel, count int, names ...string) (retainedNames []string) {
	for index, name := range names {
		content, _, _ := strings.Cut(name, "=")
		release := Release{Name: name, ManifestDigest: manifest.ComputeDigest([]byte(strings.TrimPrefix(content, "s"))), ManifestSize: 1, Position: Position{Sequence: uint64(index + 1)}}
		if release.IsOnlyStaged = strings.HasPrefix(name, "s"); release.IsOnlyStaged {
			channel.Staged = &release
		} else {
			if channel.Active != nil {
				channel.AddPastRollout(PastRollout{Release: *channel.Active, IsGood: !strings.HasPrefix(channel.Active.Name, "bad")})
			}
			channel.Active, channel.Staged = &release, nil
		}
		channel.AddRetained(release)
		channel.Recent, channel.Retained = []Release{release}, channel.SelectRetained(count)
	}
	for _, release := range channel.Retained {
		retainedNames = append(retainedNames, release.Name)
	}
	return retainedNames
}

func TestSelectRetained(t *testing.T) {
	for name, test := range map[string]struct {
		count             int
		commits, expected string
	}{
		"the oldest goes":                       {3, "v1 v2 v3 v4", "v4 v3 v2"},
		"a rollback renews its release":         {3, "v1 v2 v3 v1 v4", "v4 v1 v3"},
		"equal content counts once":             {2, "v1 v2 v2=again", "v2=again v1"},
		"the staged release does not count":     {2, "v1 v2 s3", "s3 v2 v1"},
		"checkpoints displace no activated one": {3, "v1 v2 s3 s4 s5", "s5 s4 v2 v1"},
		"staging again keeps the rank":          {3, "v1 v2 v3 sv1 s4", "s4 v3 v2 v1"},
		"the last good release stays":           {3, "v1 bad2 bad3 bad4 bad5", "bad5 bad4 v1"},
		"a count of 1 keeps no good release":    {1, "v1 bad2 s3", "s3 bad2"},
	} {
		t.Run(name, func(t *testing.T) {
			require.Equal(t, strings.Fields(test.expected), applyCommits(&Channel{}, test.count, strings.Fields(test.commits)...))
		})
	}
}

func TestRetainedReleasesSurviveTheirEncoding(t *testing.T) {
	var expected Channel
	applyCommits(&expected, 3, "v1", "v2", "s3")
	encoded, err := encodeChannelPart(encodeChannel("a", expected))
	require.NoError(t, err)
	actual, err := decodeChannelPart("a", encoded[len(encodePart(channelKeyPrefix+"a", nil)):])
	require.NoError(t, err)
	require.Equal(t, expected, *actual)
}

func TestCommitStartsNoListInAChannelOfAnEarlierVersion(t *testing.T) {
	var channel Channel
	applyCommits(&channel, 3, "v1", "v2")
	channel.Retained, channel.RetainedCount = nil, 0
	channel.AddRetained(Release{Name: "v3"})
	require.True(t, channel.LacksRetainedList())
	require.Len(t, channel.ListRetained(), 2)
	require.Equal(t, LegacyRetainedCount, channel.GetRetainedCount())
}
