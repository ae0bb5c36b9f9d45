package storage

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"path/filepath"

	"rackswarm/internal/format/manifest"
	"rackswarm/internal/format/record"
	"rackswarm/internal/support/durable"
)

// ErrSymlinkNotSynced reports that the symlink names the release, but a power loss may undo that. The scrub repeats the sync.
var ErrSymlinkNotSynced = errors.New("the symlink is switched, but not durable")

// Activate points the symlink of channel at r, durably and by one atomic rename, and
// returns the release's directory. The error matches ErrNotSealed if the release is
// incomplete or a file changed after sealing; the caller then repeats WaitSealed.
// Unless it matches ErrSymlinkNotSynced, the symlink is unchanged after an error.
// Activating a retained release is a rollback. The caller decides the order.
func (s *Store) Activate(channel string, r *Release) (string, error) {
	return s.ActivateIfPermitted(channel, r, permitSwitch)
}

func permitSwitch() error { return nil }

// ActivateIfPermitted is Activate, and calls checkSwitch directly before the rename, since the steps
// until then may block on the disk. An error of checkSwitch ends it. checkSwitch must not activate a release.
func (s *Store) ActivateIfPermitted(channel string, r *Release, checkSwitch func() error) (string, error) {
	s.activationMutex.Lock()
	defer s.activationMutex.Unlock()
	if err := s.activateRelease(channel, r, checkSwitch); err != nil {
		return "", fmt.Errorf("activate release %s: %w", r.id, err)
	}
	return r.directory, nil
}

// activateRelease is ActivateIfPermitted for a caller that holds activationMutex.
func (s *Store) activateRelease(channel string, r *Release, checkSwitch func() error) error {
	if !r.beginCall() {
		return ErrClosed
	}
	defer r.calls.Done()
	if r.committed.Load() == nil || !r.IsSealed() {
		return ErrNotSealed
	}
	s.mutex.Lock()
	activeID, isInService := s.activated[channel], s.isActivatedLocked(r.id)
	s.mutex.Unlock()
	isSwitch := activeID != r.id
	if isSwitch {
		r.acceptsOldSeals.Store(false)
	}
	// This frees descriptors, and one that is open for writing would keep a file from being executed.
	s.handles.evictAll()
	defer s.seals.writeLog()
	if err := r.repairTree(isInService); err != nil {
		return newDiskError(err)
	}
	if !r.checkSeals(0, len(r.files)) || isSwitch && !r.checkExemptions(channel, activeID) {
		return ErrNotSealed
	}
	var checkErr error
	renameIfPermitted := func(oldPath, newPath string) error {
		if checkErr = cmp.Or(checkErr, checkSwitch()); checkErr != nil {
			return checkErr
		}
		return s.disk.rename(oldPath, newPath)
	}
	// Until the rename is durable, the inode of the replaced symlink must stay allocated on the disk.
	if replaced, err := openStatusOnly(getSymlinkPath(s.directory, channel)); err == nil {
		defer replaced.Close()
	}
	err := s.replaceSymlink(channel, r.id, renameIfPermitted)
	if checkErr == nil && durable.IsOutOfSpace(err) && s.releaseMetadataReserve() {
		err = s.replaceSymlink(channel, r.id, renameIfPermitted)
	}
	if checkErr != nil {
		return checkErr
	}
	// A rename may take effect although it reports an error.
	if linkedID, _ := readActiveDigest(s.directory, channel); err != nil && (!isSwitch || linkedID != r.id) {
		return newDiskError(err)
	}
	s.mutex.Lock()
	s.activated[channel], s.activatedIDs = r.id, nil
	delete(s.lostReleases, channel)
	s.changeCount++
	s.mutex.Unlock()
	err = s.syncSymlinks(channel)
	if s.hasUnsyncedSymlinks = err != nil; err != nil {
		return fmt.Errorf("%w: %w", ErrSymlinkNotSynced, newDiskError(err))
	}
	s.createSpareSymlinks(r.id)
	r.createSpareFiles()
	return nil
}

// replaceSymlink points the symlink of channel at a release by one atomic rename, without syncing.
func (s *Store) replaceSymlink(channel string, id manifest.Digest, rename func(oldPath, newPath string) error) error {
	path := getSymlinkPath(s.directory, channel)
	if err := s.prepareSymlinkPath(channel); err != nil {
		return err
	}
	if err := s.disk.makeDirectories(filepath.Dir(path), publicDirectoryMode); err != nil {
		return err
	}
	nextPath, isNested := path+".next", channel != record.DefaultChannel
	target := getSymlinkTarget(id, isNested)
	// In a directory that is linked to another disk, ".." does not lead to the data directory.
	parent, err := filepath.EvalSymlinks(filepath.Dir(path))
	if parent != filepath.Dir(path) {
		target = s.GetReleasePath(id)
	}
	if err == nil {
		err = s.disk.removeOrRenamePath(nextPath)
	}
	if err == nil {
		err = s.createDurableSymlink(target, nextPath, id, isNested)
	}
	if sparePath := s.getSpareSymlinkPath(id, isNested); durable.IsOutOfSpace(err) && !filepath.IsAbs(target) {
		// A hard link keeps the spare for the next switch, but on tmpfs it counts as an inode.
		if s.disk.link(sparePath, nextPath) == nil {
			err = nil
		} else if rename(sparePath, path) == nil {
			return nil
		}
	}
	if err != nil {
		return err
	}
	return rename(nextPath, path)
}

// syncSymlinks makes the symlink of every channel durable. A process may have died between the
// rename and the sync, so that a power loss could still bring back the previous target.
// It omits a symlink that this process has synced with the same target, except those of replacedChannels.
func (s *Store) syncSymlinks(replacedChannels ...string) error {
	s.symlinkSyncMutex.Lock()
	defer s.symlinkSyncMutex.Unlock()
	for _, channel := range replacedChannels {
		delete(s.syncedSymlinks, channel)
	}
	paths, activated := pathSet{s.directory: {}}, s.listActivated()
	for channel, id := range activated {
		if s.syncedSymlinks[channel] != id {
			paths.addWithParents(filepath.Dir(getSymlinkPath(s.directory, channel)), s.directory)
		}
	}
	err := s.syncPaths(paths)
	if err == nil {
		s.syncedSymlinks = activated
	}
	return err
}

func (s *Store) listActivated() map[string]manifest.Digest {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return maps.Clone(s.activated)
}

// getSymlinkTarget returns the target of the default channel's symlink or, if isNested, of any other.
func getSymlinkTarget(id manifest.Digest, isNested bool) string {
	if isNested {
		return filepath.Join("..", "..", releasesName, id.String())
	}
	return filepath.Join(releasesName, id.String())
}

// getSpareSymlinkPath returns a symlink that can be linked or renamed into place when no inode is free.
func (d directories) getSpareSymlinkPath(id manifest.Digest, isNested bool) string {
	if isNested {
		return d.getIndexPath(id) + ".channel"
	}
	return d.getIndexPath(id) + ".current"
}

func (d directories) listSpareSymlinks(id manifest.Digest) []string {
	return []string{d.getSpareSymlinkPath(id, false), d.getSpareSymlinkPath(id, true)}
}

// createSpareSymlinks ignores errors, since a switch without a spare creates its own symlink.
func (s *Store) createSpareSymlinks(id manifest.Digest) {
	hasCreated := false
	for _, isNested := range []bool{false, true} {
		path := s.getSpareSymlinkPath(id, isNested)
		if _, err := statFile(path); err != nil && s.disk.symlink(getSymlinkTarget(id, isNested), path) == nil {
			hasCreated = true
		}
	}
	if hasCreated {
		s.symlinkFlusher.startFlush(s.directory)
	}
}

// prepareActivation creates what an activation would have to allocate. The activation itself
// reports a failure.
func (r *Release) prepareActivation() {
	r.store.createSpareSymlinks(r.id)
	for _, path := range r.manifest.EmptyDirectories {
		path = filepath.Join(r.directory, path)
		if _, err := statFile(path); errors.Is(err, fs.ErrNotExist) && r.store.disk.makeDirectories(path, publicDirectoryMode) == nil {
			r.mutex.Lock()
			r.markPathDirtyLocked(path)
			r.mutex.Unlock()
		}
	}
}

// restoreSymlinks activates the last activated release of each channel again if another program
// has removed or redirected its symlink. It does nothing until that release is open and sealed.
// It also repeats a failed sync of the symlinks.
func (s *Store) restoreSymlinks() {
	s.activationMutex.Lock()
	defer s.activationMutex.Unlock()
	s.hasUnsyncedSymlinks = s.hasUnsyncedSymlinks && s.syncSymlinks() != nil
	for channel, expected := range s.listActivated() {
		r := s.getOpenRelease(expected)
		if actual, _ := s.GetActive(channel); r != nil && actual != expected && s.activateRelease(channel, r, permitSwitch) == nil {
			r.logger.Warn("restored the current symlink, which another program had changed", "channel", channel)
		}
	}
}
