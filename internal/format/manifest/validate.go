package manifest

import (
	"errors"
	"fmt"
	"slices"
	"strings"
)

// Validate checks the paths, the pieces and the limits on counts and sizes.
func (m *Manifest) Validate() error {
	if err := m.ValidateLayout(); err != nil {
		return err
	}
	return m.validateHashes()
}

// ValidateLayout checks everything but the hashes.
func (m *Manifest) ValidateLayout() error {
	if len(m.Files) == 0 {
		return errors.New("release has no files")
	}
	if err := CheckFileCount(len(m.Files) + len(m.EmptyDirectories)); err != nil {
		return err
	}
	if err := m.validatePaths(); err != nil {
		return err
	}
	if err := m.validatePieces(); err != nil {
		return err
	}
	return m.validateFilePieces()
}

// CheckFileCount returns an error if fileCount exceeds MaxFileCount.
func CheckFileCount(fileCount int) error {
	if fileCount > MaxFileCount {
		return fmt.Errorf("release exceeds the limit of %d files and empty directories", MaxFileCount)
	}
	return nil
}

// CheckPieceCount returns an error if pieceCount exceeds MaxPieceCount.
func CheckPieceCount(pieceCount int) error {
	if pieceCount > MaxPieceCount {
		return fmt.Errorf("release has %d pieces, above the limit of %d", pieceCount, MaxPieceCount)
	}
	return nil
}

// ValidatePath checks that path is relative, canonical and within the limits,
// so that it names exactly one entry below any directory that it is joined to.
func ValidatePath(path string) error {
	switch {
	case len(path) > MaxPathLength:
		return fmt.Errorf("path starting with %.64q has %d bytes, above the limit of %d", path, len(path), MaxPathLength)
	case strings.HasPrefix(path, "/"):
		return fmt.Errorf("path %q is absolute", path)
	case strings.Contains(path, pathTerminator):
		return fmt.Errorf("path %q contains a NUL byte", path)
	}
	for name := range strings.SplitSeq(path, "/") {
		switch {
		case name == "":
			return fmt.Errorf("path %q has an empty component", path)
		case name == "." || name == "..":
			return fmt.Errorf("path %q has a %q component", path, name)
		case len(name) > MaxNameLength:
			return fmt.Errorf("path %q has a component of %d bytes, above the limit of %d", path, len(name), MaxNameLength)
		}
	}
	return nil
}

func (m *Manifest) validatePaths() error {
	paths := slices.Clone(m.EmptyDirectories)
	for _, file := range m.Files {
		paths = append(paths, file.Path)
	}
	for index, path := range paths {
		if err := ValidatePath(path); err != nil {
			return err
		}
		paths[index] = path + "/"
	}

	// With a trailing slash, a path sorts directly before its duplicates and descendants.
	slices.Sort(paths)
	for index := 1; index < len(paths); index++ {
		if !strings.HasPrefix(paths[index], paths[index-1]) {
			continue
		}
		parent, child := strings.TrimSuffix(paths[index-1], "/"), strings.TrimSuffix(paths[index], "/")
		if parent == child {
			return fmt.Errorf("duplicate path %q", child)
		}
		return fmt.Errorf("path %q conflicts with %q, which is a file or an empty directory", child, parent)
	}
	return nil
}

func (m *Manifest) validatePieces() error {
	if err := CheckPieceCount(len(m.Pieces)); err != nil {
		return err
	}
	for index, piece := range m.Pieces {
		if piece.Size < 1 || piece.Size > MaxPieceSize {
			return fmt.Errorf("piece %d has size %d, expected 1 to %d bytes", index, piece.Size, MaxPieceSize)
		}
	}
	return nil
}

func (m *Manifest) validateHashes() error {
	occurrences := m.newPieceIndex()
	for index, piece := range m.Pieces {
		if occurrences.AddOccurrence(index) != index {
			return fmt.Errorf("piece %d has duplicate hash %s", index, piece.Hash)
		}
	}
	return nil
}

func (m *Manifest) validateFilePieces() error {
	isReferenced := make([]bool, len(m.Pieces))
	referenceCount := 0
	for _, file := range m.Files {
		var size int64
		for _, pieceIndex := range file.Pieces {
			if pieceIndex < 0 || int(pieceIndex) >= len(m.Pieces) {
				return fmt.Errorf("file %q has piece index %d, out of range for %d pieces", file.Path, pieceIndex, len(m.Pieces))
			}
			isReferenced[pieceIndex] = true
			size += int64(m.Pieces[pieceIndex].Size)
		}
		if size != file.Size {
			return fmt.Errorf("file %q has size %d, but its pieces have %d bytes", file.Path, file.Size, size)
		}
		referenceCount += len(file.Pieces)
	}
	if pieceIndex := slices.Index(isReferenced, false); pieceIndex >= 0 {
		return fmt.Errorf("piece %d belongs to no file", pieceIndex)
	}
	return CheckPieceCount(referenceCount)
}
