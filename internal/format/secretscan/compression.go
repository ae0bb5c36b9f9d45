package secretscan

import (
	"bufio"
	"bytes"
	"cmp"
	"compress/bzip2"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"strings"

	"github.com/klauspost/compress/flate"
	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/zlib"
	"github.com/klauspost/compress/zstd"
	"github.com/mikelolasagasti/xz"
	"github.com/pierrec/lz4/v4"
	"github.com/ulikunitz/xz/lzma"
)

const (
	// maxZstdWindowSize is the largest that the zstd command writes.
	maxZstdWindowSize = 2 << 30
	// maxXZDictionarySize is the largest that the xz command writes.
	maxXZDictionarySize = 1536 << 20

	gzipMagic = "\x1f\x8b\x08"
	xzMagic   = "\xfd7zXZ\x00"
)

// compression is a format that hides its content from CheckRead. Without newReader it cannot be searched.
type compression struct {
	name, magic string
	newReader   func(io.Reader) (io.Reader, error)
}

var compressions = []compression{
	{"gzip", gzipMagic, newGzipReader},
	{"bzip2", "BZh", func(source io.Reader) (io.Reader, error) { return bzip2.NewReader(source), nil }},
	{"xz", xzMagic, func(source io.Reader) (io.Reader, error) {
		return newStrictReader(xz.NewReader(source, maxXZDictionarySize))
	}},
	{"zstd", "\x28\xb5\x2f\xfd", newZstdReader},
	{"zstd", "\x50\x2a\x4d\x18", newZstdReader}, // pzstd starts with a skippable frame.
	{"zlib", "\x78\x01", newZlibReader},
	{"zlib", "\x78\x5e", newZlibReader},
	{"zlib", "\x78\x9c", newZlibReader},
	{"zlib", "\x78\xda", newZlibReader},
	{"LZ4", "\x04\x22\x4d\x18", newLZ4Reader},
	{"LZ4", "\x02\x21\x4c\x18", newLZ4Reader},
	{"Git bundle", "# v2 git bundle\n", nil},
	{"Git bundle", "# v3 git bundle\n", nil},
	{"Git pack", "PACK\x00\x00\x00\x02", nil},
	{"compress", compressMagic, nil},
	{"lzip", lzipMagic, nil},
	{"RPM", "\xed\xab\xee\xdb", nil},
	{"SquashFS", squashFSMagic, nil},
	{"7-Zip", sevenZipMagic, nil},
	{"RAR", rarMagic, nil},
}

// gzipReader reads consecutive members with their padding of zeros, and leaves any other bytes after them in source.
type gzipReader struct {
	member *gzip.Reader
	source *bufio.Reader
}

func newGzipReader(source io.Reader) (io.Reader, error) {
	reader := gzipReader{new(gzip.Reader), bufio.NewReaderSize(source, signatureSize)}
	return reader, reader.member.Reset(reader.source)
}

func (r gzipReader) Read(data []byte) (int, error) {
	r.member.Multistream(false)
	readBytes, err := r.member.Read(data)
	if errors.Is(err, io.EOF) {
		for next, _ := r.source.Peek(1); len(next) == 1 && next[0] == 0; next, _ = r.source.Peek(1) {
			_, _ = r.source.Discard(1)
		}
		if next, _ := r.source.Peek(len(gzipMagic)); string(next) == gzipMagic {
			err = r.member.Reset(r.source)
		}
	}
	return readBytes, err
}

func newZstdReader(source io.Reader) (io.Reader, error) {
	// Without concurrency, the decoder has no goroutine to close.
	return newStrictReader(zstd.NewReader(source, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxWindow(maxZstdWindowSize)))
}

func newZlibReader(source io.Reader) (io.Reader, error) { return zlib.NewReader(source) }

func newLZ4Reader(source io.Reader) (io.Reader, error) {
	return newStrictReader(lz4.NewReader(source), nil)
}

func newLZMAReader(source io.Reader) (io.Reader, error) {
	decoder, err := lzma.NewReader(source)
	return newStrictReader(&drainingReader{decoder: decoder}, err)
}

// drainingReader postpones the first error of an LZMA decoder, which returns it before the bytes that it has decoded.
type drainingReader struct {
	decoder io.Reader
	err     error
}

func (r *drainingReader) Read(data []byte) (int, error) {
	readBytes, err := r.decoder.Read(data)
	if err != nil && r.err != nil {
		return readBytes, r.err
	}
	r.err = cmp.Or(r.err, err)
	return readBytes, nil
}

// strictReader is for a decoder that lacks features of its format, such as filters or large
// windows. Another program may read what it cannot, so only a truncation ends the search silently.
type strictReader struct{ decoder io.Reader }

func newStrictReader(decoder io.Reader, err error) (io.Reader, error) {
	return strictReader{decoder}, convertDecoderError(err)
}

func (r strictReader) Read(data []byte) (int, error) {
	readBytes, err := r.decoder.Read(data)
	return readBytes, convertDecoderError(err)
}

func isUnexpectedEnd(err error) bool {
	return errors.Is(err, io.ErrUnexpectedEOF) || errors.Is(err, xz.ErrBuf)
}

// isDamaged reports whether err is the damage of a gzip or bzip2 stream, as opposed to other data after it or in its place.
func isDamaged(err error) bool {
	if cause, isBzip2 := errors.AsType[bzip2.StructuralError](err); isBzip2 {
		return !strings.Contains(string(cause), "continuation file") && !strings.Contains(string(cause), "compression level")
	}
	_, isCorrupt := errors.AsType[flate.CorruptInputError](err)
	return isCorrupt || errors.Is(err, gzip.ErrChecksum)
}

func convertDecoderError(err error) error {
	if err == nil || errors.Is(err, io.EOF) || isUnexpectedEnd(err) {
		return err
	}
	return fmt.Errorf("%w: %w", newSecretError("its compressed data cannot be searched"), err)
}

// hasLZMASignature requires the default properties, a dictionary in multiples of 4 KiB, an unknown or
// plausible length, and the zero byte that starts a range coder. The format has no magic number.
func hasLZMASignature(signature []byte) bool {
	if len(signature) < 14 || signature[0] != 0x5d || signature[13] != 0 {
		return false
	}
	dictionarySize, length := binary.LittleEndian.Uint32(signature[1:]), binary.LittleEndian.Uint64(signature[5:])
	return dictionarySize > 0 && dictionarySize%(4<<10) == 0 && dictionarySize <= maxXZDictionarySize &&
		(length == math.MaxUint64 || length > 0 && length < 1<<40 && dictionarySize&(dictionarySize-1) == 0 && dictionarySize >= 64<<10)
}

// hasSmallZlibWindow matches the headers of zlib that compressions lacks. Text can start like them, so the data after them must be valid too.
func hasSmallZlibWindow(signature []byte) bool {
	const deflateMethod, maxWindowCode, presetDictionaryFlag, checkDivisor = 8, 7, 0x20, 31
	if len(signature) < 8 || signature[0]&0x0f != deflateMethod || signature[0]>>4 >= maxWindowCode ||
		signature[1]&presetDictionaryFlag != 0 || binary.BigEndian.Uint16(signature)%checkDivisor != 0 {
		return false
	}
	decoder, err := zlib.NewReader(bytes.NewReader(signature[:min(len(signature), signatureSize)]))
	if err == nil {
		_, err = io.Copy(io.Discard, decoder)
	}
	return err == nil || len(signature) >= signatureSize && isUnexpectedEnd(err)
}

// getDictionarySize returns the memory, in bytes, that the decoder of the stream with signature needs, or 0 if it is small.
func getDictionarySize(signature []byte) int64 {
	const xzBlockOffset, lzma2Filter, maxLZMA2Property = 12, "\x21\x01", 40
	var frame zstd.Header
	switch {
	case hasLZMASignature(signature):
		return int64(binary.LittleEndian.Uint32(signature[1:]))
	case bytes.HasPrefix(signature, []byte(xzMagic)) && len(signature) > xzBlockOffset:
		block := signature[xzBlockOffset:]
		block = block[:min(4*int(block[0]), len(block))]
		if index := bytes.LastIndex(block, []byte(lzma2Filter)) + len(lzma2Filter); index >= len(lzma2Filter) && index < len(block) {
			return int64(2|block[index]&1) << (min(block[index], maxLZMA2Property)/2 + 11)
		}
	case frame.Decode(signature) == nil && frame.SingleSegment:
		return int64(min(frame.FrameContentSize, maxZstdWindowSize))
	}
	return int64(min(frame.WindowSize, maxZstdWindowSize))
}

func findCompression(signature []byte) *compression {
	if hasLZMASignature(signature) {
		return &compression{name: "LZMA", newReader: newLZMAReader}
	}
	if hasSmallZlibWindow(signature) {
		return &compression{name: "zlib", newReader: newZlibReader}
	}
	for index, format := range compressions {
		if bytes.HasPrefix(signature, []byte(format.magic)) {
			return &compressions[index]
		}
	}
	return nil
}
