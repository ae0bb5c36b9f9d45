package storage

import (
	"cmp"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"sync"

	"rackswarm/internal/format/topology"
	"rackswarm/internal/support/durable"
)

// A channel is ready if its symlink names a release without a missing piece, in the variant that the server's
// labels select. The agent stores each exception as a file beside the symlink, where a reader of the release can see it.

// incompleteSuffix names a file that exists while the agent knows that the release of a symlink lacks pieces.
const incompleteSuffix = ".incomplete"

// ErrIncomplete reports that the active release lacks pieces, for example during a repair.
var ErrIncomplete = errors.New("the active release is incomplete")

// incompleteMarks has, by channel, whether the file with incompleteSuffix exists. mutex is held during a change of that.
type incompleteMarks struct {
	mutex    sync.Mutex
	isMarked map[string]bool
	// lockedFile has the locks of setLock, or is nil.
	lockedFile *os.File
}

// CheckActiveComplete returns nil if channel has an active release of which every piece is verified and durable.
func (s *Store) CheckActiveComplete(channel string) error {
	s.UpdateIncompleteMark(channel)
	id, isActive := s.GetActive(channel)
	if !isActive {
		return ErrNoActiveRelease
	}
	if r := s.getOpenRelease(id); r == nil || !r.isComplete() {
		if nextID, _ := s.GetActive(channel); nextID != id { // The release may have been closed after a switch.
			return s.CheckActiveComplete(channel)
		}
		return ErrIncomplete
	}
	return checkVariant(getSymlinkPath(s.directory, channel))
}

// UpdateIncompleteMark tells ResolveActive whether the active release of channel lacks pieces. It changes
// nothing while that release is closed, and uses the disk only after a change. The next call repeats a failed write.
func (s *Store) UpdateIncompleteMark(channel string) {
	s.incompleteMarks.mutex.Lock()
	defer s.incompleteMarks.mutex.Unlock()
	s.mutex.Lock()
	id := s.activated[channel]
	_, isIncomplete := s.lostReleases[channel]
	s.mutex.Unlock()
	if !isIncomplete {
		r := s.getOpenRelease(id)
		if r == nil {
			return
		}
		isIncomplete = !r.isComplete()
	}
	s.storeIncompleteMarkLocked(channel, isIncomplete)
}

// UpdateUnsubscribedMarks is UpdateIncompleteMark for the other channels, whose release is open if a subscribed channel has it too.
// That release may be closed at any time, after which nothing removes a mark. So only a damaged or missing piece sets one, and a pending check does not.
func (s *Store) UpdateUnsubscribedMarks(isSubscribed func(channel string) bool) {
	s.incompleteMarks.mutex.Lock()
	defer s.incompleteMarks.mutex.Unlock()
	for channel, id := range s.listActivated() {
		if r := s.getOpenRelease(id); r != nil && !isSubscribed(channel) {
			if isComplete := r.isComplete(); isComplete || r.GetDamagedPieceCount() > 0 || r.hasMissingExtents() {
				s.storeIncompleteMarkLocked(channel, !isComplete)
			}
		}
	}
}

// hasMissingExtents is false until the stored files have been scanned and the manifest is bound, and for extents that only await a sync.
func (r *Release) hasMissingExtents() bool {
	isScanned := r.isLoaded.Load() && r.committed.Load() != nil
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return isScanned && r.missingBytes > 0
}

// storeIncompleteMarkLocked requires the mutex of incompleteMarks.
func (s *Store) storeIncompleteMarkLocked(channel string, isIncomplete bool) {
	marks := &s.incompleteMarks
	if isMarked, isKnown := marks.isMarked[channel]; isKnown && isMarked == isIncomplete {
		return
	}
	if marks.isMarked == nil {
		marks.isMarked = map[string]bool{}
	}
	_ = marks.setLock(s.directory, channel, isIncomplete) // It matters only while storeMark fails, and is then repeated.
	if delete(marks.isMarked, channel); s.storeMark(getSymlinkPath(s.directory, channel)+incompleteSuffix, isIncomplete) == nil {
		marks.isMarked[channel] = isIncomplete
	}
}

// storeMark creates or removes the file at path, whose content has no meaning.
func (s *Store) storeMark(path string, isSet bool) error {
	if !isSet {
		if err := os.Remove(path); !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		return nil
	}
	err := durable.WriteFile(path, nil, 0o644)
	if durable.IsOutOfSpace(err) && os.Link(filepath.Join(s.directory, formatName), path) == nil { // A link needs no inode.
		return nil
	}
	return err
}

// ResolveActive returns the symlink of channel, if that is ready. It needs only the permissions of a reader of the
// release. labels may be empty. An error matches ErrNoActiveRelease or ErrIncomplete if an agent may end it.
func ResolveActive(dataDirectory, channel string, labels topology.Labels) (symlinkPath string, err error) {
	symlinkPath = getSymlinkPath(dataDirectory, channel)
	hasFile := false
	if _, err = os.Readlink(symlinkPath); err == nil {
		err = filepath.WalkDir(symlinkPath+"/", func(path string, entry fs.DirEntry, err error) error {
			switch {
			case errors.Is(err, fs.ErrPermission) && path != symlinkPath+"/":
				return fs.SkipDir // Every directory of a release is public.
			case err != nil || entry.IsDir():
				return err
			default:
				hasFile = true
				return fs.SkipAll
			}
		})
	}
	if errors.Is(err, fs.ErrNotExist) || err == nil && !hasFile {
		err = ErrNoActiveRelease
	}
	if _, markErr := os.Lstat(symlinkPath + incompleteSuffix); err == nil && markErr == nil {
		err = ErrIncomplete
	}
	if err == nil {
		err = checkIncompleteLock(dataDirectory, channel)
	}
	if err == nil && labels != "" && hasOtherVariant(symlinkPath, labels) {
		err = errWrongVariant
	}
	return symlinkPath, cmp.Or(err, checkVariant(symlinkPath))
}
