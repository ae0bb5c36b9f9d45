package chunking

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/format/chunking/layout"
	"rackswarm/internal/format/chunking/layout/layouttest"
	"rackswarm/internal/format/manifest"
	"rackswarm/test/synthetic"
)

// modelFile is the file that holds a model's tensors.
type modelFile struct {
	data    []byte
	tensors []layout.Tensor
}

func encodeModel(tb testing.TB, format layouttest.Format, source model) modelFile {
	tb.Helper()
	contents := format.EncodeFiles(source.metadata, source.tensors)
	tables, err := layout.ReadTables(tb.Context(), layouttest.OpenFiles(contents))
	require.NoError(tb, err)
	return modelFile{data: contents[format.FileName], tensors: tables[len(tables)-1].Tensors}
}

// cutPolicy returns the pieces of a file, without hashes.
type cutPolicy func(file modelFile, pieceSize int) []manifest.Piece

func cutAtTensors(file modelFile, pieceSize int) []manifest.Piece {
	return cutFile(int64(len(file.data)), file.tensors, int64(pieceSize))
}

func cutAtFixedOffsets(file modelFile, pieceSize int) []manifest.Piece {
	return cutFile(int64(len(file.data)), nil, int64(pieceSize))
}

// cutByContent is the alternative in journal/piece-cuts.md: a gear hash with
// normalized chunking, as in FastCDC, whose mean piece size is near pieceSize.
func cutByContent(file modelFile, pieceSize int) []manifest.Piece {
	data := file.data
	var gear [256]uint64
	random := rand.New(rand.NewPCG(1, 1))
	for index := range gear {
		gear[index] = random.Uint64()
	}
	meanThreshold := ^uint64(0) / uint64(pieceSize)
	var pieces []manifest.Piece
	for len(data) > 0 {
		size := min(pieceSize/4, len(data))
		hash := ^uint64(0)
		scanUntil := func(end int, threshold uint64) (isCut bool) {
			for end = min(end, len(data)); size < end; size++ {
				if hash = hash<<1 + gear[data[size]]; hash < threshold {
					return true
				}
			}
			return false
		}
		if !scanUntil(pieceSize*13/16, meanThreshold/4) {
			scanUntil(4*pieceSize, meanThreshold*4)
		}
		pieces, data = append(pieces, manifest.Piece{Size: size}), data[size:]
	}
	return pieces
}

// model is the input of layouttest.Format.Encode.
type model struct {
	metadata string
	tensors  []layouttest.Tensor
}

func generateTensor(name string, size int, seed uint64) layouttest.Tensor {
	data := make([]byte, size)
	synthetic.FillBuffer(data, synthetic.KindBF16, seed, uint64(hashTensorName(name)))
	return layouttest.Tensor{Name: name, Data: data}
}

// generateModel returns bf16 transformer layers of about sizeBytes in total.
func generateModel(sizeBytes, width int) model {
	var result model
	for layerIndex := range sizeBytes / (24 * width * width) {
		for matrixIndex, rows := range []int{width, width, width, width, 4 * width, 4 * width} {
			name := fmt.Sprintf("layers.%d.matrix%d", layerIndex, matrixIndex)
			result.tensors = append(result.tensors, generateTensor(name+".bias", 2*rows, 1), generateTensor(name+".weight", 2*rows*width, 1))
		}
	}
	return result
}

// modelEdits return an edited copy of a model, and the number of new tensor bytes in it.
var modelEdits = []struct {
	name  string
	apply func(model) (model, int)
}{
	{"header", func(original model) (model, int) { return model{strings.Repeat("x", 600), original.tensors}, 0 }},
	{"insert", func(original model) (model, int) {
		added := generateTensor("adapter.weight", 3002, 2)
		return model{"", slices.Insert(slices.Clone(original.tensors), 5, added)}, len(added.Data)
	}},
	{"remove", func(original model) (model, int) {
		return model{"", slices.Delete(slices.Clone(original.tensors), 3, 4)}, 0
	}},
	{"row", func(original model) (model, int) {
		tensors := slices.Clone(original.tensors)
		row := generateTensor("row", len(tensors[0].Data), 2).Data
		tensors[1].Data = slices.Concat(tensors[1].Data, row)
		return model{"", tensors}, len(row)
	}},
	{"retrain", retrainTensors},
}

// retrainTensors replaces randomly chosen weight matrices that add up to at most 2% of the model.
func retrainTensors(original model) (model, int) {
	tensors := slices.Clone(original.tensors)
	totalBytes, changedBytes := 0, 0
	for _, tensor := range tensors {
		totalBytes += len(tensor.Data)
	}
	for _, matrixIndex := range rand.New(rand.NewPCG(2, 2)).Perm(len(tensors) / 2) {
		if tensor := &tensors[2*matrixIndex+1]; changedBytes+len(tensor.Data) <= totalBytes/50 {
			*tensor = generateTensor(tensor.Name, len(tensor.Data), 2)
			changedBytes += len(tensor.Data)
		}
	}
	return model{"", tensors}, changedBytes
}

// countNewBytes returns the size of the pieces of edited that original lacks.
func countNewBytes(policy cutPolicy, original, edited modelFile, pieceSize int) int {
	isKnown := make(map[manifest.Digest]bool)
	addPieces := func(file modelFile) (newBytes int) {
		data := file.data
		for _, piece := range policy(file, pieceSize) {
			if hash := manifest.ComputeDigest(data[:piece.Size]); !isKnown[hash] {
				isKnown[hash] = true
				newBytes += piece.Size
			}
			data = data[piece.Size:]
		}
		return newBytes
	}
	addPieces(original)
	return addPieces(edited)
}

func TestEditedModelReusesUnchangedTensors(t *testing.T) {
	const pieceSize, sizeBytes = 4 << 10, 2 << 20
	// The matrices of the narrow model are smaller than a piece.
	for _, width := range []int{40, 104} {
		original := generateModel(sizeBytes, width)
		for _, format := range layouttest.Formats {
			originalFile := encodeModel(t, format, original)
			pieces := cutAtTensors(originalFile, pieceSize)
			require.Less(t, len(pieces), len(originalFile.data)/pieceSize*3/2, "too many short pieces")

			for _, edit := range modelEdits {
				if (format.Name == "pytorch" || format.Name == "nemo") && (edit.name == "insert" || edit.name == "remove") && width == 40 {
					continue // Renumbering changes the member headers inside every piece.
				}
				t.Run(fmt.Sprintf("%s/width=%d/%s", format.Name, width, edit.name), func(t *testing.T) {
					edited, changedBytes := edit.apply(original)
					editedFile := encodeModel(t, format, edited)
					newBytes := countNewBytes(cutAtTensors, originalFile, editedFile, pieceSize)
					const maxHeaderBytesPerTensor = 200
					require.Less(t, newBytes, changedBytes*3/2+sizeBytes/50+maxHeaderBytesPerTensor*len(edited.tensors))
				})
			}
		}
	}
}

// BenchmarkCutPolicies times each policy on 100 MB in 64 KiB pieces, and reports
// the percentage of the file that each edit makes a server download.
func BenchmarkCutPolicies(b *testing.B) {
	const pieceSize = 64 << 10
	policies := []struct {
		name string
		cut  cutPolicy
	}{{"fixed", cutAtFixedOffsets}, {"content", cutByContent}, {"tensors", cutAtTensors}}

	for _, width := range []int{160, 256, 400} {
		original := generateModel(100e6, width)
		for _, format := range layouttest.Formats {
			file := encodeModel(b, format, original)
			for _, policy := range policies {
				b.Run(fmt.Sprintf("width=%d/%s/%s", width, format.Name, policy.name), func(b *testing.B) {
					b.SetBytes(int64(len(file.data)))
					var pieces []manifest.Piece
					for b.Loop() {
						pieces = policy.cut(file, pieceSize)
					}
					slices.SortFunc(pieces, func(a, b manifest.Piece) int { return a.Size - b.Size })
					b.ReportMetric(float64(len(pieces)), "pieces")
					b.ReportMetric(float64(pieces[len(pieces)/10].Size>>10), "p10-KiB")
					b.ReportMetric(float64(pieces[len(pieces)-1].Size>>10), "max-KiB")
					for _, edit := range modelEdits {
						edited, _ := edit.apply(original)
						newBytes := countNewBytes(policy.cut, file, encodeModel(b, format, edited), pieceSize)
						b.ReportMetric(100*float64(newBytes)/float64(len(file.data)), edit.name+"-%")
					}
				})
			}
		}
	}
}
