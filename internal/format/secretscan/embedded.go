package secretscan

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"math"

	"github.com/nwaples/rardecode/v2"
	"github.com/ulikunitz/xz/lzma"
)

// This file searches an allowed archive whose structure is not parsed. Most such formats store
// ordinary compressed streams, but nothing proves that all were found, so they still need to be allowed.

const (
	lzipMagic, lzipHeaderSize, lzipTrailerSize = "LZIP\x01", 6, 20
	// maxLzipDictionaryBits is the binary logarithm of the largest dictionary of lzip.
	maxLzipDictionaryBits                                    = 29
	rarMagic                                                 = "Rar!\x1a\x07"
	squashFSMagic, squashFSVersionOffset, maxSquashFSVersion = "hsqs", 28, 4
)

// isMagicStart marks the first byte of the magic number of each format that has a decoder.
var isMagicStart = func() (table [256]bool) {
	for _, format := range compressions {
		table[format.magic[0]] = table[format.magic[0]] || format.newReader != nil
	}
	return table
}()

// searchUnparsedArchive searches the members of 7-Zip, RAR and lzip, the data of compress, and the streams that Git, RPM and SquashFS embed.
func (a *archiveSearch) searchUnparsedArchive(where location, stream *bufio.Reader) {
	switch signature, _ := stream.Peek(signatureSize); {
	case a.ctx.Err() != nil:
	case bytes.HasPrefix(signature, []byte(sevenZipMagic)):
		a.searchSevenZipStream(where, stream)
	case bytes.HasPrefix(signature, []byte(lzipMagic)):
		a.searchLzip(where, stream)
	case hasSquashFSSignature(signature):
		a.reportUndecodable(where, "a SquashFS image cannot be searched completely")
	case bytes.HasPrefix(signature, []byte(compressMagic)):
		_, _ = stream.Discard(compressHeaderSize)
		a.searchStream(where.enterMember(""), newLZWReader(stream))
	case bytes.HasPrefix(signature, []byte(rarMagic)):
		a.searchRAR(where, stream)
	}
	for a.ctx.Err() == nil && skipToCompressedStream(stream) {
		a.searchContainer(where, stream)
	}
	a.isTruncated = false // The end of a stream is not known.
}

// hasSquashFSSignature checks the major version too, since text can start with the magic number.
func hasSquashFSSignature(signature []byte) bool {
	if !bytes.HasPrefix(signature, []byte(squashFSMagic)) || len(signature) < squashFSVersionOffset+2 {
		return false
	}
	version := binary.LittleEndian.Uint16(signature[squashFSVersionOffset:])
	return version > 0 && version <= maxSquashFSVersion
}

// searchRAR searches the members in stream that are not encrypted.
func (a *archiveSearch) searchRAR(where location, stream io.Reader) {
	defer a.reserveMemory(maxDictionaryMemory)()
	archive, err := rardecode.NewReader(stream, rardecode.MaxDictionarySize(maxXZDictionarySize))
	for err == nil && a.ctx.Err() == nil {
		var header *rardecode.FileHeader
		if header, err = archive.Next(); err == nil && !header.IsDir && !header.Encrypted {
			err = a.searchDecoded(where.enterMember(header.Name), archive)
		}
	}
	if err != nil && !errors.Is(err, io.EOF) && !errors.Is(err, rardecode.ErrArchiveEncrypted) && !errors.Is(err, rardecode.ErrArchivedFileEncrypted) {
		a.reportUndecodable(where, "its RAR data cannot be searched (%v)", err)
	}
}

// searchLzip searches the consecutive members in stream, each of which is LZMA data with the default properties.
func (a *archiveSearch) searchLzip(where location, stream *bufio.Reader) {
	defer a.reserveMemory(maxDictionaryMemory)()
	for a.ctx.Err() == nil {
		signature, err := stream.Peek(lzipHeaderSize)
		if err != nil || !bytes.HasPrefix(signature, []byte(lzipMagic)) {
			return
		}
		dictionarySize := uint32(1) << min(signature[len(lzipMagic)]&0x1f, maxLzipDictionaryBits)
		_, _ = stream.Discard(lzipHeaderSize)
		header := binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint32([]byte{0x5d}, dictionarySize), math.MaxUint64)
		if content, err := lzma.NewReader(io.MultiReader(bytes.NewReader(header), stream)); err == nil {
			a.searchStream(where.enterMember(""), &drainingReader{decoder: content})
		}
		_, _ = stream.Discard(lzipTrailerSize)
	}
}

// skipToCompressedStream reports whether it has found the magic number of a format that has a decoder.
func skipToCompressedStream(stream *bufio.Reader) bool {
	for {
		data, err := stream.Peek(textWindowSize)
		for offset, first := range data {
			if !isMagicStart[first] {
				continue
			}
			if format := findCompression(data[offset:]); format != nil && format.newReader != nil {
				_, _ = stream.Discard(offset)
				return true
			}
		}
		if err != nil {
			return false
		}
		_, _ = stream.Discard(len(data) - len(xzMagic))
	}
}
