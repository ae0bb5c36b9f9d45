package storage

import (
	"errors"
	"iter"

	"rackswarm/internal/core/retention"
	"rackswarm/internal/format/manifest"
)

// This file keeps a second copy of each manifest, without which the intact files of a closed release are useless.

// getManifestCopyPath returns a file with the format of getBindingPath, also for a release that was not streamed.
func (d directories) getManifestCopyPath(id manifest.Digest) string {
	return d.getIndexPath(id) + ".manifest"
}

func (l *layout) iterateManifestCopy() iter.Seq[[]byte] {
	return l.manifest.IterateEncoding(l.manifestDigest[:])
}

// saveManifestCopy durably stores the second copy of the manifest of l, if it fits beside the reserve.
func (s *Store) saveManifestCopy(l *layout) error {
	path := s.getManifestCopyPath(l.id)
	if isOnDisk(path, l.iterateManifestCopy()) {
		return nil
	}
	neededBytes := -getStoredSize(path)
	for chunk := range l.iterateManifestCopy() {
		neededBytes += int64(len(chunk))
	}
	if neededBytes > 0 && !s.hasSpaceForReservations(retention.Space{Bytes: neededBytes, Inodes: 1}) {
		return ErrDiskFull
	}
	if err := s.disk.overwriteChunks(path, l.iterateManifestCopy()); err != nil {
		return errors.Join(err, s.disk.removeAll(path))
	}
	return errors.Join(s.disk.syncPath(path), s.disk.syncPath(s.indexesDirectory))
}

// repairManifests rewrites the copy of a closed release's manifest that is damaged or absent. The next call tries again after an error.
func (s *Store) repairManifests(l *layout, openCount uint64) {
	_, documentErr := s.readManifestLayout(s.getDocumentPath(l), l.id, l)
	_, copyErr := s.readManifestLayout(s.getManifestCopyPath(l.id), l.id, l)
	if documentErr == nil && copyErr == nil || !s.claimUnchangedRelease(l.id, openCount) {
		return
	}
	defer s.endUnchangedClaim(l.id)
	if documentErr != nil && s.saveManifest(l) == nil {
		s.logger.Warn("restored a damaged manifest from its second copy", "release_id", l.id.String(), "error", documentErr)
	}
	_ = s.saveManifestCopy(l)
}
