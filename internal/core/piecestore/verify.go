package piecestore

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"os"
	"slices"
	"time"

	"rackswarm/internal/format/manifest"
	"rackswarm/internal/support/directio"
	"rackswarm/internal/support/parallel"
)

// readChunkSize is the amount of a pack that one unreadable sector costs.
const readChunkSize = 1 << 20

// verifierCount packs without an index are in memory at once.
const verifierCount = 4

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
			if info, err := found.Info(); err == nil {
				s.packs[id].writeTime = info.ModTime()
			}
		}
	}
	// Of two copies of a piece the first is kept, and the newer may have replaced a damaged one.
	unindexed := slices.DeleteFunc(s.listSyncedPacks(), s.loadIndex)
	return parallel.RunJobs(context.Background(), verifierCount, len(unindexed), func(_, index int) error {
		if err := s.verifyPack(unindexed[index]); !isDamage(err) {
			return err
		}
		return nil // CheckPacks tries again.
	})
}

// loadIndex adds the pieces of a pack, and reports whether its index is intact and current.
func (s *Store) loadIndex(loaded *pack) bool {
	info, statErr := os.Stat(loaded.path)
	encoded, readErr := os.ReadFile(loaded.getIndexPath())
	if statErr != nil || readErr != nil {
		return false
	}
	records, isValid := decodeIndex(encoded, getFileVersion(info))
	if isValid {
		loaded.version = getFileVersion(info) // A zero version tells verifyPack that the records are unknown.
		s.replaceRecords(loaded, records)
	}
	return isValid
}

// verifyPack hashes a synced pack as the disk holds it, and withdraws the pieces that are damaged.
func (s *Store) verifyPack(verified *pack) error {
	content, version, err := s.readFromDisk(verified.path)
	if err != nil && !isDamage(err) {
		return err
	}
	if lostCount := s.replaceRecords(verified, findRecords(content)); lostCount > 0 {
		s.options.Logger.Warn("stored pieces are damaged", "path", verified.path, "piece_count", lostCount)
	}
	// A pack whose records were never all known stays unverified, and so is not trimmed.
	if err != nil && !isLost(err) && (verified.version == fileVersion{} || version == fileVersion{}) {
		return err
	}
	verified.version, verified.verifiedTime = version, time.Now()
	s.saveIndex(verified, s.listRecords(verified))
	return nil
}

// recheckWithdrawnRecords takes back the pieces of owner that are readable again, and gives up
// those that are wrong or have another copy.
func (s *Store) recheckWithdrawnRecords(owner *pack) {
	s.mutex.Lock()
	records := owner.withdrawn
	owner.withdrawn = nil
	s.mutex.Unlock()
	for _, record := range records {
		where, data := location{owner, record.Offset, int(record.Size)}, make([]byte, record.Size)
		err := s.readRecordFromDisk(where, data)
		isIntact := err == nil && record.Hash.MatchesPiece(data)
		s.mutex.Lock()
		switch piece := s.entries.findEntry(record.Hash); {
		case isIntact:
			s.addPiece(record.Hash, where, stateDurable, reference{})
		case err != nil && !isLost(err) && (piece != nil && piece.state != stateDurable || piece == nil && s.hasUnreadableManifestLocked()):
			owner.withdrawn = append(owner.withdrawn, record)
		default:
			owner.hasGarbage = true
		}
		s.mutex.Unlock()
	}
}

func (s *Store) readRecordFromDisk(where location, data []byte) error {
	if err := s.options.injectReadError(); err != nil {
		return err
	}
	return readUncached(where.pack.path, data, where.offset+int64(recordHeaderSize))
}

// replaceRecords makes records the durable pieces of owner, and returns how many it has lost.
func (s *Store) replaceRecords(owner *pack, records []packRecord) (lostCount int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	lost := make(map[*entry]struct{}, owner.pieceCount)
	for stored := range s.iteratePieces(owner) {
		lost[stored] = struct{}{}
	}
	for _, record := range records {
		where := location{pack: owner, offset: record.Offset, size: int(record.Size)}
		if added := s.addPiece(record.Hash, where, stateDurable, reference{}); s.getLocation(added) == where {
			delete(lost, added)
		}
	}
	for damaged := range lost {
		s.withdrawPiece(damaged)
	}
	owner.hasGarbage = owner.hasGarbage || owner.pieceCount == 0
	return len(lost)
}

// readFromDisk returns the content of a pack, with zeros for unreadable parts. It bypasses
// the page cache, where pages whose writeback has failed stay, and count as clean.
func (s *Store) readFromDisk(path string) ([]byte, fileVersion, error) {
	if err := s.options.injectReadError(); err != nil {
		return nil, fileVersion{}, err
	}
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
	return content, getFileVersion(info), readUncached(path, content, 0)
}

// readUncached continues after a damaged chunk, and returns the last error.
func readUncached(path string, data []byte, offset int64) (lastErr error) {
	for chunk := range slices.Chunk(data, readChunkSize) {
		err := directio.ReadFileAt(path, chunk, offset)
		if err != nil && !isDamage(err) {
			return err
		}
		lastErr, offset = cmp.Or(err, lastErr), offset+readChunkSize
	}
	return lastErr
}

// CheckPacks hashes every pack that another program has changed or deleted, and reads withdrawn
// pieces again. It costs one stat per pack.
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
				s.recheckWithdrawnRecords(checked)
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
