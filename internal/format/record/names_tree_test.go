package record

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/format/manifest"
)

func TestTreeBindingUsesTheKeysOfAFingerprintBinding(t *testing.T) {
	for _, algorithm := range []manifest.FingerprintAlgorithm{manifest.FingerprintSHA256, manifest.FingerprintXXH3} {
		release := Release{Name: "v1", ManifestDigest: manifest.Digest{1}, PieceSize: 4096, Fingerprint: 1<<64 - 1, FingerprintAlgorithm: algorithm}
		earlier, table := NameTable{}.Bind(DefaultChannel, release), NameTable{}.BindTree(DefaultChannel, release, manifest.Digest{7})
		require.Equal(t, earlier, earlier.Merge(table), "earlier nodes refuse a publisher's entry with another key")
		require.Equal(t, table, table.Merge(earlier))

		binding, _ := table.FindBinding(DefaultChannel, "v1")
		require.Equal(t, algorithm, binding.FingerprintAlgorithm)
		require.True(t, binding.HasDigest(release.ManifestDigest))
		require.True(t, binding.HasTreeDigest(manifest.Digest{7}))
		require.False(t, binding.HasTreeDigest(manifest.Digest{8}))
		release.ManifestDigest = manifest.Digest{2}
		require.True(t, binding.Matches(release))
		release.Fingerprint--
		require.False(t, binding.Matches(release))
	}
}
