package chunking

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/format/chunking/layout"
	"rackswarm/internal/format/chunking/layout/layouttest"
	"rackswarm/internal/format/manifest"
)

// largeBase makes a release of 60 GB, whose default piece size is 1 MiB instead of 64 KiB.
var largeBase = []layout.File{{Path: "large", Size: 60e9}}

func buildRelease(t *testing.T, contents map[string][]byte, options CutOptions) *manifest.Manifest {
	t.Helper()
	listing, _ := listPaths(t, writeTree(t, contents), ListOptions{})
	cuts, err := listing.Cut(t.Context(), options)
	require.NoError(t, err)
	release := &manifest.Manifest{}
	for index, file := range listing.files {
		addFile(release, file.path, contents[file.path], cuts.FilePieces[index])
	}
	return release
}

// addFile hashes pieces. It does not merge equal ones.
func addFile(release *manifest.Manifest, path string, content []byte, pieces []manifest.Piece) {
	file := manifest.File{Path: path, Size: int64(len(content))}
	for _, piece := range pieces {
		file.Pieces = append(file.Pieces, int32(len(release.Pieces)))
		release.Pieces = append(release.Pieces, manifest.Piece{Hash: manifest.BLAKE3.HashPiece(content[:piece.Size]), Size: piece.Size})
		content = content[piece.Size:]
	}
	release.Files = append(release.Files, file)
}

// sumNewBytes returns the size of the pieces of release that no earlier one has.
func sumNewBytes(release *manifest.Manifest, history ...*manifest.Manifest) (newBytes int) {
	for _, piece := range release.Pieces {
		if !slices.ContainsFunc(history, func(earlier *manifest.Manifest) bool { return slices.Contains(earlier.Pieces, piece) }) {
			newBytes += piece.Size
		}
	}
	return newBytes
}

func TestCutKeepsThePieceSizeOfHeldFiles(t *testing.T) {
	model, other := generateTensor("model", 6<<20, 1).Data, generateTensor("other", 3<<20, 1).Data
	fixed := slices.Concat([]byte{^model[0]}, model[1:])
	tiny := buildRelease(t, map[string][]byte{"note": make([]byte, 1000)}, CutOptions{})
	coarse := buildRelease(t, map[string][]byte{"model": model, "tokens": other[:500_000]}, CutOptions{BaseFiles: largeBase})
	fine := buildRelease(t, map[string][]byte{"other": other}, CutOptions{})
	explicit := buildRelease(t, map[string][]byte{"other": other}, CutOptions{PieceSize: 300_000})

	tests := map[string]struct {
		contents      map[string][]byte
		options       CutOptions
		expectedBytes int
	}{
		"after a tiny release":     {map[string][]byte{"model": fixed}, CutOptions{History: []*manifest.Manifest{tiny, coarse}}, 1 << 20},
		"renamed and extended":     {map[string][]byte{"new": slices.Concat(model, other[:10])}, CutOptions{History: []*manifest.Manifest{coarse}}, 10},
		"file of one piece":        {map[string][]byte{"tokens": other[:500_000]}, CutOptions{History: []*manifest.Manifest{coarse}}, 0},
		"in a much larger release": {map[string][]byte{"other": other}, CutOptions{History: []*manifest.Manifest{fine}, BaseFiles: largeBase}, 0},
		"from two channels":        {map[string][]byte{"a": model, "b": other}, CutOptions{History: []*manifest.Manifest{fine, coarse}}, 0},
		"after an explicit size":   {map[string][]byte{"other": other[:3_000_010]}, CutOptions{History: []*manifest.Manifest{explicit}}, 10},
	}
	for name, test := range tests {
		require.Equal(t, test.expectedBytes, sumNewBytes(buildRelease(t, test.contents, test.options), test.options.History...), name)
	}
}

func TestCutUsesTheDefaultPieceSizeForNewContent(t *testing.T) {
	padding := make([]byte, 2<<20)
	earlier := buildRelease(t, map[string][]byte{"model": slices.Concat(generateTensor("old", 1<<20, 1).Data, padding)}, CutOptions{})
	contents := map[string][]byte{"model": slices.Concat(generateTensor("new", 2<<20, 1).Data, padding)}
	expected := buildRelease(t, contents, CutOptions{BaseFiles: largeBase})
	require.Equal(t, expected, buildRelease(t, contents, CutOptions{BaseFiles: largeBase, History: []*manifest.Manifest{earlier}}))
}

func TestCutKeepsASimilarPieceSizeWithoutAHeldSample(t *testing.T) {
	model := generateTensor("old", 8<<20, 1).Data
	earlier := buildRelease(t, map[string][]byte{"model": model}, CutOptions{PieceSize: 128 << 10})
	copy(model[128<<10:], generateTensor("new", len(model), 1).Data)
	release := buildRelease(t, map[string][]byte{"model": model}, CutOptions{History: []*manifest.Manifest{earlier}})
	require.Equal(t, len(model)-128<<10, sumNewBytes(release, earlier))
}

func TestCutGivesEqualContentAnEqualManifest(t *testing.T) {
	contents := map[string][]byte{"model": generateTensor("model", 3<<20, 1).Data, "zeros": make([]byte, 1<<20), "config": make([]byte, 1500)}
	other := buildRelease(t, contents, CutOptions{PieceSize: 32 << 10})
	for _, pieceSize := range []int{0, MinPieceSize, 300_000, manifest.MaxPieceSize} {
		first := buildRelease(t, contents, CutOptions{PieceSize: pieceSize})
		history := []*manifest.Manifest{first, other}
		require.Equal(t, first, buildRelease(t, contents, CutOptions{History: history}), "piece size %d", pieceSize)
		require.Equal(t, other, buildRelease(t, contents, CutOptions{History: history, PieceSize: 32 << 10}))
	}
}

// The first release of rackswarm cut GGUF, tar and ONNX data files at fixed offsets, and chose PyTorch's cuts by member number.
func TestCutReusesFilesThatOtherRulesCut(t *testing.T) {
	const pieceSize = 64 << 10
	source := generateModel(2<<20, 104)
	for _, format := range layouttest.Formats {
		contents, earlier := format.EncodeFiles("", source.tensors), &manifest.Manifest{}
		for path, content := range contents {
			addFile(earlier, path, content, cutFile(int64(len(content)), nil, pieceSize))
		}
		options := CutOptions{History: []*manifest.Manifest{earlier}}
		contents[format.FileName][1<<20]++
		require.Equal(t, pieceSize, sumNewBytes(buildRelease(t, contents, options), earlier), format.Name)

		// New weights of the same size move to the current rules.
		retrained := slices.Clone(source.tensors)
		for index, tensor := range retrained {
			retrained[index] = generateTensor(tensor.Name, len(tensor.Data), 2)
		}
		contents = format.EncodeFiles("", retrained)
		require.Equal(t, buildRelease(t, contents, CutOptions{}), buildRelease(t, contents, options), format.Name)
	}
}

func TestCutAbandonsInheritedCutsAboveThePieceLimit(t *testing.T) {
	content := []byte(strings.Repeat("ab", 1<<10))
	directory := writeTree(t, map[string][]byte{"a": content, "b": content})
	earlier := &manifest.Manifest{Pieces: []manifest.Piece{{Hash: manifest.ComputeDigest(make([]byte, MinPieceSize)), Size: MinPieceSize}}}
	const fileSize = 600 << 20
	earlier.Files = []manifest.File{{Path: "a", Size: fileSize, Pieces: make([]int32, fileSize/MinPieceSize)}}
	for _, path := range []string{"/a", "/b"} {
		require.NoError(t, os.Truncate(directory+path, fileSize))
	}
	listing, _ := listPaths(t, directory, ListOptions{})
	cuts, err := listing.Cut(t.Context(), CutOptions{History: []*manifest.Manifest{earlier}})
	require.NoError(t, err)
	require.Len(t, cuts.FilePieces[0], fileSize/computePieceSize(2*fileSize))
}

// BenchmarkCutOneFileAgainstHistory is the work that precedes the first piece of a small fix.
func BenchmarkCutOneFileAgainstHistory(b *testing.B) {
	earlier := &manifest.Manifest{}
	var baseFiles []layout.File
	for index := range manifest.MaxFileCount - 1 {
		file := manifest.File{Path: fmt.Sprint("directory/", index), Size: int64(2000 + index), Pieces: []int32{int32(index)}}
		earlier.Files, earlier.Pieces = append(earlier.Files, file), append(earlier.Pieces, manifest.Piece{Size: int(file.Size)})
		baseFiles = append(baseFiles, layout.File{Path: file.Path, Size: file.Size})
	}
	listing, err := ListDirectory(b.Context(), writeTree(b, map[string]string{"config.json": "{}"}), ListOptions{})
	require.NoError(b, err)
	for b.Loop() {
		_, err := listing.Cut(b.Context(), CutOptions{BaseFiles: baseFiles, History: slices.Repeat([]*manifest.Manifest{earlier}, 8)})
		require.NoError(b, err)
	}
}
