package record

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/format/manifest"
	"rackswarm/internal/format/topology"
)

func newVariantRelease(names ...string) *Release {
	var contents []Release
	for _, name := range names {
		contents = append(contents, Release{Variant: name, ManifestDigest: manifest.ComputeDigest([]byte(name)), ManifestSize: 1, SizeBytes: 10})
	}
	return new((&Release{Name: "v1"}).WithVariants(contents))
}

func TestSelectVariantTakesTheMatchThatIncludesAllOthers(t *testing.T) {
	names := []string{"cuda=12,gpu=h100", "gpu=h100", "pool=batch", DefaultVariant}
	for labels, expected := range map[topology.Labels]string{
		"cuda=12,gpu=h100": "cuda=12,gpu=h100", "cuda=11,gpu=h100": "gpu=h100", "gpu=a100": DefaultVariant, "": DefaultVariant,
		"gpu=h100,pool=batch": "", "cuda=12,gpu=h100,pool=batch": "",
	} {
		actual, err := SelectVariant(names, labels)
		require.Equal(t, expected, actual, labels)
		require.Equal(t, expected == "", err != nil, labels)
	}
}

func TestResolvedReleaseKeepsItsVariantsThroughEncoding(t *testing.T) {
	whole := newVariantRelease("gpu=a100", "gpu=h100")
	for _, expected := range append(ListContents(whole), whole) {
		actual, err := DecodeRelease(EncodeRelease(expected))
		require.NoError(t, err)
		require.Equal(t, expected, actual)
		require.Equal(t, whole, actual.JoinVariants())
	}
}

func TestResolveVariantsLeavesTheSignedStateUnchanged(t *testing.T) {
	buildState := func(release Release) State {
		return State{Channels: map[string]Channel{DefaultChannel: {
			Active: new(release), Staged: new(release), ReplacedRollback: new(release), Reselections: []Release{release}, Plan: &Plan{Fallback: new(release)}, Recent: []Release{release},
			PastRollouts: []PastRollout{{Release: release}}, EarlierCanaries: []EarlierCanary{{Release: release}}, Publications: []Publication{{Upload: new(release)}},
		}}}
	}
	whole := newVariantRelease("gpu=a100", "gpu=h100")
	signed := buildState(*whole)
	require.Equal(t, buildState(*whole.FindVariant("gpu=h100")), signed.ResolveVariants("gpu=h100"))
	require.Equal(t, buildState(*whole), signed)
}

func TestValidationRejectsInvalidVariants(t *testing.T) {
	require.NoError(t, newVariantRelease("gpu=h100", DefaultVariant).validate(Position{}))
	for expected, release := range map[string]*Release{
		"every server would activate": newVariantRelease("gpu=h100").FindVariant("gpu=h100"),
		"distinct":                    newVariantRelease("gpu=h100", "gpu=h100"),
		"in order":                    newVariantRelease(DefaultVariant, "gpu=h100"),
		"not named":                   newVariantRelease(""),
		"expected KEY=VALUE":          newVariantRelease("h100"),
	} {
		require.ErrorContains(t, release.validate(Position{}), expected)
	}
	_, err := DecodeRelease(EncodeRelease(newVariantRelease(make([]string, MaxVariantCount+1)...)))
	require.ErrorContains(t, err, "exceed the limit")
}
