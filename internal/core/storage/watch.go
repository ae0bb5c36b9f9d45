package storage

import (
	"encoding/binary"
	"errors"
	"os"
	"sync"

	"golang.org/x/sys/unix"
)

// watchedEvents reveal every access that can change a file. Stores through a memory
// mapping raise no event, but the mapping needs an open first.
const watchedEvents = unix.FAN_OPEN | unix.FAN_MODIFY

// watch is the period in which a file contains only what this process writes to it. Pieces
// written or hashed in that period need not be read back. See journal/sealing.md.
type watch struct {
	inode    uint64
	fileID   string // from name_to_handle_at(2); unlike the inode's number it is never reused
	isBroken bool   // guarded by watcher.mutex
}

// watcher is the fanotify group of a store. It needs no privilege since Linux 5.13.
type watcher struct {
	isEnabled bool

	mutex      sync.Mutex
	descriptor int // -1 until the first watch
	watches    map[string]*watch
}

func newWatcher(isEnabled bool) *watcher {
	return &watcher{isEnabled: isEnabled, descriptor: -1, watches: make(map[string]*watch)}
}

// runExclusively calls action while no other descriptor or mapping of file exists. It fails
// with EAGAIN if there is one, since the kernel grants a write lease only in their absence.
func runExclusively(file *os.File, action func() error) error {
	if _, err := unix.FcntlInt(file.Fd(), unix.F_SETLEASE, unix.F_WRLCK); err != nil {
		return os.NewSyscallError("fcntl F_SETLEASE", err)
	}
	actionErr := action()
	_, err := unix.FcntlInt(file.Fd(), unix.F_SETLEASE, unix.F_UNLCK)
	return errors.Join(actionErr, os.NewSyscallError("fcntl F_SETLEASE", err))
}

// startWatch fails if anything but h has the file open, since stores through an earlier
// mapping would raise no event.
func (w *watcher) startWatch(h *handle) (*watch, error) {
	if !w.isEnabled {
		return nil, errors.ErrUnsupported
	}
	fileID, err := getFileID(int(h.file.Fd()), "")
	if err != nil {
		return nil, err
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if err := w.ensureGroupLocked(); err != nil {
		return nil, err
	}
	if w.watches[fileID] != nil {
		return nil, errors.New("file is watched under another name")
	}
	err = runExclusively(h.file, func() error {
		return os.NewSyscallError("fanotify_mark", unix.FanotifyMark(w.descriptor, unix.FAN_MARK_ADD, watchedEvents, int(h.file.Fd()), ""))
	})
	if err != nil {
		return nil, err
	}
	w.watches[fileID] = &watch{inode: h.opened.inode, fileID: fileID}
	return w.watches[fileID], nil
}

// ensureGroupLocked fails with EMFILE while the user has fs.fanotify.max_user_groups groups.
func (w *watcher) ensureGroupLocked() (err error) {
	if w.descriptor < 0 {
		flags := uint(unix.FAN_CLASS_NOTIF | unix.FAN_CLOEXEC | unix.FAN_NONBLOCK | unix.FAN_REPORT_FID)
		w.descriptor, err = unix.FanotifyInit(flags, unix.O_RDONLY)
	}
	return os.NewSyscallError("fanotify_init", err)
}

// endWatch reports whether the watched file is at path, and no other process has opened
// or changed it. It accepts a nil watch.
func (w *watcher) endWatch(ended *watch, path string) (isUntouched bool) {
	if ended == nil {
		return false
	}
	fileID, _ := getFileID(unix.AT_FDCWD, path)
	if fileID == ended.fileID {
		// A leftover mark only causes needless reading.
		_ = unix.FanotifyMark(w.descriptor, unix.FAN_MARK_REMOVE|unix.FAN_MARK_DONT_FOLLOW, watchedEvents, unix.AT_FDCWD, path)
	}
	w.readEvents()
	w.mutex.Lock()
	defer w.mutex.Unlock()
	delete(w.watches, ended.fileID)
	return fileID == ended.fileID && !ended.isBroken
}

// readEvents empties the queue, and breaks the watch of each file that another process touched.
func (w *watcher) readEvents() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	var buffer [4096]byte
	for w.descriptor >= 0 {
		count, err := unix.Read(w.descriptor, buffer[:])
		if errors.Is(err, unix.EAGAIN) {
			return
		}
		if err != nil {
			w.breakWatchLocked("")
			return
		}
		for _, fileID := range parseForeignEvents(buffer[:count], os.Getpid()) {
			w.breakWatchLocked(fileID)
		}
	}
}

// breakWatchLocked breaks every watch if none has fileID, as after an overflow of the queue.
func (w *watcher) breakWatchLocked(fileID string) {
	if touched := w.watches[fileID]; touched != nil {
		touched.isBroken = true
		return
	}
	for _, other := range w.watches {
		other.isBroken = true
	}
}

// eventHeader is struct fanotify_event_metadata and the start of struct fanotify_event_info_fid.
type eventHeader struct {
	Metadata   unix.FanotifyEventMetadata
	InfoHeader [4]byte
	FileSystem [8]byte
	IDSize     uint32
	IDType     int32
}

// parseForeignEvents returns the file of each event that another process caused. An event
// that names no file, or cannot be parsed, yields "".
func parseForeignEvents(events []byte, processID int) (fileIDs []string) {
	for len(events) > 0 {
		var event eventHeader
		headerSize, err := binary.Decode(events, binary.NativeEndian, &event)
		idEnd, eventSize := int64(headerSize)+int64(event.IDSize), int64(event.Metadata.Event_len)
		if err != nil || event.Metadata.Vers != unix.FANOTIFY_METADATA_VERSION || idEnd > eventSize || eventSize > int64(len(events)) {
			return append(fileIDs, "")
		}
		if int(event.Metadata.Pid) != processID {
			fileIDs = append(fileIDs, string(events[headerSize:idEnd]))
		}
		events = events[eventSize:]
	}
	return fileIDs
}

// getFileID identifies the file at path, or that of descriptor if path is empty.
func getFileID(descriptor int, path string) (string, error) {
	id, _, err := unix.NameToHandleAt(descriptor, path, unix.AT_EMPTY_PATH)
	if err != nil {
		return "", os.NewSyscallError("name_to_handle_at", err)
	}
	return string(id.Bytes()), nil
}

func (w *watcher) close() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.descriptor >= 0 {
		_ = unix.Close(w.descriptor) // The descriptor holds no data.
		w.descriptor = -1
	}
}
