package chunking

import (
	"cmp"
	"context"
	"crypto/sha256"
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

// ListOptions selects and checks the files of a release. The zero value is valid.
type ListOptions struct {
	// Excludes are patterns that satisfy ValidateExclude.
	Excludes []string
	// AllowsIncomplete accepts files that Cut would refuse with ErrIncomplete.
	AllowsIncomplete bool
	// CheckRead, if set, is called with the result of every read of a source file,
	// before the caller sees it. Its error fails the read. Calls overlap.
	CheckRead func(file io.ReaderAt, offset int64, data []byte) error
	// CheckFile, if set, is called once for each file before it is cut. Calls overlap.
	CheckFile func(file *io.SectionReader) error
	// CheckBaseHash, if set, is called with the SHA-256 of each single-piece file that a Base supplies.
	CheckBaseHash func(hash [sha256.Size]byte) error
}

// Listing is the metadata of a source directory at one time.
type Listing struct {
	// FollowedSymlinks lists the files and directories that are symbolic links.
	FollowedSymlinks []string
	// SkippedPaths lists the version-control directories and lost+found, and after OpenSource those of the base too.
	SkippedPaths []string
	// ExcludedCounts has the number of files and directories that each of ListOptions.Excludes matched.
	ExcludedCounts []int

	directory        string
	options          ListOptions
	files            []sourceFile // Largest first, then by path: the download order.
	emptyDirectories []string
	sizeBytes        int64
}

type sourceFile struct {
	path         string // Relative to Listing.directory.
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

// ListDirectory lists the files below directory, following symbolic links.
func ListDirectory(ctx context.Context, directory string, options ListOptions) (*Listing, error) {
	info, err := os.Stat(directory)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil, fmt.Errorf("source directory %q does not exist: %w", directory, syscall.ENOENT)
	case err != nil:
		return nil, fmt.Errorf("read source directory: %w", err)
	case !info.IsDir():
		return nil, fmt.Errorf("source %q is not a directory", directory)
	}

	result := &Listing{directory: directory, options: options, ExcludedCounts: make([]int, len(options.Excludes))}
	if err := result.addDirectory(ctx, "", listAncestors(directory)); err != nil {
		return nil, fmt.Errorf("read source directory %q: %w", directory, err)
	}
	slices.SortFunc(result.files, func(a, b sourceFile) int {
		return cmp.Or(cmp.Compare(b.version.size, a.version.size), cmp.Compare(a.path, b.path))
	})
	return result, nil
}

// listAncestors returns directory and the directories that contain it, so that
// a link to one of them is refused before it is traversed.
func listAncestors(directory string) []fs.FileInfo {
	var ancestors []fs.FileInfo
	for ; ; directory += "/.." {
		info, err := os.Stat(directory)
		if err != nil || containsFile(ancestors, info) {
			return ancestors
		}
		ancestors = append(ancestors, info)
	}
}

func containsFile(infos []fs.FileInfo, info fs.FileInfo) bool {
	return slices.ContainsFunc(infos, func(other fs.FileInfo) bool { return os.SameFile(info, other) })
}

// resolvePath does not clean the result as filepath.Join does, since that would
// change the meaning of ".." after a symbolic link in the directory's name.
func (l *Listing) resolvePath(relativePath string) string {
	return l.directory + string(filepath.Separator) + relativePath
}

func (l *Listing) countEntries() int { return len(l.files) + len(l.emptyDirectories) }

// addDirectory lists the directory at relativePath, which is in ancestors.
func (l *Listing) addDirectory(ctx context.Context, relativePath string, ancestors []fs.FileInfo) error {
	entries, err := os.ReadDir(l.resolvePath(relativePath))
	if err != nil {
		return err
	}
	previousCount := l.countEntries()
	for _, entry := range entries {
		err := l.addEntry(ctx, path.Join(relativePath, entry.Name()), entry.Type() == fs.ModeSymlink, ancestors)
		if err := cmp.Or(ctx.Err(), err, manifest.CheckFileCount(l.countEntries())); err != nil {
			return err
		}
	}
	if l.countEntries() == previousCount && relativePath != "" {
		l.emptyDirectories = append(l.emptyDirectories, relativePath)
	}
	return nil
}

func (l *Listing) addEntry(ctx context.Context, relativePath string, isSymlink bool, ancestors []fs.FileInfo) error {
	info, err := os.Stat(l.resolvePath(relativePath))
	if index := findExclude(l.options.Excludes, relativePath, err == nil && info.IsDir()); index >= 0 {
		l.ExcludedCounts[index]++
		return nil
	}
	if isSkippedName(path.Base(relativePath)) || err == nil && info.IsDir() && isGitDirectory(l.resolvePath(relativePath)) {
		l.SkippedPaths = append(l.SkippedPaths, relativePath)
		return nil
	}
	if err != nil && isSymlink {
		return fmt.Errorf("follow symbolic link %q: %w", relativePath, errors.Unwrap(err))
	}
	if err := cmp.Or(manifest.ValidatePath(relativePath), err); err != nil {
		return err
	}
	if isSymlink {
		l.FollowedSymlinks = append(l.FollowedSymlinks, relativePath)
	}
	switch {
	case info.IsDir() && containsFile(ancestors, info):
		return fmt.Errorf("%q forms a cycle: it is a symbolic link to a directory that contains it", relativePath)
	case info.IsDir():
		return l.addDirectory(ctx, relativePath, append(ancestors, info))
	case !info.Mode().IsRegular():
		return fmt.Errorf("%q is a special file (%s), not a regular file", relativePath, describeFileType(info.Mode()))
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
func (l *Listing) readFile(fileIndex int, read func(io.ReaderAt) error) error {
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

	readErr := read(checkedReader{file: uncachedReader{file}, checkRead: l.options.CheckRead})
	info, statErr := file.Stat()
	if statErr == nil && getFileVersion(info) != source.version {
		return newChangedError(source.path, "modified")
	}
	if err := cmp.Or(readErr, statErr); err != nil {
		return fmt.Errorf("read source file %q: %w", source.path, err)
	}
	return nil
}

// checkedReader applies ListOptions.CheckRead.
type checkedReader struct {
	file      io.ReaderAt
	checkRead func(file io.ReaderAt, offset int64, data []byte) error
}

func (r checkedReader) ReadAt(data []byte, offset int64) (int, error) {
	readBytes, err := r.file.ReadAt(data, offset)
	if r.checkRead != nil {
		if err := r.checkRead(r.file, offset, data[:readBytes]); err != nil {
			clear(data)
			return 0, err
		}
	}
	return readBytes, err
}

// CheckUnchanged lists the directory again. If it differs, the error names a
// differing path and wraps ErrSourceChanged.
func (l *Listing) CheckUnchanged(ctx context.Context) error {
	current, err := ListDirectory(ctx, l.directory, l.options)
	switch {
	case ctx.Err() != nil:
		return ctx.Err()
	case err != nil:
		return fmt.Errorf("source directory %q %w: %w", l.directory, ErrSourceChanged, err)
	}
	return l.checkEqual(current)
}

// checkEqual returns an error that names a path in which current differs.
func (l *Listing) checkEqual(current *Listing) error {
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
func (l *Listing) indexVersions() map[string]fileVersion {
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
