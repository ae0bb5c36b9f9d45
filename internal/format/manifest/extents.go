package manifest

import (
	"errors"
	"slices"
)

// ListExtentPieces returns the piece index of each extent. An extent is one occurrence of a
// piece in a file. Extents are numbered in file order, like the pieces of a draft.
func (m *Manifest) ListExtentPieces() []int32 {
	pieces := make([]int32, 0, len(m.Pieces))
	for _, file := range m.Files {
		pieces = append(pieces, file.Pieces...)
	}
	return pieces
}

// ListExtentHashes returns the hash of each extent.
func (m *Manifest) ListExtentHashes() []Digest {
	hashes := make([]Digest, 0, len(m.Pieces))
	for _, index := range m.ListExtentPieces() {
		hashes = append(hashes, m.Pieces[index].Hash)
	}
	return hashes
}

// BuildLayout is the inverse of Build. It returns the Layout of a draft of m.
func (m *Manifest) BuildLayout() *Manifest {
	layout := &Manifest{Files: slices.Clone(m.Files), EmptyDirectories: m.EmptyDirectories}
	for fileIndex := range layout.Files {
		file := &layout.Files[fileIndex]
		file.Pieces = slices.Clone(file.Pieces)
		for position, index := range file.Pieces {
			file.Pieces[position] = int32(len(layout.Pieces))
			layout.Pieces = append(layout.Pieces, Piece{Size: m.Pieces[index].Size})
		}
	}
	return layout
}

// CheckManifest returns an error unless m has the layout and the known hashes of the draft.
func (d *Draft) CheckManifest(m *Manifest) error {
	hashes, known := m.ListExtentHashes(), d.GetKnownHashes()
	if !slices.Equal(m.BuildLayout().Marshal(), d.Layout.Marshal()) || !slices.Equal(hashes[:len(known)], known) {
		return errors.New("manifest differs from its draft in a file, a cut or a hash")
	}
	return nil
}
