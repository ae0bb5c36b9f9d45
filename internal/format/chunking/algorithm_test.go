package chunking

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/format/manifest"
)

func TestFilesKeepSHA256OnlyWhileTheyReusePieces(t *testing.T) {
	t.Parallel()
	const fileSize = 16 * smallPieceSize
	random, contents := rand.NewChaCha8([32]byte{}), map[string][]byte{}
	for _, path := range []string{"edited", "replaced", "unchanged"} {
		contents[path] = make([]byte, fileSize)
		_, _ = random.Read(contents[path])
	}
	hashContents := func(options CutOptions) (*Listing, *manifest.Manifest) {
		listing, _ := listPaths(t, writeTree(t, contents), ListOptions{})
		release, err := listing.hashSource(t.Context(), options, nil)
		require.NoError(t, err)
		return listing, release
	}
	earlierListing, earlier := hashContents(CutOptions{HashAlgorithm: manifest.SHA256})
	require.Equal(t, manifest.ComputeDigest(contents["edited"][:smallPieceSize]), earlier.Pieces[0].Hash)
	_, repeated := hashContents(CutOptions{History: []*manifest.Manifest{earlier}})
	require.Equal(t, earlier, repeated)

	contents["edited"][0]++
	_, _ = random.Read(contents["replaced"])
	listing, successor := hashContents(CutOptions{History: []*manifest.Manifest{earlier}})
	require.Equal(t, fileSize+smallPieceSize, sumNewBytes(successor, earlier))
	for index, expected := range []manifest.HashAlgorithm{manifest.SHA256, manifest.BLAKE3, manifest.SHA256} {
		require.Equal(t, expected, successor.GetHashAlgorithm(&successor.Files[index]), successor.Files[index].Path)
	}

	for source, expected := range map[*Listing]*manifest.Manifest{earlierListing: earlier, listing: successor} {
		isMatch := func(digest manifest.Digest) bool { return digest == manifest.ComputeDigest(expected.Marshal()) }
		require.Equal(t, expected, source.ReconstructManifest(t.Context(), CutOptions{}, nil, smallPieceSize, isMatch))
	}

	_, rehashed := hashContents(CutOptions{})
	source, err := listing.OpenSource(t.Context(), CutOptions{}, nil)
	require.NoError(t, err)
	changes, err := source.CompareRelease(t.Context(), rehashed, earlier)
	require.NoError(t, err)
	require.Equal(t, []string{"edited", "replaced"}, changes.ReplacedPaths)
}
