package origin

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/format/manifest"
	"rackswarm/internal/format/record"
)

func TestLastGoodReleaseOutranksDiscardedOnes(t *testing.T) {
	newRelease := func(name string) record.Release {
		return record.Release{Name: name, ManifestDigest: manifest.ComputeDigest([]byte(name))}
	}
	good, failed, discarded := newRelease("good"), newRelease("failed"), newRelease("discarded")
	selected := record.NameTable{}.Bind("a", good).Bind("a", failed)
	state := record.State{
		Names:    selected.Bind("a", discarded).MarkDiscarded(selected, nil, record.Position{Epoch: 1}),
		Channels: map[string]record.Channel{"a": {PastRollouts: []record.PastRollout{{Release: good, IsGood: true}}}},
	}
	require.Equal(t, []manifest.Digest{failed.GetID(), good.GetID(), discarded.GetID()}, listRetainedIDs(state, "a", []record.Release{failed, discarded}, 2))
}
