package chunking

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"
	"time"

	"rackswarm/internal/format/manifest"
)

// MaxListedKeyCount bounds a listing before its exclusions, so that too short a prefix is refused soon.
const MaxListedKeyCount = 4 * manifest.MaxFileCount

// maxListedPathCount bounds the memory for the keys and the directories that they imply.
const maxListedPathCount = 8 * MaxListedKeyCount

// maxStoreClockSkew is the difference between clocks beyond which S3 refuses a signature.
const maxStoreClockSkew = 15 * time.Minute

// Bucket is a remote source: a prefix in an object store, or a revision in a hub or a registry. Its methods are called concurrently.
type Bucket interface {
	// String returns the URL of the prefix.
	fmt.Stringer
	// ListObjects calls visit with each object below the prefix, until that fails.
	ListObjects(ctx context.Context, visit func(Object) error) error
	// ReadObject fills data from offset. The error wraps ErrSourceChanged if the
	// store no longer has that version, and fs.ErrNotExist if it has none.
	ReadObject(ctx context.Context, object Object, offset int64, data []byte) error
}

// Selection is a Bucket that may be one file or one directory of a larger tree.
type Selection interface {
	// GetStrippedDirectory returns the directory of that tree to which the keys are relative, or "" for its root.
	GetStrippedDirectory() string
	// IsSingleFile reports whether the source names a file, and not a tree that may have only one.
	IsSingleFile() bool
}

// Object is one version of an object in a Bucket.
type Object struct {
	// Key is relative to the prefix. That of a directory marker ends with a slash.
	Key  string
	Size int64
	// Version changes whenever the content does.
	Version string
	// IsVersionATime is set if the store has no entity tag, so that Version is ModifiedAt in whole seconds.
	IsVersionATime bool
	ModifiedAt     time.Time
	IsExecutable   bool
	// Digest, if set, is verified by Reader.Run against the bytes whose pieces it hashes.
	Digest *ObjectDigest
}

// ListBucket lists the objects of bucket as ListDirectory would list a download of them.
func ListBucket(ctx context.Context, bucket Bucket, options ListOptions) (*Listing, error) {
	return listTree(ctx, bucketTree{bucket}, options)
}

// bucketTree is the fileTree of a Bucket.
type bucketTree struct{ bucket Bucket }

func (b bucketTree) String() string { return fmt.Sprintf("source %q", b.bucket) }

func (b bucketTree) listEntries(ctx context.Context, listing *Listing) error {
	listing.Location = b.bucket.String()
	selection, isSelection := b.bucket.(Selection)
	if isSelection {
		listing.strippedDirectory = selection.GetStrippedDirectory()
	}
	listedAt := time.Now()
	paths, objects, keyCount := pathSet{}, map[string]Object{}, 0
	err := b.visitObjects(ctx, func(object Object) error {
		if keyCount++; keyCount > MaxListedKeyCount || len(paths) > maxListedPathCount {
			return fmt.Errorf("it has more than %d keys, or %d paths; a release has up to %d files", MaxListedKeyCount, maxListedPathCount, manifest.MaxFileCount)
		}
		if directory, isMarker := strings.CutSuffix(object.Key, "/"); isMarker && object.Size == 0 {
			paths.addPath(directory, true)
		} else if object.Key != "" || object.Size > 0 {
			paths.addPath(object.Key, paths[object.Key])
			objects[object.Key] = object
		}
		return nil
	})
	// With a base release an empty source is valid, but a mistyped prefix must not be taken for one.
	if err == nil && len(paths) == 0 {
		return fmt.Errorf("%s is empty: no key has that prefix", b)
	}
	included := pathSet{}
	if err == nil {
		err = addObjects(listing, paths, included, objects, listedAt)
	}
	if err == nil && isSelection && selection.IsSingleFile() && len(listing.files) == 0 { // As in listSingleFile.
		return fmt.Errorf("%s is a single file, and is excluded", b)
	}
	if err == nil && !listing.options.AllowsIncomplete {
		err = TrackRetries(ctx, func(ctx context.Context) error { return b.checkUnlistedCheckpoints(ctx, objects, included) })
	}
	if err != nil {
		return fmt.Errorf("list %s: %w", b, err)
	}
	return nil
}

// visitObjects is Bucket.ListObjects within callBlocking.
func (b bucketTree) visitObjects(ctx context.Context, visit func(Object) error) error {
	return TrackRetries(ctx, func(ctx context.Context) error {
		return callBlocking(ctx, func(restartTimeout func()) error {
			return b.bucket.ListObjects(ctx, func(object Object) error {
				restartTimeout()
				return visit(object)
			})
		})
	})
}

// addObjects adds objects, which are keyed by path, to listing. paths also has their directories, and included receives those that are not omitted.
func addObjects(listing *Listing, paths, included pathSet, objects map[string]Object, listedAt time.Time) error {
	isOmitted := map[string]bool{}
	// A directory sorts before its entries.
	for _, entryPath := range slices.Sorted(maps.Keys(paths)) {
		isDirectory := paths[entryPath]
		if isOmitted[path.Dir(entryPath)] || listing.omitEntry(entryPath, isDirectory, isDirectory && isRepositoryMetadata(entryPath, func(name string) (bool, bool) {
			isChildDirectory, exists := paths[entryPath+"/"+name]
			return isChildDirectory, exists
		})) {
			isOmitted[entryPath] = true
			continue
		}
		included[entryPath] = isDirectory
		err := manifest.ValidatePath(entryPath)
		switch object := objects[entryPath]; {
		case !isDirectory:
			err = cmp.Or(err, listing.addFile(sourceFile{
				path: entryPath, version: fileVersion{size: object.Size, isExecutable: object.IsExecutable, tag: object.Version}, storage: storageBucket, digest: object.Digest,
				// Some stores give every object the same entity tag.
				inode:           inodeVersion{changeTimeNanoseconds: object.ModifiedAt.UnixNano()},
				isTimeAmbiguous: object.IsVersionATime && listedAt.Sub(object.ModifiedAt) < maxStoreClockSkew,
			}))
		case object.Size > 0: // Some tools mark a directory with an empty object of its name.
			err = cmp.Or(err, fmt.Errorf("%q is the key of an object and the directory of others", entryPath))
		}
		if err != nil {
			return err
		}
	}
	listing.emptyDirectories = included.listEmptyDirectories()
	return nil
}

func (b bucketTree) openFile(ctx context.Context, file *sourceFile) (fileHandle, error) {
	object := Object{Key: file.path, Size: file.version.size, Version: file.version.tag}
	return objectHandle{func(data []byte, offset int64) error { return b.bucket.ReadObject(ctx, object, offset, data) }}, nil
}

// objectHandle is the fileHandle of a bucketTree. Every read checks the version.
type objectHandle struct{ FullReader }

func (objectHandle) Close() error { return nil }

// FullReader is a function that fills data from offset, or fails.
type FullReader func(data []byte, offset int64) error

// ReadAt implements io.ReaderAt.
func (r FullReader) ReadAt(data []byte, offset int64) (int, error) {
	if err := r(data, offset); err != nil {
		return 0, err
	}
	return len(data), nil
}
