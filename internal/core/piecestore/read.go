package piecestore

import (
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"sync"
	"syscall"

	"rackswarm/internal/format/manifest"
	"rackswarm/internal/support/directio"
	"rackswarm/internal/support/durable"
)

// minDirectReadSize is the size from which a read does without readahead.
const minDirectReadSize = 256 << 10

// ErrPieceNotHeld reports a read of a piece that is absent or was found damaged.
var ErrPieceNotHeld = errors.New("piece is not held")

// ReadPiece returns the verified piece at index, in buffer if its capacity suffices.
// A damaged piece is withdrawn from every view.
func (v *View) ReadPiece(index int, buffer []byte) ([]byte, error) {
	stored, where, err := v.findPiece(index)
	if err != nil {
		return nil, err
	}
	if where.pack == nil || where.size != v.getPieceSize(index) {
		return nil, fmt.Errorf("read piece %d: %w", index, ErrPieceNotHeld)
	}
	data := slices.Grow(buffer[:0], where.size)[:where.size]
	err = v.store.readRecord(where, data)
	if err == nil && !v.store.isIntact(stored, data) {
		err = manifest.ErrHashMismatch
	}
	switch {
	case err == nil:
		return data, nil
	case !isDamage(err):
		return nil, fmt.Errorf("read piece %d: %w", index, err)
	}
	v.store.withdrawDamaged(stored.hash, where, err)
	return nil, fmt.Errorf("read piece %d: %w", index, ErrPieceNotHeld)
}

func (s *Store) readRecord(where location, data []byte) error {
	return errors.Join(s.options.injectReadError(), readFileAt(where.pack.path, data, where.offset+int64(recordHeaderSize)))
}

// readFileAt opens the file for each read, so that it needs no cache of descriptors, and notices a deleted pack.
func readFileAt(path string, data []byte, offset int64) error {
	if len(data) < minDirectReadSize && tryRawRead(path, data, offset) {
		return nil
	}
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	// Filling the page cache with a delta's base costs more CPU time than hashing it, and evicts the upload.
	if len(data) >= minDirectReadSize && !directio.IsCached(file, offset, len(data)) {
		return directio.ReadFileAt(path, data, offset)
	}
	_, err = file.ReadAt(data, offset)
	return err
}

// tryRawRead reports whether one pread(2) has filled data. It makes no os.File, whose
// poller and finalizer take global locks that cost more than a small read.
func tryRawRead(path string, data []byte, offset int64) bool {
	descriptor, err := syscall.Open(path, syscall.O_RDONLY|syscall.O_CLOEXEC, 0)
	if err != nil {
		return false
	}
	readCount, err := syscall.Pread(descriptor, data, offset)
	return syscall.Close(descriptor) == nil && err == nil && readCount == len(data)
}

// isLost reports whether the stored bytes are certainly wrong or gone.
func isLost(err error) bool {
	return errors.Is(err, manifest.ErrHashMismatch) || durable.IsDataLoss(err)
}

// isDamage tells an error of the stored bytes, which may be temporary, from one such as a lack
// of descriptors.
func isDamage(err error) bool {
	return isLost(err) || errors.Is(err, syscall.EIO) || errors.Is(err, syscall.EACCES) || isCorruptMetadata(err)
}

// isCorruptMetadata reports whether err lasts until the file system is repaired.
func isCorruptMetadata(err error) bool {
	return errors.Is(err, syscall.EUCLEAN) || errors.Is(err, syscall.EBADMSG)
}

// withdrawDamaged withdraws the piece with hash, unless it has left where.
func (s *Store) withdrawDamaged(hash manifest.Digest, where location, cause error) {
	s.mutex.Lock()
	damaged := s.entries.findEntry(hash)
	isCurrent := damaged != nil && s.getLocation(damaged) == where
	if isCurrent {
		s.withdrawPiece(damaged)
	}
	s.mutex.Unlock()
	if isCurrent {
		s.options.Logger.Warn("stored piece is damaged", "path", where.pack.path, "offset", where.offset, "error", cause)
	}
}

// OpenFile returns a reader of the file at fileIndex in the view's layout. It keeps the
// last piece that it has read.
func (v *View) OpenFile(fileIndex int) io.ReaderAt {
	return &fileReader{view: v, pieces: v.layout.Files[fileIndex].Pieces, fileIndex: fileIndex}
}

type fileReader struct {
	view      *View
	pieces    []int32
	fileIndex int

	mutex          sync.Mutex
	cached         []byte // nil if no piece is cached
	cachedPosition int
}

func (r *fileReader) ReadAt(buffer []byte, offset int64) (readCount int, err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for readCount < len(buffer) {
		position, start := r.view.getOffsets().FindPosition(r.fileIndex, max(0, offset))
		if offset < 0 || position == len(r.pieces) {
			return readCount, io.EOF
		}
		if r.cached == nil || r.cachedPosition != position {
			if r.cached, err = r.view.ReadPiece(int(r.pieces[position]), r.cached); err != nil {
				return readCount, err
			}
			r.cachedPosition = position
		}
		copiedCount := copy(buffer[readCount:], r.cached[offset-start:])
		readCount, offset = readCount+copiedCount, offset+int64(copiedCount)
	}
	return readCount, nil
}
