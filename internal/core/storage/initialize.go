package storage

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"rackswarm/internal/support/durable"
)

// createDataDirectory returns the absolute path of the directory, free of symlinks.
func createDataDirectory(path string) (string, error) {
	path, err := filepath.Abs(path)
	if err != nil {
		return "", err
	}
	if err := (disk{}).makeDirectories(path, publicDirectoryMode); err != nil {
		return "", err
	}
	return filepath.EvalSymlinks(path)
}

func (s *Store) initialize() error {
	formatErr := checkFormat(s.directory)
	if formatErr != nil && !errors.Is(formatErr, fs.ErrNotExist) {
		return formatErr
	}
	err := errors.Join(
		s.disk.makeDirectories(s.getPath(releasesName), publicDirectoryMode),
		s.disk.makeDirectories(s.getPath(manifestsName), privateDirectoryMode),
		s.disk.makeDirectories(s.getPath(indexesName), privateDirectoryMode),
		s.disk.makeDirectories(s.getPath(stateName), privateDirectoryMode),
	)
	if err != nil || formatErr == nil {
		return err
	}
	// The format file comes last, so that an interrupted initialization is repeated. Any
	// ancestor may be new, and an unprivileged user may be unable to open an old one.
	for path := s.directory; path != filepath.Dir(path); path = filepath.Dir(path) {
		if err := s.disk.syncPath(filepath.Dir(path)); errors.Is(err, fs.ErrPermission) || errors.Is(err, syscall.EINVAL) {
			break // EINVAL: a file system without fsync, such as a read-only image
		} else if err != nil {
			return err
		}
	}
	return durable.WriteFile(s.getPath(formatName), []byte(formatVersion+"\n"), sealedFileMode)
}

// checkDirectory returns an error unless the data directory is the one that Open locked.
func (s *Store) checkDirectory() error {
	locked, err := s.lock.Stat()
	if err != nil {
		return err
	}
	if actual, err := os.Stat(s.lock.Path()); err != nil || !os.SameFile(locked, actual) {
		return fmt.Errorf("data directory %q was emptied or replaced while in use", s.directory)
	}
	return nil
}

func checkFormat(directory string) error {
	content, err := os.ReadFile(filepath.Join(directory, formatName))
	if err != nil {
		return err
	}
	if actual := string(bytes.TrimSpace(content)); actual != formatVersion {
		return fmt.Errorf("unsupported format %.60q, expected %q", actual, formatVersion)
	}
	return nil
}
