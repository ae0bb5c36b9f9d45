// Package chunking turns a directory or a bucket into a manifest: it lists the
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
	"cmp"
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"

	"rackswarm/internal/format/chunking/layout"
	"rackswarm/internal/format/manifest"
)

// minWorkerCount keeps several reads in flight on a machine with few cores,
// so that the disk does not idle while pieces are hashed.
const minWorkerCount = 8

var (
	// ErrSourceChanged reports a file that was modified, added or removed after it was listed.
	ErrSourceChanged = errors.New("changed during publication")
	// ErrStalled reports a read or a listing that has blocked.
	ErrStalled = errors.New("the storage of the source has not answered")
	// ErrBasePiece reports a read of a piece that only the base release has.
	ErrBasePiece = errors.New("belongs to a file of the base release")
)

// Source is a release that is cut into pieces, but not yet hashed.
type Source struct {
	// Layout has one piece per extent, as a manifest.Draft has. Only the pieces of base files have hashes.
	Layout *manifest.Manifest
	// Tables is in the order of Layout.Files. Those of base files are skipped.
	Tables []layout.Table
	// PieceSize is Cuts.PieceSize.
	PieceSize int
	// ListedBytes is the amount that must be read from the directory.
	ListedBytes int64
	// Location is Listing.Location.
	Location string
	// IsBasePath has the paths of the files that the base release supplies.
	IsBasePath map[string]bool
	// FingerprintAlgorithm is that of Reader.ComputeFingerprint. It may be changed before NewReader.
	FingerprintAlgorithm manifest.FingerprintAlgorithm

	listing    *Listing
	baseFiles  []layout.File
	locations  []pieceLocation // by piece index
	windowSize int
	// hashAlgorithms is Cuts.HashAlgorithms.
	hashAlgorithms []manifest.HashAlgorithm
}

// pieceLocation is a position in a listed file.
type pieceLocation struct {
	fileIndex int // in the listing, or baseFileIndex
	offset    int64
}

const baseFileIndex = -1

// cutFileEntry is a listed file or a base file, with its pieces.
type cutFileEntry struct {
	manifest.File

	listingIndex int
	pieces       []manifest.Piece
	table        layout.Table
}

// OpenSource cuts the listed files, and merges them with the files of base, which may be nil.
func (l *Listing) OpenSource(ctx context.Context, options CutOptions, base *Base) (*Source, error) {
	entries, emptyDirectories := []cutFileEntry(nil), l.emptyDirectories
	if base != nil {
		var err error
		if entries, emptyDirectories, err = base.mergeListing(l); err != nil {
			return nil, err
		}
		options.BaseFiles, options.DeletedPaths = base.openFiles(entries), base.DeletedPaths
	}
	if base != nil && !base.IsChecked {
		if err := l.checkBaseFiles(ctx, options.BaseFiles); err != nil {
			return nil, err
		}
	}
	cuts, err := l.Cut(ctx, options)
	if err != nil {
		return nil, err
	}
	entries = slices.Grow(entries, len(l.files))
	for index, listed := range l.files {
		entries = append(entries, cutFileEntry{
			File:         manifest.File{Path: listed.path, Size: listed.version.size, IsExecutable: listed.version.isExecutable},
			listingIndex: index, pieces: cuts.FilePieces[index], table: cuts.Tables[index],
		})
	}
	slices.SortFunc(entries, func(a, b cutFileEntry) int { return cmp.Or(cmp.Compare(b.Size, a.Size), cmp.Compare(a.Path, b.Path)) })

	source := &Source{
		Layout: &manifest.Manifest{EmptyDirectories: emptyDirectories}, PieceSize: cuts.PieceSize, ListedBytes: l.sizeBytes, FingerprintAlgorithm: manifest.FingerprintXXH3,
		Location: l.Location, IsBasePath: map[string]bool{}, listing: l, baseFiles: options.BaseFiles, hashAlgorithms: cuts.HashAlgorithms,
	}
	source.Layout.Files, source.Tables = slices.Grow(source.Layout.Files, len(entries)), slices.Grow(source.Tables, len(entries))
	for _, entry := range entries {
		source.appendFile(entry)
	}
	source.windowSize = computeWindowSize(len(source.Layout.Pieces))
	if err := source.Layout.ValidateLayout(); err != nil {
		return nil, err
	}
	// Repeated pieces would shrink the manifest, but are known too late.
	if size := len(source.Layout.Marshal()); size > manifest.MaxEncodedSize {
		return nil, fmt.Errorf("manifest of %s has %d bytes, above the limit of %d: use a larger piece size or shorter paths",
			l.tree, size, manifest.MaxEncodedSize)
	}
	return source, nil
}

func (s *Source) appendFile(entry cutFileEntry) {
	file := manifest.File{Path: entry.Path, Size: entry.Size, IsExecutable: entry.IsExecutable}
	if entry.listingIndex == baseFileIndex {
		s.IsBasePath[entry.Path] = true
	}
	var offset int64
	for _, piece := range entry.pieces {
		file.Pieces = append(file.Pieces, int32(len(s.Layout.Pieces)))
		s.Layout.Pieces = append(s.Layout.Pieces, piece)
		s.locations = append(s.locations, pieceLocation{entry.listingIndex, offset})
		s.PieceSize = max(s.PieceSize, piece.Size)
		offset += int64(piece.Size)
	}
	s.Layout.Files, s.Tables = append(s.Layout.Files, file), append(s.Tables, entry.table)
}

// ReadSample fills data from offset within the piece at index.
func (s *Source) ReadSample(ctx context.Context, index, offset int, data []byte) error {
	start := s.locations[index]
	if start.fileIndex == baseFileIndex {
		return fmt.Errorf("piece %d %w", index, ErrBasePiece)
	}
	return s.listing.readFile(ctx, start.fileIndex, func(file *bufferedReader) error {
		_, err := file.ReadAt(data, start.offset+int64(offset))
		return err
	})
}

// getWorkerCount returns the number of files or blocks that may be read at once.
func (l *Listing) getWorkerCount() int {
	if len(l.files) > 0 && l.files[0].storage == storageBucket {
		return maxReadCount
	}
	return min(max(runtime.GOMAXPROCS(0), minWorkerCount), maxReadCount)
}
