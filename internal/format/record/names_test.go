package record

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/format/manifest"
)

func TestOldestNameYieldsAtTheLimit(t *testing.T) {
	var names NameTable
	for index := range MaxNameCount {
		names = append(names, NameTable{}.Bind(DefaultChannel, Release{Name: fmt.Sprint(index)})...)
	}
	names = names.Bind(DefaultChannel, Release{Name: "new"})
	require.NoError(t, names.validate())
	for name, expected := range map[string]bool{"0": false, "1": true, "new": true} {
		_, isBound := names.FindBinding(DefaultChannel, name)
		require.Equal(t, expected, isBound, name)
	}
}

func TestNameKeepsItsFirstContent(t *testing.T) {
	release := Release{Name: "v1", ManifestDigest: manifest.Digest{1}, Fingerprint: 7}
	recut, altered := release, release
	recut.ManifestDigest[0]++
	altered.ManifestDigest, altered.Fingerprint = manifest.Digest{3}, 8

	names := NameTable{}.MarkSuperseded(DefaultChannel, "v1")
	binding, _ := names.FindBinding(DefaultChannel, "v1")
	require.False(t, binding.HasContent())

	names = names.Bind(DefaultChannel, release).Bind(DefaultChannel, altered).MarkSuperseded(DefaultChannel, "v1")
	binding, _ = names.FindBinding(DefaultChannel, "v1")
	require.True(t, binding.Matches(recut))
	require.False(t, binding.Matches(altered))
	require.Len(t, names, 2*nameEntrySize)
	require.False(t, binding.HasDigest(manifest.Digest{1, 11: 1}), "the binding has 12 bytes of the digest")
}
