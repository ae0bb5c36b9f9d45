package storage

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"syscall"

	"rackswarm/internal/core/volume"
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

func (s *Store) initialize(directory string) (err error) {
	formatErr := checkFormat(directory)
	if formatErr != nil && !errors.Is(formatErr, fs.ErrNotExist) {
		return formatErr
	}
	if err := s.createSubdirectories(directory); err != nil {
		return err
	}
	if s.directories, err = resolveDirectories(directory); err != nil {
		return err
	}
	// The format file comes last, so that an interrupted initialization is repeated.
	if formatErr != nil {
		if err := s.writeFormat(); err != nil {
			return err
		}
	}
	if err := s.recordPathIdentities(); err != nil {
		return err
	}
	if s.activated, err = listActive(directory); err != nil {
		return err
	}
	s.findLostReleases()
	s.volume = volume.Volume{Directory: s.releasesDirectory, ReservePercent: reservePercent, ReserveBytes: s.options.ReserveBytes, MinReservePercent: s.options.MinReservePercent}
	s.seals = openSealTable(s.disk, filepath.Join(s.indexesDirectory, sealLogName), readMountID(s.releasesDirectory))
	s.watcher = newWatcher(isLocalFileSystem(s.releasesDirectory) && !s.options.isWatchDisabled)
	s.probeClones()
	return s.loadInventory()
}

func (s *Store) createSubdirectories(directory string) error {
	return errors.Join(
		s.disk.makeDirectories(filepath.Join(directory, releasesName), publicDirectoryMode),
		s.disk.makeDirectories(filepath.Join(directory, manifestsName), privateDirectoryMode),
		s.disk.makeDirectories(filepath.Join(directory, indexesName), privateDirectoryMode),
		s.disk.makeDirectories(filepath.Join(directory, stateName), privateDirectoryMode),
	)
}

func (s *Store) writeFormat() error {
	// Any ancestor may be new, and an unprivileged user may be unable to open an old one.
	for path := s.directory; path != filepath.Dir(path); path = filepath.Dir(path) {
		if err := s.disk.syncPath(filepath.Dir(path)); errors.Is(err, fs.ErrPermission) || errors.Is(err, syscall.EINVAL) {
			break // EINVAL: a file system without fsync, such as a read-only image
		} else if err != nil {
			return err
		}
	}
	return durable.WriteFile(filepath.Join(s.directory, formatName), []byte(formatVersion+"\n"), finalFileMode)
}

func checkFormat(directory string) error {
	content, err := durable.ReadReplaceableFile(filepath.Join(directory, formatName))
	if err != nil {
		return err
	}
	if content == nil {
		return fmt.Errorf("a readable %q %w", formatName, fs.ErrNotExist)
	}
	if actual := string(bytes.TrimSpace(content)); actual != formatVersion {
		return fmt.Errorf("unsupported format %.60q, expected %q", actual, formatVersion)
	}
	return nil
}

func (s *Store) recordPathIdentities() (err error) {
	paths := []string{s.lock.Path(), s.GetStateDirectory()}
	if path := filepath.Join(s.directory, releasesName); path != s.releasesDirectory {
		paths = append(paths, path)
	}
	s.releasesDevice = readDevice(s.releasesDirectory)
	s.identities, err = durable.ReadPathIdentities(paths...)
	return err
}

// checkDirectory returns an error unless the data directory is the one that Open locked. It
// restores what a running process can: the other subdirectories, and the open manifests.
func (s *Store) checkDirectory() error {
	if err := s.identities.CheckUnchanged(); err != nil {
		return err
	}
	if device := readDevice(s.releasesDirectory); device != 0 && device != s.releasesDevice {
		return fmt.Errorf("%s was mounted over or unmounted while in use; restart the process", s.releasesDirectory)
	}
	_ = s.createSubdirectories(s.directory) // The next write reports a failure.
	for _, r := range s.listOpenReleases() {
		l := cmp.Or(r.committed.Load(), r.layout)
		if _, err := statFile(s.getDocumentPath(l)); errors.Is(err, fs.ErrNotExist) {
			_ = s.saveManifest(l) // The next check tries again.
		}
	}
	return nil
}
