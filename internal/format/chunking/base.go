package chunking

import (
	"fmt"
	"io"
	"maps"
	"path"
	"slices"
	"strings"

	"rackswarm/internal/format/chunking/layout"
	"rackswarm/internal/format/manifest"
)

// Base is an earlier release that supplies the files which a directory lacks. The merged
// tree is what a copy of the release becomes when DeletedPaths are removed from it, and
// the directory is then copied over it.
type Base struct {
	Manifest *manifest.Manifest
	// DeletedPaths are files or directories of Manifest.
	DeletedPaths []string
	// OpenFile returns a reader of Manifest.Files[fileIndex]. Each read costs a round trip.
	OpenFile func(fileIndex int) io.ReaderAt
	// IsChecked omits ListOptions.CheckBaseFile, since the files passed the same checks when they were published.
	IsChecked bool
}

// mergeListing returns the base files that the merged tree keeps, and its empty directories.
func (b *Base) mergeListing(listing *Listing) (kept []cutFileEntry, emptyDirectories []string, err error) {
	remaining, err := b.listRemainingPaths()
	if err != nil {
		return nil, nil, err
	}
	if err := b.checkNotEmpty(listing); err != nil && !listing.options.AllowsIncomplete {
		return nil, nil, err
	}
	if err := b.CheckStrippedDirectory(listing); err != nil {
		return nil, nil, err
	}
	remaining = listing.skipBaseMetadata(remaining)
	merged := pathSet{}
	for _, listed := range listing.files {
		merged.addPath(listed.path, false)
	}
	for _, directory := range listing.emptyDirectories {
		merged.addPath(directory, true)
	}
	for _, entryPath := range slices.Sorted(maps.Keys(merged)) {
		if isDirectory, isInBase := remaining[entryPath]; isInBase && isDirectory != merged[entryPath] {
			return nil, nil, fmt.Errorf("%q is a file in one of the source and the base release, and a directory in the other; pass it to --delete", entryPath)
		}
	}
	for _, file := range b.Manifest.Files {
		_, isRemaining := remaining[file.Path]
		if _, isReplaced := merged[file.Path]; isRemaining && !isReplaced {
			if check := listing.options.CheckBaseHash; check != nil && len(file.Pieces) == 1 {
				if err := check(b.Manifest.Pieces[file.Pieces[0]].Hash); err != nil {
					return nil, nil, fmt.Errorf("%q of the base release needs --delete: %w", file.Path, err)
				}
			}
			kept = append(kept, b.newEntry(file))
		}
	}
	maps.Copy(merged, remaining)
	return kept, merged.listEmptyDirectories(), nil
}

// CheckStrippedDirectory refuses a listed file that Manifest has under a longer suffix of the file's path at the source.
// It applies to a single file and to a Selection, and ignores what DeletedPaths remove.
func (b *Base) CheckStrippedDirectory(listing *Listing) error {
	if listing.strippedDirectory == "" {
		return nil
	}
	isListed := map[string]bool{}
	for _, file := range listing.files {
		isListed[file.path] = true
	}
	for prefix := listing.strippedDirectory + "/"; prefix != ""; _, prefix, _ = strings.Cut(prefix, "/") {
		for _, file := range b.Manifest.Files {
			if filePath, hasPrefix := strings.CutPrefix(file.Path, prefix); hasPrefix && isListed[filePath] && !b.IsDeleted(file.Path) {
				return fmt.Errorf("%s would publish %[2]q, but the base release has that file at %[3]q. "+
					"Copy it to %[4]q to replace that file, or to %[5]q to publish it without %[6]q, and publish the local directory DIR",
					listing.tree, filePath, file.Path, "DIR/"+file.Path, "DIR/"+filePath, prefix)
			}
		}
	}
	return nil
}

// IsDeleted reports whether entryPath is one of DeletedPaths, or is below one.
func (b *Base) IsDeleted(entryPath string) bool {
	return slices.ContainsFunc(b.DeletedPaths, func(deletedPath string) bool { return strings.HasPrefix(entryPath+"/", path.Clean(deletedPath)+"/") })
}

// skipBaseMetadata returns the paths of a base release without those that only an earlier version published.
func (l *Listing) skipBaseMetadata(paths pathSet) pathSet {
	metadataPaths := pathSet{}
	for _, entryPath := range slices.Sorted(maps.Keys(paths)) {
		if metadataPath := findDownloadMetadata(entryPath); metadataPath != "" {
			if metadataPaths.addPath(entryPath, paths[entryPath]); entryPath == metadataPath {
				l.SkippedPaths = append(l.SkippedPaths, entryPath)
			}
		} else if parts := strings.Split(entryPath, "/"); slices.ContainsFunc(parts, isSkippedName) {
			delete(paths, entryPath)
			if slices.IndexFunc(parts, isSkippedName) == len(parts)-1 {
				l.SkippedPaths = append(l.SkippedPaths, entryPath)
			}
		}
	}
	return paths.subtractTree(metadataPaths)
}

// checkNotEmpty refuses a source that only empties files, as a copy to a full disk does.
func (b *Base) checkNotEmpty(listing *Listing) error {
	if listing.sizeBytes > 0 {
		return nil
	}
	entries := listing.indexEntries()
	for _, file := range b.Manifest.Files {
		if entries[file.Path].path != "" && file.Size > 0 {
			return fmt.Errorf("%w: every file is empty, such as %q", ErrIncomplete, file.Path)
		}
	}
	return nil
}

// listRemainingPaths returns the tree of the base without DeletedPaths.
func (b *Base) listRemainingPaths() (pathSet, error) {
	paths := pathSet{}
	for _, file := range b.Manifest.Files {
		paths.addPath(file.Path, false)
	}
	for _, directory := range b.Manifest.EmptyDirectories {
		paths.addPath(directory, true)
	}
	isDeleted := map[string]bool{}
	for _, deletedPath := range b.DeletedPaths {
		if _, isInBase := paths[path.Clean(deletedPath)]; !isInBase {
			return nil, fmt.Errorf("--delete %q: the base release has no such file or directory", deletedPath)
		}
		isDeleted[path.Clean(deletedPath)] = true
	}
	maps.DeleteFunc(paths, func(entryPath string, _ bool) bool {
		for entryPath != "." && !isDeleted[entryPath] {
			entryPath = path.Dir(entryPath)
		}
		return isDeleted[entryPath]
	})
	return paths, nil
}

func (b *Base) newEntry(file manifest.File) cutFileEntry {
	entry := cutFileEntry{File: file, listingIndex: baseFileIndex, table: layout.Table{Path: file.Path, Size: file.Size, IsSkipped: true}}
	for _, pieceIndex := range file.Pieces {
		entry.pieces = append(entry.pieces, b.Manifest.Pieces[pieceIndex])
	}
	return entry
}

// openFiles returns kept, which is in the order of the base's files, as CutOptions.BaseFiles.
func (b *Base) openFiles(kept []cutFileEntry) []layout.File {
	files := make([]layout.File, 0, len(kept))
	for fileIndex, file := range b.Manifest.Files {
		if len(files) < len(kept) && kept[len(files)].Path == file.Path {
			files = append(files, layout.File{Path: file.Path, Size: file.Size, Reader: b.OpenFile(fileIndex)})
		}
	}
	return files
}

// pathSet maps every path of a tree to whether it is a directory.
type pathSet map[string]bool

// addPath adds entryPath and the directories above it.
func (s pathSet) addPath(entryPath string, isDirectory bool) {
	s[entryPath] = isDirectory
	for parent := path.Dir(entryPath); parent != "." && !s[parent]; parent = path.Dir(parent) {
		s[parent] = true
	}
}

// subtractTree returns s without the paths of removed, except for the directories above another path.
func (s pathSet) subtractTree(removed pathSet) pathSet {
	kept := pathSet{}
	for entryPath, isDirectory := range s {
		if _, isRemoved := removed[entryPath]; !isRemoved {
			kept.addPath(entryPath, isDirectory)
		}
	}
	return kept
}

// listEmptyDirectories returns them in the order in which ListDirectory finds them.
func (s pathSet) listEmptyDirectories() []string {
	isParent := map[string]bool{}
	for entryPath := range s {
		isParent[path.Dir(entryPath)] = true
	}
	var directories []string
	for entryPath, isDirectory := range s {
		if isDirectory && !isParent[entryPath] {
			directories = append(directories, entryPath)
		}
	}
	slices.SortFunc(directories, func(a, b string) int { return slices.Compare(strings.Split(a, "/"), strings.Split(b, "/")) })
	return directories
}
