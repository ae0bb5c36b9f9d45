// Package piecestore keeps an origin's pieces by hash, without file trees, so that a
// release costs the time and space of its new pieces. docs/formats/origin-store.md
// describes the directory.
//
// Pieces are appended to pack files. A View presents them as the pieces of one release,
// and protects them from removal.
//
// # Invariants
//
//   - Only bytes that match their hash are returned.
//   - A piece is durable only after its pack and the directory were synced, or after it
//     was read back from the disk. A pack whose sync failed is deleted.
//   - A pack's index is a cache: losing it costs hashing, never a piece.
//
// # Concurrency
//
// Store and View are safe for concurrent use. Store.mutex is never held during disk I/O.
// The lock order is Store.writerSlots, pack.maintenanceMutex, Store.mutex.
package piecestore

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"sync"

	"golang.org/x/sync/semaphore"
	"golang.org/x/sys/unix"

	"rackswarm/internal/format/manifest"
)

const (
	directoryMode fs.FileMode = 0o700
	fileMode      fs.FileMode = 0o600

	// maxReservedBytes, or 1% of a smaller file system, stay free for records and indexes.
	maxReservedBytes = 16 << 20
)

// Options configures a Store. The zero value is valid.
type Options struct {
	// Logger receives reports of damage and disk faults. Nil discards them.
	Logger *slog.Logger

	// Tests replace these, to model crashes and faults.
	packSize int64
	syncFile func(*os.File) error
}

// Store is a directory of pieces and documents. Only one may be open for a directory.
type Store struct {
	directory string
	options   Options

	writerSlots   *semaphore.Weighted // bounds the packs that are being appended to
	syncSlots     *semaphore.Weighted // bounds the packs that are being synced
	documentMutex sync.Mutex          // serializes SaveDocument

	mutex        sync.Mutex
	entries      map[manifest.Digest]*entry // the stored pieces, and those that a view refers to
	packs        map[uint64]*pack
	idlePacks    []*pack // open for appending, and not in use
	lastPackID   uint64
	storedBytes  int64
	damagedCount int64
}

// Open creates directory if necessary, and loads its packs. It hashes those whose
// index is absent or out of date.
func Open(directory string, options Options) (*Store, error) {
	options.Logger = cmp.Or(options.Logger, slog.New(slog.DiscardHandler))
	options.packSize = cmp.Or(options.packSize, defaultPackSize)
	if options.syncFile == nil {
		options.syncFile = (*os.File).Sync
	}
	s := &Store{
		directory:   directory,
		options:     options,
		writerSlots: semaphore.NewWeighted(maxWriterCount),
		syncSlots:   semaphore.NewWeighted(maxWriterCount),
		entries:     map[manifest.Digest]*entry{},
		packs:       map[uint64]*pack{},
	}
	err := s.createDirectory()
	if err == nil {
		err = s.loadPacks()
	}
	if err != nil {
		return nil, fmt.Errorf("open piece store %q: %w", directory, err)
	}
	return s, nil
}

func (s *Store) createDirectory() error {
	if err := os.Mkdir(s.directory, directoryMode); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	// An earlier process may have died before it synced the entries that it created.
	return errors.Join(s.syncPath(filepath.Dir(s.directory)), s.syncPath(s.directory))
}

func (s *Store) syncPath(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(s.options.syncFile(file), file.Close())
}

// Usage describes the space of a Store.
type Usage struct {
	StoredBytes       int64 // of distinct pieces
	DamagedPieceCount int64 // since Open
}

// GetUsage never waits for the disk.
func (s *Store) GetUsage() Usage {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return Usage{StoredBytes: s.storedBytes, DamagedPieceCount: s.damagedCount}
}

// GetFreeBytes returns the space that is available for more pieces.
func (s *Store) GetFreeBytes() (int64, error) {
	var status unix.Statfs_t
	if err := unix.Statfs(s.directory, &status); err != nil {
		return 0, &fs.PathError{Op: "statfs", Path: s.directory, Err: err}
	}
	reservedBytes := min(int64(status.Blocks)*status.Frsize/100, maxReservedBytes)
	return max(int64(status.Bavail)*status.Frsize-reservedBytes, 0), nil
}
