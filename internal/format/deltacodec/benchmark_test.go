package deltacodec

import (
	"bytes"
	"flag"
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/format/chunking/layout"
	"rackswarm/test/synthetic"
)

var (
	basePath      = flag.String("base", "", "model file that BenchmarkDelta uses as the base, instead of generated weights")
	successorPath = flag.String("successor", "", "model file with the layout of -base, which BenchmarkDelta encodes")
	coreCount     = flag.Int("cores", 4, "core count from which BenchmarkDelta selects ranks")
	isOpaque      = flag.Bool("opaque", false, "whether BenchmarkDelta hides the types and shapes of the tensors")
	isFast        = flag.Bool("fast", false, "whether BenchmarkDelta measures EncodeFast instead of Encode")
)

// pieceJob is one piece of a file, with its base and encoding.
type pieceJob struct {
	piece, base, encoded []byte
	spans                []Span
}

// cutJobs cuts a model file into pieces, with a span for each tensor.
func cutJobs(tb testing.TB, name string, successor, base []byte, pieceSize int) (jobs []pieceJob) {
	tb.Helper()
	table, err := layout.ReadTable(tb.Context(), layout.File{Path: name, Size: int64(len(base)), Reader: bytes.NewReader(base)})
	require.NoError(tb, err)
	require.NotEmpty(tb, table.Tensors)
	tensors := append([]layout.Tensor{{Size: table.Tensors[0].Offset}}, table.Tensors...)
	for start := 0; start < len(base); start += pieceSize {
		end := min(start+pieceSize, len(base))
		job := pieceJob{piece: successor[start:end], base: base[start:end]}
		for _, tensor := range tensors {
			offset := max(start, int(tensor.Offset))
			size := min(end, int(tensor.Offset+tensor.Size)) - offset
			span := Span{Offset: offset - start, Size: size, Type: tensor.Type}
			if size > 0 && len(tensor.Shape) > 1 {
				span.RowLength = int(tensor.Size/tensor.Shape[0]) / tensor.Type.GetSize()
				span.FirstColumn = (offset - int(tensor.Offset)) / tensor.Type.GetSize() % span.RowLength
			}
			if size > 0 {
				job.spans = append(job.spans, span)
			}
		}
		jobs = append(jobs, job)
	}
	return jobs
}

// BenchmarkDelta reports the encoded size and the rates of one core. best-MB/s
// takes each piece's shortest time, which excludes most interference.
func BenchmarkDelta(b *testing.B) {
	if *basePath != "" {
		base, err := os.ReadFile(*basePath)
		require.NoError(b, err)
		successor, err := os.ReadFile(*successorPath)
		require.NoError(b, err)
		measurePair(b, *basePath, successor, base)
		return
	}
	for _, test := range generatedPairs {
		b.Run(fmt.Sprint(test.kind, "/", test.change), func(b *testing.B) {
			const size = 8 << 20
			measurePair(b, generatedName, synthetic.GenerateWeights(test.kind, size, 1, test.change), synthetic.GenerateWeights(test.kind, size, 1))
		})
	}
}

func measurePair(b *testing.B, name string, successor, base []byte) {
	b.Helper()
	encodePiece := (*Encoder).Encode
	if *isFast {
		encodePiece = (*Encoder).EncodeFast
	}
	for _, pieceSize := range []int{64 << 10, 1 << 20} {
		jobs, buffer, encodedSize := cutJobs(b, name, successor, base, pieceSize), make([]byte, pieceSize), 0
		for index := range jobs {
			job := &jobs[index]
			if *isOpaque {
				job.spans = []Span{{Size: len(job.piece)}}
			}
			job.encoded, _ = encodePiece(NewEncoder(*coreCount), nil, job.piece, job.base, job.spans)
			encodedSize += checkDecoding(b, job.encoded, job.piece, job.base)
		}
		measureRate := func(operation string, processJob func(job *pieceJob)) {
			b.Run(fmt.Sprintf("%dKiB/%s", pieceSize>>10, operation), func(b *testing.B) {
				b.SetBytes(int64(len(base)))
				durations := make([]time.Duration, len(jobs))
				for b.Loop() {
					for index := range jobs {
						startTime := time.Now()
						processJob(&jobs[index])
						if duration := time.Since(startTime); durations[index] == 0 || duration < durations[index] {
							durations[index] = duration
						}
					}
				}
				var total time.Duration
				for _, duration := range durations {
					total += duration
				}
				b.ReportMetric(float64(len(base))/1e6/total.Seconds(), "best-MB/s")
				b.ReportMetric(float64(encodedSize)/float64(len(base)), "ratio")
			})
		}
		measureRate("encode", func(job *pieceJob) { encodePiece(NewEncoder(*coreCount), buffer, job.piece, job.base, job.spans) })
		measureRate("decode", func(job *pieceJob) { _ = decodeAnyEncoding(buffer[:len(job.piece)], job.encoded, job.base) })
	}
}
