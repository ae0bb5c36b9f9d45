package manifest

import (
	"encoding/binary"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"rackswarm/internal/format/manifest/manifestpb"
)

func describePiece(data string) Piece {
	return Piece{Hash: ComputeDigest([]byte(data)), Size: len(data)}
}

func buildExample() *Manifest {
	return &Manifest{
		Files: []File{
			{Path: "weights/modèle 1.bin", Size: 12, Pieces: []int32{0, 1, 0}},
			{Path: "weights.d/run\n\xff<b>", Size: 2, IsExecutable: true, Pieces: []int32{1}},
			{Path: "..empty"},
		},
		EmptyDirectories: []string{"weights/cache"},
		Pieces:           []Piece{describePiece("first"), describePiece("ab")},
	}
}

func TestParseRestoresMarshaledManifest(t *testing.T) {
	actual, err := Parse(buildExample().Marshal())
	require.NoError(t, err)
	require.Equal(t, buildExample(), actual)
	require.EqualValues(t, 14, actual.GetSizeBytes())
}

// A release is identified by its digest, so the encoding must never change within a version.
func TestMarshalIsStable(t *testing.T) {
	require.Equal(t, "21489a708c65b7d762a3fde692a4c38eb2e62c1253a63606e54408fe8f198047", ComputeDigest(buildExample().Marshal()).String())
}

func TestVerifyPiece(t *testing.T) {
	example := buildExample()
	piece, err := example.VerifyPiece(1, []byte("ab"))
	require.NoError(t, err)
	require.Equal(t, 1, piece.GetIndex())
	require.Equal(t, "ab", string(piece.GetBytes()))

	for _, data := range []string{"", "ba", "abc", "first"} {
		_, err := example.VerifyPiece(1, []byte(data))
		require.ErrorIs(t, err, ErrHashMismatch)
	}
	for _, index := range []int{-1, 2} {
		_, err := example.VerifyPiece(index, []byte("ab"))
		require.ErrorContains(t, err, "out of range")
	}
}

func TestParseRejectsInvalidPath(t *testing.T) {
	expectedErrors := map[string]string{
		"/etc/passwd":                "is absolute",
		"../outside":                 `has a ".." component`,
		"a/../../outside":            `has a ".." component`,
		"./a":                        `has a "." component`,
		"":                           "empty component",
		"a//b":                       "empty component",
		"a/":                         "empty component",
		"weights/modèle 1.bin":       "duplicate path",
		"weights/cache":              "duplicate path",
		"weights":                    `conflicts with "weights"`,
		"weights/modèle 1.bin/child": `conflicts with "weights/modèle 1.bin"`,
		"weights/cache/child":        `conflicts with "weights/cache"`,
	}
	expectedErrors[strings.Repeat("n", MaxNameLength+1)] = "above the limit of 255"
	expectedErrors[strings.Repeat("d/", MaxPathLength/2)+"f"] = "above the limit of 2048"
	for path, expectedError := range expectedErrors {
		asFile, asDirectory := buildExample(), buildExample()
		asFile.Files = append(asFile.Files, File{Path: path})
		asDirectory.EmptyDirectories = append(asDirectory.EmptyDirectories, path)
		for _, invalid := range []*Manifest{asFile, asDirectory} {
			_, err := Parse(invalid.Marshal())
			require.ErrorContains(t, err, expectedError, "path %q", path)
		}
	}
	require.ErrorContains(t, ValidatePath("a\x00b"), "NUL byte")
}

func TestParseRejectsInvalidMessage(t *testing.T) {
	type message = manifestpb.Manifest
	mutations := map[string]func(*message){
		"unsupported format version 2":      func(m *message) { m.Version = 2 },
		"unknown field":                     func(m *message) { m.ProtoReflect().SetUnknown([]byte{15 << 3, 1}) },
		"release has no files":              func(m *message) { proto.Reset(m); m.Version = formatVersion },
		"63 bytes of hashes":                func(m *message) { m.PieceHashes = m.PieceHashes[1:] },
		"piece 0 has size 0":                func(m *message) { m.PieceSizes[0] = 0 },
		"piece 0 has size 16777217":         func(m *message) { m.PieceSizes[0] = MaxPieceSize + 1 },
		"piece 1 has duplicate hash":        func(m *message) { copy(m.PieceHashes[32:], m.PieceHashes) },
		"piece 1 belongs to no file":        func(m *message) { clear(m.PieceIndexDeltas) },
		"piece index -1, out of range":      func(m *message) { m.PieceIndexDeltas[0] = -1 },
		"piece index 2, out of range":       func(m *message) { m.PieceIndexDeltas[0] = 2 },
		"only 4 piece indexes remain":       func(m *message) { m.FilePieceCounts[0] = 1<<32 - 1 },
		"1 piece indexes belong to no file": func(m *message) { m.FilePieceCounts[1] = 0 },
		"do not match 0 executable flags":   func(m *message) { m.FileIsExecutable = nil },
		"not terminated":                    func(m *message) { m.FilePaths = append(m.FilePaths, 'x') },
		"exceeds the limit of 250000 files": func(m *message) { m.FilePaths = make([]byte, MaxFileCount+1) },
		"pieces, above the limit of 1048576": func(m *message) {
			m.FilePieceCounts[2] = MaxPieceCount
			m.PieceIndexDeltas = append(m.PieceIndexDeltas, make([]int32, MaxPieceCount)...)
		},
	}
	for expectedError, mutate := range mutations {
		t.Run(expectedError, func(t *testing.T) {
			var invalid message
			require.NoError(t, proto.Unmarshal(buildExample().Marshal(), &invalid))
			mutate(&invalid)
			encoded, err := proto.Marshal(&invalid)
			require.NoError(t, err)
			_, err = Parse(encoded)
			require.ErrorContains(t, err, expectedError)
		})
	}
}

func TestParseRejectsOversizedInput(t *testing.T) {
	_, err := Parse(make([]byte, MaxEncodedSize+1))
	require.ErrorContains(t, err, "above the limit")
}

func TestValidateRejectsWrongFileSize(t *testing.T) {
	example := buildExample()
	example.Files[0].Size++
	require.ErrorContains(t, example.Validate(), "has size 13, but its pieces have 12 bytes")
}

func FuzzParse(f *testing.F) {
	f.Add(buildExample().Marshal())
	f.Fuzz(func(t *testing.T, encoded []byte) {
		parsed, err := Parse(encoded)
		if err != nil {
			return
		}
		reparsed, err := Parse(parsed.Marshal())
		require.NoError(t, err)
		require.Equal(t, parsed, reparsed)

		for _, file := range parsed.Files {
			var coveredBytes int64
			for _, index := range file.Pieces {
				coveredBytes += int64(parsed.Pieces[index].Size)
			}
			require.Equal(t, file.Size, coveredBytes, file.Path)
		}
	})
}

func buildLargeManifest(fileCount, pieceCount int) *Manifest {
	result := &Manifest{Files: make([]File, fileCount), Pieces: make([]Piece, pieceCount)}
	for index := range result.Files {
		result.Files[index].Path = fmt.Sprintf("shards/%03d/weights-%06d.safetensors", index%1000, index)
	}
	for index := range result.Pieces {
		result.Pieces[index] = Piece{Hash: ComputeDigest(binary.AppendUvarint(nil, uint64(index))), Size: 1 << 20}
		file := &result.Files[index*fileCount/pieceCount]
		file.Pieces, file.Size = append(file.Pieces, int32(index)), file.Size+1<<20
	}
	return result
}

func BenchmarkParse(b *testing.B) {
	for _, size := range []struct{ fileCount, pieceCount int }{{40, 60_000}, {1, 600_000}, {10_000, 60_000}, {100_000, 600_000}} {
		b.Run(fmt.Sprintf("files=%d/pieces=%d", size.fileCount, size.pieceCount), func(b *testing.B) {
			encoded := buildLargeManifest(size.fileCount, size.pieceCount).Marshal()
			b.ReportAllocs()
			for b.Loop() {
				_, err := Parse(encoded)
				require.NoError(b, err)
			}
			b.ReportMetric(float64(len(encoded)), "encoded-bytes")
		})
	}
}
