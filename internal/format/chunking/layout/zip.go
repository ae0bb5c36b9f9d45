package layout

import (
	"archive/zip"
	"errors"
	"io"
	"path"
	"strings"
)

const zipMagic = "PK\x03\x04"

// parseZip returns each member of a ZIP archive as a tensor. torch.save and
// numpy.savez store one uncompressed member per tensor.
func parseZip(file *io.SectionReader) ([]Tensor, error) {
	archive, err := zip.NewReader(file, file.Size())
	switch {
	case errors.Is(err, zip.ErrFormat): // The central directory, which comes last, is missing.
		return nil, errTruncated
	case err != nil && !errors.Is(err, zip.ErrInsecurePath): // Names are never used as paths here.
		return nil, err
	case len(archive.File) > maxTensorCount:
		return nil, errMalformed
	}
	storages := readPyTorchStorages(archive)
	tensors := make([]Tensor, len(archive.File))
	for index, member := range archive.File {
		offset, err := member.DataOffset()
		if err != nil {
			return nil, err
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
	return tensors, nil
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
