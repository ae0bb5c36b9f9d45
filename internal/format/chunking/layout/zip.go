package layout

import (
	"archive/zip"
	"bytes"
	"context"
	"errors"
	"io"
	"path"
	"strings"
)

const (
	zipMagic          = "PK\x03\x04"
	zipEncryptionFlag = 1
	// maxZipDirectoryBytes fits about 200,000 members, and bounds the memory of zip.NewReader.
	maxZipDirectoryBytes = 16 << 20
)

// parseZip returns each member of a ZIP archive as a tensor. torch.save and
// numpy.savez store one uncompressed member per tensor. It sets Compression and Checksums.
func (t *Table) parseZip(file *io.SectionReader) ([]Tensor, error) {
	reader := &boundedReader{ctx: context.Background(), reader: file, remainingBytes: maxZipDirectoryBytes}
	archive, err := zip.NewReader(reader, file.Size())
	reader.remainingBytes = maxReadBytes
	switch {
	case errors.Is(err, zip.ErrFormat) && !hasZipEndRecord(file): // The central directory, which comes last, is missing.
		return nil, errTruncated
	case err != nil && !errors.Is(err, zip.ErrInsecurePath): // Names are never used as paths here.
		return nil, err
	case len(archive.File) > maxTensorCount:
		return nil, errMalformed
	}
	storages := readPyTorchStorages(archive)
	tensors := make([]Tensor, len(archive.File))
	var compressedBytes uint64
	for index, member := range archive.File {
		if member.Method != zip.Store {
			compressedBytes += member.CompressedSize64
		}
		offset, err := member.DataOffset()
		if errors.Is(err, zip.ErrFormat) && index > 0 && path.Ext(t.Path) != ".distcp" { // The member has lost its header.
			return nil, errTruncated
		} else if err != nil {
			return nil, err
		}
		// PyTorch can omit the checksum.
		if member.Method == zip.Store && member.Flags&zipEncryptionFlag == 0 && member.CRC32 != 0 && member.CompressedSize64 > 0 {
			t.Checksums = append(t.Checksums, MemberChecksum{Name: member.Name, Offset: offset, Size: int64(member.CompressedSize64), CRC: member.CRC32})
		}
		// PyTorch names the top directory after the file, which a rename changes.
		tensor := Tensor{Name: path.Base(member.Name), Offset: offset, Size: int64(member.CompressedSize64)}
		if storage, isStorage := storages[member.Name]; isStorage && member.Method == zip.Store {
			tensor = storage.describeMember(tensor)
		} else if strings.HasSuffix(member.Name, ".npy") && member.Method == zip.Store {
			tensor = describeNumPyMember(file, member.Name, tensor)
		}
		tensors[index] = tensor
	}
	if compressedBytes > uint64(file.Size()/2) {
		t.Compression = "ZIP"
	}
	return tensors, nil
}

// hasZipEndRecord reports whether a complete end record is near the end of file. A PyTorch .distcp
// has one, but is a sequence of archives whose offsets zip.Reader cannot resolve.
func hasZipEndRecord(file *io.SectionReader) bool {
	const magic, recordSize, maxCommentSize = "PK\x05\x06", 22, 1<<16 - 1
	tail := make([]byte, min(file.Size(), recordSize+maxCommentSize))
	_, _ = file.ReadAt(tail, file.Size()-int64(len(tail))) // ReadTable reports an error.
	index := bytes.LastIndex(tail, []byte(magic))
	return index >= 0 && index+recordSize <= len(tail)
}

// describeNumPyMember returns the array in member, or member if it holds none.
func describeNumPyMember(file *io.SectionReader, name string, member Tensor) Tensor {
	arrays, err := parseNumPy(io.NewSectionReader(file, member.Offset, member.Size))
	if err != nil || arrays[0].Offset+arrays[0].Size != member.Size {
		return member
	}
	array := arrays[0]
	array.Name, array.Offset = strings.TrimSuffix(name, ".npy"), member.Offset+array.Offset
	return array
}
