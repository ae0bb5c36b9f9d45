package storage

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"rackswarm/internal/format/manifest"
)

// No system call syncs one symlink. A journal commits it together with its directory entry, but ext4
// without one writes only that entry at the directory's fsync, and so needs a syncfs. That can take
// as long as every other writer's dirty data, so it runs for the spare symlinks during the download,
// and the switch is a hard link to one of those (journal/symlink-durability.md).

// symlinkFlusher makes the spare symlinks durable. Concurrent flushes share one syncfs.
type symlinkFlusher struct {
	mutex   sync.Mutex  // held during a syncfs
	isClean atomic.Bool // false at the start, since the previous process may not have flushed
	calls   sync.WaitGroup
}

// mayLackJournal reports whether directory is on an ext4 that is not known to have a journal.
func mayLackJournal(directory string) bool {
	var stat unix.Stat_t
	if getFileSystemType(directory) != unix.EXT4_SUPER_MAGIC || unix.Stat(directory, &stat) != nil {
		return false
	}
	superblockPath, err := findSuperblockPath("ext4", stat.Dev)
	if err != nil {
		return true
	}
	journalTask, err := os.ReadFile(filepath.Join(superblockPath, "journal_task"))
	return err != nil || strings.TrimSpace(string(journalTask)) == "<none>"
}

func syncFileSystem(directory string) error {
	file, err := os.Open(directory)
	if err != nil {
		return err
	}
	return errors.Join(os.NewSyscallError("syncfs", unix.Syncfs(int(file.Fd()))), file.Close())
}

// startFlush follows the creation of a spare symlink in directory.
func (f *symlinkFlusher) startFlush(directory string) {
	if mayLackJournal(directory) {
		f.isClean.Store(false)
		f.calls.Go(func() { _ = f.flush(directory) }) // The activation repeats a failed flush.
	}
}

// flush returns once every symlink that preceded a call of startFlush is durable.
func (f *symlinkFlusher) flush(directory string) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.isClean.Swap(true) {
		return nil
	}
	err := syncFileSystem(directory)
	if err != nil {
		f.isClean.Store(false)
	}
	return err
}

// createDurableSymlink creates a symlink at path that a sync of its directory makes durable.
func (s *Store) createDurableSymlink(target, path string, id manifest.Digest, isNested bool) error {
	directory, sparePath := filepath.Dir(path), s.getSpareSymlinkPath(id, isNested)
	if !mayLackJournal(directory) {
		return s.disk.symlink(target, path)
	}
	if spareTarget, _ := os.Readlink(sparePath); spareTarget == target && s.disk.link(sparePath, path) == nil {
		return s.symlinkFlusher.flush(directory)
	}
	if err := s.disk.symlink(target, path); err != nil {
		return err
	}
	return syncFileSystem(directory)
}
