package chunking

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
)

var (
	// downloadMetadata matches what huggingface_hub and ModelScope keep beside a model, which differs between downloads
	// of one revision. It names the entries of .cache/huggingface, since that directory can also be HF_HOME, with models.
	downloadMetadata = regexp.MustCompile(`(^|/)((\.cache/|\.)huggingface/(download|upload|trees|\.gitignore(\.lock)?|CACHEDIR\.TAG)|` +
		`\.locks/(models|datasets|spaces)--[^/]+|\.msc|\.mdl|\.mv|\._____temp)($|/)`)
	// unfinishedCheckpoint matches the directory that Orbax renames once it has written a checkpoint.
	unfinishedCheckpoint = regexp.MustCompile(`\.orbax-checkpoint-tmp(-\d+)?($|/)`)
	// uncommittedCheckpoint matches the file orbaxMetadataName until the commit, also where Orbax renames no directory.
	uncommittedCheckpoint = regexp.MustCompile(`"commit_timestamp_nsecs"\s*:\s*null`)
)

const (
	orbaxMetadataName = "_CHECKPOINT_METADATA"
	// orbaxCommitName marks the commit too, where Orbax renames no directory.
	orbaxCommitName      = "commit_success.txt"
	maxOrbaxMetadataSize = 1 << 20
)

// checkEnclosingCheckpoints refuses resolvedPath if a directory above it is an uncommitted Orbax checkpoint, whose metadata no listing has.
// resolvedPath has no symbolic link.
func (w *directoryWalk) checkEnclosingCheckpoints(resolvedPath string) error {
	if w.options.AllowsIncomplete {
		return nil
	}
	for directory := findParent(resolvedPath); directory != "" && !w.isCheckedDirectory[directory]; directory = findParent(directory) {
		w.isCheckedDirectory[directory] = true
		isUncommitted, err := isUncommittedCheckpoint(directory)
		if err != nil {
			return err
		}
		if isUncommitted {
			return fmt.Errorf("%w: %q %s", ErrIncomplete, resolvedPath, checkpointDefect)
		}
	}
	return nil
}

// findParent returns the directory above resolvedPath. Above the working directory, it returns "" at the root, or where the user cannot search.
func findParent(resolvedPath string) string {
	parent := filepath.Join(resolvedPath, "..")
	if filepath.Base(parent) != ".." {
		return parent
	}
	info, err := os.Stat(resolvedPath)
	if parentInfo, parentErr := os.Stat(parent); err != nil || parentErr != nil || os.SameFile(info, parentInfo) {
		return ""
	}
	return parent
}

// checkExcludedMetadata refuses the directory at relativePath, which has entries, if it is an uncommitted Orbax checkpoint whose metadata is excluded.
func (w *directoryWalk) checkExcludedMetadata(relativePath string, entries []fs.DirEntry) error {
	metadataPath := filepath.Join(relativePath, orbaxMetadataName)
	if !slices.ContainsFunc(entries, func(entry fs.DirEntry) bool { return entry.Name() == orbaxMetadataName }) || findPattern(w.options.Excludes, metadataPath, false) < 0 {
		return nil
	}
	return w.checkEnclosingCheckpoints(filepath.Join(w.resolvedRoot, metadataPath))
}

func isUncommittedCheckpoint(directory string) (bool, error) {
	metadataPath := filepath.Join(directory, orbaxMetadataName)
	// A readable source may be below a directory that the user cannot search.
	if info, err := os.Stat(metadataPath); errors.Is(err, fs.ErrNotExist) || errors.Is(err, fs.ErrPermission) || err == nil && !info.Mode().IsRegular() {
		return false, nil
	}
	if _, err := os.Stat(filepath.Join(directory, orbaxCommitName)); err == nil {
		return false, nil
	}
	file, err := os.Open(metadataPath)
	if err != nil {
		return false, err
	}
	defer file.Close()
	metadata, err := io.ReadAll(io.LimitReader(file, maxOrbaxMetadataSize))
	return uncommittedCheckpoint.Match(metadata), err
}

// hasCommitMarker reports whether the listed file at metadataPath is the metadata of a checkpoint, and the source has orbaxCommitName beside it.
func (l *Listing) hasCommitMarker(metadataPath string) bool {
	if path.Base(metadataPath) != orbaxMetadataName {
		return false
	}
	tree, _ := l.tree.(variantTree)
	markerPath := path.Join(path.Dir(metadataPath), orbaxCommitName)
	return (tree.sourcePaths[markerPath] == "") == (tree.sourcePaths[metadataPath] == "") &&
		slices.ContainsFunc(l.files, func(file sourceFile) bool { return file.path == markerPath })
}

// findDownloadMetadata returns the path of the metadata that entryPath is, or is below. It returns "" for any other entry.
func findDownloadMetadata(entryPath string) string {
	if !strings.HasPrefix(entryPath, ".") && !strings.Contains(entryPath, "/.") {
		return ""
	}
	if match := downloadMetadata.FindStringIndex(entryPath); match != nil {
		return strings.TrimSuffix(entryPath[:match[1]], "/")
	}
	return ""
}

// skipDownloadMetadata removes it from the listing, with the directories that hold nothing else. Unlike a
// version-control directory it is listed first, since it holds the files whose download has not finished.
func (l *Listing) skipDownloadMetadata() error {
	var skippedPaths []string
	isSkipped := func(entryPath string) bool {
		metadataPath := findDownloadMetadata(entryPath)
		if metadataPath != "" {
			skippedPaths = append(skippedPaths, metadataPath)
		}
		return metadataPath != ""
	}
	keptFiles := l.files[:0]
	for _, file := range l.files {
		switch {
		case !isSkipped(file.path):
			keptFiles = append(keptFiles, file)
		case !l.options.AllowsIncomplete && (strings.HasSuffix(file.path, ".incomplete") || strings.Contains(file.path, "._____temp/")):
			return fmt.Errorf("%w: %q is an unfinished download", ErrIncomplete, file.path)
		default:
			l.sizeBytes -= file.version.size
		}
	}
	l.files, l.emptyDirectories = keptFiles, slices.DeleteFunc(l.emptyDirectories, isSkipped)
	slices.Sort(skippedPaths)
	l.SkippedPaths = append(l.SkippedPaths, slices.Compact(skippedPaths)...)
	return nil
}
