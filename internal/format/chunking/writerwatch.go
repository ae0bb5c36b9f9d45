package chunking

import (
	"context"
	"fmt"
	"os"
	"slices"

	"golang.org/x/sys/unix"

	"rackswarm/internal/support/parallel"
)

// maxWatchCount leaves most of fs.inotify.max_user_watches, which is at least 8,192, to other programs.
const maxWatchCount = 2048

// writerWatch proves that no process had a file on tmpfs open or mapped for writing during a period, so that
// it needs no second read. Such a writer either remains at the end, and then prevents a read lease, or has raised
// IN_CLOSE_WRITE, which Linux queues after the last munmap(2) and before it permits the lease.
type writerWatch struct {
	events *os.File
	// isWatched is by the index of a listed file, and covers the largest ones.
	isWatched []bool
}

// startWriterWatch returns nil if no file can be watched.
func (l *Listing) startWriterWatch(ctx context.Context) *writerWatch {
	isWatched := make([]bool, min(len(l.files), maxWatchCount))
	for index := range isWatched {
		isWatched[index] = l.files[index].storage == storageUntracked && l.files[index].version.size > smallFileSize
	}
	if !slices.Contains(isWatched, true) {
		return nil
	}
	descriptor, err := unix.InotifyInit1(unix.IN_CLOEXEC)
	if err != nil {
		return nil
	}
	watch := &writerWatch{events: os.NewFile(uintptr(descriptor), "inotify")}
	watch.isWatched = l.filterFiles(ctx, isWatched, watch.addFile)
	return watch
}

func (w *writerWatch) addFile(local localFile) (isAdded bool) {
	var status unix.Stat_t
	var fileSystem unix.Statfs_t
	// A lease overlooks the mapping of a file on overlayfs, and the creator of a memfd, which has no link.
	descriptor := int(local.file.Fd())
	if unix.Fstatfs(descriptor, &fileSystem) != nil || fileSystem.Type != unix.TMPFS_MAGIC || unix.Fstat(descriptor, &status) != nil || status.Nlink == 0 {
		return false
	}
	_, err := unix.InotifyAddWatch(int(w.events.Fd()), fmt.Sprint("/proc/self/fd/", descriptor), unix.IN_CLOSE_WRITE)
	return err == nil
}

// endWriterWatch marks, by index, the leading files that have had no writer since the start of watch, which may be nil.
func (l *Listing) endWriterWatch(ctx context.Context, watch *writerWatch) (isUnwritten []bool) {
	if watch == nil {
		return nil
	}
	isUnwritten = l.filterFiles(ctx, watch.isWatched, func(local localFile) bool { return local.probeReadLease() == nil })
	queuedBytes, err := unix.IoctlGetInt(int(watch.events.Fd()), unix.TIOCINQ)
	go watch.events.Close() // It waits for a grace period of the kernel.
	if err != nil || queuedBytes > 0 {
		return nil
	}
	return isUnwritten
}

// filterFiles marks, by index, the files of isSelected that can be opened and satisfy isAccepted.
func (l *Listing) filterFiles(ctx context.Context, isSelected []bool, isAccepted func(localFile) bool) []bool {
	result := make([]bool, len(isSelected))
	err := callBlocking(ctx, func(func()) error {
		return parallel.RunJobs(ctx, l.getWorkerCount(), len(isSelected), func(_, index int) error {
			if !isSelected[index] {
				return nil
			}
			handle, err := l.tree.openFile(ctx, &l.files[index])
			if err != nil {
				return err
			}
			result[index] = isAccepted(handle.(localFile))
			return handle.Close()
		})
	})
	if err != nil { // The read of the file reports it.
		return nil
	}
	return result
}
