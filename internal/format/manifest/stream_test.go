package manifest

import (
	"bytes"
	"io"
	"runtime"
	"slices"
	"syscall"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"rackswarm/internal/format/manifest/manifestpb"
)

func buildWholeMessage(m *Manifest) *manifestpb.Manifest {
	message := m.buildMessage()
	for _, piece := range m.Pieces {
		message.PieceHashes = append(message.PieceHashes, piece.Hash[:]...)
	}
	return message
}

func TestStreamedEncodingEqualsThatOfProtobuf(t *testing.T) {
	for _, m := range []*Manifest{{Files: []File{{Path: "empty"}}}, newManifestWithRepeatedPiece(), buildLargeManifest(70_000, 140_000)} {
		expected, actual := marshalMessage(buildWholeMessage(m)), []byte{}
		for chunk := range m.IterateEncoding([]byte("prefix")) {
			require.Zero(t, len(actual)%ChunkSize)
			actual = append(actual, chunk...)
		}
		require.Equal(t, append([]byte("prefix"), expected...), actual)
		digest, size := m.MeasureEncoding()
		parsed, err := ParseVerified(bytes.NewReader(expected), size, digest)
		require.NoError(t, err)
		require.Equal(t, expected, parsed.Marshal())
	}
}

func TestParseVerifiedTellsDamageFromReadErrorsAndInvalidContent(t *testing.T) {
	encoded := newManifestWithRepeatedPiece().Marshal()
	digest := ComputeDigest(encoded)
	for offset := range encoded {
		flipped := slices.Clone(encoded)
		flipped[offset] ^= 1
		for _, damaged := range [][]byte{flipped, encoded[:offset]} {
			_, err := ParseVerified(bytes.NewReader(damaged), len(encoded), digest)
			require.ErrorIs(t, err, ErrHashMismatch)
		}
		_, err := ParseVerified(io.MultiReader(bytes.NewReader(encoded[:offset]), iotest.ErrReader(syscall.EIO)), len(encoded), digest)
		require.ErrorIs(t, err, syscall.EIO)
	}
	_, err := ParseVerified(bytes.NewReader(encoded[1:]), len(encoded)-1, ComputeDigest(encoded[1:]))
	require.ErrorIs(t, err, ErrInvalid)
}

// FuzzParseAgreesWithProtobuf covers the part of the encoding that Parse reads by itself.
func FuzzParseAgreesWithProtobuf(f *testing.F) {
	m := newManifestWithRepeatedPiece()
	hashesLast := append(marshalMessage(m.buildMessage()), marshalMessage(&manifestpb.Manifest{PieceHashes: buildWholeMessage(m).PieceHashes})...)
	_, err := Parse(hashesLast)
	require.NoError(f, err)
	f.Add(m.Marshal())
	f.Add(hashesLast)
	f.Add(append(m.Marshal(), "\x12\x00"...))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if parsed, err := Parse(encoded); err == nil {
			var expected manifestpb.Manifest
			require.NoError(t, proto.Unmarshal(encoded, &expected))
			require.Equal(t, marshalMessage(&expected), parsed.Marshal())
		}
	})
}

func TestCommitOfADraftCopiesNoHashes(t *testing.T) {
	const pieceCount = 96 * MaxSegmentPieceCount // The hashes must outweigh the chunk buffer, which the race detector doubles.
	expected := buildLargeManifest(1, pieceCount)
	expected.Pieces, expected.Files[0].Pieces[pieceCount-1] = expected.Pieces[:pieceCount-1], 7
	draft, err := ParseDraft(MarshalDraft(expected.BuildLayout(), slices.Repeat([]int{MaxSegmentPieceCount}, pieceCount/MaxSegmentPieceCount), draftPublicKey))
	require.NoError(t, err)
	require.NoError(t, draft.AdoptManifest(expected))
	require.Equal(t, 7, draft.GetFirstOccurrence(pieceCount-1))

	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	built, err := draft.GetManifest()
	require.NoError(t, err)
	digest := built.ComputeDigest()
	runtime.ReadMemStats(&after)
	require.Equal(t, expected.ComputeDigest(), digest)
	require.Less(t, int(after.TotalAlloc-before.TotalAlloc), pieceCount*len(digest))
}

func TestOffsetTableAgreesWithARunningSum(t *testing.T) {
	for _, pieceCount := range []int{0, 1, offsetSampleInterval, 2*offsetSampleInterval + 1} {
		table := NewOffsetTable(buildLargeManifest(1, pieceCount).Files, func(index int) int { return 1 + index%3 })
		var start int64
		for position := range pieceCount + 1 {
			if position < pieceCount {
				require.Equal(t, start, table.GetOffset(0, position))
			}
			for offset := start; offset <= start+int64(position%3); offset++ {
				actualPosition, actualStart := table.FindPosition(0, offset)
				require.Equal(t, []any{position, start}, []any{actualPosition, actualStart})
			}
			start += int64(1 + position%3)
		}
	}
}
