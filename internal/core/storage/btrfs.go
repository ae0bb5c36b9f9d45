package storage

import (
	"os"
	"path/filepath"
	"strconv"
	"time"

	"golang.org/x/sys/unix"
)

// This file works around the allocation of Btrfs.

const (
	// smallExtentsAttribute marks a file of which no Btrfs extent exceeds a piece. Earlier versions
	// wrote extents of up to 256 MiB, which stay allocated while any part of them has a clone.
	smallExtentsAttribute = "user.rackswarm.small_extents"
	// maxUnmarkedFileSize bounds what the clone of a file without smallExtentsAttribute needlessly keeps allocated.
	maxUnmarkedFileSize = 1 << 20

	// The metadata reserve is an empty file with extended attributes. A rename needs about 7 MiB with the default node size.
	metadataReserveName           = "metadata-reserve"
	metadataReserveAttributeCount = 3072
	metadataReserveAttributeSize  = 3 << 10
	// metadataReserveRetryDelay follows a failed creation, which briefly takes all free metadata space.
	metadataReserveRetryDelay = 5 * time.Minute
)

func (s *Store) isOnBtrfs() bool {
	return getFileSystemType(s.releasesDirectory) == unix.BTRFS_SUPER_MAGIC
}

// mayHaveLargeExtents requires isOnBtrfs.
func mayHaveLargeExtents(path string) bool {
	_, err := unix.Lgetxattr(path, smallExtentsAttribute, nil)
	return err != nil && getStoredSize(path) > maxUnmarkedFileSize
}

// avoidsClonesOf reports whether r copies from source because of its extents. It does so only if that needs no eviction.
func (r *Release) avoidsClonesOf(source *sourceRelease) bool {
	s := r.store
	if !s.isOnBtrfs() {
		return false
	}
	r.mutex.Lock()
	neededBytes := r.missingBytes - r.reserved.Bytes
	r.mutex.Unlock()
	if neededBytes+s.sumReservations().Bytes > s.volume.ReadStatus().GetAvailable().Bytes {
		return false
	}
	for file := range source.manifest.Files {
		if mayHaveLargeExtents(source.getFilePath(file)) {
			return true
		}
	}
	return false
}

// createMetadataReserve ignores errors, since the reserve matters only on a full disk.
func (s *Store) createMetadataReserve() {
	path := filepath.Join(s.directory, metadataReserveName)
	if _, err := unix.Lgetxattr(path, "user."+strconv.Itoa(metadataReserveAttributeCount-1), nil); err == nil || getFileSystemType(s.directory) != unix.BTRFS_SUPER_MAGIC {
		return
	}
	s.activationMutex.Lock()
	defer s.activationMutex.Unlock()
	if retry := s.metadataReserveRetry; time.Now().Before(retry.minTime) && s.volume.ReadStatus().Free.Bytes < retry.minFreeBytes {
		return
	}
	// The rename fails if the reserve has taken the space that state files need for theirs.
	if nextPath := path + ".next"; writeMetadataReserve(nextPath) != nil || os.Rename(nextPath, path) != nil {
		_ = os.Remove(nextPath) // The next attempt reuses it.
		s.delayMetadataReserve()
	}
}

// reserveRetry permits the next createMetadataReserve once either limit is reached.
type reserveRetry struct {
	minTime      time.Time
	minFreeBytes int64
}

// delayMetadataReserve requires activationMutex.
func (s *Store) delayMetadataReserve() {
	const storedBytes = 2 * metadataReserveAttributeCount * metadataReserveAttributeSize // Btrfs stores metadata twice.
	s.metadataReserveRetry = reserveRetry{time.Now().Add(metadataReserveRetryDelay), s.volume.ReadStatus().Free.Bytes + storedBytes}
}

func writeMetadataReserve(path string) error {
	file, err := openWithFlags(path, os.O_RDWR|os.O_CREATE)
	if err != nil {
		return err
	}
	defer file.Close()
	value := make([]byte, metadataReserveAttributeSize)
	for index := 0; index < metadataReserveAttributeCount && err == nil; index++ {
		err = unix.Fsetxattr(int(file.Fd()), "user."+strconv.Itoa(index), value, 0)
	}
	return err
}

// releaseMetadataReserve reports false if there is none. Without free metadata space, Btrfs still permits an unlink, but no rename.
// The caller holds activationMutex.
func (s *Store) releaseMetadataReserve() bool {
	if os.Remove(filepath.Join(s.directory, metadataReserveName)) != nil {
		return false
	}
	s.volume.Sync()
	s.delayMetadataReserve()
	return true
}
