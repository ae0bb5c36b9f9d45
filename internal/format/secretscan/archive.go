package secretscan

import (
	"archive/tar"
	"bufio"
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
)

const (
	// maxDepth is the number of nested archives and compressions that are searched.
	maxDepth = 16
	// A file may decompress to minDecodedSizeLimit plus maxExpansion times its size, which deflate never exceeds.
	minDecodedSizeLimit = 1 << 30
	maxExpansion        = 1100
	// maxAllowedExpansion applies if secrets are allowed. Neither xz nor zstd exceeds it.
	maxAllowedExpansion = 1 << 16
	// maxDictionaryMemory is shared by the files that are searched at once.
	maxDictionaryMemory = 128 << 20
	// maxFilledDictionaryBytes bounds the nested decoders of one file, unless secrets are allowed.
	maxFilledDictionaryBytes = 192 << 20
	// signatureSize covers the magic number of every format.
	signatureSize = 512
)

// location is the path of a source file, and then the name of a member for each level of nesting.
// The name is empty for the content of a compressed stream.
type location []string

func (l location) enterMember(name string) location { return append(slices.Clip(l), name) }

// archiveSearch is one call of CheckFile. The cause of ctx is its first finding or read error.
// A malformed archive is searched up to the damage, which is what anyone could extract from it.
type archiveSearch struct {
	scanner           *Scanner
	ctx               context.Context
	cancel            context.CancelCauseFunc
	remainingBytes    int64
	isTruncated       bool
	hasDamagedMember  bool
	verifiesChecksums bool  // permits reads that only set hasDamagedMember
	undecodableErr    error // of the first call of reportUndecodable
	reservedBytes     int64 // of Scanner.dictionaryMemory
	dictionaryBytes   int64 // that the open decoders have filled
}

// reserveMemory waits for size bytes of Scanner.dictionaryMemory. A nested stream reserves none, which could deadlock.
func (a *archiveSearch) reserveMemory(size int64) (release func()) {
	size = min(size, maxDictionaryMemory)
	if size == 0 || a.reservedBytes > 0 || a.scanner.dictionaryMemory.Acquire(a.ctx, size) != nil {
		return func() {}
	}
	a.reservedBytes = size
	return func() {
		a.scanner.dictionaryMemory.Release(size)
		a.reservedBytes = 0
	}
}

// reportError ends the search, unless err is nil or allowed.
func (a *archiveSearch) reportError(where location, err error) {
	if err == nil || a.scanner.allowsSecrets && errors.Is(err, ErrSecret) {
		return
	}
	a.cancel(where.wrapError(err))
}

// wrapError adds the names of the members in l to err.
func (l location) wrapError(err error) error {
	for _, name := range slices.Backward(l[1:]) {
		if name != "" {
			err = fmt.Errorf("member %q: %w", name, err)
		}
	}
	return err
}

// checkLocation reports whether the search continues at where.
func (a *archiveSearch) checkLocation(where location) bool {
	a.reportError(where, a.scanner.CheckName(where[len(where)-1]))
	if len(where) > maxDepth {
		a.reportError(where[:1], fmt.Errorf("it nests more than %d archives, and so %w", maxDepth, ErrUnsearchable))
	}
	return len(where) <= maxDepth && a.ctx.Err() == nil
}

// sourceReader tells a read error from a malformed archive.
type sourceReader struct {
	file   io.ReaderAt
	search *archiveSearch
}

func (r sourceReader) ReadAt(data []byte, offset int64) (int, error) {
	if err := r.search.ctx.Err(); err != nil {
		return 0, err
	}
	readBytes, err := r.file.ReadAt(data, offset)
	if err != nil && err != io.EOF { // A wrapped one is a closed connection.
		r.search.cancel(err)
	}
	return readBytes, err
}

func hasTarSignature(signature []byte) bool {
	header, _ := tar.NewReader(bytes.NewReader(signature)).Next() // The V7 format has only a checksum.
	return header != nil || hasTarMagic(signature)
}

func hasTarMagic(signature []byte) bool {
	const magicOffset = 257
	return bytes.HasPrefix(signature[min(magicOffset, len(signature)):], []byte("ustar"))
}

func hasArchiveSignature(signature []byte) bool {
	return findCompression(signature) != nil || hasZipSignature(signature) || bytes.HasPrefix(signature, []byte(arMagic)) ||
		len(signature) >= signatureSize && hasTarSignature(signature)
}

// searchFile skips the large uncompressed parts of file, which CheckRead sees.
func (a *archiveSearch) searchFile(where location, file *io.SectionReader) {
	a.checkSpannedZip(where, file)
	signature := make([]byte, signatureSize)
	_, _ = file.ReadAt(signature, 0) // sourceReader reports errors.
	if file.Size() <= maxConfigurationSize {
		a.searchStream(where, file)
		return
	}
	switch a.checkUnwrittenZip(where, signature); {
	case !a.checkLocation(where):
	case hasTarSignature(signature):
		a.searchTarFile(where, file)
	case hasZipSignature(signature):
		if archive := openWholeZip(file, signature); archive != nil {
			a.searchZipFile(where, file, archive)
		} else if isCheckpoint := bytes.Contains(signature, []byte("/data.pkl")); !isCheckpoint {
			a.searchStream(where, file)
		}
	case bytes.HasPrefix(signature, []byte(sevenZipMagic)) && a.scanner.allowsSecrets:
		a.searchSevenZipFile(where, file)
	case bytes.HasPrefix(signature, []byte(elfMagic)):
		end := min(findELFEnd(signature), file.Size())
		a.searchELFPayload(where, bufio.NewReaderSize(io.NewSectionReader(file, end, file.Size()-end), textWindowSize))
	case hasArchiveSignature(signature), bytes.HasPrefix(signature, []byte(scriptMagic)), isText(signature):
		a.searchContainer(where, bufio.NewReaderSize(file, chunkSize))
	}
}

func (a *archiveSearch) searchTarFile(where location, file *io.SectionReader) {
	visitTarMembers(file, func(header *tar.Header, _ io.Reader) {
		offset, _ := file.Seek(0, io.SeekCurrent) // This cannot fail on a SectionReader.
		member, content := where.enterMember(header.Name), io.NewSectionReader(file, offset, header.Size)
		if a.searchFile(member, content); len(where) > 1 {
			a.checkNestedZip(member, content)
		}
	})
}

// visitTarMembers reports whether file ends within a member.
func visitTarMembers(file io.Reader, visitMember func(*tar.Header, io.Reader)) (isTruncated bool) {
	for source := file; source != nil; source = findNextTar(file) {
		archive := tar.NewReader(source)
		// With ErrInsecurePath, Next returns the header too.
		header, err := archive.Next()
		for ; header != nil; header, err = archive.Next() {
			if header.Size > 0 {
				visitMember(header, archive)
			}
		}
		isTruncated = errors.Is(err, io.ErrUnexpectedEOF)
	}
	return isTruncated
}

// findNextTar skips the padding after an archive in file, and returns the archive that follows, or nil.
func findNextTar(file io.Reader) io.Reader {
	const maxPaddingBlockCount = 4096
	var block [signatureSize]byte
	for count := 0; block == [signatureSize]byte{}; count++ {
		if _, err := io.ReadFull(file, block[:]); err != nil || count == maxPaddingBlockCount {
			return nil
		}
	}
	if !hasTarSignature(block[:]) {
		return nil
	}
	if seeker, isSeekable := file.(io.Seeker); isSeekable {
		_, _ = seeker.Seek(-signatureSize, io.SeekCurrent) // This cannot fail on a SectionReader.
		return file
	}
	return io.MultiReader(bytes.NewReader(block[:]), file)
}

// arMagic starts a static library or a Debian package.
const arMagic = "!<arch>\n"

func visitArMembers(stream *bufio.Reader, visitMember func(name string, content io.Reader)) {
	var header struct {
		Name [16]byte
		_    [32]byte
		Size [10]byte
		_    [2]byte
	}
	_, _ = stream.Discard(len(arMagic))
	for binary.Read(stream, binary.LittleEndian, &header) == nil {
		size, err := strconv.ParseInt(string(bytes.TrimSpace(header.Size[:])), 10, 64)
		if err != nil || size < 0 {
			return
		}
		name, content := string(bytes.TrimSpace(header.Name[:])), io.LimitReader(stream, size)
		if sizeText, hasLongName := strings.CutPrefix(name, "#1/"); hasLongName { // BSD stores it before the content.
			nameSize, _ := strconv.ParseUint(sizeText, 10, 16) // It is zero in a malformed archive.
			longName, _ := io.ReadAll(io.LimitReader(content, int64(nameSize)))
			name = string(longName)
		}
		visitMember(strings.TrimRight(name, "/\x00"), content)
		_, _ = stream.Discard(int(size % 2))
	}
}

func (a *archiveSearch) countDecodedBytes(size int64) {
	switch a.remainingBytes -= size; {
	case a.remainingBytes >= 0:
	case a.scanner.allowsSecrets:
		a.cancel(fmt.Errorf("it decompresses to more than %d times its size, and so %w", maxAllowedExpansion, ErrUnsearchable))
	default:
		a.cancel(newSecretError("it decompresses to more than %d times its size", maxExpansion))
	}
}
