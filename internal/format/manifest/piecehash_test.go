package manifest

import (
	"encoding/binary"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
	"lukechampine.com/blake3"
)

func TestPieceHashIsTruncatedBLAKE3(t *testing.T) {
	data := make([]byte, 3<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	for _, size := range []int{MinBLAKE3Size, MinBLAKE3Size + 1, 17 << 10, 32 << 10, 48<<10 - 1, 1 << 20, 1<<20 + 1025, len(data)} {
		expected := Digest(blake3.Sum256(data[:size]))
		expected[30], expected[31] = 0xb3, 0xb3
		require.Equal(t, expected, BLAKE3.HashPiece(data[:size]), "size %d", size)
	}
	require.Equal(t, ComputeDigest(data[:MinBLAKE3Size-1]), BLAKE3.HashPiece(data[:MinBLAKE3Size-1]))
}

func TestMatchesPieceAcceptsBothAlgorithmsAndNoOtherData(t *testing.T) {
	ambiguous := binary.BigEndian.AppendUint32(make([]byte, MinBLAKE3Size), 70187)
	require.True(t, SHA256.HashPiece(ambiguous).hasBLAKE3Suffix())
	for _, data := range [][]byte{{1}, make([]byte, 1<<20), ambiguous} {
		for _, algorithm := range []HashAlgorithm{BLAKE3, SHA256} {
			hash := algorithm.HashPiece(data)
			require.True(t, hash.MatchesPiece(data))
			data[len(data)-1]++
			require.False(t, hash.MatchesPiece(data))
			data[len(data)-1]--
		}
	}
}

func BenchmarkHashPiece(b *testing.B) {
	data := make([]byte, 1<<20)
	for name, algorithm := range map[string]HashAlgorithm{"BLAKE3": BLAKE3, "SHA256": SHA256} {
		b.Run(name, func(b *testing.B) {
			b.SetBytes(int64(len(data)))
			for b.Loop() {
				algorithm.HashPiece(data)
			}
		})
	}
}
