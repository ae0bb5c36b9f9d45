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
	ids, _ := listRetainedIDs(state, "a", []record.Release{failed, discarded}, 2)
	require.Equal(t, []manifest.Digest{failed.GetID(), good.GetID(), discarded.GetID()}, ids)
}

func TestVariantsAndRepetitionsOfAReleaseHaveOneRank(t *testing.T) {
	var newest []record.Release
	for _, seed := range []byte{2, 1, 2, 3} {
		release := new(record.Release).WithVariants([]record.Release{{Variant: "gpu=a", ManifestDigest: manifest.Digest{seed}}, {Variant: "gpu=b", ManifestDigest: manifest.Digest{9}}})
		for _, content := range record.ListContents(&release) {
			newest = append(newest, *content)
		}
	}
	_, ranks := listRetainedIDs(record.State{}, "a", newest, 3)
	require.Equal(t, []int{0, 0, 1, 1, 0, 0, 2, 2}, ranks)
}
