package layout

import (
	"archive/tar"
	"errors"
	"io"
	"path"
	"strings"
)

const (
	tarMagicOffset = 257
	tarBlockSize   = 512
	// maxTarMemberCount is low because each member costs a seek before publication starts.
	maxTarMemberCount = 1 << 12
)

// hasTarSignature matches the POSIX and the GNU magic number up to its NUL, since "ustar" occurs in text too.
func hasTarSignature(signature string) bool {
	magic := signature[min(tarMagicOffset, len(signature)):]
	return strings.HasPrefix(magic, "ustar\x00") || strings.HasPrefix(magic, "ustar  \x00")
}

// parseTar returns the tensors of each member that is a model file, and every
// other member as one tensor. A .nemo file is such an archive.
func (t *Table) parseTar(file *io.SectionReader) ([]Tensor, error) {
	archive := tar.NewReader(file)
	var tensors []Tensor
	var dataEnd int64
	for memberCount := 0; ; memberCount++ {
		// Further members are visited only to decide whether an archive without a final trailer is truncated.
		if memberCount == maxTarMemberCount && hasTarTrailer(file, dataEnd, file.Size()) {
			return tensors, nil
		}
		header, err := archive.Next()
		offset, _ := file.Seek(0, io.SeekCurrent) // This cannot fail on a SectionReader.
		switch {
		case errors.Is(err, io.EOF) && hasTarTrailer(file, dataEnd, offset):
			return tensors, nil
		case errors.Is(err, io.EOF), errors.Is(err, io.ErrUnexpectedEOF):
			return nil, errTruncated
		case err != nil && !errors.Is(err, tar.ErrInsecurePath): // Names are never used as paths here.
			return nil, err
		case header.Typeflag != tar.TypeReg || isSparseMember(header):
			continue
		}
		if header.Size > file.Size()-offset {
			return nil, errTruncated
		}
		if dataEnd = offset + header.Size; memberCount >= maxTarMemberCount {
			continue
		}
		memberTensors, isTruncated := t.parseMember(file, header.Name, offset, header.Size)
		if isTruncated {
			return nil, errTruncated
		}
		if tensors = append(tensors, memberTensors...); len(tensors) > maxTensorCount {
			return nil, errMalformed
		}
	}
}

// hasTarTrailer reports whether the block before end is the empty one that closes
// an archive. tar.Reader also reports a clean end after a member or a PAX header.
func hasTarTrailer(file *io.SectionReader, dataEnd, end int64) bool {
	var block [tarBlockSize]byte
	_, err := file.ReadAt(block[:], end-tarBlockSize)
	return err == nil && end-tarBlockSize >= dataEnd && end%tarBlockSize == 0 && block == [tarBlockSize]byte{}
}

// isSparseMember reports whether header.Size exceeds the size in the archive.
func isSparseMember(header *tar.Header) bool {
	return header.PAXRecords["GNU.sparse.realsize"] != "" || header.PAXRecords["GNU.sparse.size"] != ""
}

// parseMember returns the tensors of an archive's member, with offsets in the archive, and adds its Checksums.
func (t *Table) parseMember(archive *io.SectionReader, name string, offset, size int64) (tensors []Tensor, isTruncated bool) {
	member := Table{Path: name}
	member.parseFile(io.NewSectionReader(archive, offset, size), false)
	if len(member.Tensors) == 0 {
		member.Tensors = []Tensor{{Size: size}}
	}
	for index := range member.Tensors {
		tensor := &member.Tensors[index]
		tensor.Offset += offset
		if tensor.Name == "" {
			tensor.Name = path.Base(name)
		}
	}
	for _, checksum := range member.Checksums {
		checksum.Offset += offset
		t.Checksums = append(t.Checksums, checksum)
	}
	return member.Tensors, member.IsTruncated
}
