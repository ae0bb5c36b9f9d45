// Package storage keeps releases in a data directory: it writes verified pieces in
// place, makes them durable, serves them, and switches the "current" symlinks.
// docs/formats/storage.md describes the directory.
//
// A release is named by its ID: the digest of its draft if it was streamed, and otherwise
// that of its manifest.
//
// # Invariants
//
//   - Only bytes that match the manifest are returned from a release's files.
//   - Every file has its own inode, unless Options.SharingThreshold is set, or was until UnshareFiles.
//     A file with several links is complete, and receives only bytes that are right for all of them.
//   - A piece counts as durable only after its file and every directory above it were
//     synced. The index and the seal log are caches: losing them costs hashing, never a download.
//   - Data that this process did not write is hashed from the disk, not from the page cache.
//   - A release is activated only if every file has a seal from this mount of the file
//     system, and has not changed since.
//   - Opening and activating a complete release allocates no block or inode, and waits for
//     no other release.
//   - Only package retention decides what is deleted. Only expired or cached releases are taken over.
//
// # Concurrency
//
// Store and Release are safe for concurrent use. An open Release owns four goroutines
// (copier, committer, sealer, rechecker), which sleep while there is no work and which Close awaits.
// Store.mutex and Release.mutex guard memory only, and are never held together or during
// I/O. Release.planMutex and Store.activationMutex precede fileState.openMutex, which precedes
// Store.allocationMutex.
package storage

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/gofrs/flock"
	"golang.org/x/sync/semaphore"

	"rackswarm/internal/core/retention"
	"rackswarm/internal/core/volume"
	"rackswarm/internal/format/manifest"
	"rackswarm/internal/support/durable"
)

// Names inside the data directory.
const (
	formatName    = "format"
	lockName      = "lock"
	currentName   = "current"
	channelsName  = "channels"
	releasesName  = "releases"
	manifestsName = "manifests"
	indexesName   = "indexes"
	stateName     = "state"
	sealLogName   = "seals"    // in indexesName
	probeName     = ".probe"   // in releasesName
	rebuildName   = ".rebuild" // in releasesName
	trashPrefix   = ".trash-"  // in releasesName

	replacementPrefix = ".replacement-" // in a release
)

// reservePercent is the default share of the volume that is left to the service.
const reservePercent = 5

const formatVersion = "rackswarm data directory 1"

const (
	publicDirectoryMode  fs.FileMode = 0o755
	privateDirectoryMode fs.FileMode = 0o700
	privateFileMode      fs.FileMode = 0o600
	finalFileMode        fs.FileMode = 0o444
	finalExecutableMode  fs.FileMode = 0o555
)

// Options configures a Store. The zero value is valid.
type Options struct {
	// Logger receives damage and disk fault reports. Nil discards them.
	Logger *slog.Logger
	// OnDeletion is called after each deletion of a release. It may be nil.
	OnDeletion func(retention.Deletion)
	// ReserveBytes stay free for other programs. Zero selects reservePercent of the volume.
	ReserveBytes int64
	// MinReservePercent is that of volume.Volume.
	MinReservePercent int64
	// SharingThreshold selects the releases that use hard links, and that reread only what no active release shares.
	SharingThreshold retention.SharingThreshold

	intercept        interceptor
	isWatchDisabled  bool
	scanRetryTimeout time.Duration // zero selects the constant
}

// Store is a locked data directory.
type Store struct {
	oldDamageCount atomic.Int64 // of all releases; see Release.GetOldDamageCount

	directories

	options Options
	logger  *slog.Logger
	lock    *flock.Flock
	disk    disk
	volume  volume.Volume
	handles *handleCache
	seals   *sealTable
	watcher *watcher
	// canClone is set once a probe has succeeded. A probe fails on a full or read-only disk too.
	canClone atomic.Bool
	rewrites rewriteTable
	// identities are the entries whose loss checkDirectory detects.
	identities     durable.PathIdentities
	releasesDevice uint64

	activationMutex sync.Mutex
	// activationMutex guards metadataReserveRetry and hasUnsyncedSymlinks.
	metadataReserveRetry reserveRetry
	hasUnsyncedSymlinks  bool
	incompleteMarks      incompleteMarks
	symlinkFlusher       symlinkFlusher
	// symlinkSyncMutex guards syncedSymlinks, which has the durable target of each channel's symlink.
	symlinkSyncMutex sync.Mutex
	syncedSymlinks   map[string]manifest.Digest
	cachedRanges     cachedRanges
	// allocationMutex hides from the planner the moment in which a file is both preallocated and reserved.
	allocationMutex sync.RWMutex
	// deletionSlot admits one goroutine to deleting, and guards reportedTrash.
	deletionSlot  *semaphore.Weighted
	reportedTrash map[string]bool
	checkDeletion retention.DeletionCheck // or nil

	mutex    sync.Mutex
	releases map[manifest.Digest]*Release // open, or being opened or closed
	closed   map[manifest.Digest]closedState
	unsealed map[manifest.Digest]unsealedFiles // of closed rollback releases
	layouts  map[manifest.Digest]*cachedLayout
	claims   map[manifest.Digest]chan struct{} // closed when the claim ends
	// metadataClaims has those of claims that claimUnchangedRelease has granted.
	metadataClaims map[manifest.Digest]chan struct{}
	activated      map[string]manifest.Digest // by channel: the target that its symlink should have
	// activatedIDs caches the values of activated, or is nil.
	activatedIDs map[manifest.Digest]bool
	policy       *retention.Policy
	space        spaceReport
	// lostReleases holds, by channel, an active release that had no file when the store was opened, until the next activation.
	lostReleases map[string]manifest.Digest
	// scanErrorTimes holds, by release, the time of the first EIO since its last successful scan.
	scanErrorTimes map[manifest.Digest]time.Time
	// manifestErrorTimes is the same for its stored manifest, which a scan with a fetched one does not reset.
	manifestErrorTimes map[manifest.Digest]time.Time
	// changeCount counts the events that change the stored releases or their priorities.
	changeCount uint64
}

// Open creates the data directory if necessary and locks it. It returns ErrLocked if
// another process holds the lock.
func Open(dataDirectory string, options Options) (*Store, error) {
	directory, err := createDataDirectory(dataDirectory)
	if err != nil {
		return nil, fmt.Errorf("create data directory %q: %w", dataDirectory, err)
	}
	s := &Store{
		options:            options,
		logger:             cmp.Or(options.Logger, slog.New(slog.DiscardHandler)),
		lock:               flock.New(filepath.Join(directory, lockName)),
		disk:               disk{intercept: options.intercept},
		handles:            newHandleCache(),
		deletionSlot:       semaphore.NewWeighted(1),
		reportedTrash:      make(map[string]bool),
		releases:           make(map[manifest.Digest]*Release),
		closed:             make(map[manifest.Digest]closedState),
		unsealed:           make(map[manifest.Digest]unsealedFiles),
		layouts:            make(map[manifest.Digest]*cachedLayout),
		claims:             make(map[manifest.Digest]chan struct{}),
		metadataClaims:     make(map[manifest.Digest]chan struct{}),
		manifestErrorTimes: make(map[manifest.Digest]time.Time),
		scanErrorTimes:     make(map[manifest.Digest]time.Time),
	}
	isLocked, err := s.lock.TryLock()
	if err == nil && !isLocked {
		err = ErrLocked
	}
	if err == nil {
		err = s.initialize(directory)
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("open data directory %q: %w", dataDirectory, err), s.lock.Close())
	}
	s.createMetadataReserve()
	return s, nil
}

// Close closes every open release and unlocks the data directory.
func (s *Store) Close() error {
	var errs []error
	for _, release := range s.listOpenReleases() {
		errs = append(errs, release.Close())
	}
	s.handles.evictAll()
	s.watcher.close()
	s.symlinkFlusher.calls.Wait()
	s.incompleteMarks.releaseLocks()
	return errors.Join(append(errs, s.lock.Close())...)
}

// CanClone reports whether releases are known to share blocks in this store. It never waits for the disk.
func (s *Store) CanClone() bool { return s.canClone.Load() }

// GetSharingThreshold returns Options.SharingThreshold.
func (s *Store) GetSharingThreshold() retention.SharingThreshold { return s.options.SharingThreshold }

func (s *Store) probeClones() bool {
	if !s.CanClone() && s.disk.canClone(s.releasesDirectory) {
		s.canClone.Store(true)
	}
	return s.CanClone()
}

// GetStateDirectory returns the private directory for the files of other packages.
func (s *Store) GetStateDirectory() string { return GetStateDirectory(s.directory) }

// GetStateDirectory is Store.GetStateDirectory for a reader that does not lock dataDirectory.
func GetStateDirectory(dataDirectory string) string { return filepath.Join(dataDirectory, stateName) }

// listOpenReleases omits the releases that are still being opened.
func (s *Store) listOpenReleases() []*Release {
	return slices.DeleteFunc(s.listRegisteredReleases(), func(r *Release) bool { return !r.isLoaded.Load() })
}

func (s *Store) listRegisteredReleases() []*Release {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Collect(maps.Values(s.releases))
}

func (s *Store) getOpenRelease(digest manifest.Digest) *Release {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if r := s.releases[digest]; r != nil && r.isLoaded.Load() {
		return r
	}
	return nil
}
