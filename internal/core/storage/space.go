package storage

import (
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

// statBlockSize is the unit of stat(2)'s st_blocks.
const statBlockSize = 512

// checkSpace returns a *SpaceError unless the blocks that the release still has to
// allocate are available.
func (r *Release) checkSpace() error {
	var fileSystem unix.Statfs_t
	if err := unix.Statfs(r.store.directory, &fileSystem); err != nil {
		return os.NewSyscallError("statfs", err)
	}
	blockSize := int64(fileSystem.Frsize) //nolint:unconvert // Frsize has 32 bits on some architectures.
	if fileSystem.Blocks == 0 || blockSize == 0 {
		return nil // The file system reports no size, as a tmpfs without a limit does.
	}
	var neededBytes int64
	for _, file := range r.listIncompleteFiles() {
		size := (r.getFileSize(file) + blockSize - 1) / blockSize * blockSize
		if info, err := os.Lstat(r.getFilePath(file)); err == nil {
			size -= min(size, info.Sys().(*syscall.Stat_t).Blocks*statBlockSize)
		}
		neededBytes += size
	}
	if availableBytes := int64(fileSystem.Bavail) * blockSize; neededBytes > availableBytes {
		return &SpaceError{NeededBytes: neededBytes, AvailableBytes: availableBytes}
	}
	return nil
}

// listIncompleteFiles returns the files that lack extents and will not be linked.
func (r *Release) listIncompleteFiles() []int {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	var files []int
	for file := range r.files {
		if _, isLinkPlanned := r.links[file]; !isLinkPlanned && r.files[file].missingCount > 0 {
			files = append(files, file)
		}
	}
	return files
}

// allocateFiles reserves the release's space, and lets one early commit sync all
// directories instead of one commit per new file.
func (r *Release) allocateFiles() error {
	for _, file := range r.listIncompleteFiles() {
		if r.ctx.Err() != nil {
			return ErrClosed
		}
		r.mutex.Lock()
		isComplete := r.files[file].missingCount == 0
		r.mutex.Unlock()
		if isComplete {
			continue
		}
		h, err := r.acquireWritable(file)
		if err != nil {
			return err
		}
		h.release()
	}
	return nil
}
