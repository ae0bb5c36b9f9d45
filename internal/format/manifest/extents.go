package manifest

import (
	"errors"
	"slices"
)

// ListExtentPieces returns the piece index of each extent. An extent is one occurrence of a
// piece in a file. Extents are numbered in file order, like the pieces of a draft.
func (m *Manifest) ListExtentPieces() []int32 {
	pieces := make([]int32, 0, m.CountExtents())
	for _, file := range m.Files {
		pieces = append(pieces, file.Pieces...)
	}
	return pieces
}

// ListExtentHashes returns the hash of each extent.
func (m *Manifest) ListExtentHashes() []Digest {
	hashes := make([]Digest, 0, m.CountExtents())
	for _, index := range m.ListExtentPieces() {
		hashes = append(hashes, m.Pieces[index].Hash)
	}
	return hashes
}

// BuildLayout is the inverse of Build. It returns the Layout of a draft of m.
func (m *Manifest) BuildLayout() *Manifest {
	layout := &Manifest{Files: slices.Clone(m.Files), EmptyDirectories: m.EmptyDirectories}
	layout.Pieces = slices.Grow(layout.Pieces, m.CountExtents())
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

// CountExtents returns the number of pieces of all files, counting every repetition.
func (m *Manifest) CountExtents() (extentCount int) {
	for _, file := range m.Files {
		extentCount += len(file.Pieces)
	}
	return extentCount
}

// CheckManifest returns an error unless m has the layout and the known hashes of the draft.
func (d *Draft) CheckManifest(m *Manifest) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.checkManifestLocked(m)
}

func (d *Draft) checkManifestLocked(m *Manifest) error {
	isSamePiece := func(extentIndex, index int32) bool {
		own, other := d.Layout.Pieces[extentIndex], m.Pieces[index]
		return own == other || int(extentIndex) >= d.knownPieceCount && own == Piece{Size: other.Size}
	}
	isSameFile := func(own, other File) bool {
		return own.Path == other.Path && own.IsExecutable == other.IsExecutable && slices.EqualFunc(own.Pieces, other.Pieces, isSamePiece)
	}
	if !slices.EqualFunc(d.Layout.Files, m.Files, isSameFile) || !slices.Equal(d.Layout.EmptyDirectories, m.EmptyDirectories) {
		return errors.New("manifest differs from its draft in a file, a cut or a hash")
	}
	return nil
}

// AdoptManifest takes the unknown hashes from m, which a signed record must name as the draft's manifest. It fails as CheckManifest does.
func (d *Draft) AdoptManifest(m *Manifest) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if err := d.checkManifestLocked(m); err != nil {
		return err
	}
	for offset, index := range m.ListExtentPieces()[d.knownPieceCount:] {
		d.Layout.Pieces[d.knownPieceCount+offset].Hash = m.Pieces[index].Hash
	}
	d.extendKnownPiecesLocked(len(d.Layout.Pieces))
	return nil
}
