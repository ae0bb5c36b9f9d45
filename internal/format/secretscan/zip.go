package secretscan

import (
	"archive/zip"
	"bufio"
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"io"
	"regexp"
	"slices"
	"strings"

	"github.com/klauspost/compress/flate"
)

const (
	zipMagic = "PK\x03\x04"
	// scriptMagic may precede an archive, as in an executable Python application.
	scriptMagic = "#!"
	// A data descriptor follows a member whose header has descriptorFlag in place of sizes.
	descriptorMagic = "PK\x07\x08"
	descriptorFlag  = 8
	encryptionFlag  = 1
	// These methods store a stream with its own magic number.
	methodBzip2, methodZstd, methodXZ = 12, 93, 95
)

// tensorMember matches the members in which PyTorch and NumPy store tensors.
var tensorMember = regexp.MustCompile(`/data/\d+$|\.npy$`)

// hasZipSignature also accepts the markers with which zip -s starts an archive.
func hasZipSignature(signature []byte) bool {
	return slices.ContainsFunc([]string{"", "PK00", descriptorMagic}, func(marker string) bool { return bytes.HasPrefix(signature, []byte(marker+zipMagic)) })
}

// openWholeZip returns the archive in file if that starts with the header in signature, or else nil. It does not if several are concatenated.
func openWholeZip(file *io.SectionReader, signature []byte) *zip.Reader {
	var header localHeader
	headerSize, err := binary.Decode(signature, binary.LittleEndian, &header)
	if err != nil || !hasZipSignature(signature) {
		return nil
	}
	archive, _ := zip.NewReader(file, file.Size()) // With ErrInsecurePath, it returns the archive too.
	if archive == nil || len(archive.File) == 0 {
		return nil
	}
	if offset, _ := archive.File[0].DataOffset(); offset != int64(headerSize)+int64(header.NameLength)+int64(header.ExtraLength) {
		return nil
	}
	return archive
}

func (a *archiveSearch) searchZipFile(where location, file *io.SectionReader, archive *zip.Reader) {
	for _, member := range archive.File {
		if member.Method == zip.Store && tensorMember.MatchString(member.Name) || strings.HasSuffix(member.Name, "/") {
			continue
		}
		offset, err := member.DataOffset()
		if err != nil {
			continue
		}
		switch content, isEncrypted := io.NewSectionReader(file, offset, int64(member.CompressedSize64)), member.Flags&encryptionFlag != 0; {
		case member.Method == zip.Store && !isEncrypted:
			a.countDecodedBytes(signatureSize) // Members may overlap, and so repeat without bound.
			a.searchFile(where.enterMember(member.Name), content)
			a.checkNestedZip(where.enterMember(member.Name), content)
		case member.Method == zip.Deflate && !isEncrypted && member.CRC32 != 0: // PyTorch can omit the checksum.
			checksum := crc32.NewIEEE()
			a.searchStream(where.enterMember(member.Name), io.TeeReader(flate.NewReader(content), checksum))
			a.hasDamagedMember = a.hasDamagedMember || checksum.Sum32() != member.CRC32
		default:
			a.searchZipMember(where.enterMember(member.Name), member.Flags, member.Method, content)
		}
	}
}

func (a *archiveSearch) searchZipMember(where location, flags, method uint16, content io.Reader) {
	if flags&encryptionFlag != 0 {
		a.reportError(where, newSecretError("it is encrypted"))
		return
	}
	switch method {
	case zip.Deflate:
		a.searchStream(where, flate.NewReader(content))
	case zip.Store, methodBzip2, methodZstd, methodXZ:
		a.searchStream(where, content)
	default:
		a.reportUndecodable(where, "ZIP compression method %d cannot be searched", method)
	}
}

// localHeader precedes each member.
type localHeader struct {
	Magic                              [4]byte
	Version, Flags, Method, Time, Date uint16
	Checksum, CompressedSize, Size     uint32
	NameLength, ExtraLength            uint16
}

// searchZipStream follows the local headers of an archive inside a compressed stream.
// Package zip needs the central directory, which may come after many gigabytes.
// isArchive is set if stream starts with the archive. Its members are then verified, as far as each directly follows the previous one.
func (a *archiveSearch) searchZipStream(where location, stream *bufio.Reader, isArchive bool) {
	const maxDescriptorSize = 24
	// The zero bytes of Version and Method tell a header from tensor data that has the magic number.
	isHeader := func(data []byte, _ uint32) bool { return data[5] == 0 && data[9] == 0 && data[4] < 64 }
	for headerCount, areAllCounted := 0, isArchive; a.ctx.Err() == nil; headerCount++ {
		var end endRecordWriter
		skippedBytes, _ := io.Copy(&end, &delimitedReader{stream: stream, magic: zipMagic, isDelimiter: isHeader})
		isArchive = isArchive && skippedBytes <= maxDescriptorSize
		var header localHeader
		if binary.Read(io.TeeReader(stream, &end), binary.LittleEndian, &header) != nil {
			// A member has lost the signature of its header.
			a.hasDamagedMember = a.hasDamagedMember || areAllCounted && len(where) > 1 && headerCount < end.getMemberCount()
			return
		}
		name, _ := stream.Peek(int(header.NameLength))
		member := where.enterMember(string(name))
		_, _ = stream.Discard(len(name))
		extra, _ := stream.Peek(int(header.ExtraLength))
		storedSize := findStoredSize(header, extra)
		_, _ = stream.Discard(len(extra))
		var content io.Reader
		switch {
		case header.Method == zip.Deflate:
			content = stream // Deflate marks its own end.
		case header.Flags&descriptorFlag != 0:
			content = &delimitedReader{stream: stream, magic: descriptorMagic, isDelimiter: func(data []byte, offset uint32) bool {
				return binary.LittleEndian.Uint32(data[8:]) == offset
			}}
		case storedSize < 0:
			content = &delimitedReader{stream: stream, magic: zipMagic, isDelimiter: isHeader}
		default:
			content = io.LimitReader(stream, storedSize)
		}
		// The stored members of a file itself are compared as they are uploaded.
		if !isArchive || storedSize == 0 || header.Flags&encryptionFlag != 0 || header.Method != zip.Deflate && (header.Method != zip.Store || len(where) == 1) {
			a.searchZipMember(member, header.Flags, header.Method, content)
			// The search of any other member may have consumed the next header.
			areAllCounted = areAllCounted && header.Flags&encryptionFlag == 0 && (header.Method == zip.Store || header.Method == zip.Deflate && storedSize != 0)
			continue
		}
		verified := &checksumReader{source: content}
		if header.Method == zip.Deflate {
			verified.source = flate.NewReader(content)
		}
		a.searchStream(member, verified)
		isDamaged, isTruncated := verifyStreamedMember(header, storedSize, verified, stream)
		areAllCounted = areAllCounted && (storedSize >= 0 || header.Flags&descriptorFlag != 0 && hasDescriptorMagic(stream))
		a.hasDamagedMember = a.hasDamagedMember || isDamaged || isTruncated && len(where) > 1 && where.isWholeZipName()
	}
}

// delimitedReader reads stream up to the first magic that isDelimiter accepts.
type delimitedReader struct {
	stream *bufio.Reader
	magic  string
	// isDelimiter gets delimiterSize bytes, and the low bits of their offset.
	isDelimiter func(data []byte, offset uint32) bool
	offset      uint32
}

const delimiterSize = 12

func (r *delimitedReader) Read(data []byte) (int, error) {
	buffered, _ := r.stream.Peek(min(len(data)+delimiterSize, r.stream.Size()/4))
	if len(buffered) < delimiterSize || bytes.HasPrefix(buffered, []byte(r.magic)) && r.isDelimiter(buffered, r.offset) {
		return 0, io.EOF
	}
	size := 1 + bytes.Index(buffered[1:], []byte(r.magic))
	if size == 0 {
		size = len(buffered) - len(r.magic) + 1
	}
	size, err := r.stream.Read(data[:min(size, len(data))])
	r.offset += uint32(size)
	return size, err
}

// checkSpannedZip reports the first segment of an archive of "zip -s". The later ones have no signature.
func (a *archiveSearch) checkSpannedZip(where location, file *io.SectionReader) {
	const segmentMagic = descriptorMagic + zipMagic
	signature := make([]byte, len(segmentMagic))
	if _, _ = file.ReadAt(signature, 0); string(signature) != segmentMagic { // sourceReader reports errors.
		return
	}
	if archive, _ := zip.NewReader(file, file.Size()); archive == nil {
		a.reportUndecodable(where, "a spanned ZIP archive cannot be searched completely")
	}
}
