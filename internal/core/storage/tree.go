package storage

import (
	"cmp"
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

// compareTree returns its result with an error of fs.ErrPermission too.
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
	var permissionErr error
	err := filepath.WalkDir(l.directory, func(fullPath string, entry fs.DirEntry, err error) error {
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		if errors.Is(err, fs.ErrPermission) {
			permissionErr = err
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
	return differences, cmp.Or(err, permissionErr)
}

// RemoveUnlistedEntries is the part of Store.Activate that leaves exactly the manifest's entries in the release's directory.
func (r *Release) RemoveUnlistedEntries() error { return r.repairTree(false) }

// repairTree durably removes the entries that the manifest does not list, creates its
// empty directories, and restores the mode of every directory.
func (r *Release) repairTree(isInService bool) error {
	differences, err := r.compareTree()
	if err != nil && !errors.Is(err, fs.ErrPermission) { // An unreadable directory has a wrong mode.
		return err
	}
	disk, changed := r.store.disk, make(pathSet)
	var creationErr, cleanupErr error
	for _, path := range differences.unlistedEntries {
		r.logger.Warn("removing an entry that the manifest does not list", "path", path)
		path = filepath.Join(r.directory, path)
		cleanupErr = errors.Join(cleanupErr, disk.removeAll(path))
		changed.addWithParents(filepath.Dir(path), r.store.releasesDirectory)
	}
	for _, path := range differences.missingDirectories {
		path = filepath.Join(r.directory, path)
		creationErr = errors.Join(creationErr, disk.makeDirectories(path, publicDirectoryMode))
		changed.addWithParents(path, r.store.releasesDirectory)
	}
	for _, path := range differences.wrongModeDirectories {
		path = filepath.Join(r.directory, path)
		cleanupErr = errors.Join(cleanupErr, disk.chmod(path, publicDirectoryMode))
		changed.addWithParents(path, r.store.releasesDirectory)
	}
	if errors.Is(errors.Join(creationErr, cleanupErr), fs.ErrPermission) {
		if !isInService && r.rebuildTree() == nil {
			return nil
		}
		r.logger.Warn("entries of another user remain in the release", "error", cleanupErr)
		cleanupErr = nil
	}
	return errors.Join(creationErr, cleanupErr, r.store.syncPaths(changed))
}

// rebuildTree replaces the release's directory by a new one that links the same files. That
// removes a directory of another user, which can be neither emptied nor moved out. The old
// directory becomes trash.
func (r *Release) rebuildTree() error {
	s, root, created := r.store, filepath.Join(r.store.releasesDirectory, rebuildName), make(pathSet)
	// Collect must not see the directory as trash before the exchange.
	discard := func() { _ = s.disk.rename(root, getTrashPath(root)) }
	discard()
	defer discard()
	makeDirectory := func(path string) error {
		created.addWithParents(path, root)
		return s.disk.makeDirectories(path, publicDirectoryMode)
	}
	for _, path := range r.manifest.EmptyDirectories {
		if err := makeDirectory(filepath.Join(root, path)); err != nil {
			return err
		}
	}
	for file, description := range r.manifest.Files {
		path := filepath.Join(root, description.Path)
		if err := makeDirectory(filepath.Dir(path)); err != nil {
			return err
		}
		if err := s.seals.changeLinks(r.getFilePath(file), func(fileStatus) error { return s.disk.link(r.getFilePath(file), path) }); err != nil {
			return err
		}
	}
	if err := s.syncPaths(created); err != nil {
		return err
	}
	if err := s.disk.exchange(root, r.directory); err != nil {
		return err
	}
	return s.disk.syncPath(s.releasesDirectory)
}
