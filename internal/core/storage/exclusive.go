package storage

import (
	"errors"
	"syscall"
)

// A file that only the store had open when its watch began, and that nothing has opened
// since, contains exactly what the store wrote or read during that time. Such extents are
// marked in Release.checked, and sealing does not read them again. Without a watch, or
// after any foreign access, sealing reads the whole file.

const (
	// minWatchedFileSize excludes files that are cheaper to read back than to watch.
	minWatchedFileSize = 256 << 10
	maxWatchedFiles    = 64
)

// watchFile starts to watch a staging file through h, if that is possible and useful.
// It reports whether the file is watched through h.
func (r *Release) watchFile(file int, h *handle) bool {
	// Readers may open a sealed file at any time, which would end every watch.
	if !r.store.canWatch || r.getFileSize(file) < minWatchedFileSize || h.opened.mode != privateFileMode {
		return false
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.files[file].isWatchUsed || len(r.watched) == maxWatchedFiles {
		return r.watched[file] == h
	}
	var err error
	if r.watcher == nil {
		r.watcher, err = newWatcher()
	}
	if err == nil {
		err = r.watcher.addFile(h.file)
	}
	if errors.Is(err, syscall.EAGAIN) {
		return false // The other descriptor may be the store's own, so the next write tries again.
	}
	r.files[file].isWatchUsed = true
	if err != nil {
		r.logger.Debug("file is not watched; sealing will read it back", "path", r.manifest.Files[file].Path, "error", err)
		return false
	}
	h.references.Add(1)
	r.watched[file] = h
	if r.countFileExtents(r.written, file) > 0 {
		r.sealSignal.Notify() // The sealer checks resumed extents during the download.
	}
	return true
}

func (r *Release) unwatchFileLocked(file int) {
	h, isWatched := r.watched[file]
	if !isWatched {
		return
	}
	delete(r.watched, file)
	r.watcher.removeFile(h.file)
	h.release()
	for index := range r.listFileExtents(file) {
		r.checked.Clear(uint(index))
	}
}

// pollWatcherLocked ends every watch if any watched file was accessed from outside.
func (r *Release) pollWatcherLocked() {
	if r.watcher == nil || !r.watcher.detectForeignAccess() {
		return
	}
	for file := range r.watched {
		r.unwatchFileLocked(file)
	}
}

// stopWatching ends every watch and closes the fanotify group, which takes the kernel
// an RCU grace period.
func (r *Release) stopWatching() {
	r.mutex.Lock()
	for file := range r.watched {
		r.unwatchFileLocked(file)
	}
	w := r.watcher
	r.watcher = nil
	r.mutex.Unlock()
	if w != nil {
		w.close()
	}
}

// checkResumedExtents hashes the extents that watched files contained before their
// watch began, so that sealing has nothing left to read.
func (r *Release) checkResumedExtents() error {
	var extents []int32
	r.mutex.Lock()
	for file := range r.watched {
		for index := range r.listFileExtents(file) {
			if r.written.Test(uint(index)) && !r.checked.Test(uint(index)) {
				extents = append(extents, int32(index))
			}
		}
	}
	r.mutex.Unlock()
	return r.processExtents(r.ctx, maxHashWorkers, extents, func(index int, buffer []byte) error {
		file := int(r.extents[index].file)
		r.mutex.Lock()
		h := r.watched[file]
		r.mutex.Unlock()
		if h == nil {
			return nil
		}
		isIntact, err := r.verifyExtent(index, h.opened.inode, buffer)
		r.mutex.Lock()
		defer r.mutex.Unlock()
		if isIntact && r.watched[file] == h {
			r.checked.Set(uint(index))
		}
		return err
	})
}
