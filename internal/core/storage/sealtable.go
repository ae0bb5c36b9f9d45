package storage

import (
	"io/fs"
	"os"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// fileStatus is the part of an inode that shows whether the file changed. No system
// call sets ctime to a chosen value, so every later change makes it differ.
type fileStatus struct {
	inode, linkCount uint64
	size             int64
	mode             fs.FileMode
	mtime, ctime     int64 // nanoseconds
}

func newFileStatus(info fs.FileInfo) fileStatus {
	stat := info.Sys().(*syscall.Stat_t)
	return fileStatus{
		inode:     stat.Ino,
		linkCount: uint64(stat.Nlink), //nolint:unconvert // Nlink has 32 bits on arm64.
		size:      stat.Size,
		mode:      info.Mode(),
		mtime:     stat.Mtim.Nano(),
		ctime:     stat.Ctim.Nano(),
	}
}

func statFile(path string) (fileStatus, error) {
	info, err := os.Lstat(path)
	if err != nil {
		return fileStatus{}, err
	}
	return newFileStatus(info), nil
}

// maxTimestampTick is the longest period of the kernel's coarse clock (CONFIG_HZ=100).
const maxTimestampTick = 10 * time.Millisecond

// waitForTimestampTick returns once a new write must get a ctime above the given one.
// Before Linux 6.13, all changes within one tick share a timestamp.
func waitForTimestampTick(ctime int64) {
	for start := time.Now(); time.Since(start) < 2*maxTimestampTick; time.Sleep(time.Millisecond) {
		var now unix.Timespec
		if unix.ClockGettime(unix.CLOCK_REALTIME_COARSE, &now) == nil && now.Nano() > ctime {
			return
		}
	}
}

// seal records that a file with this status had this content.
type seal struct {
	status     fileStatus
	content    contentKey
	verifiedAt time.Time
}

// sealTable holds the seals that this process made. They are kept by inode, so that
// releases which share a file through hard links share its seal.
type sealTable struct {
	// relinkMutex hides the moment between a link count change and the seal's update.
	relinkMutex sync.RWMutex

	mutex sync.Mutex
	seals map[uint64]seal
}

func newSealTable() *sealTable { return &sealTable{seals: make(map[uint64]seal)} }

func (t *sealTable) add(s seal) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.seals[s.status.inode] = s
}

func (t *sealTable) remove(inode uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	delete(t.seals, inode)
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
	t.relinkMutex.RLock()
	defer t.relinkMutex.RUnlock()
	status, err := statFile(path)
	s, isIntact := t.findByStatus(status)
	return s, err == nil && isIntact && s.content == content
}

// changeLinkCount calls change, which adds or removes a hard link of h's file and so
// changes its ctime. An intact seal stays intact unless the size, mode or mtime changed
// meanwhile.
func (t *sealTable) changeLinkCount(h *handle, change func() error) error {
	t.relinkMutex.Lock()
	defer t.relinkMutex.Unlock()
	before, err := h.file.Stat()
	if err != nil {
		return err
	}
	if err := change(); err != nil {
		return err
	}
	after, err := h.file.Stat()
	if err != nil {
		return err
	}
	if s, isIntact := t.findByStatus(newFileStatus(before)); isIntact {
		status := newFileStatus(after)
		s.status.linkCount, s.status.ctime = status.linkCount, status.ctime
		t.add(s)
	}
	return nil
}

// renew records that the file of s was verified again, unless s is no longer its seal.
func (t *sealTable) renew(s seal) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.seals[s.status.inode] == s {
		s.verifiedAt = time.Now()
		t.seals[s.status.inode] = s
	}
}
