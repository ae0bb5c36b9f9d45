package secretscan

import (
	"archive/tar"
	"bufio"
	"bytes"
	"errors"
	"io"
	"sync"

	"github.com/mikelolasagasti/xz"
)

// chunkSize is the amount of a stream that is searched at once.
const chunkSize = 256 << 10

func (a *archiveSearch) reportDecoderError(where location, err error) {
	if errors.Is(err, xz.ErrOptions) {
		a.reportUndecodable(where, "xz data with this filter cannot be searched")
	} else if errors.Is(err, ErrSecret) {
		a.reportError(where, err)
	}
}

var windowPool = sync.Pool{New: func() any { return new(bytes.Buffer) }}

// checkedStream searches each chunk of source for keys before it is read.
type checkedStream struct {
	search *archiveSearch
	where  location
	source io.Reader
	// window is the current chunk, after enough of the previous one to hold a key and its certificate.
	window *bytes.Buffer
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
	size, c.err = io.CopyN(c.window, c.source, chunkSize)
	window := c.window.Bytes()
	c.unread, c.size = window[len(window)-int(size):], c.size+size
	c.search.reportError(c.where, c.search.scanner.checkData(bytes.NewReader(window), 0, window))
	c.search.countDecodedBytes(size)
	c.search.reportDecoderError(c.where, c.err)
}

// searchStream searches all of source, and the archives in it. It reports whether source ends early.
func (a *archiveSearch) searchStream(where location, source io.Reader) (isTruncated bool) {
	if !a.checkLocation(where) {
		return false
	}
	checked := &checkedStream{search: a, where: where, source: source, window: windowPool.Get().(*bytes.Buffer)}
	checked.window.Reset()
	defer windowPool.Put(checked.window)
	stream := bufio.NewReaderSize(checked, signatureSize)
	a.searchContainer(where, stream)
	_, _ = io.Copy(io.Discard, checked) // An error is the end of a malformed stream.
	if description := describeToken(checked.window.Bytes()); description != "" && checked.size <= maxConfigurationSize {
		a.reportError(where, newSecretError("it has %s", description))
	}
	return isUnexpectedEnd(checked.err) || isDamaged(checked.err)
}

// searchContainer searches the archive or the compressed data that stream starts with, if any.
func (a *archiveSearch) searchContainer(where location, stream *bufio.Reader) {
	signature, _ := stream.Peek(signatureSize)
	a.checkUnwrittenZip(where, signature)
	switch format := findCompression(signature); {
	case hasTarSignature(signature):
		isTruncated := visitTarMembers(stream, func(header *tar.Header, content io.Reader) { a.searchStream(where.enterMember(header.Name), content) })
		a.isTruncated = isTruncated && len(where) == 2 && where[1] == ""
	case bytes.HasPrefix(signature, []byte(scriptMagic)):
		a.searchScript(where, bufio.NewReaderSize(stream, chunkSize))
	case hasZipSignature(signature):
		a.searchZipStream(where, bufio.NewReaderSize(stream, chunkSize), true)
	case bytes.HasPrefix(signature, []byte(elfMagic)):
		_, _ = io.CopyN(io.Discard, stream, max(findELFEnd(signature), int64(len(elfMagic))))
		a.searchELFPayload(where, bufio.NewReaderSize(stream, textWindowSize))
	case bytes.HasPrefix(signature, []byte(arMagic)):
		visitArMembers(stream, func(name string, content io.Reader) { a.searchStream(where.enterMember(name), content) })
	case format == nil && isText(signature):
		a.searchText(where, bufio.NewReaderSize(stream, textWindowSize))
		a.isTruncated = false // The end of a value is not known.
	case format == nil:
	case format.newReader == nil:
		a.reportError(where, newSecretError("%s data cannot be searched completely", format.name))
		a.searchUnparsedArchive(where, bufio.NewReaderSize(stream, chunkSize))
	default:
		dictionary := &dictionaryCounter{search: a, where: where, unfilledBytes: getDictionarySize(signature)}
		defer a.reserveMemory(dictionary.unfilledBytes)()
		defer dictionary.releaseBytes()
		content, err := format.newReader(stream)
		isTruncated := isUnexpectedEnd(err)
		if a.reportDecoderError(where, err); err == nil {
			isTruncated = a.searchStream(where.enterMember(""), io.TeeReader(content, dictionary))
		}
		// Other content often starts with the two bytes that identify zlib.
		a.isTruncated = (isTruncated || a.isTruncated) && len(where) == 1 && format.name != "zlib"
	}
}

// dictionaryCounter receives the output of a decoder, whose dictionary takes memory only as far as that has filled it.
type dictionaryCounter struct {
	search                     *archiveSearch
	where                      location
	filledBytes, unfilledBytes int64
}

func (c *dictionaryCounter) Write(data []byte) (int, error) {
	size := min(int64(len(data)), c.unfilledBytes)
	c.filledBytes, c.unfilledBytes = c.filledBytes+size, c.unfilledBytes-size
	if c.search.dictionaryBytes += size; c.search.dictionaryBytes > maxFilledDictionaryBytes && size > 0 {
		c.search.reportError(c.where, newSecretError("its search needs a dictionary of more than %d MiB in memory", maxFilledDictionaryBytes>>20))
	}
	return len(data), nil
}

func (c *dictionaryCounter) releaseBytes() { c.search.dictionaryBytes -= c.filledBytes }

// searchScript searches compressed data that starts a line within chunkSize bytes, as in a self-extracting installer, and any ZIP archive.
func (a *archiveSearch) searchScript(where location, stream *bufio.Reader) {
	for remainingCount := maxDepth; remainingCount > 0 && a.searchNextPayload(where, stream); {
		remainingCount--
	}
	a.searchZipStream(where, stream, false)
	a.isTruncated = false // The end of a payload is not known.
}

// searchNextPayload reports whether it has consumed a payload.
func (a *archiveSearch) searchNextPayload(where location, stream *bufio.Reader) bool {
	script, _ := stream.Peek(chunkSize)
	script, _, _ = bytes.Cut(script, []byte(zipMagic))
	payload := script
	for len(payload) > 0 && findCompression(payload) == nil && !hasTarMagic(payload) {
		_, payload, _ = bytes.Cut(payload, []byte("\n"))
	}
	script = script[:len(script)-len(payload)]
	a.checkWrappedKey(where, script)
	if offset := findBase64Archive(script); offset >= 0 {
		_, _ = stream.Discard(offset)
		a.searchStream(where.enterMember(""), newBase64Decoder(stream))
		return true
	}
	if len(payload) > 0 {
		_, _ = stream.Discard(len(script))
		a.searchContainer(where, stream)
	}
	return len(payload) > 0
}
