package storage

import (
	"errors"
	"syscall"

	"rackswarm/internal/format/manifest"
)

// This file records damage to an active release whose age is unknown: bit rot, and any damage that predates
// the mount of its file system. The service may have loaded those bytes.

// GetOldDamageCount rises above that of every release whenever such damage is found. It is positive after a restart until ClearOldDamage.
func (r *Release) GetOldDamageCount() int64 { return r.oldDamageCount.Load() }

// ClearOldDamage is called once the service has reloaded the repaired release. It never waits for the disk.
func (r *Release) ClearOldDamage() { r.clearedDamageCount.Store(r.GetOldDamageCount()) }

// getReloadMarkerPath returns an empty file that exists from the discovery of such damage until the reload.
func (d directories) getReloadMarkerPath(id manifest.Digest) string {
	return d.getIndexPath(id) + ".reload"
}

// isDataError reports whether cause is what a read of rotted bytes returns. That is EIO for a bad sector, and on Btrfs for any wrong checksum.
func isDataError(cause error) bool {
	return errors.Is(cause, manifest.ErrHashMismatch) || errors.Is(cause, syscall.EIO)
}

// isOldDamage reports whether damage to file, which a read has reported as cause, counts as old.
func (r *Release) isOldDamage(file int, cause error) bool {
	s, _, isIntact := r.findSeal(file)
	r.mutex.Lock()
	wasSealed := r.files[file].content != contentKey{}
	r.mutex.Unlock()
	isBitRot := isIntact && isDataError(cause)
	return isBitRot && r.store.isActivated(r.id) || r.acceptsOldSeals.Load() && (isIntact && s.verifiedAt == 0 || !wasSealed && r.store.seals.isNewMount)
}

// recordOldDamage is called while the release is not sealed.
func (r *Release) recordOldDamage() {
	r.oldDamageCount.Store(r.store.oldDamageCount.Add(1))
	// After a power loss, the service loads the release anyway, so the marker needs no sync.
	_ = r.store.disk.overwriteFile(r.store.getReloadMarkerPath(r.id), nil)
}

// loadOldDamage follows loadStoredExtents.
func (r *Release) loadOldDamage() {
	_, err := statFile(r.store.getReloadMarkerPath(r.id))
	switch isActive := r.acceptsOldSeals.Load(); {
	case isActive && (err == nil || r.missingBytes > 0 && r.store.seals.isNewMount):
		r.recordOldDamage()
	case err == nil:
		_ = r.store.disk.removeAll(r.store.getReloadMarkerPath(r.id)) // A leftover costs one more hook.
	}
}

// removeReloadMarker completes ClearOldDamage.
func (r *Release) removeReloadMarker() {
	path := r.store.getReloadMarkerPath(r.id)
	if _, err := statFile(path); err == nil && r.clearedDamageCount.Load() == r.GetOldDamageCount() {
		_ = r.store.disk.removeAll(path) // The next step of the scrub tries again.
	}
}
