package secretscan

import (
	"archive/tar"
	"archive/zip"
	"bytes"
	"compress/gzip"
	"io"
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/require"

	"rackswarm/test/knownissue"
)

func TestZipArchiveInATarArchiveIsComparedWithItsChecksums(t *testing.T) {
	scanner, _ := createScannedFleet(t)
	for _, size := range []int{10_000, 100_000} {
		inner := encodeZip(t, zip.Deflate, "weights.npy", generateRandomBytes(size))
		for _, expected := range []bool{false, true} {
			var outer bytes.Buffer
			writer := tar.NewWriter(&outer)
			require.NoError(t, writer.AddFS(fstest.MapFS{"weights.npz": {Data: inner}}))
			require.NoError(t, writer.Close())
			isDamaged, err := scanner.InspectFile(t.Context(), "model.nemo", io.NewSectionReader(bytes.NewReader(outer.Bytes()), 0, int64(outer.Len())))
			require.NoError(t, err)
			require.Equal(t, expected, isDamaged, size)
			inner[size/2] ^= 1
		}
	}
}

func TestZipArchiveInACompressedStreamIsComparedWithItsChecksums(t *testing.T) {
	scanner, _ := createScannedFleet(t)
	inner := encodeZip(t, zip.Deflate, "weights.npy", generateRandomBytes(100_000))
	inner[len(inner)/2] ^= 1
	var outer bytes.Buffer
	compressor := gzip.NewWriter(&outer)
	writer := tar.NewWriter(compressor)
	require.NoError(t, writer.AddFS(fstest.MapFS{"weights.npz": {Data: inner}}))
	require.NoError(t, writer.Close())
	require.NoError(t, compressor.Close())
	isDamaged, err := scanner.InspectFile(t.Context(), "model.tar.gz", io.NewSectionReader(bytes.NewReader(outer.Bytes()), 0, int64(outer.Len())))
	require.NoError(t, err)
	knownissue.ExpectFailure(t, "a damaged ZIP member within a compressed tar archive is accepted", !isDamaged)
}

func TestStoredZipArchiveInAZipArchiveIsComparedWithItsChecksums(t *testing.T) {
	scanner, _ := createScannedFleet(t)
	intact := encodeZip(t, zip.Store, "weights.npy", generateRandomBytes(100_000))
	flipped := bytes.Clone(intact)
	flipped[len(flipped)-50_000] ^= 1
	for name, inner := range map[string][]byte{"intact": intact, "flipped": flipped, "truncated": intact[:len(intact)-50_000]} {
		outer := encodeZip(t, zip.Store, "model.weights.npz", inner)
		isDamaged, err := scanner.InspectFile(t.Context(), "model.keras", io.NewSectionReader(bytes.NewReader(outer), 0, int64(len(outer))))
		require.NoError(t, err, name)
		require.Equal(t, name != "intact", isDamaged, name)
	}
}
