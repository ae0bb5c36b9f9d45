package tracker

import (
	"bytes"
	"os"
	"path/filepath"
	"sync"

	"rackswarm/internal/core/storage"
)

const mountFileName = "mount"

// mountFile names the mount on which the tracker's disk was last known to be current. A snapshot
// of the block device can take the place of that disk only in a later mount.
type mountFile struct {
	path    string
	mountID []byte // of the current mount
	once    sync.Once
}

func newMountFile(directory string) *mountFile {
	return &mountFile{path: filepath.Join(directory, mountFileName), mountID: storage.IdentifyMount(directory)}
}

func (f *mountFile) isCurrent() bool {
	stored, _ := os.ReadFile(f.path) // An unreadable file matches no mount.
	return bytes.Equal(stored, f.mountID)
}

// storeOnce needs no sync, since a crash of the host ends the mount.
func (f *mountFile) storeOnce() {
	f.once.Do(func() {
		if !f.isCurrent() {
			_ = os.WriteFile(f.path, f.mountID, 0o600) // A failure only makes the next start stricter.
		}
	})
}
