package storage

import (
	"errors"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"
	"strings"
)

// treeDifferences lists how a release's directory differs from the manifest, apart from
// the state of the listed files. Paths are relative to the directory.
type treeDifferences struct {
	unlistedEntries      []string
	missingDirectories   []string // parents first
	wrongModeDirectories []string
}

func (l *layout) compareTree() (treeDifferences, error) {
	unseenDirectories, files := map[string]bool{".": true}, make(map[string]bool, len(l.manifest.Files))
	addDirectory := func(path string) {
		for ; !unseenDirectories[path]; path = filepath.Dir(path) {
			unseenDirectories[path] = true
		}
	}
	for _, path := range l.manifest.EmptyDirectories {
		addDirectory(path)
	}
	for _, file := range l.manifest.Files {
		files[file.Path] = true
		addDirectory(filepath.Dir(file.Path))
	}
	var differences treeDifferences
	err := filepath.WalkDir(l.directory, func(fullPath string, entry fs.DirEntry, err error) error {
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		if err != nil {
			return err
		}
		path := filepath.Join(".", strings.TrimPrefix(fullPath, l.directory))
		switch {
		case files[path] && entry.IsDir():
			return fs.SkipDir // The check of the listed files reports it.
		case files[path]:
			return nil
		case !unseenDirectories[path] || !entry.IsDir():
			differences.unlistedEntries = append(differences.unlistedEntries, path)
			if entry.IsDir() {
				return fs.SkipDir
			}
			return nil
		}
		delete(unseenDirectories, path)
		info, err := entry.Info()
		if err == nil && info.Mode().Perm() != publicDirectoryMode {
			differences.wrongModeDirectories = append(differences.wrongModeDirectories, path)
		}
		return err
	})
	differences.missingDirectories = slices.Sorted(maps.Keys(unseenDirectories))
	return differences, err
}

// repairTree durably removes the entries that the manifest does not list, creates its
// empty directories, and restores the mode of every directory.
func (r *Release) repairTree() error {
	differences, err := r.compareTree()
	if err != nil {
		return err
	}
	disk, batch := r.store.disk, newCommitBatch()
	var errs []error
	for _, path := range differences.unlistedEntries {
		r.logger.Warn("removing an entry that the manifest does not list", "path", path)
		path = filepath.Join(r.directory, path)
		errs = append(errs, disk.removeAll(path))
		batch.addPath(filepath.Dir(path), r.store.directory)
	}
	for _, path := range differences.missingDirectories {
		path = filepath.Join(r.directory, path)
		errs = append(errs, disk.makeDirectories(path, publicDirectoryMode))
		batch.addPath(path, r.store.directory)
	}
	for _, path := range differences.wrongModeDirectories {
		path = filepath.Join(r.directory, path)
		errs = append(errs, disk.chmod(path, publicDirectoryMode))
		batch.addPath(path, r.store.directory)
	}
	return errors.Join(append(errs, r.syncBatch(batch))...)
}
