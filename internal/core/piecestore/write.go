package piecestore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"rackswarm/internal/format/manifest"
	"rackswarm/internal/support/durable"
)

const (
	// defaultPackSize is the size at which a pack is synced and the next one begins.
	defaultPackSize = 64 << 20
	// maxWriterCount packs are appended to at once, since Linux serializes the buffered writes to one file.
	maxWriterCount = 8
	// writebackSize is the amount after which writeback is started, so that the disk
	// works during an upload and the last sync is short.
	writebackSize = 4 << 20
)

// WritePiece stores piece, which is readable at once and durable after Store.Sync or
// within seconds. It does nothing if the piece is stored. It evicts as the policy allows. If the
// disk is full, the error satisfies durable.IsOutOfSpace, or is retention.ErrUndecided.
func (v *View) WritePiece(piece manifest.VerifiedPiece) error {
	target, where, err := v.findPiece(piece.GetIndex())
	switch {
	case err != nil:
		return err
	case target.hash != piece.GetHash():
		return fmt.Errorf("piece %d has hash %.12s, expected %.12s", piece.GetIndex(), piece.GetHash(), target.hash)
	case where.pack != nil:
		return nil
	}
	return v.writeWithEviction(getRecordSpace(len(piece.GetBytes())).Bytes, 0, func() error {
		return describeWriteError(v.store.appendPiece(piece, reference{v, piece.GetIndex()}))
	})
}

func describeWriteError(err error) error {
	switch {
	case err == nil:
		return nil
	case durable.IsOutOfSpace(err):
		return fmt.Errorf("disk is full: %w", err)
	}
	return fmt.Errorf("disk operation failed: %w", err)
}

func (s *Store) appendPiece(piece manifest.VerifiedPiece, writer reference) error {
	data := piece.GetBytes()
	tag := computeTag(data)
	_ = s.writerSlots.Acquire(context.Background(), 1) // fails only for a context that ends
	defer s.writerSlots.Release(1)
	var writerID manifest.Digest
	if writer.view != nil {
		writerID = writer.view.id
	}
	target, err := s.takePack(writerID)
	if err != nil {
		return err
	}
	where := location{pack: target, offset: target.size, size: len(data)}
	err = target.appendRecord(piece.GetHash(), data)
	s.volume.RecordAllocation(int64(len(data)))

	s.mutex.Lock()
	if err == nil {
		added := s.addPiece(piece.GetHash(), where, stateWritten, writer)
		if added.tag = tag; s.getLocation(added) == where {
			added.verifiedAt = convertToClock(time.Now())
		}
	} else {
		target.hasGarbage = true
	}
	isFinished := err != nil || target.size >= s.options.packSize
	if !isFinished {
		s.idlePacks = append(s.idlePacks, target)
	}
	s.mutex.Unlock()
	if isFinished {
		s.startSync(target)
	}
	return err
}

// takePack returns the pack that the release with writerID used last, so that a small release fills only one.
// Concurrent releases share no pack, since the removal of one would then leave a block at each end of its pieces.
func (s *Store) takePack(writerID manifest.Digest) (*pack, error) {
	s.mutex.Lock()
	for index, taken := range slices.Backward(s.idlePacks) {
		if taken.writerID == writerID {
			s.idlePacks = slices.Delete(s.idlePacks, index, index+1)
			s.mutex.Unlock()
			return taken, nil
		}
	}
	s.lastPackID++
	created := s.newPack(s.lastPackID)
	created.writerID = writerID
	s.mutex.Unlock()

	var err error
	if created.file, err = os.OpenFile(created.path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, fileMode); err != nil {
		return nil, err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.packs[created.id] = created
	return created, nil
}

func (p *pack) appendRecord(hash manifest.Digest, data []byte) error {
	for _, part := range [][]byte{encodeRecordHeader(p.size, hash, len(data)), data} {
		if _, err := p.file.Write(part); err != nil {
			return err
		}
	}
	p.size += int64(recordHeaderSize + len(data))
	if end := p.size - p.size%writebackSize; end > p.writebackStart {
		// Only a hint: the sync reports any error.
		_ = unix.SyncFileRange(int(p.file.Fd()), p.writebackStart, end-p.writebackStart, unix.SYNC_FILE_RANGE_WRITE)
		p.writebackStart = end
	}
	return nil
}

// Sync makes every piece durable that was written before the call.
func (s *Store) Sync() error {
	_ = s.writerSlots.Acquire(context.Background(), maxWriterCount) // fails only for a context that ends
	s.mutex.Lock()
	idle, unsynced := s.idlePacks, slices.DeleteFunc(slices.Collect(maps.Values(s.packs)), (*pack).isSynced)
	s.idlePacks = nil
	s.mutex.Unlock()
	s.writerSlots.Release(maxWriterCount)

	for _, finished := range idle {
		s.startSync(finished)
	}
	var err error
	for _, awaited := range unsynced {
		<-awaited.synced
		err = cmp.Or(err, awaited.syncError)
	}
	return describeWriteError(err)
}

// startSync blocks while the disk is behind, which bounds the unsynced data. Sync awaits the goroutine.
func (s *Store) startSync(finished *pack) {
	_ = s.syncSlots.Acquire(context.Background(), 1) // fails only for a context that ends
	go func() {
		defer close(finished.synced)
		defer s.syncSlots.Release(1)
		if finished.syncError = s.syncPack(finished); finished.syncError != nil {
			s.options.Logger.Warn("sync of a pack failed; its pieces are withdrawn", "path", finished.path, "error", finished.syncError)
			s.discardPack(finished)
		}
	}()
}

func (s *Store) syncPack(finished *pack) error {
	// XFS preallocates beyond the end of a growing file, and keeps that at the close if the file is being read.
	if info, err := finished.file.Stat(); err == nil && s.volume.ReadStatus().Type == unix.XFS_SUPER_MAGIC {
		_ = finished.file.Truncate(info.Size()) // A failure costs only that space.
	}
	if err := errors.Join(s.options.syncFile(finished.file), finished.file.Close(), s.syncPath(s.directory)); err != nil {
		return err
	}
	info, err := os.Stat(finished.path)
	if err != nil {
		return err
	}
	if info.Size() < finished.size {
		return fmt.Errorf("%s was truncated to %d of %d bytes", finished.path, info.Size(), finished.size)
	}
	finished.version, finished.verifiedTime = getFileVersion(info), time.Now()
	s.saveIndex(finished, s.listRecords(finished))

	s.mutex.Lock()
	defer s.mutex.Unlock()
	for synced := range s.iteratePieces(finished) {
		s.setState(synced, stateDurable, reference{})
	}
	return nil
}

// discardPack deletes a pack whose sync failed. Linux may keep its pages cached and
// clean, so neither a read nor a later sync would reveal what the disk holds.
func (s *Store) discardPack(failed *pack) {
	s.mutex.Lock()
	for lost := range s.iteratePieces(failed) {
		s.removePiece(lost)
	}
	delete(s.packs, failed.id)
	s.mutex.Unlock()
	_ = os.Remove(failed.path) // If it stays, Open reads it from the disk.
}

// listRecords returns the records that owner must keep, by offset.
func (s *Store) listRecords(owner *pack) []packRecord {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	records := slices.Clone(owner.withdrawn)
	for stored := range s.iteratePieces(owner) {
		records = append(records, stored.getRecord())
	}
	slices.SortFunc(records, func(a, b packRecord) int { return cmp.Compare(a.Offset, b.Offset) })
	return slices.Compact(records)
}

// saveIndex is called only when records are on the disk. The index itself needs no sync.
func (s *Store) saveIndex(owner *pack, records []packRecord) {
	if err := os.WriteFile(owner.getIndexPath(), encodeIndex(owner.version, records), fileMode); err != nil {
		s.options.Logger.Debug("index is not saved, so the next start hashes its pack", "error", err)
	}
}
