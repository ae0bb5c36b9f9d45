package piecestore

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"rackswarm/internal/format/manifest"
)

// ImportTree moves the pieces of release from the file tree at directory into the store, and
// saves its manifest. It skips absent and damaged pieces. A file is consumed from its end as
// its pieces become durable, so the import needs little free space, and may be repeated after a crash.
func (s *Store) ImportTree(ctx context.Context, directory string, release *manifest.Manifest) error {
	view := s.OpenRelease(release, nil)
	defer view.Close()
	if err := s.SaveDocument(release.Marshal()); err != nil {
		return err
	}
	importer := &treeImporter{view: view, consumedSizes: map[string]int64{}, heldBytes: view.GetProgress().HeldBytes}
	for _, file := range release.Files {
		if err := importer.importFile(ctx, filepath.Join(directory, file.Path), file); err != nil {
			return fmt.Errorf("import %q: %w", file.Path, err)
		}
	}
	return importer.consumeFiles()
}

type treeImporter struct {
	view   *View
	buffer []byte
	// consumedSizes holds the size to which each file shrinks after the next sync.
	consumedSizes map[string]int64
	unsyncedBytes int64
	// heldBytes is what the view holds, unless a sync has failed meanwhile.
	heldBytes int64
}

func (i *treeImporter) importFile(ctx context.Context, path string, file manifest.File) error {
	source, err := os.Open(path)
	if isDamage(err) {
		return nil
	}
	if err != nil {
		return err
	}
	defer source.Close()
	offset := file.Size
	for _, index := range slices.Backward(file.Pieces) {
		offset -= int64(i.view.layout.Pieces[index].Size)
		if err := i.importPiece(source, int(index), offset); err != nil {
			return err
		}
		i.consumedSizes[path] = offset
		if i.unsyncedBytes >= i.view.store.options.packSize {
			if err := i.consumeFiles(); err != nil {
				return err
			}
		}
		if ctx.Err() != nil {
			return ctx.Err()
		}
	}
	return nil
}

func (i *treeImporter) importPiece(source *os.File, index int, offset int64) error {
	if _, where, err := i.view.findPiece(index); err != nil || where.pack != nil {
		return err
	}
	size := i.view.layout.Pieces[index].Size
	i.buffer = slices.Grow(i.buffer[:0], size)[:size]
	_, err := source.ReadAt(i.buffer, offset)
	var piece manifest.VerifiedPiece
	if err == nil {
		piece, err = i.view.layout.VerifyPiece(index, i.buffer)
	}
	switch {
	case isDamage(err):
		return nil
	case err != nil:
		return err
	}
	i.unsyncedBytes += int64(size)
	i.heldBytes += i.view.weights[index]
	return i.view.WritePiece(piece)
}

// consumeFiles syncs the store, and then frees what it has taken from the files.
func (i *treeImporter) consumeFiles() error {
	if err := i.view.store.Sync(); err != nil {
		return err
	}
	if durableBytes := i.view.GetProgress().DurableBytes; durableBytes < i.heldBytes {
		return fmt.Errorf("%d of %d imported bytes are durable", durableBytes, i.heldBytes)
	}
	for path, size := range i.consumedSizes {
		if err := shrinkFile(path, size); err != nil {
			return err
		}
	}
	clear(i.consumedSizes)
	i.unsyncedBytes = 0
	return nil
}

// shrinkFile deletes path if size is zero. Otherwise it truncates the file, unless another
// release shares it through a hard link and may cut it into other pieces.
func shrinkFile(path string, size int64) error {
	if size == 0 {
		return removeFile(path)
	}
	info, err := os.Lstat(path)
	if err != nil || !info.Mode().IsRegular() || info.Size() <= size || info.Sys().(*syscall.Stat_t).Nlink > 1 {
		return err
	}
	if err := os.Chmod(path, fileMode); err != nil {
		return err
	}
	return os.Truncate(path, size)
}
