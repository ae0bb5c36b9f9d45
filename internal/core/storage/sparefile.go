package storage

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strconv"

	"rackswarm/internal/core/retention"
	"rackswarm/internal/format/manifest"
	"rackswarm/internal/support/directio"
)

// A running executable that the page cache hides can be reread only through a copy, unless the process may read the
// device. This file preallocates that copy, so that a full disk blocks no rollback. A spare file yields to any release.

func (d directories) getSpareFilesDirectory() string {
	return filepath.Join(d.indexesDirectory, "spare-files")
}

func (d directories) getSpareFilesPath(id manifest.Digest) string {
	return filepath.Join(d.getSpareFilesDirectory(), id.String())
}

func (r *Release) getSpareFilePath(file int) string {
	return filepath.Join(r.store.getSpareFilesPath(r.id), strconv.Itoa(file))
}

func (r *Release) hasSpareFile(file int) bool {
	return getStoredSize(r.getSpareFilePath(file)) == r.getFileSize(file)
}

// createSpareFiles requires a complete release. It omits what does not fit beside the reserve, and the scrub tries again.
func (r *Release) createSpareFiles() {
	for file, description := range r.manifest.Files {
		if !description.IsExecutable || r.hasSpareFile(file) {
			continue
		}
		h, err := openHandle(r.getFinalPath(file))
		if err != nil {
			continue
		}
		direct, _ := h.openDirect() // It is nil without direct I/O.
		canBeHidden := directio.CanBeHiddenByCache(h.file, direct) && directio.ReadBlockDevice(h.file, make([]byte, 1), 0) != nil
		isProgram := canBeHidden && h.isProgram()
		if h.release(); !canBeHidden {
			return // The other files are on the same file system.
		}
		if isProgram && r.makeSpaceForSpareFile(description.Size) && r.allocateSpareFile(file) != nil {
			_ = r.store.disk.removeAll(r.getSpareFilePath(file)) // It has the wrong size, so nothing uses it.
		}
	}
}

// makeSpaceForSpareFile reports whether sizeBytes fit beside the reserve. An activated release removes the spare
// files of closed ones if that suffices, since its executables are the likeliest to run at the next switch.
func (r *Release) makeSpaceForSpareFile(sizeBytes int64) bool {
	s, needed := r.store, retention.Space{Bytes: sizeBytes, Inodes: 1}
	if hasSpace := s.hasSpaceForReservations(needed); hasSpace || !s.isActivated(r.id) {
		return hasSpace
	}
	paths, freedBytes := s.listClosedSpareDirectories(), int64(0)
	for _, path := range paths {
		freedBytes += measureRegularFiles(path).Bytes
	}
	if freedBytes == 0 || !s.hasSpaceForReservations(retention.Space{Bytes: max(sizeBytes-freedBytes, 0)}) {
		return false
	}
	return s.volume.ReclaimSpace(r.ctx, freedBytes, func() (err error) {
		for _, path := range paths {
			err = errors.Join(err, s.disk.removeAll(path))
		}
		return err
	}) == nil && s.hasSpaceForReservations(needed)
}

// listClosedSpareDirectories returns the paths of the spare files of the releases that are neither open nor activated.
func (s *Store) listClosedSpareDirectories() (paths []string) {
	entries, _ := os.ReadDir(s.getSpareFilesDirectory())
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, entry := range entries {
		if id, isDigest := parseDigest(entry.Name()); isDigest && s.releases[id] == nil && !s.isActivatedLocked(id) {
			paths = append(paths, s.getSpareFilesPath(id))
		}
	}
	return paths
}

func (r *Release) allocateSpareFile(file int) error {
	s, size := r.store, r.getFileSize(file)
	if err := s.disk.makeDirectories(s.getSpareFilesPath(r.id), privateDirectoryMode); err != nil {
		return err
	}
	spare, err := s.disk.openWritable(r.getSpareFilePath(file))
	if err != nil {
		return err
	}
	s.volume.RecordAllocation(size)
	return errors.Join(s.disk.allocate(spare, 0, size, []int64{size}), spare.Close())
}

// replaceWithSpareFile is replaceWithCopy without an allocation. It requires hasSpareFile.
func (r *Release) replaceWithSpareFile(file int) error {
	path := r.getSpareFilePath(file)
	if err := r.store.disk.chmod(path, privateFileMode); err != nil { // An interrupted call may have set the final mode.
		return err
	}
	if err := r.store.fillFile(r.layout, file, r.listWrittenExtents(file), path, r.readRun); err != nil {
		return err
	}
	return r.renameCopy(file, path)
}

// measureSpareFiles returns the space that removeSpareFiles frees.
func (s *Store) measureSpareFiles() retention.Space {
	return measureRegularFiles(s.getSpareFilesDirectory())
}

func measureRegularFiles(directory string) (spare retention.Space) {
	_ = filepath.WalkDir(directory, func(path string, _ os.DirEntry, _ error) error {
		if info, err := os.Lstat(path); err == nil && info.Mode().IsRegular() {
			spare = spare.Add(retention.Space{Bytes: getAllocatedBytes(info), Inodes: 1})
		}
		return nil
	})
	return spare
}

func (s *Store) removeSpareFiles(ctx context.Context, spare retention.Space) error {
	return s.volume.ReclaimSpace(ctx, spare.Bytes, func() error { return s.disk.removeAll(s.getSpareFilesDirectory()) })
}
