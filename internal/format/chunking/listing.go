package chunking

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"syscall"

	"rackswarm/internal/format/manifest"
)

// listing is the metadata of a source directory at one time.
type listing struct {
	directory        string
	files            []sourceFile // Largest first, then by path: the download order.
	emptyDirectories []string
	followedSymlinks []string
	sizeBytes        int64
}

type sourceFile struct {
	path         string // Relative to listing.directory.
	isExecutable bool
	version      fileVersion
}

// fileVersion changes when a file is written or replaced. The change time
// reveals a write even if the writer restores the modification time.
type fileVersion struct {
	inode                        uint64
	size                         int64
	modificationTime, changeTime syscall.Timespec
}

func getFileVersion(info fs.FileInfo) fileVersion {
	stat := info.Sys().(*syscall.Stat_t)
	return fileVersion{inode: stat.Ino, size: stat.Size, modificationTime: stat.Mtim, changeTime: stat.Ctim}
}

func listDirectory(ctx context.Context, directory string) (*listing, error) {
	info, err := os.Stat(directory)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil, fmt.Errorf("source directory %q does not exist: %w", directory, syscall.ENOENT)
	case err != nil:
		return nil, fmt.Errorf("read source directory: %w", err)
	case !info.IsDir():
		return nil, fmt.Errorf("source %q is not a directory", directory)
	}

	result := &listing{directory: directory}
	if err := result.addDirectory(ctx, ""); err != nil {
		return nil, fmt.Errorf("read source directory %q: %w", directory, err)
	}
	slices.SortFunc(result.files, func(a, b sourceFile) int {
		return cmp.Or(cmp.Compare(b.version.size, a.version.size), cmp.Compare(a.path, b.path))
	})
	return result, nil
}

// resolvePath does not clean the result as filepath.Join does, since that would
// change the meaning of ".." after a symbolic link in the directory's name.
func (l *listing) resolvePath(relativePath string) string {
	return l.directory + string(filepath.Separator) + relativePath
}

func (l *listing) addDirectory(ctx context.Context, relativePath string) error {
	entries, err := os.ReadDir(l.resolvePath(relativePath))
	if err != nil {
		return err
	}
	if len(entries) == 0 && relativePath != "" {
		l.emptyDirectories = append(l.emptyDirectories, relativePath)
	}
	for _, entry := range entries {
		entryPath := path.Join(relativePath, entry.Name())
		if err := cmp.Or(ctx.Err(), manifest.ValidatePath(entryPath)); err != nil {
			return err
		}
		if entry.IsDir() {
			err = l.addDirectory(ctx, entryPath)
		} else {
			err = l.addFile(entryPath, entry.Type() == fs.ModeSymlink)
		}
		if err := cmp.Or(err, manifest.CheckFileCount(len(l.files)+len(l.emptyDirectories))); err != nil {
			return err
		}
	}
	return nil
}

func (l *listing) addFile(relativePath string, isSymlink bool) error {
	info, err := os.Stat(l.resolvePath(relativePath))
	switch {
	case err != nil && isSymlink:
		return fmt.Errorf("follow symbolic link %q: %w", relativePath, errors.Unwrap(err))
	case err != nil:
		return err
	case info.IsDir():
		return fmt.Errorf("%q is a symbolic link to a directory; only links to regular files are followed", relativePath)
	case !info.Mode().IsRegular():
		return fmt.Errorf("%q is a special file (%s), not a regular file", relativePath, describeFileType(info.Mode()))
	}
	if isSymlink {
		l.followedSymlinks = append(l.followedSymlinks, relativePath)
	}
	l.files = append(l.files, sourceFile{path: relativePath, isExecutable: info.Mode()&0o111 != 0, version: getFileVersion(info)})
	l.sizeBytes += info.Size()
	return nil
}

func describeFileType(mode fs.FileMode) string {
	switch {
	case mode&fs.ModeNamedPipe != 0:
		return "named pipe"
	case mode&fs.ModeSocket != 0:
		return "socket"
	case mode&fs.ModeDevice != 0:
		return "device"
	default:
		return "unknown type"
	}
}

// readFile calls read with the open file, and then checks that the file is
// still the listed version. A change takes precedence over the read's error,
// which it probably caused.
func (l *listing) readFile(fileIndex int, read func(io.ReaderAt) error) error {
	source := &l.files[fileIndex]
	// O_NONBLOCK keeps open from blocking if the file has become a named pipe.
	file, err := os.OpenFile(l.resolvePath(source.path), os.O_RDONLY|syscall.O_NONBLOCK, 0)
	if errors.Is(err, fs.ErrNotExist) {
		return newChangedError(source.path, "removed")
	}
	if err != nil {
		return fmt.Errorf("read source file %q: %w", source.path, err)
	}
	defer file.Close()

	readErr := read(file)
	info, statErr := file.Stat()
	if statErr == nil && getFileVersion(info) != source.version {
		return newChangedError(source.path, "modified")
	}
	if err := cmp.Or(readErr, statErr); err != nil {
		return fmt.Errorf("read source file %q: %w", source.path, err)
	}
	return nil
}

// checkEqual returns an error that names a path in which current differs.
func (l *listing) checkEqual(current *listing) error {
	if slices.Equal(l.files, current.files) && slices.Equal(l.emptyDirectories, current.emptyDirectories) {
		return nil
	}
	expectedVersions, currentVersions := l.indexVersions(), current.indexVersions()
	for entryPath, version := range currentVersions {
		if expected, isListed := expectedVersions[entryPath]; !isListed {
			return newChangedError(entryPath, "added")
		} else if version != expected {
			return newChangedError(entryPath, "modified")
		}
		delete(expectedVersions, entryPath)
	}
	for entryPath := range expectedVersions {
		return newChangedError(entryPath, "removed")
	}
	return nil
}

// indexVersions maps each path to its version, which is zero for a directory.
func (l *listing) indexVersions() map[string]fileVersion {
	versions := make(map[string]fileVersion, len(l.files))
	for _, file := range l.files {
		versions[file.path] = file.version
	}
	for _, directory := range l.emptyDirectories {
		versions[directory] = fileVersion{}
	}
	return versions
}

func newChangedError(relativePath, change string) error {
	return fmt.Errorf("source file %q %w: it was %s", relativePath, ErrSourceChanged, change)
}
