package storage

import (
	"os"
	"path/filepath"

	"rackswarm/internal/format/manifest"
	"rackswarm/internal/format/record"
)

// getSymlinkPath returns the "current" symlink of channel, whose name is one path component.
func getSymlinkPath(dataDirectory, channel string) string {
	if channel == record.DefaultChannel {
		return filepath.Join(dataDirectory, currentName)
	}
	return filepath.Join(dataDirectory, channelsName, channel, currentName)
}

// GetActive returns the digest of the release that the symlink of channel points at, if there is one
// and it had a file when the store was opened.
func (s *Store) GetActive(channel string) (digest manifest.Digest, isActive bool) {
	path := getSymlinkPath(s.directory, channel)
	target, err := os.Readlink(path) // only once, since a switch may replace it
	if err != nil {
		return manifest.Digest{}, false
	}
	if digest, isActive = parseDigest(filepath.Base(target)); s.isLost(channel, digest) {
		return manifest.Digest{}, false
	}
	if !filepath.IsAbs(target) {
		target = filepath.Dir(path) + "/" + target // filepath.Join would resolve ".." without following symlinks.
	}
	// The target may have the name of a release, but be another directory.
	if expected, err := os.Stat(s.GetReleasePath(digest)); isActive && err == nil {
		if actual, _ := os.Stat(target); !os.SameFile(expected, actual) {
			return manifest.Digest{}, false
		}
	}
	return digest, isActive
}

// ListActive returns the active release of every channel that has a symlink.
func (s *Store) ListActive() map[string]manifest.Digest { return ListActive(s.directory) }

// ListActive is Store.ListActive for a reader that does not lock dataDirectory.
func ListActive(dataDirectory string) map[string]manifest.Digest {
	active, _ := listActive(dataDirectory)
	return active
}

// listActive returns an error if the result may lack a channel.
func listActive(dataDirectory string) (map[string]manifest.Digest, error) {
	channels := []string{record.DefaultChannel}
	entries, err := os.ReadDir(filepath.Join(dataDirectory, channelsName))
	if os.IsNotExist(err) {
		err = nil
	}
	for _, entry := range entries {
		channels = append(channels, entry.Name())
	}
	active := make(map[string]manifest.Digest)
	for _, channel := range channels {
		if digest, isActive := readActiveDigest(dataDirectory, channel); isActive {
			active[channel] = digest
		}
	}
	return active, err
}

func readActiveDigest(dataDirectory, channel string) (manifest.Digest, bool) {
	target, err := os.Readlink(getSymlinkPath(dataDirectory, channel))
	if err != nil {
		return manifest.Digest{}, false
	}
	return parseDigest(filepath.Base(target))
}

// GetManifestDigest returns the manifest digest of the open release with id, or zero.
func (s *Store) GetManifestDigest(id manifest.Digest) manifest.Digest {
	if r := s.getOpenRelease(id); r != nil {
		return r.getManifestDigest()
	}
	return manifest.Digest{}
}
