package chunking

import (
	"context"
	"io"
	"maps"
	"slices"

	"rackswarm/internal/format/chunking/layout"
	"rackswarm/internal/format/manifest"
	"rackswarm/internal/support/parallel"
)

// Changes lists, in ascending order, the files in which a release differs from another. No list is nil.
type Changes struct {
	AddedPaths    []string `json:"added_paths"`
	ReplacedPaths []string `json:"replaced_paths"`
	RemovedPaths  []string `json:"removed_paths"`
}

// CompareRelease returns how release, which is the manifest of s, differs from previous.
// It reads a file again only if the two cut or hash it differently.
func (s *Source) CompareRelease(ctx context.Context, release, previous *manifest.Manifest) (Changes, error) {
	previousFiles := make(map[string]manifest.File, len(previous.Files))
	for _, file := range previous.Files {
		previousFiles[file.Path] = file
	}
	isUnchanged := make([]bool, len(release.Files))
	err := parallel.RunJobs(ctx, s.listing.getWorkerCount(), len(release.Files), func(_, index int) (err error) {
		file := release.Files[index]
		if earlier, exists := previousFiles[file.Path]; exists && earlier.Size == file.Size && earlier.IsExecutable == file.IsExecutable {
			isHashedAlike := release.GetHashAlgorithm(&file) == previous.GetHashAlgorithm(&earlier)
			isUnchanged[index], err = s.hasContent(ctx, index, listPieces(release, file), listPieces(previous, earlier), isHashedAlike)
		}
		return err
	})
	changes := Changes{AddedPaths: []string{}, ReplacedPaths: []string{}}
	for index, file := range release.Files {
		if _, exists := previousFiles[file.Path]; !exists {
			changes.AddedPaths = append(changes.AddedPaths, file.Path)
		} else if !isUnchanged[index] {
			changes.ReplacedPaths = append(changes.ReplacedPaths, file.Path)
		}
		delete(previousFiles, file.Path)
	}
	changes.RemovedPaths = slices.AppendSeq([]string{}, maps.Keys(previousFiles))
	for _, paths := range [][]string{changes.AddedPaths, changes.ReplacedPaths, changes.RemovedPaths} {
		slices.Sort(paths)
	}
	return changes, err
}

func listPieces(release *manifest.Manifest, file manifest.File) []manifest.Piece {
	pieces := make([]manifest.Piece, len(file.Pieces))
	for position, index := range file.Pieces {
		pieces[position] = release.Pieces[index]
	}
	return pieces
}

// hasContent reports whether the file at fileIndex, which has the pieces actual, consists of expected too.
func (s *Source) hasContent(ctx context.Context, fileIndex int, actual, expected []manifest.Piece, isHashedAlike bool) (isEqual bool, err error) {
	file := s.Layout.Files[fileIndex]
	if isHashedAlike && slices.EqualFunc(actual, expected, func(a, b manifest.Piece) bool { return a.Size == b.Size }) {
		return slices.Equal(actual, expected), nil
	}
	compareContent := func(reader io.ReaderAt) error {
		content, buffer := io.NewSectionReader(reader, 0, file.Size), make([]byte, getLargestSize(expected))
		for _, piece := range expected {
			if _, err := io.ReadFull(content, buffer[:piece.Size]); err != nil || !piece.Hash.MatchesPiece(buffer[:piece.Size]) {
				return err
			}
		}
		isEqual = true
		return nil
	}
	if s.IsBasePath[file.Path] {
		err = compareContent(s.baseFiles[slices.IndexFunc(s.baseFiles, func(kept layout.File) bool { return kept.Path == file.Path })].Reader)
	} else {
		err = s.listing.readFile(ctx, s.locations[file.Pieces[0]].fileIndex, func(reader *bufferedReader) error { return compareContent(reader) })
	}
	return isEqual, err
}
