package deltacoder

import (
	"bytes"
	"maps"
	"slices"
	"testing"

	"github.com/bits-and-blooms/bitset"
	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/effort"
	"rackswarm/internal/format/chunking/layout"
	"rackswarm/internal/format/chunking/layout/layouttest"
	"rackswarm/internal/format/codec"
	"rackswarm/internal/format/deltacodec"
	"rackswarm/internal/format/deltamap"
	"rackswarm/internal/format/manifest"
	"rackswarm/internal/format/record"
	"rackswarm/test/synthetic"
)

// testRelease is a release in memory, whose pieces and files share their bytes.
type testRelease struct {
	manifest   *manifest.Manifest
	tables     []layout.Table
	files      [][]byte
	pieces     [][]byte
	heldPieces *bitset.BitSet
}

func newTestRelease(t *testing.T, contents map[string][]byte, pieceSize int) *testRelease {
	t.Helper()
	tables, err := layout.ReadTables(t.Context(), layouttest.OpenFiles(contents))
	require.NoError(t, err)
	r := &testRelease{manifest: new(manifest.Manifest), tables: tables}
	for _, path := range slices.Sorted(maps.Keys(contents)) {
		file := manifest.File{Path: path, Size: int64(len(contents[path]))}
		for piece := range slices.Chunk(contents[path], pieceSize) {
			file.Pieces = append(file.Pieces, int32(len(r.pieces)))
			r.manifest.Pieces = append(r.manifest.Pieces, manifest.Piece{Hash: manifest.ComputeDigest(piece), Size: len(piece)})
			r.pieces = append(r.pieces, piece)
		}
		r.manifest.Files, r.files = append(r.manifest.Files, file), append(r.files, contents[path])
	}
	return r
}

func (r *testRelease) buildCoder(t *testing.T, base *testRelease) *Coder {
	t.Helper()
	coder, err := New(record.DeltaBase{}, 1, deltamap.BuildMap(t.Context(), &deltamap.Index{Tables: base.tables}, r.tables, nil), Base{
		Manifest: base.manifest, HeldPieces: base.heldPieces,
		ReadPiece: func(index int, buffer []byte) ([]byte, error) {
			piece, err := base.manifest.VerifyPiece(index, append(buffer[:0], base.pieces[index]...))
			return piece.GetBytes(), err
		},
		ReadRange: func(fileIndex int, offset int64, data []byte) error {
			copy(data, base.files[fileIndex][offset:])
			return nil
		},
	}, r.manifest)
	require.NoError(t, err)
	return coder
}

// checkRoundTrips returns the encoded size of the release as a share of its size.
func (r *testRelease) checkRoundTrips(t *testing.T, coder *Coder) float64 {
	t.Helper()
	encodedSize := 0
	for index, piece := range r.pieces {
		encoded, isSmaller, err := coder.EncodePiece(index, effort.Smallest, nil, piece)
		require.NoError(t, err)
		if encodedSize += len(encoded); !isSmaller {
			encodedSize += len(piece)
			continue
		}
		for _, isVerified := range []bool{false, true} {
			decoded := bytes.Repeat([]byte{0xff}, len(piece))
			require.NoError(t, coder.ReadBase(index, decoded, isVerified))
			if deltacodec.IsDelta(encoded) {
				require.NoError(t, deltacodec.Decode(decoded, encoded, decoded))
			} else {
				require.NoError(t, codec.Decode(decoded, encoded))
			}
			require.True(t, bytes.Equal(piece, decoded), "piece %d differs", index)
		}
	}
	return float64(encodedSize) / float64(r.manifest.GetSizeBytes())
}

// generateTensors returns eight matrices of fp16 weights.
func generateTensors(changes ...synthetic.Change) (tensors []layouttest.Tensor) {
	const tensorSize = 32 << 10
	weights := synthetic.GenerateWeights(synthetic.KindFP16, 9*tensorSize, 1, changes...)[tensorSize:]
	for data := range slices.Chunk(weights, tensorSize) {
		tensors = append(tensors, layouttest.Tensor{Name: "layer." + string(rune('a'+len(tensors))), Data: data})
	}
	return tensors
}

func TestCoderFollowsTensorsAcrossFilesAndPieceBoundaries(t *testing.T) {
	before, after := generateTensors(), generateTensors(synthetic.ChangeLight)
	slices.Reverse(after)
	base := newTestRelease(t, map[string][]byte{"model.safetensors": layouttest.EncodeSafetensors("", before)}, 7001)
	for _, pieceSize := range []int{10_001, 1 << 20} {
		release := newTestRelease(t, map[string][]byte{
			"a.safetensors": layouttest.EncodeSafetensors("longer metadata", after[:3]),
			"b.safetensors": layouttest.EncodeSafetensors("", after[3:]),
			"notes.txt":     []byte("unmapped"),
		}, pieceSize)
		coder := release.buildCoder(t, base)
		require.Less(t, release.checkRoundTrips(t, coder), 0.54, "the plain encoding takes 0.85")
		require.True(t, coder.HasBase(0))
		require.False(t, coder.HasBase(len(release.pieces)-1))
	}
}

func TestEncodeBoundsReadsOfSmallBasePieces(t *testing.T) {
	base := newTestRelease(t, map[string][]byte{"model.safetensors": layouttest.EncodeSafetensors("", generateTensors())}, 1<<10)
	release := newTestRelease(t, map[string][]byte{"model.safetensors": layouttest.EncodeSafetensors("", generateTensors(synthetic.ChangeLight))}, 1<<20)
	coder := release.buildCoder(t, base)
	release.checkRoundTrips(t, coder)
	base.pieces[len(base.pieces)-1][0]++
	_, _, err := coder.EncodePiece(0, effort.Smallest, nil, release.pieces[0])
	require.NoError(t, err, "the last base piece is beyond maxBasePieceReads")
}

func TestDamagedBaseFailsEncodingAndVerifiedReads(t *testing.T) {
	buildRelease := func(changes ...synthetic.Change) *testRelease {
		return newTestRelease(t, map[string][]byte{"model.safetensors": layouttest.EncodeSafetensors("", generateTensors(changes...))}, 16<<10)
	}
	base, release := buildRelease(), buildRelease(synthetic.ChangeLight)
	coder, buffer := release.buildCoder(t, base), make([]byte, 16<<10)
	base.pieces[3][100]++
	_, _, err := coder.EncodePiece(3, effort.Smallest, nil, release.pieces[3])
	require.ErrorIs(t, err, manifest.ErrHashMismatch)
	require.ErrorIs(t, coder.ReadBase(3, buffer, true), manifest.ErrHashMismatch)
	require.NoError(t, coder.ReadBase(3, buffer, false))
	require.NoError(t, coder.ReadBase(4, buffer, true))
}

func TestPartialBaseCodesOnlyPiecesWhoseCounterpartIsHeld(t *testing.T) {
	const pieceSize = 16 << 10
	base := newTestRelease(t, map[string][]byte{"model.safetensors": layouttest.EncodeSafetensors("", generateTensors())}, pieceSize)
	release := newTestRelease(t, map[string][]byte{"model.safetensors": layouttest.EncodeSafetensors("a longer header", generateTensors(synthetic.ChangeLight))}, pieceSize)
	require.Equal(t, 1, release.buildCoder(t, base).GetRank())
	base.heldPieces = new(bitset.BitSet).Set(2).Set(3).Set(5)
	coder := release.buildCoder(t, base)
	require.Zero(t, coder.GetRank())
	for index := range release.pieces {
		require.Equal(t, index == 3, coder.HasBase(index), "piece %d", index)
	}
}

func TestCoderIDDiffersFromThatOfDecodersWithoutLowRankTerm(t *testing.T) {
	release := newTestRelease(t, map[string][]byte{"notes.txt": []byte("unmapped")}, 1<<10)
	require.NotZero(t, release.buildCoder(t, release).GetID(), "their ID for zero digests is 0")
}

func TestReadBaseClearsUnmappedBytes(t *testing.T) {
	tensors := generateTensors()
	base := newTestRelease(t, map[string][]byte{"model.safetensors": layouttest.EncodeSafetensors("", tensors[1:2])}, 1<<20)
	tensors[0].Data, tensors[2].Data = tensors[0].Data[:4096], tensors[2].Data[:4096]
	release := newTestRelease(t, map[string][]byte{"model.safetensors": layouttest.EncodeSafetensors("", tensors[:3])}, 1<<20)
	actual := bytes.Repeat([]byte{0xff}, len(release.pieces[0]))
	require.NoError(t, release.buildCoder(t, base).ReadBase(0, actual, false))
	expected := make([]byte, len(actual))
	copy(expected[release.tables[0].Tensors[1].Offset:], tensors[1].Data)
	require.True(t, bytes.Equal(expected, actual))
}

func TestListFirstExtentsOfRepeatedPiece(t *testing.T) {
	release := &manifest.Manifest{
		Pieces: []manifest.Piece{{Size: 10}, {Size: 3}, {Size: 5}},
		Files:  []manifest.File{{Size: 23, Pieces: []int32{0, 1, 0}}, {Size: 8, Pieces: []int32{1, 2}}},
	}
	require.Equal(t, []Extent{{0, 0}, {0, 10}, {1, 3}}, ListFirstExtents(release))
}

func TestBasePieceOfAnotherSizeIsAnError(t *testing.T) {
	release := newTestRelease(t, map[string][]byte{"model.safetensors": synthetic.GenerateWeights(synthetic.KindFP16, 64<<10, 1)}, 4<<10)
	coder := release.buildCoder(t, release)
	coder.base.ReadPiece = func(int, []byte) ([]byte, error) { return []byte{1}, nil }
	_, _, err := coder.EncodePiece(len(release.pieces)-1, effort.Smallest, nil, release.pieces[len(release.pieces)-1])
	require.ErrorContains(t, err, "has 1 bytes")
}
