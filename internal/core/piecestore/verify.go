package piecestore

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"maps"
	"os"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"rackswarm/internal/format/manifest"
	"rackswarm/internal/support/directio"
	"rackswarm/internal/support/parallel"
)

// readChunkSize is the amount of a pack that one unreadable sector costs.
const readChunkSize = 1 << 20

// maxPackSize bounds the memory for reading a pack that another program has extended.
const maxPackSize = defaultPackSize + manifest.MaxPieceSize + int64(recordHeaderSize)

func (s *Store) loadPacks() error {
	entries, err := os.ReadDir(s.directory)
	if err != nil {
		return err
	}
	for _, found := range entries {
		if id, isValid := parsePackID(found.Name()); isValid {
			s.packs[id], s.lastPackID = s.newPack(id), max(s.lastPackID, id)
			close(s.packs[id].synced)
		}
	}
	// Of two copies of a piece the first is kept, and the newer may have replaced a damaged one.
	unindexed := slices.DeleteFunc(s.listSyncedPacks(), s.loadIndex)
	return parallel.RunJobs(context.Background(), maxWriterCount, len(unindexed), func(_, index int) error {
		return s.verifyPack(unindexed[index])
	})
}

// loadIndex adds the pieces of a pack, and reports whether its index is intact and current.
func (s *Store) loadIndex(loaded *pack) bool {
	info, statErr := os.Stat(loaded.path)
	encoded, readErr := os.ReadFile(loaded.getIndexPath())
	if statErr != nil || readErr != nil {
		return false
	}
	loaded.version = getFileVersion(info)
	records, isValid := decodeIndex(encoded, loaded.version)
	if isValid {
		s.replaceRecords(loaded, records)
	}
	return isValid
}

// verifyPack hashes a synced pack as the disk holds it, and removes the pieces that are damaged.
func (s *Store) verifyPack(verified *pack) error {
	content, version, err := s.readFromDisk(verified.path)
	if err != nil && !isDamage(err) {
		return err
	}
	verified.version, verified.verifiedTime = version, time.Now()
	if lostCount := s.replaceRecords(verified, findRecords(content)); lostCount > 0 {
		s.options.Logger.Warn("stored pieces are damaged", "path", verified.path, "piece_count", lostCount)
	}
	s.saveIndex(verified, s.listRecords(verified))
	return nil
}

// replaceRecords makes records the durable pieces of owner, and returns how many it has lost.
func (s *Store) replaceRecords(owner *pack, records []packRecord) (lostCount int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	lost := maps.Clone(owner.entries)
	for _, record := range records {
		where := location{pack: owner, offset: record.Offset, size: int(record.Size)}
		s.addPiece(record.Hash, where, stateDurable, reference{})
		if s.entries[record.Hash].location == where {
			delete(lost, record.Hash)
		}
	}
	for _, damaged := range lost {
		s.removePiece(damaged)
	}
	owner.hasGarbage = owner.hasGarbage || len(owner.entries) == 0
	s.damagedCount += int64(len(lost))
	return len(lost)
}

// readFromDisk returns the content of a pack, with zeros for unreadable parts. It bypasses
// the page cache, where pages whose writeback has failed stay, and count as clean.
func (s *Store) readFromDisk(path string) ([]byte, fileVersion, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, fileVersion{}, err
	}
	defer file.Close()
	// After a failed sync, too, no page is dirty, and the read shows what the disk holds.
	if s.options.syncFile(file) != nil {
		if err := s.options.syncFile(file); err != nil {
			return nil, fileVersion{}, err
		}
	}
	info, err := file.Stat()
	if err != nil {
		return nil, fileVersion{}, err
	}
	content := make([]byte, min(info.Size(), maxPackSize))
	err = readDirectly(path, content)
	if errors.Is(err, errors.ErrUnsupported) {
		err = readAfterEviction(file, content)
	}
	return content, getFileVersion(info), err
}

func readDirectly(path string, content []byte) error {
	file, err := directio.Open(path, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	return readChunks(content, func(chunk []byte, offset int64) error { return directio.ReadAt(file, chunk, offset) })
}

func readAfterEviction(file *os.File, content []byte) error {
	if err := unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED); err != nil {
		return &fs.PathError{Op: "fadvise", Path: file.Name(), Err: err}
	}
	return readChunks(content, func(chunk []byte, offset int64) error {
		_, err := file.ReadAt(chunk, offset)
		return err
	})
}

func readChunks(content []byte, readAt func(chunk []byte, offset int64) error) error {
	for offset := 0; offset < len(content); offset += readChunkSize {
		if err := readAt(content[offset:min(offset+readChunkSize, len(content))], int64(offset)); err != nil && !isDamage(err) {
			return err
		}
	}
	return nil
}

// CheckPacks hashes every pack that another program has changed or deleted. It costs one stat per pack.
func (s *Store) CheckPacks() (err error) {
	if _, err := os.Stat(s.directory); errors.Is(err, fs.ErrNotExist) {
		if err := s.createDirectory(); err != nil {
			return err
		}
	}
	for _, checked := range s.listSyncedPacks() {
		// A pack that is being trimmed or scrubbed is checked by that.
		if checked.maintenanceMutex.TryLock() {
			if s.hasPack(checked) {
				err = cmp.Or(err, s.verifyIfChanged(checked))
			}
			checked.maintenanceMutex.Unlock()
		}
	}
	return err
}

func (s *Store) verifyIfChanged(checked *pack) error {
	if info, err := os.Stat(checked.path); err == nil && getFileVersion(info) == checked.version {
		return nil
	}
	return s.verifyPack(checked)
}
