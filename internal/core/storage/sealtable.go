package storage

import (
	"bytes"
	"maps"
	"math"
	"os"
	"slices"
	"sync"
	"time"

	"rackswarm/internal/core/retention"
)

const (
	// maxSealAge is how long a seal spares a release from hashing a file.
	maxSealAge = retention.MaxVerificationAge
	// earlierMountAge exceeds the age of every seal from the present mount.
	earlierMountAge time.Duration = math.MaxInt64
	// maxObsoleteSealRecords is how many records the log may have beyond twice the seals.
	maxObsoleteSealRecords = 1024
)

// seal records that a file with this status had this content.
type seal struct {
	status  fileStatus
	content contentKey
	// verifiedAt is when the oldest part was hashed, as a bootClock reading. It is 0 for a seal
	// from an earlier mount, since a crash or a file system check can change data unnoticed.
	verifiedAt int64
}

// sealTable holds the seals of a store. They are kept by inode, so that a seal
// moves with its file. A log that is never synced carries them over a restart.
type sealTable struct {
	bootClock

	disk    disk
	logPath string
	mountID mountID
	// isNewMount is set unless the log was written in this mount. A power loss may have emptied it.
	isNewMount bool

	logMutex    sync.Mutex
	loggedCount int // the records in the log, or -1 if it must be rewritten

	mutex sync.Mutex
	seals map[uint64]seal
	// inodeLocks hides the moment between a change of an inode's links and its seal's update.
	inodeLocks map[uint64]chan struct{}
	unlogged   []seal // a seal without a link count stands for a removal
}

func openSealTable(d disk, logPath string, currentMount mountID) *sealTable {
	t := &sealTable{bootClock: newBootClock(), disk: d, logPath: logPath, mountID: currentMount, loggedCount: -1, seals: make(map[uint64]seal), inodeLocks: make(map[uint64]chan struct{})}
	encoded, _ := os.ReadFile(logPath) // A lost log only costs hashing.
	t.isNewMount = !bytes.HasPrefix(encoded, encodeSealLogHeader(currentMount))
	for _, s := range parseSealLog(encoded, currentMount) {
		if t.seals[s.status.inode] = s; s.status.linkCount == 0 {
			delete(t.seals, s.status.inode)
		}
	}
	return t
}

// getAge returns earlierMountAge for a seal from an earlier mount.
func (t *sealTable) getAge(s seal) time.Duration {
	if s.verifiedAt == 0 {
		return earlierMountAge
	}
	return time.Duration(t.getReading() - s.verifiedAt)
}

func (t *sealTable) isFresh(s seal) bool { return t.getAge(s) >= 0 && t.getAge(s) < maxSealAge }

// writeLog appends the changes since its last call.
func (t *sealTable) writeLog() {
	t.logMutex.Lock()
	defer t.logMutex.Unlock()
	t.mutex.Lock()
	records := t.unlogged
	t.unlogged = nil
	isRewritten := len(records) > 0 && (t.loggedCount < 0 || t.loggedCount > 2*len(t.seals)+maxObsoleteSealRecords)
	var encoded []byte
	if isRewritten {
		records, encoded, t.loggedCount = slices.Collect(maps.Values(t.seals)), encodeSealLogHeader(t.mountID), 0
	}
	t.mutex.Unlock()
	for _, s := range records {
		encoded = appendSealRecord(encoded, s)
	}
	if t.loggedCount += len(records); len(encoded) > 0 && t.disk.appendFile(t.logPath, encoded, isRewritten) != nil {
		// A log that lacks a removal must not be used.
		t.loggedCount = -1
		_ = t.disk.removeAll(t.logPath)
	}
}

func (t *sealTable) add(s seal) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.addLocked(s)
}

func (t *sealTable) addLocked(s seal) {
	t.seals[s.status.inode] = s
	t.unlogged = append(t.unlogged, s)
}

func (t *sealTable) remove(inode uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if _, isPresent := t.seals[inode]; isPresent {
		delete(t.seals, inode)
		t.unlogged = append(t.unlogged, seal{status: fileStatus{inode: inode}})
	}
}

// renew records that the file of s was hashed again from verifiedAt on, unless s is no longer its seal.
func (t *sealTable) renew(s seal, verifiedAt int64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.seals[s.status.inode] == s {
		s.verifiedAt = verifiedAt
		t.addLocked(s)
	}
}

// findByStatus returns the seal of a file that has not changed since it was sealed.
func (t *sealTable) findByStatus(status fileStatus) (seal, bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	s, isPresent := t.seals[status.inode]
	return s, isPresent && s.status == status
}

// findIntact returns the seal of the file at path, if that file was sealed with the
// given content and has not changed since.
func (t *sealTable) findIntact(path string, content contentKey) (seal, bool) {
	status, err := statFile(path)
	s, isIntact := t.findByStatus(status)
	if err == nil && !isIntact {
		defer t.lockInode(status.inode)()
		status, err = statFile(path)
		s, isIntact = t.findByStatus(status)
	}
	return s, err == nil && isIntact && s.content == content
}

// lockInode locks one inode only, so that a slow deletion delays nothing else.
func (t *sealTable) lockInode(inode uint64) (unlock func()) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for unlocked := t.inodeLocks[inode]; unlocked != nil; unlocked = t.inodeLocks[inode] {
		t.mutex.Unlock()
		<-unlocked
		t.mutex.Lock()
	}
	t.inodeLocks[inode] = make(chan struct{})
	return func() {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		close(t.inodeLocks[inode])
		delete(t.inodeLocks, inode)
	}
}

// findInheritable returns the time of verification of h's file, if the file is at path and
// has an intact, fresh seal for content. Otherwise it returns 0.
func (t *sealTable) findInheritable(h *handle, content contentKey) (verifiedAt int64) {
	if s, isIntact := t.findIntact(h.file.Name(), content); isIntact && t.isFresh(s) && s.status.inode == h.opened.inode {
		return s.verifiedAt
	}
	return 0
}

// changeLinks calls change, which adds, moves or removes a name of the file at path and so
// changes its ctime. An intact seal stays intact unless the size, mode or mtime changed
// meanwhile. Calls for one file do not overlap, so the status that change receives stays current.
func (t *sealTable) changeLinks(path string, change func(fileStatus) error) error {
	file, err := openStatusOnly(path)
	if err != nil {
		return err
	}
	defer file.Close() // Freeing the blocks of a removed file holds no lock.
	before, err := statOpenFile(file)
	if err != nil {
		return err
	}
	defer t.lockInode(before.inode)()
	if before, err = statOpenFile(file); err == nil {
		err = change(before)
	}
	if err != nil {
		return err
	}
	after, err := statOpenFile(file)
	// With whole seconds, the new ctime would hide the changes of up to a second.
	if err != nil || after.linkCount == 0 || isWholeSecond(after.ctime) || !t.updateLinks(before, after) {
		t.remove(before.inode)
	}
	return nil
}

// updateLinks reports false unless the file had an intact seal before the change of its links.
func (t *sealTable) updateLinks(before, after fileStatus) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	s := t.seals[before.inode]
	if s.status != before {
		return false
	}
	s.status.linkCount, s.status.ctime = after.linkCount, after.ctime
	t.addLocked(s)
	return true
}
