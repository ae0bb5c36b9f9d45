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
//   - Only package retention decides what is deleted. A read error withdraws a piece, but keeps its bytes.
//
// # Concurrency
//
// Store and View are safe for concurrent use. Store.mutex is never held during disk I/O.
// The lock order is Store.deletionMutex, Store.planMutex, Store.catalogMutex,
// Store.writerSlots, pack.maintenanceMutex, Store.mutex.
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
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"rackswarm/internal/core/retention"
	"rackswarm/internal/core/volume"
	"rackswarm/internal/format/manifest"
)

const (
	directoryMode fs.FileMode = 0o700
	fileMode      fs.FileMode = 0o600

	// reservePercent is below that of a server, since no service runs beside an origin.
	reservePercent = 1
)

// Options configures a Store. The zero value is valid.
type Options struct {
	// Logger receives reports of damage and disk faults. Nil discards them.
	Logger *slog.Logger
	// OnDeletion is called after each deletion. It may be nil, and must not call the store.
	OnDeletion func(retention.Deletion)
	// ReserveBytes stay free for other programs. Zero selects reservePercent of the volume.
	ReserveBytes int64
	// MinReservePercent is that of volume.Volume.
	MinReservePercent int64
	// CheckDeletion precedes the deletion of a listed release with IsSurplus. If it is nil, no listed release is deleted.
	CheckDeletion retention.DeletionCheck

	// Tests replace these, to model crashes and faults.
	packSize        int64
	syncFile        func(*os.File) error
	injectReadError func() error
}

// Store is a directory of pieces and manifests. Only one may be open for a directory.
type Store struct {
	directory string
	options   Options
	volume    volume.Volume

	writerSlots  *semaphore.Weighted // bounds the packs that are being appended to
	syncSlots    *semaphore.Weighted // bounds the packs that are being synced
	rehashSlot   *semaphore.Weighted // lets views that share pieces read each once
	writingBytes atomic.Int64        // of the writes in flight, which statfs may not show yet
	// deletionMutex serializes planning, deleting and the wait for the freed space.
	deletionMutex sync.Mutex
	// planMutex excludes writes from a plan, which would count one in flight both as used and as still needed.
	planMutex sync.RWMutex
	// catalogMutex serializes the changes to stored manifests, and guards manifestCheckCount.
	catalogMutex       sync.Mutex
	manifestCheckCount int

	mutex        sync.RWMutex
	entries      entryTable // the stored pieces, and those that a view refers to
	packSlots    arena[*pack]
	viewSlots    arena[*View]
	packs        map[uint64]*pack
	idlePacks    []*pack // open for appending, and not in use
	lastPackID   uint64
	storedBytes  int64
	damagedCount int64
	openViews    []*View
	// unfinishedDigests are the last arguments of MarkUnfinished, without those of MarkFinishing.
	unfinishedDigests []manifest.Digest
	releases          map[manifest.Digest]*View // by manifest digest; nil while the manifest is unreadable
	policy            *retention.Policy
	reservationTime   time.Time // of the last View.Reserve or View.Close
	removedBytes      int64     // since the last reclaimSpace
	// evictableBytes and availableBytes are from the last measureUsage.
	evictableBytes, availableBytes int64
}

// Open creates directory if necessary, and loads its packs and manifests. It hashes the packs whose
// index is absent or out of date.
func Open(directory string, options Options) (*Store, error) {
	options.Logger = cmp.Or(options.Logger, slog.New(slog.DiscardHandler))
	options.packSize = cmp.Or(options.packSize, defaultPackSize)
	if options.syncFile == nil {
		options.syncFile = (*os.File).Sync
	}
	if options.injectReadError == nil {
		options.injectReadError = func() error { return nil }
	}
	s := &Store{
		directory:   directory,
		options:     options,
		volume:      volume.Volume{Directory: directory, ReservePercent: reservePercent, ReserveBytes: options.ReserveBytes, MinReservePercent: options.MinReservePercent},
		releases:    map[manifest.Digest]*View{},
		writerSlots: semaphore.NewWeighted(maxWriterCount),
		syncSlots:   semaphore.NewWeighted(maxWriterCount),
		rehashSlot:  semaphore.NewWeighted(1),
		packs:       map[uint64]*pack{},
	}
	err := s.createDirectory()
	if err == nil {
		err = errors.Join(s.loadPacks(), s.loadReleases())
	}
	if err != nil {
		return nil, fmt.Errorf("open piece store %q: %w", directory, err)
	}
	s.measureUsage(0)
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
	AvailableBytes    int64 // for a committed release after evictions, as of the last measurement
}

// GetUsage never waits for the disk.
func (s *Store) GetUsage() Usage {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return Usage{StoredBytes: s.storedBytes, DamagedPieceCount: s.damagedCount, AvailableBytes: s.availableBytes}
}
