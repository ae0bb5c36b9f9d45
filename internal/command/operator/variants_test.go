package operator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/format/manifest"
	"rackswarm/internal/format/record"
)

func joinTestVariants(contents ...record.Release) record.Release {
	return (&record.Release{Name: "v1"}).WithVariants(contents)
}

func TestEachVariantKeepsTheIDOfItsDraft(t *testing.T) {
	state := record.State{Position: record.Position{Sequence: 1}}
	channel := &channelEdit{next: &state}
	channel.addPublication("v1")
	var contents []record.Release
	for index, name := range []string{"gpu=a100", "gpu=h100"} {
		draft := record.Release{Variant: name, ManifestDigest: manifest.Digest{1, byte(index)}, IsDraft: true}
		require.NoError(t, channel.announceUpload(state.Position, joinTestVariants(append(contents, draft)...)))
		contents = append(contents, record.Release{Variant: name, ManifestDigest: manifest.Digest{2, byte(index)}})
	}
	require.NoError(t, channel.commitRelease(state.Position, joinTestVariants(contents...), false))
	require.Equal(t, manifest.Digest{1, 0}, channel.Active.FindVariant("gpu=a100").GetID())
	require.Equal(t, manifest.Digest{1, 1}, channel.Active.FindVariant("gpu=h100").GetID())
}

func TestPartialUploadOfVariantsIsNeverKnownToBeEqual(t *testing.T) {
	first, second := record.Release{Variant: "gpu=a100", SizeBytes: 1, Fingerprint: 1}, record.Release{Variant: "gpu=h100", SizeBytes: 1, Fingerprint: 2}
	upload := joinTestVariants(first)
	isEqual, isDifferent := compareFiles(&upload, joinTestVariants(first, second))
	require.False(t, isEqual || isDifferent)
	first.Fingerprint = 3
	_, isDifferent = compareFiles(&upload, joinTestVariants(first, second))
	require.True(t, isDifferent)
}
