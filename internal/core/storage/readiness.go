package storage

import (
	"cmp"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
)

// ErrIncomplete reports that the active release lacks pieces, for example during a repair.
var ErrIncomplete = errors.New("the active release is incomplete")

// CheckActiveComplete returns nil if channel has an active release of which every piece is verified and durable.
func (s *Store) CheckActiveComplete(channel string) error {
	id, isActive := s.GetActive(channel)
	if !isActive {
		return ErrNoActiveRelease
	}
	if r := s.getOpenRelease(id); r == nil || !r.isComplete() {
		return ErrIncomplete
	}
	return checkVariant(getSymlinkPath(s.directory, channel))
}

// ResolveActive returns the symlink of channel, if it names a release whose files are all sealed. It needs only the
// permissions of a reader of that release. An error matches ErrNoActiveRelease or ErrIncomplete if an agent may end it.
func ResolveActive(dataDirectory, channel string) (symlinkPath string, err error) {
	symlinkPath = getSymlinkPath(dataDirectory, channel)
	fileCount := 0
	if _, err = os.Readlink(symlinkPath); err == nil {
		err = filepath.WalkDir(symlinkPath+"/", func(_ string, entry fs.DirEntry, err error) error {
			if err != nil || entry.IsDir() {
				return err
			}
			fileCount++
			info, err := entry.Info()
			if err == nil && info.Mode().Perm() == 0o600 { // the mode during a download
				return ErrIncomplete
			}
			return err
		})
	}
	if errors.Is(err, fs.ErrNotExist) || err == nil && fileCount == 0 {
		err = ErrNoActiveRelease
	}
	return symlinkPath, cmp.Or(err, checkVariant(symlinkPath))
}
