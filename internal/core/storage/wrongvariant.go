package storage

import (
	"errors"
	"fmt"
	"io/fs"
	"os"

	"rackswarm/internal/support/durable"
)

// wrongVariantSuffix names an empty file beside the symlink of a channel, where a reader of the release can see it.
const wrongVariantSuffix = ".wrong-variant"

// MarkWrongVariant records whether the symlink of channel names files for other hardware, which then count as no active release.
func (s *Store) MarkWrongVariant(channel string, isWrong bool) error {
	path := getSymlinkPath(s.directory, channel) + wrongVariantSuffix
	if isWrong {
		return durable.WriteFile(path, nil, 0o644)
	}
	if err := os.Remove(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

func checkVariant(symlinkPath string) error {
	if _, err := os.Lstat(symlinkPath + wrongVariantSuffix); err == nil {
		return fmt.Errorf("%w for the server's labels", ErrNoActiveRelease)
	}
	return nil
}
