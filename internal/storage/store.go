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
	"bytes"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"

	"github.com/gofrs/flock"

	"rackswarm/internal/durable"
	"rackswarm/internal/manifest"
)

// Names inside the data directory.
const (
	formatName    = "format"
	lockName      = "lock"
	currentName   = "current"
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

	intercept       interceptor
	isWatchDisabled bool
}

// Store is a locked data directory.
type Store struct {
	directory  string
	logger     *slog.Logger
	lock       *flock.Flock
	disk       disk
	handles    *handleCache
	pages      *pageCache
	seals      *sealTable
	canWatch   bool
	canSyncAll bool

	// catalogMutex keeps Collect from removing a release that is being opened or
	// chosen as a donor.
	catalogMutex sync.Mutex
	// activationMutex serializes changes of the "current" symlink.
	activationMutex sync.Mutex
	activatedDigest manifest.Digest // the target that the symlink should have; zero if none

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
	isLocal := isLocalFileSystem(directory)
	s := &Store{
		directory:  directory,
		logger:     options.Logger,
		lock:       flock.New(filepath.Join(directory, lockName)),
		disk:       disk{intercept: options.intercept},
		handles:    newHandleCache(),
		seals:      newSealTable(),
		canWatch:   isLocal && !options.isWatchDisabled,
		canSyncAll: isLocal,
		releases:   make(map[manifest.Digest]*Release),
	}
	s.pages = newPageCache(s.handles)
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
	if digest, isActive := s.GetActive(); isActive {
		s.setActivated(digest)
	}
	return s, nil
}

// createDataDirectory returns the absolute path of the directory, free of symlinks.
func createDataDirectory(path string) (string, error) {
	path, err := filepath.Abs(path)
	if err != nil {
		return "", err
	}
	if err := (disk{}).makeDirectories(path, publicDirectoryMode); err != nil {
		return "", err
	}
	return filepath.EvalSymlinks(path)
}

func (s *Store) initialize() error {
	formatErr := checkFormat(s.directory)
	if formatErr != nil && !errors.Is(formatErr, fs.ErrNotExist) {
		return formatErr
	}
	err := errors.Join(
		s.disk.makeDirectories(s.getPath(releasesName), publicDirectoryMode),
		s.disk.makeDirectories(s.getPath(manifestsName), privateDirectoryMode),
		s.disk.makeDirectories(s.getPath(indexesName), privateDirectoryMode),
		s.disk.makeDirectories(s.getPath(stateName), privateDirectoryMode),
	)
	if err != nil || formatErr == nil {
		return err
	}
	// The format file comes last, so that an interrupted initialization is repeated. Any
	// ancestor may be new, and an unprivileged user may be unable to open an old one.
	for path := s.directory; path != filepath.Dir(path); path = filepath.Dir(path) {
		if err := s.disk.syncPath(filepath.Dir(path)); errors.Is(err, fs.ErrPermission) || errors.Is(err, syscall.EINVAL) {
			break // EINVAL: a file system without fsync, such as a read-only image
		} else if err != nil {
			return err
		}
	}
	return durable.WriteFile(s.getPath(formatName), []byte(formatVersion+"\n"), sealedFileMode)
}

func checkFormat(directory string) error {
	content, err := os.ReadFile(filepath.Join(directory, formatName))
	if err != nil {
		return err
	}
	if actual := string(bytes.TrimSpace(content)); actual != formatVersion {
		return fmt.Errorf("unsupported format %.60q, expected %q", actual, formatVersion)
	}
	return nil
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

// SaveManifest stores an encoded manifest under its digest. It becomes durable with
// the first commit of the release.
func (s *Store) SaveManifest(encoded []byte) error {
	digest := manifest.ComputeDigest(encoded)
	if _, err := s.LoadManifest(digest); err == nil {
		return nil
	}
	if err := s.disk.overwriteFile(s.getManifestPath(digest), encoded); err != nil {
		return fmt.Errorf("save manifest %s: %w", digest, newDiskError(err))
	}
	return nil
}

// LoadManifest returns the encoded manifest with the given digest. The error matches
// fs.ErrNotExist if the manifest is absent or damaged.
func (s *Store) LoadManifest(digest manifest.Digest) ([]byte, error) {
	return loadManifest(s.directory, digest)
}

func loadManifest(directory string, digest manifest.Digest) ([]byte, error) {
	encoded, err := os.ReadFile(filepath.Join(directory, manifestsName, digest.String()))
	if err != nil {
		return nil, fmt.Errorf("load manifest: %w", err)
	}
	if manifest.ComputeDigest(encoded) != digest {
		return nil, fmt.Errorf("load manifest %s: stored bytes do not match the digest, so an intact %w", digest, fs.ErrNotExist)
	}
	return encoded, nil
}

// ListReleases returns the digest of every release on disk, complete or not.
func (s *Store) ListReleases() ([]manifest.Digest, error) {
	return s.listDigests(releasesName)
}

func (s *Store) listDigests(directoryName string) ([]manifest.Digest, error) {
	entries, err := os.ReadDir(s.getPath(directoryName))
	if err != nil {
		return nil, err
	}
	var digests []manifest.Digest
	for _, entry := range entries {
		if digest, isValid := parseDigest(entry.Name()); isValid {
			digests = append(digests, digest)
		}
	}
	return digests, nil
}

func parseDigest(name string) (manifest.Digest, bool) {
	decoded, err := hex.DecodeString(name)
	if err != nil || len(decoded) != len(manifest.Digest{}) {
		return manifest.Digest{}, false
	}
	return manifest.Digest(decoded), true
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
