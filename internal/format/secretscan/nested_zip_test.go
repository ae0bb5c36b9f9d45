package secretscan

import (
	"archive/tar"
	"archive/zip"
	"bytes"
	"compress/gzip"
	"encoding/binary"
	"hash/crc32"
	"io"
	"math"
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/require"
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

func TestStoredZipArchiveInAZipArchiveIsComparedWithItsChecksums(t *testing.T) {
	scanner, _ := createScannedFleet(t)
	intact := encodeZip(t, zip.Store, "weights.npy", generateRandomBytes(100_000))
	flipped := bytes.Clone(intact)
	flipped[len(flipped)-50_000] ^= 1
	withoutHeader := bytes.Clone(intact)
	withoutHeader[bytes.Index(intact, []byte("weights.npy"))-binary.Size(localHeader{})] ^= 1
	for name, inner := range map[string][]byte{"header": withoutHeader, "empty": nil, "intact": intact, "flipped": flipped, "truncated": intact[:len(intact)-50_000]} {
		outer := encodeZip(t, zip.Store, "model.weights.npz", inner)
		isDamaged, err := scanner.InspectFile(t.Context(), "model.keras", io.NewSectionReader(bytes.NewReader(outer), 0, int64(len(outer))))
		require.NoError(t, err, name)
		require.Equal(t, name != "intact", isDamaged, name)
	}
}

// encodeZip64 returns an archive with one stored member, whose header has its checksum and a ZIP64 size, as NumPy writes it.
func encodeZip64(t *testing.T, content []byte) []byte {
	t.Helper()
	var archive bytes.Buffer
	writer, size := zip.NewWriter(&archive), uint64(len(content))
	extra := binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64([]byte{1, 0, 16, 0}, size), size)
	member, err := writer.CreateRaw(&zip.FileHeader{Name: "weights.npy", CRC32: crc32.ChecksumIEEE(content), CompressedSize64: size, UncompressedSize64: size, Extra: extra})
	require.NoError(t, err)
	_, err = member.Write(content)
	require.NoError(t, err)
	require.NoError(t, writer.Close())
	binary.LittleEndian.PutUint64(archive.Bytes()[18:], math.MaxUint64)
	return archive.Bytes()
}

func TestZipArchiveInACompressedStreamIsComparedWithItsChecksums(t *testing.T) {
	scanner, _ := createScannedFleet(t)
	encodeTar := func(name string, content []byte) []byte {
		var archive bytes.Buffer
		writer := tar.NewWriter(&archive)
		require.NoError(t, writer.AddFS(fstest.MapFS{name: {Data: content}}))
		require.NoError(t, writer.Close())
		return archive.Bytes()
	}
	compress := func(content []byte) []byte {
		var stream bytes.Buffer
		writer := gzip.NewWriter(&stream)
		_, err := writer.Write(content)
		require.NoError(t, err)
		require.NoError(t, writer.Close())
		return stream.Bytes()
	}
	for nesting, enclose := range map[string]func(name string, content []byte) []byte{
		"tar.gz":       func(name string, content []byte) []byte { return compress(encodeTar(name, content)) },
		"deflated ZIP": func(name string, content []byte) []byte { return encodeZip(t, zip.Deflate, name, content) },
		"stored ZIP":   func(name string, content []byte) []byte { return encodeZip(t, zip.Store, name, content) },
		"tar in tar":   func(name string, content []byte) []byte { return encodeTar("inner.tar", encodeTar(name, content)) },
		"ZIP in tar": func(name string, content []byte) []byte {
			return encodeTar("inner", encodeZip(t, zip.Store, name, content))
		},
	} {
		inspect := func(name string, content []byte) bool {
			outer := enclose(name, content)
			isDamaged, err := scanner.InspectFile(t.Context(), "model", io.NewSectionReader(bytes.NewReader(outer), 0, int64(len(outer))))
			require.NoError(t, err)
			return isDamaged
		}
		for _, size := range []int{10_000, 300_000} {
			content := generateRandomBytes(size)
			for format, inner := range map[string][]byte{
				"deflated": encodeZip(t, zip.Deflate, "weights.npy", content), "stored": encodeZip(t, zip.Store, "weights.npy", content), "ZIP64": encodeZip64(t, content),
			} {
				require.False(t, inspect("weights.npz", inner), "%s in %s, %d bytes", format, nesting, size)
				require.False(t, inspect("weights.zip.001", inner[:size/2]), "volume of %s in %s, %d bytes", format, nesting, size)
				require.True(t, inspect("weights.npz", make([]byte, size)), "zeros in %s, %d bytes", nesting, size)
				if headerOffset := bytes.Index(inner, []byte("weights.npy")) - binary.Size(localHeader{}); headerOffset > 0 {
					withoutHeader := bytes.Clone(inner)
					withoutHeader[headerOffset] ^= 1
					require.True(t, inspect("weights.pt", withoutHeader), "header of %s in %s, %d bytes", format, nesting, size)
				}
				inner[len(inner)-size/2] ^= 1
				require.True(t, inspect("weights.pt", inner), "damaged %s in %s, %d bytes", format, nesting, size)
			}
		}
	}
}

func TestStoredZipArchiveIsRefusedOnlyForDefiniteDamage(t *testing.T) {
	scanner, _ := createScannedFleet(t)
	content := generateRandomBytes(100_000)
	var withoutChecksum bytes.Buffer
	writer, size := zip.NewWriter(&withoutChecksum), uint64(len(content))
	member, err := writer.CreateRaw(&zip.FileHeader{Name: "model/data/0", CompressedSize64: size, UncompressedSize64: size})
	require.NoError(t, err)
	_, err = member.Write(content)
	require.NoError(t, err)
	require.NoError(t, writer.Close())
	truncated := encodeZip(t, zip.Store, "weights.npy", content)[:50_000]
	for name, test := range map[string]struct {
		inner    []byte
		expected bool
	}{
		"without-checksum.pt": {withoutChecksum.Bytes(), false},
		"deflated.npz":        {encodeZip(t, zip.Deflate, "weights.npy", content), false},
		"truncated.zip":       {truncated, true},
		"volume.zip.001":      {truncated, false},
	} {
		outer := encodeZip(t, zip.Store, name, test.inner)
		isDamaged, err := scanner.InspectFile(t.Context(), "model.keras", io.NewSectionReader(bytes.NewReader(outer), 0, int64(len(outer))))
		require.NoError(t, err, name)
		require.Equal(t, test.expected, isDamaged, name)
	}
}
