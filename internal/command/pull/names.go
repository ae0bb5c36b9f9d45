package pull

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"

	"golang.org/x/text/cases"
	"golang.org/x/text/unicode/norm"

	"rackswarm/internal/format/manifest"
)

// checkNamesAreDistinct refuses a file system that takes two entries of described for one, since it ignores letter case or Unicode normalization.
func (o *outputDirectory) checkNamesAreDistinct(described *manifest.Manifest, getStatus func(string) (fs.FileInfo, error)) error {
	directory := filepath.Join(o.workPath, "name-probe")
	defer os.Remove(o.workPath) // unless it has the files of an earlier pull
	defer os.RemoveAll(directory)
	for _, group := range groupSimilarPaths(described) {
		if err := cmp.Or(os.RemoveAll(directory), os.MkdirAll(directory, 0o700)); err != nil {
			return err
		}
		for _, entryPath := range group {
			probePath := filepath.Join(directory, path.Base(entryPath))
			if _, err := getStatus(probePath); err == nil {
				return fmt.Errorf("its file system does not distinguish the names %q; pull into a case-sensitive one", group)
			} else if !errors.Is(err, fs.ErrNotExist) {
				return err
			}
			if err := os.WriteFile(probePath, nil, 0o600); err != nil {
				return err
			}
		}
	}
	return nil
}

// groupSimilarPaths returns each set of entries of one directory whose names differ only in letter case or Unicode normalization.
func groupSimilarPaths(described *manifest.Manifest) (groups [][]string) {
	pathsByKey, caser := map[string][]string{}, cases.Fold()
	addWithParents := func(entryPath string) {
		for ; entryPath != "."; entryPath = path.Dir(entryPath) {
			directory, name := path.Split(entryPath)
			key := directory + norm.NFD.String(caser.String(norm.NFD.String(name)))
			if slices.Contains(pathsByKey[key], entryPath) {
				return
			}
			pathsByKey[key] = append(pathsByKey[key], entryPath)
		}
	}
	for _, file := range described.Files {
		addWithParents(file.Path)
	}
	for _, directory := range described.EmptyDirectories {
		addWithParents(directory)
	}
	for _, group := range pathsByKey {
		if len(group) > 1 {
			groups = append(groups, group)
		}
	}
	return groups
}
