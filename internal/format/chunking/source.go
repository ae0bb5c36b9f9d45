// Package chunking turns a source directory into a manifest: it lists the
// files, cuts them into pieces and hashes the pieces on all allowed cores.
//
// Cuts depend only on the files and on the releases that the fleet holds, never
// on the core count, so equal directories give equal manifests. Model files are
// cut at tensor boundaries (see package layout), so that an unchanged tensor
// keeps its pieces when it moves within its file.
//
// A Source is safe for concurrent use. It holds no open files.
package chunking

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"rackswarm/internal/format/manifest"
)

// ErrSourceChanged reports a file that was modified, added or removed after it was listed.
var ErrSourceChanged = errors.New("changed during publication")

// Options configures ScanDirectory. The zero value is valid.
type Options struct {
	ListOptions
	CutOptions
	// OnProgress, if set, is called after every few MiB. Calls do not overlap,
	// and must return quickly.
	OnProgress func(hashedBytes, totalBytes int64)
}

// Source is a hashed directory.
type Source struct {
	Manifest  *manifest.Manifest
	PieceSize int
	Listing   *Listing

	locations []pieceLocation // by piece index
}

// pieceLocation is the first occurrence of a piece.
type pieceLocation struct {
	fileIndex int
	offset    int64
}

// ScanDirectory lists, cuts and hashes every file below directory.
func ScanDirectory(ctx context.Context, directory string, options Options) (*Source, error) {
	listing, err := ListDirectory(ctx, directory, options.ListOptions)
	if err != nil {
		return nil, err
	}
	cuts, err := listing.Cut(ctx, options.CutOptions)
	if err != nil {
		return nil, err
	}
	filePieces, pieceSize := cuts.FilePieces, cuts.PieceSize
	if err := hashFiles(ctx, listing, filePieces, pieceSize, options.OnProgress); err != nil {
		return nil, err
	}

	source := &Source{PieceSize: pieceSize, Listing: listing}
	source.Manifest, source.locations = buildManifest(listing, filePieces)
	if size := len(source.Manifest.Marshal()); size > manifest.MaxEncodedSize {
		return nil, fmt.Errorf("manifest of %q has %d bytes, above the limit of %d: use a larger piece size or shorter paths",
			directory, size, manifest.MaxEncodedSize)
	}
	if err := source.CheckUnchanged(); err != nil {
		return nil, err
	}
	return source, nil
}

// buildManifest numbers the distinct pieces in order of first occurrence.
func buildManifest(listing *Listing, filePieces [][]manifest.Piece) (*manifest.Manifest, []pieceLocation) {
	result := &manifest.Manifest{
		Files:            make([]manifest.File, len(listing.files)),
		EmptyDirectories: listing.emptyDirectories,
	}
	var locations []pieceLocation
	indexByHash := make(map[manifest.Digest]int32)
	for fileIndex, source := range listing.files {
		file := manifest.File{Path: source.path, Size: source.version.size, IsExecutable: source.isExecutable}
		var offset int64
		for _, piece := range filePieces[fileIndex] {
			pieceIndex, isKnown := indexByHash[piece.Hash]
			if !isKnown {
				pieceIndex = int32(len(result.Pieces))
				indexByHash[piece.Hash] = pieceIndex
				result.Pieces = append(result.Pieces, piece)
				locations = append(locations, pieceLocation{fileIndex, offset})
			}
			file.Pieces = append(file.Pieces, pieceIndex)
			offset += int64(piece.Size)
		}
		result.Files[fileIndex] = file
	}
	return result, locations
}

// ReadPiece returns the piece at index, in the memory of buffer if its capacity
// suffices. It detects a modified file by its metadata and does not rehash the
// piece, which the receiver does.
func (s *Source) ReadPiece(index int, buffer []byte) ([]byte, error) {
	if index < 0 || index >= len(s.Manifest.Pieces) {
		return nil, fmt.Errorf("piece index %d is out of range for %d pieces", index, len(s.Manifest.Pieces))
	}
	size := s.Manifest.Pieces[index].Size
	data := slices.Grow(buffer[:0], size)[:size]
	location := s.locations[index]
	err := s.Listing.readFile(location.fileIndex, func(file io.ReaderAt) error {
		_, err := file.ReadAt(data, location.offset)
		return err
	})
	if err != nil {
		return nil, err
	}
	return data, nil
}

// CheckUnchanged lists the directory again. If it differs from the listing that
// was hashed, the error names a differing path and wraps ErrSourceChanged.
func (s *Source) CheckUnchanged() error {
	return s.Listing.CheckUnchanged(context.Background())
}
