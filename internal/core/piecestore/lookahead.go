package piecestore

import (
	"rackswarm/internal/format/manifest"
	"rackswarm/internal/support/durable"
)

// HasSpaceForAllPieces reports whether the view would fit without a deletion if the store held none of its pieces.
func (v *View) HasSpaceForAllPieces() bool {
	var neededBytes int64
	for index := range v.pieceCount {
		neededBytes += getRecordSpace(v.getPieceSize(index)).Bytes
	}
	return neededBytes <= v.readAvailableBytes(neededBytes)
}

// ListAbsentPieces returns the indexes from start to end whose hashes the store lacks. The
// layout must have those hashes, but LearnHashes need not have reached them.
func (v *View) ListAbsentPieces(start, end int) (absent []int) {
	v.store.mutex.Lock()
	defer v.store.mutex.Unlock()
	for index := start; index < end; index++ {
		if stored := v.store.entries.findEntry(v.layout.Pieces[index].Hash); stored == nil || stored.state == stateAbsent {
			absent = append(absent, index)
		}
	}
	return absent
}

// WriteOrCachePiece is WritePiece, except that a piece which LearnHashes has not reached is stored as cache. Such a piece
// has no reservation: it is dropped if it needs a deletion or reserved space, and may be deleted until the view learns its hash.
func (v *View) WriteOrCachePiece(piece manifest.VerifiedPiece) error {
	s, sizeBytes := v.store, getRecordSpace(len(piece.GetBytes())).Bytes
	s.mutex.Lock()
	isKnown, missingBytes := piece.GetIndex() < len(v.entryIDs), v.missingBytes
	s.mutex.Unlock()
	if isKnown {
		return v.WritePiece(piece)
	}
	s.planMutex.RLock()
	defer s.planMutex.RUnlock()
	neededBytes := s.writingBytes.Add(sizeBytes) + missingBytes
	defer s.writingBytes.Add(-sizeBytes)
	if neededBytes > v.readAvailableBytes(neededBytes) {
		return nil
	}
	if err := s.appendPiece(piece, reference{v, piece.GetIndex()}); !durable.IsOutOfSpace(err) {
		return describeWriteError(err)
	}
	return nil
}
