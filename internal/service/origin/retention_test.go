package origin

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/format/manifest"
	"rackswarm/internal/format/record"
)

// newRelease returns a release whose digest starts with content.
func newRelease(content byte, sequence uint64) record.Release {
	return record.Release{ManifestDigest: manifest.Digest{content}, Position: record.Position{Generation: 1, Sequence: sequence}}
}

func newRecord(channels map[string]record.Channel) *record.Record {
	return &record.Record{State: record.State{Channels: channels}}
}

func TestRetentionKeepsNewestContentsOfEachChannel(t *testing.T) {
	rolledBack, staged, other := newRelease(1, 7), newRelease(4, 8), newRelease(9, 5)
	history := []*record.Record{
		newRecord(map[string]record.Channel{"a": {Recent: []record.Release{newRelease(3, 4), newRelease(2, 3), newRelease(1, 1)}}}),
		newRecord(map[string]record.Channel{
			"a": {Active: &rolledBack, Staged: &staged, Recent: []record.Release{staged, rolledBack}},
			"b": {Active: &other, Uploading: new(newRelease(7, 9)), Recent: []record.Release{other, newRelease(8, 2)}},
		}),
	}
	actual := computeRetention(history, 3)
	require.Equal(t, []manifest.Digest{{1}, {4}, {9}}, actual.named)
	require.Equal(t, []manifest.Digest{{3}, {8}}, actual.evictable)
	require.True(t, actual.isPublishing)
	require.Empty(t, computeRetention(history, 1).evictable)
}

func TestEvictionTakesOldestReleaseAndNeverNamedOne(t *testing.T) {
	current := retention{named: []manifest.Digest{{1}}, evictable: []manifest.Digest{{2}, {3}}}
	for expected, stored := range map[manifest.Digest][]manifest.Digest{
		{9}: {{1}, {2}, {3}, {9}},
		{3}: {{1}, {2}, {3}},
		{2}: {{1}, {2}},
		{}:  {{1}},
	} {
		actual, isFound := current.selectEviction(stored)
		require.Equal(t, expected, actual)
		require.Equal(t, expected != manifest.Digest{}, isFound)
	}
}
