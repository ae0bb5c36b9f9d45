package chunking

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"path"
	"slices"
	"sync/atomic"

	"rackswarm/internal/format/manifest"
)

// ListOptions selects and checks the files of a release. The zero value is valid.
// Each check receives the path of a file in the release, and calls overlap.
type ListOptions struct {
	// Excludes are patterns that satisfy ValidatePattern.
	Excludes []string
	// AllowsIncomplete accepts files that Cut would refuse with ErrIncomplete.
	AllowsIncomplete bool
	// CheckRead, if set, is called with the result of every read of a source file, before the caller
	// sees it. Its error fails the read. file serves ReadMargin bytes on either side of data from memory.
	CheckRead func(path string, file io.ReaderAt, offset int64, data []byte) error
	// CheckFile, if set, is called for each file before it is cut. After ErrIncomplete, it is called again with any later volumes appended.
	CheckFile func(ctx context.Context, path string, file *io.SectionReader) error
	// CheckLink, if set, is called with the resolved path of each file that is reached through a symbolic link, or is the source itself.
	CheckLink func(path, targetPath string) error
	// CheckBaseHash, if set, is called with the SHA-256 of each single-piece file that a Base supplies.
	CheckBaseHash func(hash [sha256.Size]byte) error
	// CheckBaseFile, if set, is called with each file that a Base supplies. isWeights marks a
	// large file, of which it should read only the headers.
	CheckBaseFile func(ctx context.Context, path string, file *io.SectionReader, isWeights bool) error
}

// fileTree is the storage of a source: a directory, a single file or a bucket.
type fileTree interface {
	// String names the source in error messages.
	fmt.Stringer
	// listEntries adds the files and the empty directories to listing.
	listEntries(ctx context.Context, listing *Listing) error
	// openFile returns a handle that is valid until ctx ends.
	openFile(ctx context.Context, file *sourceFile) (fileHandle, error)
}

// Listing is the metadata of a source at one time.
type Listing struct {
	// Location is the URL of a bucket, or the absolute path of a directory, without symbolic links.
	// It is empty if a file is on a mount, which a later publication should not visit.
	Location string
	// FollowedSymlinks lists the files and directories that are symbolic links.
	FollowedSymlinks []string
	// SkippedPaths lists the version-control directories, download metadata and lost+found, and after OpenSource those of the base too.
	SkippedPaths []string
	// ExcludedCounts has the number of files and directories that each of ListOptions.Excludes matched.
	ExcludedCounts []int

	tree             fileTree
	options          ListOptions
	files            []sourceFile // Largest first, then by path: the download order.
	emptyDirectories []string
	sizeBytes        int64
	// strippedDirectory is the directory of a single file, or the result of Selection.GetStrippedDirectory. No listed path includes it.
	strippedDirectory string
}

type sourceFile struct {
	path    string // in the release
	version fileVersion
	inode   inodeVersion
	storage storageKind
	digest  *ObjectDigest // may be nil
	// isTimeAmbiguous is set if a write after the listing could leave the timestamps as they are.
	isTimeAmbiguous bool
	// hasWriter is set by inspectFiles if a process has the file open for writing.
	hasWriter bool
	// hasOpenedOtherInode is set once a handle has differed from inode. It is nil for an object, and shared by copies.
	hasOpenedOtherInode *atomic.Bool
}

// fileVersion changes when a file is written or replaced.
type fileVersion struct {
	size         int64
	isExecutable bool
	tag          string // the modification time, or Object.Version
}

// inodeVersion reveals a write or a replacement that keeps the fileVersion. It also changes with
// the owner, the mode and the link count, so only the content can tell whether the file has changed.
type inodeVersion struct {
	device, number        uint64
	changeTimeNanoseconds int64
}

// storageKind decides how a file is read.
type storageKind int

const (
	// storageDisk is read in parallel, around the page cache.
	storageDisk storageKind = iota
	// storageUntracked is like storageDisk, but a write through a shared mapping may change no timestamp.
	storageUntracked
	// storageMount is a network or FUSE file system, whose readahead needs one handle and ascending offsets.
	storageMount
	// storageBucket is read with parallel requests, each of which costs a round trip.
	storageBucket
)

func (k storageKind) isLocal() bool { return k == storageDisk || k == storageUntracked }

func listTree(ctx context.Context, tree fileTree, options ListOptions) (*Listing, error) {
	listing := &Listing{tree: tree, options: options, ExcludedCounts: make([]int, len(options.Excludes))}
	if err := tree.listEntries(ctx, listing); err != nil {
		return nil, err
	}
	if err := listing.skipDownloadMetadata(); err != nil {
		return nil, err
	}
	if unfinishedCheckpoint.MatchString(listing.Location) && !options.AllowsIncomplete {
		return nil, fmt.Errorf("%w: %s %s", ErrIncomplete, tree, checkpointDefect)
	}
	if slices.ContainsFunc(listing.files, func(file sourceFile) bool { return file.storage == storageMount }) {
		listing.Location = ""
	}
	slices.SortFunc(listing.files, func(a, b sourceFile) int {
		return cmp.Or(cmp.Compare(b.version.size, a.version.size), cmp.Compare(a.path, b.path))
	})
	return listing, nil
}

// HasStrippedDirectory reports whether the source is a single local file, or a selection below the root of its tree.
func (l *Listing) HasStrippedDirectory() bool {
	return l.strippedDirectory != "" && l.strippedDirectory != "."
}

func (l *Listing) countEntries() int { return len(l.files) + len(l.emptyDirectories) }

// omitEntry reports whether the entry at entryPath is excluded or skipped, and records which.
func (l *Listing) omitEntry(entryPath string, isDirectory, isMetadata bool) bool {
	if index := findPattern(l.options.Excludes, entryPath, isDirectory); index >= 0 {
		l.ExcludedCounts[index]++
		return true
	}
	if isMetadata || isSkippedName(path.Base(entryPath)) {
		l.SkippedPaths = append(l.SkippedPaths, entryPath)
		return true
	}
	return false
}

func (l *Listing) addFile(file sourceFile) error {
	if file.digest != nil && file.version.size == 0 { // No Reader visits an empty file.
		if err := file.digest.VerifyHasher(file.digest.NewHasher()); err != nil {
			return file.explainError(err)
		}
	}
	l.files = append(l.files, file)
	l.sizeBytes += file.version.size
	return manifest.CheckFileCount(l.countEntries())
}

// listUncertainFiles lists the source again. If it differs, the error names a differing path and wraps
// ErrSourceChanged. The result marks, by index, the files whose metadata cannot prove them unchanged.
func (l *Listing) listUncertainFiles(ctx context.Context) (isUncertain []bool, err error) {
	current, err := listTree(ctx, l.tree, ListOptions{Excludes: l.options.Excludes, AllowsIncomplete: l.options.AllowsIncomplete})
	if err != nil {
		return nil, fmt.Errorf("check that the source is unchanged: %w", err)
	}
	isSameVersion := func(a, b sourceFile) bool { return a.path == b.path && a.version == b.version }
	if !slices.EqualFunc(l.files, current.files, isSameVersion) || !slices.Equal(l.emptyDirectories, current.emptyDirectories) {
		return nil, l.describeDifference(current)
	}
	isUncertain = make([]bool, len(l.files))
	for index, file := range l.files {
		isUncertain[index] = file.storage == storageUntracked || file.isTimeAmbiguous || file.hasWriter || current.files[index].inode != file.inode ||
			file.hasOpenedOtherInode != nil && file.hasOpenedOtherInode.Load()
	}
	return isUncertain, nil
}

// describeDifference returns an ErrSourceChanged that names a path in which current differs from l.
func (l *Listing) describeDifference(current *Listing) error {
	listed, found := l.indexEntries(), current.indexEntries()
	for entryPath := range found {
		if _, isListed := listed[entryPath]; !isListed {
			return newChangedError(entryPath, "added")
		}
	}
	for entryPath, expected := range listed {
		if actual, isFound := found[entryPath]; !isFound {
			return newChangedError(entryPath, "removed")
		} else if actual.version != expected.version {
			return newChangedError(entryPath, "modified")
		}
	}
	return fmt.Errorf("%s %w", l.tree, ErrSourceChanged)
}

// indexEntries maps each path to its file, which is zero for a directory.
func (l *Listing) indexEntries() map[string]sourceFile {
	entries := make(map[string]sourceFile, l.countEntries())
	for _, file := range l.files {
		entries[file.path] = file
	}
	for _, directory := range l.emptyDirectories {
		entries[directory] = sourceFile{}
	}
	return entries
}

func newChangedError(filePath, change string) error {
	return fmt.Errorf("source file %q %w: it was %s", filePath, ErrSourceChanged, change)
}
