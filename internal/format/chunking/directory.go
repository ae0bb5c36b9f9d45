package chunking

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strconv"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"rackswarm/internal/format/manifest"
	"rackswarm/internal/support/parallel"
)

// maxTimeGranularity covers file systems that keep whole seconds, as sshfs does, and some skew of their clocks.
const maxTimeGranularity = 3 * time.Second

// Up to maxStatCount entries of a directory are examined in parallel.
const (
	maxStatCount          = 4096
	minStatCountPerWorker = 32
)

// ListDirectory lists the files below directory, following symbolic links. If it is a regular file, that is the only one.
func ListDirectory(ctx context.Context, directory string, options ListOptions) (*Listing, error) {
	return listTree(ctx, directoryTree(directory), options)
}

// directoryTree is the fileTree at a path.
type directoryTree string

func (d directoryTree) String() string { return fmt.Sprintf("source directory %q", string(d)) }

// resolvePath does not clean the result as filepath.Join does, since that would
// change the meaning of ".." after a symbolic link in the directory's name.
func (d directoryTree) resolvePath(relativePath string) string {
	return string(d) + string(filepath.Separator) + relativePath
}

func (d directoryTree) listEntries(ctx context.Context, listing *Listing) error {
	return callBlocking(ctx, func(restartTimeout func()) error {
		info, err := os.Stat(string(d))
		switch {
		case errors.Is(err, fs.ErrNotExist):
			return fmt.Errorf("%s does not exist: %w", d, syscall.ENOENT)
		case err != nil:
			return fmt.Errorf("read source directory: %w", err)
		case info.Mode().IsRegular():
			return d.listSingleFile(ctx, listing)
		case !info.IsDir():
			return fmt.Errorf("source %q is a special file (%s), expected a directory or a regular file", string(d), describeFileType(info.Mode()))
		}
		walk := d.startWalk(listing, restartTimeout)
		if err := walk.checkEnclosingCheckpoints(walk.resolvedRoot); err != nil {
			return err
		}
		if err := walk.addDirectory(ctx, "", listAncestors(string(d)), false); err != nil {
			return fmt.Errorf("read %s: %w", d, err)
		}
		return nil
	})
}

// makePathAbsolute replaces filepath.Abs, which would remove ".." before it resolves the symbolic links of the working directory.
func makePathAbsolute(filePath string) string {
	if filepath.IsAbs(filePath) {
		return filePath
	}
	workingDirectory, _ := unix.Getwd() // Without one, the walk fails.
	return directoryTree(workingDirectory).resolvePath(filePath)
}

// startWalk sets the Location of listing to d.
func (d directoryTree) startWalk(listing *Listing, restartTimeout func()) *directoryWalk {
	listing.Location, _ = filepath.EvalSymlinks(makePathAbsolute(string(d)))
	resolvedRoot := listing.Location
	if resolvedRoot == "" { // The user cannot search a directory above the working directory.
		resolvedRoot, _ = filepath.EvalSymlinks(string(d))
	}
	return &directoryWalk{
		Listing: listing, root: d, resolvedRoot: resolvedRoot, restartTimeout: restartTimeout, storageByDevice: map[uint64]storageTraits{}, isCheckedDirectory: map[string]bool{},
	}
}

// listSingleFile lists d, which is a regular file, as the only entry of its directory.
func (d directoryTree) listSingleFile(ctx context.Context, listing *Listing) error {
	directory, name := filepath.Split(string(d))
	parent := directoryTree(directory + ".")
	listing.tree = singleFileTree{d, parent}
	walk := parent.startWalk(listing, func() {})
	if err := walk.checkEnclosingCheckpoints(filepath.Join(walk.resolvedRoot, name)); err != nil {
		return err
	}
	if err := walk.addEntry(ctx, parent.statEntry(name, isSymbolicLink(string(d))), nil, false); err != nil {
		return fmt.Errorf("read %s: %w", listing.tree, err)
	}
	if len(listing.files) == 0 { // With a base release, nothing else refuses an empty source.
		return fmt.Errorf("%s is a single file, and is excluded", listing.tree)
	}
	listing.Location = filepath.Join(listing.Location, name)
	listing.strippedDirectory, _ = filepath.Abs(directory) // A release has the name of a symbolic link, not that of its target.
	// The name in the release lacks the directories that identify a file such as .kube/config.
	if checkLink := listing.options.CheckLink; checkLink != nil {
		if err := checkLink(name, listing.Location); err != nil {
			return fmt.Errorf("read %s: %w", listing.tree, err)
		}
	}
	return nil
}

func isSymbolicLink(filePath string) bool {
	info, err := os.Lstat(filePath)
	return err == nil && info.Mode().Type() == fs.ModeSymlink
}

// singleFileTree is the fileTree of a regular file in parent.
type singleFileTree struct {
	directoryTree

	parent directoryTree
}

func (s singleFileTree) String() string { return fmt.Sprintf("source %q", string(s.directoryTree)) }

func (s singleFileTree) openFile(ctx context.Context, listed *sourceFile) (fileHandle, error) {
	return s.parent.openFile(ctx, listed)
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

// directoryWalk is the state of one call of directoryTree.listEntries.
type directoryWalk struct {
	*Listing

	root            directoryTree
	resolvedRoot    string // root without symbolic links
	restartTimeout  func()
	storageByDevice map[uint64]storageTraits
	// isCheckedDirectory has the directories that checkEnclosingCheckpoints has examined.
	isCheckedDirectory map[string]bool
}

// addDirectory lists the directory at relativePath, which is in ancestors.
func (w *directoryWalk) addDirectory(ctx context.Context, relativePath string, ancestors []fs.FileInfo, isBelowLink bool) error {
	entries, err := os.ReadDir(w.root.resolvePath(relativePath))
	if err != nil {
		return err
	}
	previousCount, previousFileCount := w.countEntries(), len(w.files)
	for chunk := range slices.Chunk(entries, maxStatCount) {
		described := make([]directoryEntry, len(chunk))
		err := parallel.RunJobs(ctx, min(1+len(chunk)/minStatCountPerWorker, minWorkerCount), len(chunk), func(_, index int) error {
			described[index] = w.root.statEntry(path.Join(relativePath, chunk[index].Name()), chunk[index].Type() == fs.ModeSymlink)
			w.restartTimeout()
			return nil
		})
		for index := 0; index < len(described) && err == nil; index++ {
			w.restartTimeout()
			err = cmp.Or(ctx.Err(), w.addEntry(ctx, described[index], ancestors, isBelowLink))
		}
		if err != nil {
			return err
		}
	}
	if len(w.files) > previousFileCount {
		if err := w.checkExcludedMetadata(relativePath, entries); err != nil {
			return err
		}
	}
	if w.countEntries() == previousCount && relativePath != "" {
		w.emptyDirectories = append(w.emptyDirectories, relativePath)
	}
	return manifest.CheckFileCount(w.countEntries())
}

// directoryEntry has the result of os.Stat.
type directoryEntry struct {
	relativePath string
	isSymlink    bool
	info         fs.FileInfo
	err          error
}

func (d directoryTree) statEntry(relativePath string, isSymlink bool) directoryEntry {
	info, err := os.Stat(d.resolvePath(relativePath))
	return directoryEntry{relativePath, isSymlink, info, err}
}

func (w *directoryWalk) addEntry(ctx context.Context, entry directoryEntry, ancestors []fs.FileInfo, isBelowLink bool) error {
	relativePath, isSymlink, info, err := entry.relativePath, entry.isSymlink, entry.info, entry.err
	fullPath := w.root.resolvePath(relativePath)
	isDirectory := err == nil && info.IsDir()
	if w.omitEntry(relativePath, isDirectory, isDirectory && isRepositoryMetadata(relativePath, func(name string) (bool, bool) {
		child, err := os.Stat(fullPath + "/" + name)
		return err == nil && child.IsDir(), err == nil
	})) {
		return nil
	}
	if err != nil && isSymlink {
		return fmt.Errorf("follow symbolic link %q: %w", relativePath, errors.Unwrap(err))
	}
	if err := cmp.Or(manifest.ValidatePath(relativePath), err); err != nil {
		return err
	}
	if err := w.addSymlink(entry); err != nil {
		return err
	}
	switch {
	case isDirectory && containsFile(ancestors, info):
		return fmt.Errorf("%q forms a cycle: it is a symbolic link to a directory that contains it", relativePath)
	case isDirectory:
		return w.addDirectory(ctx, relativePath, append(ancestors, info), isSymlink || isBelowLink)
	case !info.Mode().IsRegular():
		return fmt.Errorf("%q is a special file (%s), not a regular file", relativePath, describeFileType(info.Mode()))
	case (isSymlink || isBelowLink) && w.options.CheckLink != nil:
		targetPath, err := filepath.EvalSymlinks(fullPath)
		if err := cmp.Or(err, w.options.CheckLink(relativePath, targetPath)); err != nil {
			return fmt.Errorf("%q links to %q: %w", relativePath, targetPath, err)
		}
	}
	device := info.Sys().(*syscall.Stat_t).Dev
	if _, isKnown := w.storageByDevice[device]; !isKnown {
		w.storageByDevice[device] = detectStorageTraits(fullPath)
	}
	if w.storageByDevice[device].kind == storageMount {
		if info, err = statUncached(fullPath); err != nil {
			return err
		}
	}
	return w.addFile(describeFile(relativePath, info, w.storageByDevice[device]))
}

// addSymlink lists entry if it is a symbolic link, whose name hides that of its target.
func (w *directoryWalk) addSymlink(entry directoryEntry) error {
	if !entry.isSymlink {
		return nil
	}
	w.FollowedSymlinks = append(w.FollowedSymlinks, entry.relativePath)
	targetPath, err := filepath.EvalSymlinks(w.root.resolvePath(entry.relativePath))
	if unfinishedCheckpoint.MatchString(targetPath) && !w.options.AllowsIncomplete {
		return fmt.Errorf("%w: %q links to %q, which %s", ErrIncomplete, entry.relativePath, targetPath, checkpointDefect)
	}
	if err != nil {
		return err
	}
	return w.checkEnclosingCheckpoints(targetPath)
}

// statUncached is os.Stat after a refresh of the mount's attribute cache, which hides the writes of other machines.
func statUncached(filePath string) (fs.FileInfo, error) {
	_ = unix.Statx(unix.AT_FDCWD, filePath, unix.AT_STATX_FORCE_SYNC, unix.STATX_BASIC_STATS, new(unix.Statx_t)) // os.Stat reports a lasting error.
	return os.Stat(filePath)
}

func describeFile(relativePath string, info fs.FileInfo, storage storageTraits) sourceFile {
	stat := info.Sys().(*syscall.Stat_t)
	file := sourceFile{path: relativePath, version: getFileVersion(info), storage: storage.kind, inode: getInodeVersion(info, storage.kind), hasOpenedOtherInode: new(atomic.Bool)}
	file.isTimeAmbiguous = stat.Mtim.Nsec == 0 && time.Since(info.ModTime()).Abs() < maxTimeGranularity ||
		storage.mayLackChangeTime && stat.Ctim.Nano() <= stat.Mtim.Nano()
	return file
}

func getInodeVersion(info fs.FileInfo, storage storageKind) inodeVersion {
	stat := info.Sys().(*syscall.Stat_t)
	version := inodeVersion{device: stat.Dev, changeTimeNanoseconds: stat.Ctim.Nano()}
	if storage != storageMount { // FUSE and SMB may number an inode anew after the kernel has evicted it.
		version.number = stat.Ino
	}
	return version
}

func getFileVersion(info fs.FileInfo) fileVersion {
	return fileVersion{size: info.Size(), isExecutable: info.Mode()&0o111 != 0, tag: strconv.FormatInt(info.ModTime().UnixNano(), 10)}
}

// storageTraits describe a file system.
type storageTraits struct {
	kind storageKind
	// mayLackChangeTime is set if it may report a time of modification or creation as the change time.
	mayLackChangeTime bool
}

func detectStorageTraits(filePath string) storageTraits {
	var fileSystem unix.Statfs_t
	if unix.Statfs(filePath, &fileSystem) != nil {
		return storageTraits{kind: storageMount, mayLackChangeTime: true} // A FUSE server need not implement statfs.
	}
	switch fileSystem.Type {
	case unix.FUSE_SUPER_MAGIC, unix.CIFS_SUPER_MAGIC, unix.SMB2_SUPER_MAGIC, unix.V9FS_MAGIC:
		return storageTraits{kind: storageMount, mayLackChangeTime: true}
	case unix.NFS_SUPER_MAGIC, unix.CEPH_SUPER_MAGIC:
		return storageTraits{kind: storageMount}
	// The first three never write-protect a mapped page, and overlayfs does not pass protectMappedPages on.
	case unix.TMPFS_MAGIC, unix.RAMFS_MAGIC, unix.HUGETLBFS_MAGIC, unix.OVERLAYFS_SUPER_MAGIC:
		return storageTraits{kind: storageUntracked}
	default:
		return storageTraits{kind: storageDisk}
	}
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

func (d directoryTree) openFile(_ context.Context, listed *sourceFile) (fileHandle, error) {
	// O_NONBLOCK keeps open from blocking if the file has become a named pipe. os.OpenFile
	// would also register the file with epoll, which costs a request to a FUSE server.
	descriptor, err := unix.Open(d.resolvePath(listed.path), unix.O_RDONLY|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	for errors.Is(err, unix.EINTR) {
		descriptor, err = unix.Open(d.resolvePath(listed.path), unix.O_RDONLY|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	}
	if err != nil {
		return nil, err
	}
	if _, err := unix.FcntlInt(uintptr(descriptor), unix.F_SETFL, 0); err != nil {
		return nil, errors.Join(err, unix.Close(descriptor))
	}
	return localFile{os.NewFile(uintptr(descriptor), listed.path), listed}, nil
}

// localFile is the fileHandle of a directoryTree.
type localFile struct {
	file   *os.File
	listed *sourceFile
}

func (f localFile) ReadAt(data []byte, offset int64) (int, error) {
	if err := f.protectMappedPages(offset, len(data)); err != nil {
		return 0, err
	}
	if f.listed.storage == storageMount {
		return f.file.ReadAt(data, offset)
	}
	return uncachedReader{f.file}.ReadAt(data, offset)
}

// protectMappedPages ensures that any later write to a range changes the modification time. A write
// through a shared mapping does so only if its page is clean, so dirty pages are written back,
// unless a read lease proves that no process has the file open or mapped for writing.
func (f localFile) protectMappedPages(offset int64, size int) error {
	if f.listed.storage == storageUntracked {
		return nil
	}
	if f.probeReadLease() == nil {
		return nil
	}
	err := unix.SyncFileRange(int(f.file.Fd()), offset, int64(size), unix.SYNC_FILE_RANGE_WRITE_AND_WAIT)
	if errors.Is(err, errors.ErrUnsupported) {
		return nil
	}
	return os.NewSyscallError("sync_file_range", err)
}

func (f localFile) Close() error {
	defer f.file.Close()
	info, err := f.file.Stat()
	if err == nil && getFileVersion(info) != f.listed.version {
		return ErrSourceChanged
	}
	// A link or a directory in its path may be switched back before the last listing.
	if err == nil && getInodeVersion(info, f.listed.storage) != f.listed.inode {
		f.listed.hasOpenedOtherInode.Store(true)
	}
	return err
}
