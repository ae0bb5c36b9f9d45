package chunking

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
)

// variantTree is the part of a source that one variant has: the files of directory at
// the root, over the common files, which are those outside all of directories.
type variantTree struct {
	fileTree

	directory   string // empty for only the common files
	directories []string
	sourcePaths map[string]string // of the files of directory, by their paths in the release
}

// SelectVariant returns the listing of the variant in directory. directories are those of all variants, and
// none contains another. Each is a clean path within the source. An empty directory selects only the common files.
func (l *Listing) SelectVariant(directory string, directories []string) (*Listing, error) {
	selected, tree := &Listing{Location: l.Location, options: l.options, strippedDirectory: l.strippedDirectory}, variantTree{fileTree: l.tree, directory: directory, directories: directories}
	var err error
	if tree.sourcePaths, err = tree.copyEntries(l, selected); err != nil {
		return nil, err
	}
	if directory != "" && len(tree.sourcePaths) == 0 {
		return nil, fmt.Errorf("--variant: %s has no directory %q with a file", l.tree, directory)
	}
	if unfinishedCheckpoint.MatchString(directory) && !l.options.AllowsIncomplete {
		return nil, fmt.Errorf("%w: %q %s", ErrIncomplete, directory, checkpointDefect)
	}
	selected.tree = tree
	slices.SortFunc(selected.files, func(a, b sourceFile) int {
		return cmp.Or(cmp.Compare(b.version.size, a.version.size), cmp.Compare(a.path, b.path))
	})
	return selected, nil
}

// GetSizeBytes returns the size of the listed files, in which a common file of several variants counts once.
func (l *Listing) GetSizeBytes() int64 { return l.sizeBytes }

// ListCommonPaths returns the files that do not come from the directory of a variant.
func (l *Listing) ListCommonPaths() (paths []string) {
	tree, _ := l.tree.(variantTree)
	for _, file := range l.files {
		if tree.sourcePaths[file.path] == "" {
			paths = append(paths, file.path)
		}
	}
	return paths
}

// mapPath returns the path that the entry at sourcePath has in the release, or "" if it has none.
func (t variantTree) mapPath(sourcePath string) (releasePath string, isOwn bool) {
	for _, directory := range t.directories {
		if relativePath, isInside := strings.CutPrefix(sourcePath+"/", directory+"/"); isInside && directory == t.directory {
			return strings.TrimSuffix(relativePath, "/"), true
		} else if isInside {
			return "", false
		}
	}
	return sourcePath, false
}

// copyEntries adds the variant's entries of source to selected, and returns the value of sourcePaths.
func (t variantTree) copyEntries(source, selected *Listing) (sourcePaths map[string]string, err error) {
	sourcePaths, files, directories := map[string]string{}, map[string]sourceFile{}, pathSet{}
	for _, file := range source.files {
		releasePath, isOwn := t.mapPath(file.path)
		if releasePath == "" || !isOwn && sourcePaths[releasePath] != "" {
			continue
		}
		if isOwn {
			sourcePaths[releasePath] = file.path
		}
		if end := strings.LastIndex(releasePath, "/"); end >= 0 {
			directories.addPath(releasePath[:end], true)
		}
		file.path = releasePath
		files[releasePath] = file
	}
	for _, directory := range source.emptyDirectories {
		if releasePath, _ := t.mapPath(directory); releasePath != "" {
			directories.addPath(releasePath, true)
		}
	}
	for releasePath, file := range files {
		if directories[releasePath] {
			return nil, fmt.Errorf("%q is a file in one of the directory %q and the common files, and a directory in the other", releasePath, t.directory)
		}
		directories[releasePath] = false
		if err := selected.addFile(file); err != nil {
			return nil, err
		}
	}
	selected.emptyDirectories = directories.listEmptyDirectories()
	return sourcePaths, nil
}

func (t variantTree) listEntries(ctx context.Context, listing *Listing) error {
	source, err := listTree(ctx, t.fileTree, listing.options)
	if err == nil {
		_, err = t.copyEntries(source, listing)
	}
	return err
}

func (t variantTree) openFile(ctx context.Context, file *sourceFile) (fileHandle, error) {
	stored := *file
	stored.path = cmp.Or(t.sourcePaths[file.path], file.path)
	return t.fileTree.openFile(ctx, &stored)
}

// MeasureVariantFiles returns the size of the files that ListCommonPaths omits.
func (l *Listing) MeasureVariantFiles() (sizeBytes int64) {
	tree, _ := l.tree.(variantTree)
	for _, file := range l.files {
		if tree.sourcePaths[file.path] != "" {
			sizeBytes += file.version.size
		}
	}
	return sizeBytes
}
