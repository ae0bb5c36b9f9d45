package chunking

import (
	"encoding/binary"
	"hash/crc32"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/format/manifest"
)

func TestFingerprintDependsOnTheFilesButNotOnTheirCuts(t *testing.T) {
	content := strings.Repeat("0123456789", 1000)
	computeFingerprint := func(contents map[string]string, pieceSize int) [2]any {
		reader := scanDirectory(t, writeTree(t, contents), Options{CutOptions: CutOptions{PieceSize: pieceSize}})
		return [2]any{reader.ComputeFingerprint(), reader.ComputeTreeDigest(nil)}
	}
	expected := computeFingerprint(map[string]string{"model": content}, 0)
	require.Equal(t, expected, computeFingerprint(map[string]string{"model": content}, MinPieceSize))
	for _, contents := range []map[string]string{{"renamed": content}, {"model": content[1:] + "0"}, {"model": content, "empty": ""}, {"model": content, "a/.git": ""}} {
		for index, actual := range computeFingerprint(contents, 0) {
			require.NotEqual(t, expected[index], actual)
		}
	}
}

// appendChecksum returns content followed by its CRC-32C, as the crc32c codec of Zarr writes it. The CRC-32C of the result is a constant.
func appendChecksum(content string) string {
	return string(binary.LittleEndian.AppendUint32([]byte(content), crc32.Checksum([]byte(content), crc32.MakeTable(crc32.Castagnoli))))
}

func TestFingerprintDistinguishesFilesThatEndInTheirChecksum(t *testing.T) {
	computeFingerprint := func(content string) uint64 {
		return scanDirectory(t, writeTree(t, map[string]string{"chunk": appendChecksum(content)}), Options{}).ComputeFingerprint()
	}
	require.NotEqual(t, computeFingerprint("first weights"), computeFingerprint("other weights"))
}

func TestFingerprintOfAListedFileEqualsThatOfItsContentHash(t *testing.T) {
	content := strings.Repeat("0123456789", blockSize/4)
	reader := scanDirectory(t, writeTree(t, map[string]string{"model": content}), Options{})
	contentHash, err := HashContent(strings.NewReader(content), manifest.FingerprintXXH3)
	require.NoError(t, err)
	require.Equal(t, FingerprintFile(manifest.File{Path: "model", Size: int64(len(content))}, contentHash.Sum), reader.ComputeFingerprint())
}
