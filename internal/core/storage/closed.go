package storage

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/bits-and-blooms/bitset"

	"rackswarm/internal/format/manifest"
	"rackswarm/internal/support/wakeup"
)

// closedCheckDelayFactor times the duration of a check of the closed releases, up to
// maxClosedCheckDelay, passes before the next, since it reads each manifest and stats each file.
const (
	closedCheckDelayFactor = 200
	maxClosedCheckDelay    = 5 * time.Minute
)

// WatchClosedReleases keeps Inventory.CompleteReleases in step with the files of the releases
// that are not open, until ctx ends. It calls onChange after each change.
func (s *Store) WatchClosedReleases(ctx context.Context, onChange func()) {
	repeatClosedCheck(ctx, func() time.Duration {
		hasChanged, duration := s.checkClosedReleases(ctx)
		if hasChanged {
			onChange()
		}
		return duration
	})
}

// repeatClosedCheck derives each delay from the shorter of the last two durations that runCheck has
// returned, since one may include a stall of the process or the disk.
func repeatClosedCheck(ctx context.Context, runCheck func() time.Duration) {
	var delay, previousDuration time.Duration
	for wakeup.Sleep(ctx, delay) {
		duration := runCheck()
		delay = min(max(scrubInterval, closedCheckDelayFactor*min(duration, previousDuration)), maxClosedCheckDelay)
		previousDuration = duration
	}
}

// checkClosedReleases relies on the seals of a rollback release, and hashes its other files. That also replaces a lost or outdated index.
// duration omits the hashing, which the next call does not repeat.
func (s *Store) checkClosedReleases(ctx context.Context) (hasChanged bool, duration time.Duration) {
	s.mutex.Lock()
	states, changeCount, hasPolicy := maps.Clone(s.closed), s.changeCount, s.policy != nil
	maps.DeleteFunc(s.layouts, func(id manifest.Digest, _ *cachedLayout) bool { return states[id] == closedState{} })
	maps.DeleteFunc(states, func(id manifest.Digest, _ closedState) bool { return s.releases[id] != nil })
	maps.DeleteFunc(s.unsealed, func(id manifest.Digest, _ unsealedFiles) bool { return states[id] == closedState{} })
	s.mutex.Unlock()
	for id, state := range states {
		startTime := time.Now()
		isComplete, hashDuration := s.checkClosedRelease(ctx, id, state)
		duration += time.Since(startTime) - hashDuration
		s.mutex.Lock()
		if (s.changeCount == changeCount || isComplete == state.isComplete) && s.claims[id] == nil && s.closed[id] == state {
			hasChanged = hasChanged || isComplete != state.isComplete
			state.isComplete, state.isUnchecked = isComplete, state.isUnchecked && !hasPolicy // Without a policy, nothing is hashed.
			s.closed[id] = state
		}
		s.mutex.Unlock()
	}
	return hasChanged, duration
}

func (s *Store) checkClosedRelease(ctx context.Context, id manifest.Digest, state closedState) (isComplete bool, hashDuration time.Duration) {
	l, err := s.loadLayout(id)
	hasAllPieces := func() bool { return !slices.Contains(s.findStoredPieces(l, l.newExtentSet().SetAll()), false) }
	if err != nil || l.draft != nil || l.manifestDigest != state.manifestDigest {
		return false, 0
	}
	isRetained := s.getPolicy().IsRetained(l.manifestDigest)
	if isRetained {
		s.repairManifests(l, state.openCount)
	}
	if !hasAllPieces() {
		return false, 0
	}
	indexed, isIndexLost := l.newExtentSet().SetAll(), false
	if !state.isComplete {
		indexed, err = s.loadIndex(l)
		// The index is never synced, so a power loss can leave one from the download.
		isIndexLost = err != nil || !indexed.All() && l.findExtentsOfFinalFiles().All()
	}
	if !indexed.All() && !isIndexLost || !isRetained {
		return indexed.All(), 0
	}
	hasUnreadExtents, hashDuration := s.hashUnsealedFiles(ctx, l)
	if isIndexLost && hasUnreadExtents { // A read error may be temporary.
		return false, hashDuration
	}
	if isIndexLost {
		stored := l.findExtentsOfFinalFiles()
		if s.clearDamagedExtents(l, stored); stored.All() {
			s.saveScannedIndex(l, stored, indexed, state.openCount)
		}
	}
	return hasAllPieces(), hashDuration
}

// findStoredPieces returns, by piece index in the encoded manifest, whether an extent in indexed is within its file and has no
// known damage, or an open release has the piece. It changes indexed.
func (s *Store) findStoredPieces(l *layout, indexed *bitset.BitSet) []bool {
	s.clearDamagedExtents(l, indexed)
	isStored := make([]bool, len(l.manifest.Pieces))
	for file := range l.manifest.Files {
		storedSize := getStoredSize(l.getFilePath(file))
		for index := range l.listFileExtents(file) {
			if indexed.Test(uint(index)) && l.getExtentEnd(index) <= storedSize {
				isStored[l.manifest.GetFirstOccurrence(l.getExtentPiece(index))] = true
			}
		}
	}
	selectDistinct := func() []bool {
		selected := make([]bool, 0, len(isStored))
		for index := range isStored {
			if l.manifest.GetFirstOccurrence(index) == index {
				selected = append(selected, isStored[index])
			}
		}
		return selected
	}
	if distinct := selectDistinct(); !slices.Contains(distinct, false) {
		return distinct
	}
	pieces := l.manifest.IndexPieces()
	for _, r := range s.listOpenReleases() {
		if r.isComplete() {
			for _, piece := range r.committed.Load().manifest.Pieces {
				if index, isListed := pieces.FindOccurrence(piece.Hash); isListed {
					isStored[index] = true
				}
			}
		}
	}
	return selectDistinct()
}

// ListStoredPieces returns, by piece index, what the store has of the release with manifestDigest; nil without its manifest.
// It reads no piece. Without an index, it counts the files that were sealed.
func (s *Store) ListStoredPieces(manifestDigest manifest.Digest) (isStored []bool) {
	for id, state := range s.listReleaseStates() {
		if state.manifestDigest != manifestDigest {
			continue
		}
		l, err := s.loadLayout(id)
		if err != nil || l.draft != nil {
			continue
		}
		indexed, err := s.loadIndex(l)
		if err != nil {
			indexed = l.findExtentsOfFinalFiles()
		}
		if r := s.getOpenRelease(id); r != nil { // Its index may precede the last damage.
			r.mutex.Lock()
			indexed = r.written.Clone()
			r.mutex.Unlock()
		}
		found := s.findStoredPieces(l, indexed)
		for index := range isStored {
			found[index] = found[index] || isStored[index]
		}
		isStored = found
	}
	return isStored
}

func (l *layout) findExtentsOfFinalFiles() *bitset.BitSet {
	extents := l.newExtentSet()
	for file := range l.manifest.Files {
		if status, _ := statFile(l.getFilePath(file)); status.mode == l.getFinalMode(file) {
			for index := range l.listFileExtents(file) {
				extents.Set(uint(index))
			}
		}
	}
	return extents
}

// hashStoredExtents omits the extents in omitted.
func (s *Store) hashStoredExtents(ctx context.Context, l *layout, omitted *bitset.BitSet, cached *cachedExtents) (isIntact bool, err error) {
	extents := make([]int32, 0, l.getExtentCount())
	for index := range l.getExtentCount() {
		if !omitted.Test(uint(index)) {
			extents = append(extents, int32(index))
		}
	}
	var isDamaged atomic.Bool
	err = s.handles.checkExtents(ctx, l, extents, func(check extentCheck) {
		if cached.addCheck(l, check); check.err != nil {
			isDamaged.Store(true)
			s.recheckPiece(l.getExtentHash(check.index), nil)
		}
		if errors.Is(check.err, manifest.ErrHashMismatch) && s.getOpenRelease(l.id) == nil {
			s.reportDamageToLinks(l.getFilePath(l.getExtentFile(check.index)), check.err)
			s.seals.remove(check.inode)
		}
	})
	return err == nil && !isDamaged.Load(), err
}

// VerifyOptions modify VerifyStored.
type VerifyOptions struct {
	// OmitsSharedData omits what Options.SharingThreshold would exempt from the reread before a switch to the release.
	OmitsSharedData bool
}

// VerifyStored reads the release with manifestDigest from the disk, open or not, and reports whether it is intact.
// An open release learns of any damage, and ListStoredPieces omits that of a closed one.
func (s *Store) VerifyStored(ctx context.Context, manifestDigest manifest.Digest, options VerifyOptions) bool {
	for id, state := range s.listReleaseStates() {
		if state.manifestDigest != manifestDigest || !state.isComplete {
			continue
		}
		if l, err := s.loadLayout(id); err == nil && l.draft == nil {
			var cached cachedExtents
			startReading, omitted := s.seals.getReading(), l.newExtentSet()
			if options.OmitsSharedData {
				omitted = s.findActiveExtents(l)
			}
			if isIntact, _ := s.hashStoredExtents(ctx, l, omitted, &cached); isIntact && s.rewriteIfOpen(ctx, id, &cached, startReading) {
				return true
			}
			if s.getOpenRelease(id) == nil {
				s.hashUnsealedFiles(ctx, l)
			}
		}
	}
	return false
}
