// Package storage keeps releases in a data directory: it writes verified pieces in
// place, makes them durable, serves them, and switches the "current" symlink.
// docs/formats/storage.md describes the directory.
//
// # Invariants
//
//   - Only bytes that match the manifest are written to a release's files or returned
//     from them. A write therefore cannot damage a release that shares the inode.
//   - A piece counts as durable only after its file and every directory above it were
//     synced. The piece index is a cache: losing it costs hashing, never a download.
//   - A release is activated only if this process sealed every file, and no file has
//     changed since.
//   - Collect never removes the active release, an open release, or a release that an
//     open one still copies from.
//
// # Concurrency
//
// Store and Release are safe for concurrent use. An open Release owns four goroutines
// (copier, committer, sealer, monitor), which sleep while there is no work and which
// Close awaits. Release.mutex is never held during disk I/O or a callback. The lock
// order is Store.catalogMutex, Store.activationMutex, Store.mutex, fileState.openMutex, Release.mutex.
package storage

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/gofrs/flock"

	"rackswarm/internal/format/manifest"
)

// Names inside the data directory.
const (
	formatName    = "format"
	lockName      = "lock"
	currentName   = "current"
	channelsName  = "channels"
	probeName     = "probe"
	releasesName  = "releases"
	manifestsName = "manifests"
	indexesName   = "indexes"
	stateName     = "state"
)

const formatVersion = "rackswarm data directory 1"

const (
	publicDirectoryMode  fs.FileMode = 0o755
	privateDirectoryMode fs.FileMode = 0o700
	privateFileMode      fs.FileMode = 0o600
	sealedFileMode       fs.FileMode = 0o444
	sealedExecutableMode fs.FileMode = 0o555
)

// Options configures a Store. The zero value is valid.
type Options struct {
	// Logger receives damage and disk fault reports. Nil discards them.
	Logger *slog.Logger
	// IsPageCacheUnbounded leaves all pages to the kernel. It spares disk reads on a node
	// that serves each piece several times, and has no model to keep resident.
	IsPageCacheUnbounded bool
	// OnDeleted is called after each deletion of a release. It may be nil.
	OnDeleted func(Deletion)

	intercept       interceptor
	isWatchDisabled bool
}

// Store is a locked data directory.
type Store struct {
	directory string
	logger    *slog.Logger
	lock      *flock.Flock
	disk      disk
	handles   *handleCache
	pages     *pageCache
	seals     *sealTable
	canWatch  bool

	// catalogMutex keeps Collect from removing a release that is being opened or
	// chosen as a donor.
	catalogMutex sync.Mutex
	// activationMutex serializes changes of the "current" symlink.
	activationMutex sync.Mutex
	activated       map[string]manifest.Digest // by channel: the target that its symlink should have
	retention       atomic.Pointer[Retention]
	inventory       atomic.Pointer[Inventory]
	onDeleted       func(Deletion)

	mutex    sync.Mutex
	releases map[manifest.Digest]*Release
}

// Open creates the data directory if necessary and locks it. It returns ErrLocked if
// another process holds the lock.
func Open(dataDirectory string, options Options) (*Store, error) {
	directory, err := createDataDirectory(dataDirectory)
	if err != nil {
		return nil, fmt.Errorf("create data directory %q: %w", dataDirectory, err)
	}
	s := &Store{
		directory: directory,
		logger:    options.Logger,
		lock:      flock.New(filepath.Join(directory, lockName)),
		disk:      disk{intercept: options.intercept},
		handles:   newHandleCache(),
		seals:     newSealTable(),
		canWatch:  isLocalFileSystem(directory) && !options.isWatchDisabled,
		onDeleted: options.OnDeleted,
		releases:  make(map[manifest.Digest]*Release),
	}
	s.pages = newPageCache(s.handles)
	s.pages.isUnbounded = options.IsPageCacheUnbounded
	if s.logger == nil {
		s.logger = slog.New(slog.DiscardHandler)
	}
	isLocked, err := s.lock.TryLock()
	if err == nil && !isLocked {
		err = ErrLocked
	}
	if err == nil {
		err = s.initialize()
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("open data directory %q: %w", dataDirectory, err), s.lock.Close())
	}
	s.activated = s.ListActive()
	s.pages.setLiveDirectory(s.GetReleasePath(s.activated[DefaultChannel]))
	s.refreshInventory()
	return s, nil
}

// Close closes every open release and unlocks the data directory.
func (s *Store) Close() error {
	var errs []error
	for _, release := range s.listOpenReleases() {
		errs = append(errs, release.Close())
	}
	s.handles.evictDirectory(s.directory)
	return errors.Join(append(errs, s.lock.Close())...)
}

// GetStateDirectory returns the private directory for the files of other packages.
func (s *Store) GetStateDirectory() string { return GetStateDirectory(s.directory) }

// GetStateDirectory is Store.GetStateDirectory for a reader that does not lock dataDirectory.
func GetStateDirectory(dataDirectory string) string { return filepath.Join(dataDirectory, stateName) }

// GetReleasePath returns the absolute path of the directory that holds a release's files.
func (s *Store) GetReleasePath(digest manifest.Digest) string {
	return s.getPath(releasesName, digest.String())
}

func (s *Store) listOpenReleases() []*Release {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Collect(maps.Values(s.releases))
}

func (s *Store) getOpenRelease(digest manifest.Digest) *Release {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.releases[digest]
}

func (s *Store) getPath(names ...string) string {
	return filepath.Join(append([]string{s.directory}, names...)...)
}

func (s *Store) getManifestPath(digest manifest.Digest) string {
	return s.getPath(manifestsName, digest.String())
}

func (s *Store) getIndexPath(digest manifest.Digest) string {
	return s.getPath(indexesName, digest.String())
}
