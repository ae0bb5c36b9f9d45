package storage

import (
	"encoding/binary"
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

// watchedEvents reveal every access that can change a file. Stores through a memory
// mapping raise no event, but the mapping needs an open first.
const watchedEvents = unix.FAN_OPEN | unix.FAN_MODIFY

// watcher reports whether anything but the store's own descriptors touched a set of
// files. It is a fanotify group, which needs no privilege since Linux 5.13. The kernel
// merges the events of our own writes, so nothing reads the queue during a download.
// See journal/sealing.md.
type watcher struct {
	descriptor int
}

func newWatcher() (*watcher, error) {
	flags := uint(unix.FAN_CLASS_NOTIF | unix.FAN_CLOEXEC | unix.FAN_NONBLOCK | unix.FAN_REPORT_FID)
	descriptor, err := unix.FanotifyInit(flags, unix.O_RDONLY)
	if err != nil {
		return nil, os.NewSyscallError("fanotify_init", err)
	}
	return &watcher{descriptor: descriptor}, nil
}

// addFile starts to watch file. Stores through an earlier mapping would raise no event, so
// it fails with EAGAIN if any other descriptor or mapping of the file exists. The kernel
// grants a write lease only in their absence.
func (w *watcher) addFile(file *os.File) error {
	if _, err := unix.FcntlInt(file.Fd(), unix.F_SETLEASE, unix.F_WRLCK); err != nil {
		return os.NewSyscallError("fcntl F_SETLEASE", err)
	}
	markErr := unix.FanotifyMark(w.descriptor, unix.FAN_MARK_ADD, watchedEvents, int(file.Fd()), "")
	_, unlockErr := unix.FcntlInt(file.Fd(), unix.F_SETLEASE, unix.F_UNLCK)
	return errors.Join(os.NewSyscallError("fanotify_mark", markErr), os.NewSyscallError("fcntl F_SETLEASE", unlockErr))
}

// removeFile ignores errors: a leftover mark only causes needless reading.
func (w *watcher) removeFile(file *os.File) {
	_ = unix.FanotifyMark(w.descriptor, unix.FAN_MARK_REMOVE, watchedEvents, int(file.Fd()), "")
}

// detectForeignAccess empties the queue. It reports true for any event other than a
// write by this process, including a queue overflow, and for any error.
func (w *watcher) detectForeignAccess() bool {
	isForeign := false
	processID := int32(os.Getpid())
	var buffer [4096]byte
	for {
		count, err := unix.Read(w.descriptor, buffer[:])
		if err != nil {
			return isForeign || !errors.Is(err, unix.EAGAIN)
		}
		for events := buffer[:count]; len(events) > 0; {
			var event unix.FanotifyEventMetadata
			size, err := binary.Decode(events, binary.NativeEndian, &event)
			if err != nil || event.Vers != unix.FANOTIFY_METADATA_VERSION || int(event.Event_len) < size || int(event.Event_len) > len(events) {
				return true
			}
			isForeign = isForeign || event.Mask != unix.FAN_MODIFY || event.Pid != processID
			events = events[event.Event_len:]
		}
	}
}

func (w *watcher) close() {
	_ = unix.Close(w.descriptor) // The descriptor holds no data.
}
