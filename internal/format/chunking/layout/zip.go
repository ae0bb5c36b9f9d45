package layout

import (
	"archive/zip"
	"errors"
	"io"
	"path"
)

// parseZip treats each member of a ZIP archive as a tensor. torch.save and
// numpy.savez store one uncompressed member per tensor.
func parseZip(file *io.SectionReader) ([]Tensor, error) {
	if string(newScanner(file).readBytes(4)) != "PK\x03\x04" {
		return nil, errMalformed
	}
	// Member names are never used as paths here, so an insecure one is harmless.
	archive, err := zip.NewReader(file, file.Size())
	if err != nil && !errors.Is(err, zip.ErrInsecurePath) {
		return nil, err
	}
	tensors := make([]Tensor, len(archive.File))
	for index, member := range archive.File {
		offset, err := member.DataOffset()
		if err != nil {
			return nil, err
		}
		// PyTorch names the top directory after the file, which a rename changes.
		tensors[index] = Tensor{Name: path.Base(member.Name), Offset: offset, Size: int64(member.CompressedSize64)}
	}
	return tensors, nil
}
