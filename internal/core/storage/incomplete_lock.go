package storage

import (
	"errors"
	"hash/crc32"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// A read-only disk cannot store the file with incompleteSuffix. So the agent also holds a
// lock on one byte of the format file for each incomplete channel, which needs no write.

func describeIncompleteLock(channel string, lockType int16) *unix.Flock_t {
	return &unix.Flock_t{Type: lockType, Whence: io.SeekStart, Start: int64(crc32.ChecksumIEEE([]byte(channel))), Len: 1}
}

// setLock requires mutex.
func (m *incompleteMarks) setLock(dataDirectory, channel string, isSet bool) (err error) {
	lockType := int16(unix.F_UNLCK)
	if isSet {
		lockType = unix.F_RDLCK
	}
	if m.lockedFile == nil {
		if m.lockedFile, err = os.Open(filepath.Join(dataDirectory, formatName)); err != nil {
			return err
		}
	}
	return unix.FcntlFlock(m.lockedFile.Fd(), unix.F_OFD_SETLK, describeIncompleteLock(channel, lockType))
}

func (m *incompleteMarks) releaseLocks() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	_ = m.lockedFile.Close() // It is read-only, and may be nil.
}

// checkIncompleteLock returns ErrIncomplete if an agent holds the lock of channel.
func checkIncompleteLock(dataDirectory, channel string) error {
	file, err := os.Open(filepath.Join(dataDirectory, formatName))
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, fs.ErrPermission) {
		return nil
	} else if err != nil {
		return err
	}
	defer file.Close()
	// A file system that cannot test a lock has none.
	if lock := describeIncompleteLock(channel, unix.F_WRLCK); unix.FcntlFlock(file.Fd(), unix.F_OFD_GETLK, lock) == nil && lock.Type != unix.F_UNLCK {
		return ErrIncomplete
	}
	return nil
}
