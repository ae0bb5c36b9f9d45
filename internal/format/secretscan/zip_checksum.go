package secretscan

import (
	"archive/zip"
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"math"
	"strings"

	"github.com/klauspost/compress/flate"
)

// This file compares the members of nested ZIP archives with their checksums. The publisher's
// own read covers the stored members of a file, and those of an archive in a tar file.

// isWholeZipName reports whether the name of the archive at l excludes that it is one volume of several.
func (l location) isWholeZipName() bool {
	name := l[len(l)-1]
	return strings.HasSuffix(name, ".npz") || strings.HasSuffix(name, ".zip")
}

// checkUnwrittenZip sets hasDamagedMember if the member at where is named like a ZIP archive, and signature, its start, has only zeros.
// An empty .zip file may be a placeholder.
func (a *archiveSearch) checkUnwrittenZip(where location, signature []byte) {
	if len(where) > 1 && where.isWholeZipName() && len(bytes.TrimLeft(signature, "\x00")) == 0 && (len(signature) > 0 || strings.HasSuffix(where[len(where)-1], ".npz")) {
		a.hasDamagedMember = true
	}
}

// checkNestedZip sets hasDamagedMember if file starts as a ZIP archive, but has no directory, a damaged header, or a stored member with a wrong checksum.
func (a *archiveSearch) checkNestedZip(where location, file *io.SectionReader) {
	if !a.verifiesChecksums || a.hasDamagedMember {
		return
	}
	magic := make([]byte, len(zipMagic))
	if _, err := file.ReadAt(magic, 0); err != nil || string(magic) != zipMagic {
		return
	}
	archive, _ := zip.NewReader(file, file.Size())
	if archive == nil {
		a.hasDamagedMember = where.isWholeZipName()
		return
	}
	for _, member := range archive.File {
		content, err := member.OpenRaw()
		if a.hasDamagedMember = errors.Is(err, zip.ErrFormat); a.hasDamagedMember {
			return
		}
		if err != nil || member.Method != zip.Store || member.Flags&encryptionFlag != 0 || member.CRC32 == 0 {
			continue
		}
		checksum := crc32.NewIEEE()
		readBytes, _ := io.Copy(checksum, content) // sourceReader reports a read error.
		a.countDecodedBytes(readBytes)             // Members may overlap.
		if a.hasDamagedMember = checksum.Sum32() != member.CRC32; a.hasDamagedMember {
			return
		}
	}
}

// checksumReader computes the CRC-32 of source, and keeps its first error.
type checksumReader struct {
	source io.Reader
	sum    uint32
	err    error
}

func (r *checksumReader) Read(data []byte) (int, error) {
	if r.err != nil {
		return 0, r.err
	}
	var size int
	size, r.err = r.source.Read(data)
	r.sum = crc32.Update(r.sum, crc32.IEEETable, data[:size])
	return size, r.err
}

// findStoredSize returns the size of the member's data, or -1 if only a descriptor has it. extra is the extra field of header.
func findStoredSize(header localHeader, extra []byte) int64 {
	const zip64ID, zip64Size = 1, 16 // In a local header, that field has both sizes.
	if header.Flags&descriptorFlag != 0 {
		return -1
	} else if header.CompressedSize != math.MaxUint32 {
		return int64(header.CompressedSize)
	}
	for len(extra) >= 4+zip64Size {
		size := int(binary.LittleEndian.Uint16(extra[2:]))
		if binary.LittleEndian.Uint16(extra) == zip64ID && size >= zip64Size {
			return max(int64(binary.LittleEndian.Uint64(extra[12:])), -1)
		}
		extra = extra[min(4+size, len(extra)):]
	}
	return -1
}

// verifyStreamedMember reports whether the member with header, after which stream continues, is damaged or ends early.
// storedSize is the result of findStoredSize.
func verifyStreamedMember(header localHeader, storedSize int64, content *checksumReader, stream *bufio.Reader) (isDamaged, isTruncated bool) {
	if _, isCorrupt := errors.AsType[flate.CorruptInputError](content.err); isCorrupt {
		return true, false
	}
	following, _ := stream.Peek(delimiterSize)
	descriptor, hasMagic := bytes.CutPrefix(following, []byte(descriptorMagic))
	expected := header.Checksum
	switch isDelimited := header.Method == zip.Store && storedSize < 0; {
	case isDelimited && (!hasMagic || header.Flags&descriptorFlag == 0), content.err == nil: // Its end is not known.
		return false, false
	case !errors.Is(content.err, io.EOF), len(following) < delimiterSize: // A directory follows the last member.
		return false, true
	case header.Flags&descriptorFlag != 0:
		expected = binary.LittleEndian.Uint32(descriptor)
	}
	return expected != 0 && content.sum != expected, false // PyTorch can omit the checksum.
}

func hasDescriptorMagic(stream *bufio.Reader) bool {
	following, _ := stream.Peek(len(descriptorMagic))
	return string(following) == descriptorMagic
}

// endRecordWriter keeps the last endRecordSize bytes, which are the end record of an archive without a comment.
type endRecordWriter []byte

const endRecordMagic, endRecordSize = "PK\x05\x06", 22

func (w *endRecordWriter) Write(data []byte) (int, error) {
	*w = append(*w, data[max(0, len(data)-endRecordSize):]...)
	*w = (*w)[max(0, len(*w)-endRecordSize):]
	return len(data), nil
}

// getMemberCount returns the number that the end record states, or 0 if there is none.
func (w *endRecordWriter) getMemberCount() int {
	if len(*w) < endRecordSize || !bytes.HasPrefix(*w, []byte(endRecordMagic)) || binary.LittleEndian.Uint16((*w)[10:]) == math.MaxUint16 { // ZIP64
		return 0
	}
	return int(binary.LittleEndian.Uint16((*w)[10:]))
}
