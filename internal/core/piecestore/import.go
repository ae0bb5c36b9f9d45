package piecestore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"golang.org/x/sys/unix"

	"rackswarm/internal/core/retention"
	"rackswarm/internal/format/manifest"
	"rackswarm/internal/support/durable"
)

// Tree is a release that is stored as files.
type Tree struct {
	Directory string
	Manifest  *manifest.Manifest
}

// fileGroup is the identical files of all trees. They may share their blocks, as hard
// links or clones, so space returns only when all of them shrink.
type fileGroup struct {
	view  *View
	file  manifest.File // in the view's layout
	paths []string
}

// ImportTrees moves the pieces of trees into the store, and saves their manifests. It skips
// absent and damaged pieces. Files are consumed from their ends as their pieces become durable,
// so the import needs little free space, and may be repeated after a crash.
func (s *Store) ImportTrees(ctx context.Context, trees []Tree) error {
	if err := s.checkImportSpace(trees); err != nil {
		return err
	}
	var groups []*fileGroup
	groupsByContent := map[manifest.Digest]*fileGroup{}
	for _, tree := range trees {
		digest := tree.Manifest.ComputeDigest()
		view := s.OpenManifestView(digest, tree.Manifest, nil)
		defer view.Close()
		if _, err := view.SaveManifest(tree.Manifest); err != nil {
			return err
		}
		for _, file := range tree.Manifest.Files {
			key := tree.Manifest.ComputeFileDigest(file)
			if groupsByContent[key] == nil {
				groupsByContent[key] = &fileGroup{view: view, file: file}
				groups = append(groups, groupsByContent[key])
			}
			groupsByContent[key].paths = append(groupsByContent[key].paths, filepath.Join(tree.Directory, file.Path))
		}
	}
	importer := &treeImporter{store: s, consumedSizes: map[*fileGroup]int64{}}
	for _, group := range groups {
		if err := importer.importGroup(ctx, group); err != nil {
			return fmt.Errorf("import %q: %w", group.paths[0], err)
		}
	}
	return importer.consumeFiles()
}

// checkImportSpace returns an error unless the trees on other file systems fit, since their files free no space for the store.
func (s *Store) checkImportSpace(trees []Tree) error {
	var needed retention.Space
	isCounted := map[manifest.Digest]bool{}
	for _, tree := range trees {
		if sharesSpace(tree.Directory, s.directory) {
			continue
		}
		s.mutex.Lock()
		for _, piece := range tree.Manifest.Pieces {
			if stored := s.entries.findEntry(piece.Hash); !isCounted[piece.Hash] && (stored == nil || stored.state == stateAbsent) {
				needed, isCounted[piece.Hash] = needed.Add(getRecordSpace(piece.Size)), true
			}
		}
		s.mutex.Unlock()
	}
	if status := s.volume.ReadStatus(); !needed.IsWithin(status.GetAvailable()) {
		return fmt.Errorf("%w; the release trees are on another file system, so make %q a mount point or a symbolic link with that much room, or on that file system",
			&retention.SpaceError{Needed: needed, Available: status.GetAvailable(), Reserve: status.Reserve}, s.directory)
	}
	return nil
}

// sharesSpace reports false only if the two paths are known to be on different file systems.
func sharesSpace(first, second string) bool {
	var files [2]unix.Stat_t
	var systems [2]unix.Statfs_t
	if errors.Join(unix.Stat(first, &files[0]), unix.Stat(second, &files[1]), unix.Statfs(first, &systems[0]), unix.Statfs(second, &systems[1])) != nil {
		return true
	}
	// Each Btrfs subvolume has a device number of its own.
	isBtrfs := uint32(systems[0].Type) == unix.BTRFS_SUPER_MAGIC && systems[0].Type == systems[1].Type
	return files[0].Dev == files[1].Dev || isBtrfs && systems[0].Blocks == systems[1].Blocks
}

type treeImporter struct {
	store  *Store
	buffer []byte
	// consumedSizes holds the size to which each group shrinks once the pieces in imported are durable.
	consumedSizes map[*fileGroup]int64
	imported      []reference
	importedBytes int64
}

func (i *treeImporter) importGroup(ctx context.Context, group *fileGroup) error {
	offset := group.file.Size
	for _, index := range slices.Backward(group.file.Pieces) {
		offset -= int64(group.view.layout.Pieces[index].Size)
		err := i.importPiece(group, int(index), offset)
		if durable.IsOutOfSpace(err) {
			if err = i.consumeFiles(); err == nil {
				err = i.importPiece(group, int(index), offset)
			}
		}
		if err == nil {
			if i.consumedSizes[group] = offset; i.importedBytes >= i.store.options.packSize {
				err = i.consumeFiles()
			}
		}
		if err := cmp.Or(err, ctx.Err()); err != nil {
			return err
		}
	}
	return nil
}

// importPiece stores the first intact copy of a piece, unless the store has one.
func (i *treeImporter) importPiece(group *fileGroup, index int, offset int64) error {
	_, where, err := group.view.findPiece(index)
	if err != nil {
		return err
	}
	size := group.view.layout.Pieces[index].Size
	if where.pack == nil {
		i.buffer = slices.Grow(i.buffer[:0], size)[:size]
		piece, isFound, err := group.readPiece(index, offset, i.buffer)
		if !isFound {
			return err
		}
		// The import frees what it writes, so it may use the reserve.
		if err := i.store.appendPiece(piece, reference{}); err != nil {
			return err
		}
	}
	i.imported, i.importedBytes = append(i.imported, reference{group.view, index}), i.importedBytes+int64(size)
	return nil
}

func (g *fileGroup) readPiece(index int, offset int64, buffer []byte) (piece manifest.VerifiedPiece, isFound bool, err error) {
	for _, path := range g.paths {
		if err = readFileAt(path, buffer, offset); err == nil {
			piece, err = g.view.layout.VerifyPiece(index, buffer)
		}
		if !isLost(err) {
			return piece, err == nil, err
		}
	}
	return piece, false, nil
}

// consumeFiles syncs the store, and then frees what it has taken from the files.
func (i *treeImporter) consumeFiles() error {
	if err := i.store.Sync(); err != nil {
		return err
	}
	// Sync does not report a pack that failed before the call.
	i.store.mutex.Lock()
	isLost := slices.ContainsFunc(i.imported, func(imported reference) bool { return imported.view.getEntry(imported.index).state != stateDurable })
	i.store.mutex.Unlock()
	if isLost {
		return errors.New("imported pieces were lost before they became durable")
	}
	for group, size := range i.consumedSizes {
		if err := group.shrinkFiles(size); err != nil {
			return err
		}
	}
	clear(i.consumedSizes)
	i.imported, i.importedBytes = i.imported[:0], 0
	return nil
}

// shrinkFiles deletes the files if size is zero. Otherwise it truncates those that have no hard link outside the group.
func (g *fileGroup) shrinkFiles(size int64) (err error) {
	linkCounts := map[uint64]uint64{}
	for _, path := range g.paths {
		info, statErr := os.Lstat(path)
		switch {
		case isLost(statErr), statErr == nil && !info.Mode().IsRegular():
		case statErr != nil:
			return statErr
		case size == 0:
			err = errors.Join(err, os.Remove(path))
		case info.Size() > size:
			status := info.Sys().(*syscall.Stat_t)
			if linkCounts[status.Ino]++; linkCounts[status.Ino] == uint64(status.Nlink) { //nolint:unconvert // Nlink has 32 bits on arm64.
				err = errors.Join(err, os.Chmod(path, fileMode), os.Truncate(path, size))
			}
		}
	}
	return err
}
