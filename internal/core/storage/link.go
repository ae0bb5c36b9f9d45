package storage

import (
	"errors"
	"maps"
	"slices"
)

// linkFiles carries out the planned links whose donor is ready. A file that cannot be
// linked is copied instead.
func (r *Release) linkFiles() {
	r.mutex.Lock()
	links := maps.Clone(r.links)
	r.mutex.Unlock()
	canClone := true
	for _, file := range slices.Sorted(maps.Keys(links)) {
		donor := links[file]
		if r.ctx.Err() != nil || donor.layout == r.layout && !r.isFileSealed(donor.index) {
			continue
		}
		r.files[file].openMutex.Lock()
		err := r.linkFile(file, donor, &canClone)
		r.mutex.Lock()
		delete(r.links, file)
		if err == nil {
			r.markEntryDirtyLocked(file)
			for index := range r.listFileExtents(file) {
				r.markWrittenLocked(index)
			}
		}
		r.mutex.Unlock()
		r.files[file].openMutex.Unlock()
		if err != nil {
			r.logger.Debug("file is copied instead of linked", "path", r.manifest.Files[file].Path, "error", err)
		}
	}
}

// linkFile creates a file as a reflink of donor, or else as a hard link. It clears
// canClone when a reflink fails, which spares later files the attempt.
func (r *Release) linkFile(file int, donor source, canClone *bool) error {
	path, donorPath := r.getFilePath(file), donor.layout.getFilePath(donor.index)
	if getStoredSize(donorPath) != r.getFileSize(file) {
		return errors.New("donor file has changed size")
	}
	h, err := r.store.handles.acquire(donorPath)
	if err != nil {
		return err
	}
	defer h.release()
	if err := r.clearUnwrittenFile(file); err != nil {
		return err
	}
	if *canClone {
		if *canClone = r.cloneFile(file, h) == nil; *canClone {
			return nil
		}
	}
	if donor.layout.getSealedMode(donor.index) != r.getSealedMode(file) {
		return errors.New("donor file has another executable bit")
	}
	return r.store.seals.changeLinkCount(h, func() error { return r.store.disk.link(donorPath, path) })
}

// clearUnwrittenFile makes the file's name available for a link.
func (r *Release) clearUnwrittenFile(file int) error {
	r.mutex.Lock()
	isUnwritten := r.isUnwrittenLocked(file)
	if isUnwritten {
		r.files[file].generation++
		r.unwatchFileLocked(file)
	}
	r.mutex.Unlock()
	if !isUnwritten {
		return errors.New("file is partly written")
	}
	path := r.getFilePath(file)
	r.store.handles.evict(path)
	if _, err := statFile(path); err != nil {
		return r.makeParentDirectories(path)
	}
	return r.store.disk.removeAll(path)
}

// cloneFile creates a reflink, which inherits the seal of a donor that stays unchanged.
func (r *Release) cloneFile(file int, donor *handle) error {
	path, content := r.getFilePath(file), r.contentKeys[file]
	if err := r.store.disk.clone(donor, path, r.getSealedMode(file)); err != nil {
		return err
	}
	status, err := statFile(path)
	inherited, isIntact := r.store.seals.findIntact(donor.file.Name(), content)
	if err == nil && isIntact && inherited.status.inode == donor.opened.inode {
		inherited.status = status
		r.store.seals.add(inherited)
	}
	return nil
}
