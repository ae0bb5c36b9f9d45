package secretscan

import (
	"archive/tar"
	"bufio"
	"bytes"
	"compress/bzip2"
	"errors"
	"io"

	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/zstd"
	"github.com/ulikunitz/xz"
)

const (
	// chunkSize is the amount of a stream that is searched at once.
	chunkSize = 256 << 10
	// maxZstdWindowSize is the default limit of the zstd command.
	maxZstdWindowSize = 128 << 20
)

// compression is a format that hides its content from CheckRead. Without newReader it cannot be searched.
type compression struct {
	name, magic string
	newReader   func(io.Reader) (io.Reader, error)
}

var compressions = []compression{
	{"gzip", "\x1f\x8b\x08", func(source io.Reader) (io.Reader, error) { return gzip.NewReader(source) }},
	{"bzip2", "BZh", func(source io.Reader) (io.Reader, error) { return bzip2.NewReader(source), nil }},
	{"xz", "\xfd7zXZ\x00", func(source io.Reader) (io.Reader, error) { return xz.NewReader(source) }},
	{"zstd", "\x28\xb5\x2f\xfd", newZstdReader},
	{"zstd", "\x50\x2a\x4d\x18", newZstdReader}, // pzstd starts with a skippable frame.
	{"7-Zip", "7z\xbc\xaf\x27\x1c", nil},
	{"RAR", "Rar!\x1a\x07", nil},
	{"LZ4", "\x04\x22\x4d\x18", nil},
}

func newZstdReader(source io.Reader) (io.Reader, error) {
	// Without concurrency, the decoder has no goroutine to close.
	return zstd.NewReader(source, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxWindow(maxZstdWindowSize))
}

func findCompression(signature []byte) *compression {
	for index, format := range compressions {
		if bytes.HasPrefix(signature, []byte(format.magic)) {
			return &compressions[index]
		}
	}
	return nil
}

// checkedStream searches each chunk of source for keys before it is read.
type checkedStream struct {
	search *archiveSearch
	where  location
	source io.Reader
	// window is the current chunk, after enough of the previous one to hold a key and its certificate.
	window bytes.Buffer
	unread []byte
	size   int64
	err    error
}

func (c *checkedStream) Read(data []byte) (int, error) {
	if len(c.unread) == 0 && c.err == nil {
		c.readChunk()
	}
	if len(c.unread) == 0 {
		return 0, c.err
	}
	readBytes := copy(data, c.unread)
	c.unread = c.unread[readBytes:]
	return readBytes, nil
}

func (c *checkedStream) readChunk() {
	if c.err = c.search.ctx.Err(); c.err != nil {
		return
	}
	c.window.Next(max(c.window.Len()-2*maxKeySize, 0))
	var size int64
	size, c.err = io.CopyN(&c.window, c.source, chunkSize)
	window := c.window.Bytes()
	c.unread, c.size = window[len(window)-int(size):], c.size+size
	c.search.reportError(c.where, c.search.scanner.checkData(bytes.NewReader(window), 0, window))
	c.search.countDecodedBytes(size)
	if errors.Is(c.err, zstd.ErrWindowSizeExceeded) || errors.Is(c.err, zstd.ErrDecoderSizeExceeded) {
		c.search.reportError(c.where, newSecretError("its zstd window exceeds %d bytes", maxZstdWindowSize))
	}
}

// searchStream searches all of source, and the archives in it.
func (a *archiveSearch) searchStream(where location, source io.Reader) {
	if !a.checkLocation(where) {
		return
	}
	checked := &checkedStream{search: a, where: where, source: source}
	stream := bufio.NewReaderSize(checked, signatureSize)
	a.searchContainer(where, stream)
	_, _ = io.Copy(io.Discard, checked) // An error is the end of a malformed stream.
	if description := describeToken(checked.window.Bytes()); description != "" && checked.size <= maxConfigurationSize {
		a.reportError(where, newSecretError("it has %s", description))
	}
}

// searchContainer searches the archive or the compressed data that stream starts with, if any.
func (a *archiveSearch) searchContainer(where location, stream *bufio.Reader) {
	signature, _ := stream.Peek(signatureSize)
	switch format := findCompression(signature); {
	case hasTarSignature(signature):
		visitTarMembers(stream, func(header *tar.Header, content io.Reader) { a.searchStream(where.enterMember(header.Name), content) })
	case bytes.HasPrefix(signature, []byte(zipMagic)):
		a.searchZipStream(where, bufio.NewReaderSize(stream, chunkSize))
	case format == nil:
	case format.newReader == nil:
		a.reportError(where, newSecretError("%s data cannot be searched", format.name))
	default:
		if content, err := format.newReader(stream); err == nil {
			a.searchStream(where.enterMember(""), content)
		}
	}
}
