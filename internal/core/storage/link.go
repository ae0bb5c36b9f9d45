package storage

import "errors"

func (r *Release) queueLinkLocked(file int) {
	r.copyQueue.links = append(r.copyQueue.links, file)
	r.copySignal.Notify()
}

// linkFile carries out the planned link of file. A file that cannot be linked is copied instead.
func (r *Release) linkFile(file int) {
	r.files[file].openMutex.Lock()
	defer r.files[file].openMutex.Unlock()
	r.mutex.Lock()
	source, isPlanned := r.links[file]
	r.mutex.Unlock()
	if !isPlanned {
		return
	}
	err := r.createLink(file, source)
	if err != nil {
		r.logger.Debug("file is copied instead of linked", "path", r.manifest.Files[file].Path, "error", err)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if err == nil {
		r.markEntryDirtyLocked(file)
		for index := range r.listFileExtents(file) {
			r.adoptExtentLocked(index)
		}
	}
	r.fillByWriteLocked(file) // A linked file is repaired in place.
}

func (r *Release) createLink(file int, source sourceFile) error {
	if !r.resetUnwrittenFile(file) {
		return errors.New("file is partly written")
	}
	path := r.getFilePath(file)
	err := r.makeParentDirectories(path)
	if _, statErr := statFile(path); statErr == nil {
		err = r.store.disk.vacate(path)
	}
	if err != nil {
		return err
	}
	return r.store.seals.changeLinks(source.getPath(), func(status fileStatus) error {
		// A file with another mode is unfinished, or was taken over.
		if status.mode != r.getFinalMode(file) || status.size != r.getFileSize(file) {
			return errors.New("source file has another mode or size")
		}
		return r.store.disk.link(source.getPath(), path)
	})
}

// resetUnwrittenFile prepares to replace a file, and reports false if it has data. The
// caller holds the file's openMutex.
func (r *Release) resetUnwrittenFile(file int) bool {
	var ended *watch
	r.mutex.Lock()
	isUnwritten := r.isUnwrittenLocked(file)
	if isUnwritten {
		ended = r.detachWatchLocked(file)
	}
	r.mutex.Unlock()
	if isUnwritten {
		r.store.watcher.endWatch(ended, r.getFilePath(file))
		r.store.handles.evict(r.getFilePath(file))
	}
	return isUnwritten
}
