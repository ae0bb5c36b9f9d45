// Package layout locates the tensors in model files, without reading their
// data: safetensors, PyTorch, NumPy, GGUF, CTranslate2, ONNX with its external
// data, and tar archives of these, such as .nemo.
//
// An unknown format or a malformed file yields no tensors instead of an error,
// since that only loses reuse. The time and memory spent on a file are bounded
// whatever it contains.
package layout

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"path"
	"runtime"
	"slices"
	"strings"

	"rackswarm/internal/support/parallel"
)

// Limits for one file. A file that exceeds one is treated as malformed.
const (
	maxTensorCount = 1 << 20
	maxReadBytes   = 256 << 20
	maxNameLength  = 1 << 10
	maxRank        = 16
)

var (
	errMalformed = errors.New("malformed or unknown layout")
	// errTruncated is only for a file whose format has been recognized beyond doubt.
	errTruncated = errors.New("file is shorter than its header states")
)

// File is a file of a release.
type File struct {
	Path string
	Size int64
	// Reader is nil for a file that is present but must not be read.
	Reader io.ReaderAt
}

// Table describes the tensors of one file.
type Table struct {
	Path string
	Size int64
	// IsSkipped is set for a File without a Reader.
	IsSkipped bool
	// Format names the file's format, or is empty if it was not recognized.
	Format string
	// Compression names the method with which most of the file is compressed, if any.
	Compression string
	// IsTruncated is set if the file is shorter than its format requires.
	IsTruncated bool
	// Tensors are non-empty, in ascending order of offset, disjoint and within the file.
	Tensors []Tensor
	// ExternalTensors maps the path of each data file that this file refers to,
	// present or not, to the tensors in it.
	ExternalTensors map[string][]Tensor
	// Checksums are those of the uncompressed members of a ZIP archive, also within a tar archive. They are in ascending order of offset.
	Checksums []MemberChecksum
	// ShardCount is the number of files of a split GGUF model, as its header states it, or zero.
	ShardCount int
}

// MemberChecksum is the CRC-32 that an archive states for Size bytes at Offset in the file.
type MemberChecksum struct {
	Name         string
	Offset, Size int64
	CRC          uint32
}

// ReadTables returns the table of each file, in the order of files. It fails
// only if a read fails.
func ReadTables(ctx context.Context, files []File) ([]Table, error) {
	tables := make([]Table, len(files))
	// Eight workers keep several reads in flight on a machine with few cores.
	err := parallel.RunJobs(ctx, max(runtime.GOMAXPROCS(0), 8), len(files), func(_, index int) (err error) {
		tables[index], err = ReadTable(ctx, files[index])
		return err
	})
	if err != nil {
		return nil, err
	}
	ResolveExternalTensors(tables)
	return tables, nil
}

// ReadTable returns the table of one file. That of an ONNX data file is empty
// until ResolveExternalTensors fills it.
func ReadTable(ctx context.Context, file File) (Table, error) {
	table := Table{Path: file.Path, Size: file.Size, IsSkipped: file.Reader == nil}
	if table.IsSkipped {
		return table, nil
	}
	reader := &boundedReader{ctx: ctx, reader: file.Reader, remainingBytes: maxReadBytes}
	table.parseFile(io.NewSectionReader(reader, 0, file.Size), true)
	if reader.err != nil {
		return Table{}, fmt.Errorf("read header of %q: %w", file.Path, reader.err)
	}
	return table, nil
}

// signatureSize covers the magic number of every format; tar's comes last.
const signatureSize = 512

// compressionMethods maps magic numbers to names.
var compressionMethods = map[string]string{
	"\x1f\x8b\x08": "gzip", "\x28\xb5\x2f\xfd": "zstd", "\xfd7zXZ\x00": "xz", "BZh": "bzip2", "\x04\x22\x4d\x18": "lz4", "7z\xbc\xaf\x27\x1c": "7z",
}

// parseFile selects a parser by the first bytes of file, and records its result.
func (t *Table) parseFile(file *io.SectionReader, isTopLevel bool) {
	buffer := make([]byte, signatureSize)
	readBytes, _ := file.ReadAt(buffer, 0)
	signature := string(buffer[:readBytes])

	for magic, method := range compressionMethods {
		if strings.HasPrefix(signature, magic) {
			t.Compression = method
		}
	}
	var format string
	var tensors []Tensor
	var externalTensors map[string][]Tensor
	err := errMalformed
	switch {
	case strings.HasPrefix(signature, zipMagic):
		format = "ZIP"
		tensors, err = t.parseZip(file)
	case strings.HasPrefix(signature, ggufMagic):
		format = FormatGGUF
		tensors, err = t.parseGGUF(file)
	case strings.HasPrefix(signature, numpyMagic):
		format = "NumPy"
		tensors, err = parseNumPy(file)
	case strings.HasPrefix(signature, ggmlMagic):
		format, err = "ggml", checkGGML(file)
	case strings.HasPrefix(signature, legacyPyTorchMagic):
		format, err = "PyTorch", checkLegacyPyTorch(file)
	case isTopLevel && hasTarSignature(signature):
		format = "tar"
		tensors, err = t.parseTar(file)
	case hasSafetensorsSignature(signature):
		format = "safetensors"
		tensors, err = parseSafetensors(file)
	case hasCTranslate2Signature(signature):
		format = "CTranslate2"
		tensors, err = parseCTranslate2(file)
	case MayLocateExternalTensors(t.Path):
		format = "ONNX"
		tensors, externalTensors, err = parseONNX(file, path.Dir(t.Path))
	}
	if err == nil {
		tensors, err = normalizeTensors(tensors, file.Size())
	}
	if err == nil {
		t.Format, t.Tensors, t.ExternalTensors = format, tensors, externalTensors
		slices.SortFunc(t.Checksums, func(a, b MemberChecksum) int { return cmp.Compare(a.Offset, b.Offset) })
		return
	}
	if t.Checksums = nil; errors.Is(err, errTruncated) {
		t.Format, t.IsTruncated = format, true
	}
}

// MayLocateExternalTensors reports whether filePath names an ONNX graph, which has no magic number.
func MayLocateExternalTensors(filePath string) bool {
	return strings.EqualFold(path.Ext(filePath), ".onnx")
}

// ResolveExternalTensors gives each data file the tensors that other files locate in it.
func ResolveExternalTensors(tables []Table) {
	tensorsByPath := map[string][]Tensor{}
	for _, table := range tables {
		for dataPath, tensors := range table.ExternalTensors {
			tensorsByPath[dataPath] = append(tensorsByPath[dataPath], tensors...)
		}
	}
	for index := range tables {
		table := &tables[index]
		if tensors, isReferenced := tensorsByPath[table.Path]; isReferenced && table.Format == "" {
			var err error
			table.Tensors, err = normalizeTensors(tensors, table.Size)
			table.Format, table.IsTruncated = "ONNX external data", errors.Is(err, errTruncated)
		}
	}
}

// boundedReader limits the bytes that parsers read, which bounds their time and
// memory. It keeps the first I/O error, which a parser would report as a malformed file.
type boundedReader struct {
	ctx            context.Context
	reader         io.ReaderAt
	remainingBytes int
	err            error
}

func (r *boundedReader) ReadAt(data []byte, offset int64) (int, error) {
	if r.err == nil {
		r.err = r.ctx.Err()
	}
	if r.remainingBytes -= len(data); r.remainingBytes < 0 || r.err != nil {
		return 0, errMalformed
	}
	readBytes, err := r.reader.ReadAt(data, offset)
	if readBytes < len(data) {
		r.err = err
		return 0, errMalformed
	}
	return readBytes, nil
}
