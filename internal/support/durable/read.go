package durable

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"rackswarm/internal/support/directio"
)

const (
	// readRetryTimeout is how long an EIO of a state file counts as temporary.
	readRetryTimeout  = 3 * time.Second
	readRetryInterval = 250 * time.Millisecond
	// maxProbedFileCount bounds the reads from a device that may be failing.
	maxProbedFileCount = 8
)

// ReadReplaceableFile is os.ReadFile for a state file that the caller can rebuild. It repeats a read that
// fails with EIO. If the error lasts, as for a bad sector, it returns nil twice, so that the caller's
// validation treats the file like any other damaged one. If the whole device fails, it returns the error.
func ReadReplaceableFile(path string) ([]byte, error) {
	for start := time.Now(); time.Since(start) < readRetryTimeout; time.Sleep(readRetryInterval) {
		if content, err := os.ReadFile(path); !errors.Is(err, syscall.EIO) {
			return content, err
		}
	}
	err := probeDevice(filepath.Dir(path))
	if isDeviceFailure(err) && (!errors.Is(err, syscall.EROFS) || !hasReadableFile(filepath.Dir(path))) {
		return nil, &fs.PathError{Op: "read", Path: path, Err: syscall.EIO}
	}
	return nil, nil
}

// isDeviceFailure classifies a result of probeDevice. On a failing device, ext4 also returns EROFS and ENOMEM.
func isDeviceFailure(err error) bool {
	return err != nil && !IsOutOfSpace(err) && !errors.Is(err, fs.ErrPermission) && !errors.Is(err, errors.ErrUnsupported) && !errors.Is(err, syscall.EINVAL)
}

// probeDevice writes a page to an unnamed file in directory, and reads it back from the device.
func probeDevice(directory string) error {
	file, err := os.OpenFile(directory, os.O_RDWR|unix.O_TMPFILE|unix.O_DIRECT, 0o600)
	if err != nil {
		return err
	}
	defer file.Close()
	page := new(directio.Buffer).Resize(os.Getpagesize())
	if _, err := file.WriteAt(page, 0); err != nil {
		return err
	}
	return directio.ReadAt(file, page, 0)
}

// hasReadableFile is the probe of a read-only file system. It reports whether one of the first
// maxProbedFileCount files below directory that are not empty can be read from the device.
func hasReadableFile(directory string) (isReadable bool) {
	probedCount := 0
	_ = filepath.WalkDir(directory+"/", func(path string, entry fs.DirEntry, _ error) error { // An unreadable directory has no such file.
		if entry == nil || !entry.Type().IsRegular() {
			return nil
		}
		if info, err := entry.Info(); err == nil && info.Size() > 0 {
			isReadable, probedCount = directio.ReadFileAt(path, make([]byte, 1), 0) == nil, probedCount+1
		}
		if isReadable || probedCount == maxProbedFileCount {
			return fs.SkipAll
		}
		return nil
	})
	return isReadable
}
