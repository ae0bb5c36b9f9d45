package piecestore

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"maps"
	"os"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"rackswarm/internal/support/wakeup"
)

const (
	// maintenanceInterval bounds the time for which a piece is not durable, and for
	// which a change to a pack goes unnoticed.
	maintenanceInterval = 2 * time.Second
	// scrubAge is the time after which a pack is hashed again.
	scrubAge = time.Hour
)

// Run syncs, checks and trims packs until ctx ends, and syncs once more. It hashes old
// packs at scrubBytesPerSecond, unless that is zero.
func (s *Store) Run(ctx context.Context, scrubBytesPerSecond int64) {
	var scrubber sync.WaitGroup
	if scrubBytesPerSecond > 0 {
		scrubber.Go(func() { s.scrubPacks(ctx, scrubBytesPerSecond) })
	}
	var lastError error
	for isRunning := true; isRunning; {
		isRunning = wakeup.Sleep(ctx, maintenanceInterval)
		_ = s.Sync() // startSync logs a failure
		err := errors.Join(s.CheckPacks(), s.trimPacks())
		if err != nil && lastError == nil {
			s.options.Logger.Warn("maintenance of the piece store failed; retrying", "error", err)
		}
		lastError = err
	}
	scrubber.Wait()
}

func (s *Store) scrubPacks(ctx context.Context, bytesPerSecond int64) {
	for wakeup.Sleep(ctx, maintenanceInterval) {
		for _, scrubbed := range s.listSyncedPacks() {
			var hashedBytes int64
			_ = s.maintainPack(scrubbed, func(*pack) error { // The next pass tries again.
				if time.Since(scrubbed.verifiedTime) < scrubAge {
					return nil
				}
				hashedBytes = scrubbed.version.Size
				return s.verifyPack(scrubbed)
			})
			if hashedBytes > 0 && !wakeup.Sleep(ctx, time.Duration(hashedBytes*int64(time.Second)/bytesPerSecond)) {
				return
			}
		}
	}
}

// listSyncedPacks returns the newest pack first.
func (s *Store) listSyncedPacks() []*pack {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	packs := slices.DeleteFunc(slices.Collect(maps.Values(s.packs)), func(listed *pack) bool { return !listed.isSynced() })
	slices.SortFunc(packs, func(a, b *pack) int { return cmp.Compare(b.id, a.id) })
	return packs
}

// maintainPacks calls maintain for every synced pack, and returns the first error.
func (s *Store) maintainPacks(maintain func(*pack) error) (err error) {
	for _, listed := range s.listSyncedPacks() {
		err = cmp.Or(err, s.maintainPack(listed, maintain))
	}
	return err
}

// maintainPack calls maintain under maintenanceMutex, unless the pack has been deleted.
func (s *Store) maintainPack(target *pack, maintain func(*pack) error) error {
	s.maintenanceMutex.Lock()
	defer s.maintenanceMutex.Unlock()
	s.mutex.Lock()
	isPresent := s.packs[target.id] == target
	s.mutex.Unlock()
	if !isPresent {
		return nil
	}
	return maintain(target)
}

// trimPacks frees the space of removed pieces.
func (s *Store) trimPacks() error {
	return s.maintainPacks(func(trimmed *pack) error {
		if !s.swapGarbageFlag(trimmed, false) {
			return nil
		}
		err := s.trimPack(trimmed)
		if err != nil {
			s.swapGarbageFlag(trimmed, true)
		}
		return err
	})
}

func (s *Store) swapGarbageFlag(target *pack, hasGarbage bool) (hadGarbage bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	hadGarbage, target.hasGarbage = target.hasGarbage, hasGarbage
	return hadGarbage
}

// trimPack deletes a pack without pieces, and punches holes between the pieces of any other.
func (s *Store) trimPack(trimmed *pack) error {
	records := s.listRecords(trimmed)
	if len(records) == 0 {
		return s.deletePack(trimmed)
	}
	// The holes change the pack's version, which would hide another program's write.
	if info, err := os.Stat(trimmed.path); err != nil || getFileVersion(info) != trimmed.version {
		return cmp.Or(err, errors.New(trimmed.path+" has changed, and is verified first"))
	}
	// After a power loss, no index may list a piece that has become a hole.
	if err := errors.Join(removeFile(trimmed.getIndexPath()), s.syncPath(s.directory)); err != nil {
		return err
	}
	file, err := os.OpenFile(trimmed.path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	if err := errors.Join(punchGaps(file, records, trimmed.version.Size), s.options.syncFile(file)); err != nil {
		return err
	}
	info, err := file.Stat()
	if err != nil {
		return err
	}
	trimmed.version = getFileVersion(info)
	s.saveIndex(trimmed, records)
	return nil
}

// punchGaps deallocates everything but records. On a file system without holes, the space returns with the whole pack.
func punchGaps(file *os.File, records []packRecord, fileSize int64) error {
	var start int64
	for _, record := range append(slices.Clip(records), packRecord{Offset: fileSize}) {
		if record.Offset > start {
			err := unix.Fallocate(int(file.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, start, record.Offset-start)
			if err != nil && !errors.Is(err, errors.ErrUnsupported) {
				return &fs.PathError{Op: "punch hole in", Path: file.Name(), Err: err}
			}
		}
		start = record.getEnd()
	}
	return nil
}

func (s *Store) deletePack(deleted *pack) error {
	if err := errors.Join(removeFile(deleted.getIndexPath()), removeFile(deleted.path)); err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.packs, deleted.id)
	return nil
}

func removeFile(path string) error {
	if err := os.Remove(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
