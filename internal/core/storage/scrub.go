package storage

import (
	"context"
	"errors"
	"math"
	"path/filepath"
	"syscall"
	"time"

	"rackswarm/internal/format/manifest"
	"rackswarm/internal/support/directio"
)

const (
	// scrubInterval is the time between the steps of a scrub.
	scrubInterval = 5 * time.Second
	// maxScrubStatCount is how many files of a release one step checks for changes.
	maxScrubStatCount = 256
	// minScrubAge is how long after its last verification a file is hashed again.
	minScrubAge = time.Hour
	// exemptedRateFactor times the scrub rate applies to the files that were not reread before a switch.
	exemptedRateFactor = 25
)

// scrubCursor is the progress of the scrub through one release.
type scrubCursor struct {
	statFile         int // the next file to check for changes
	hashFile         int // the file being hashed
	visitedFileCount int // how often hashFile has advanced
	// hashedCount extents of hashFile were found intact since it had startSeal.
	hashedCount int
	startSeal   seal
	// startReading is the bootClock reading before the first of those extents was read.
	startReading int64
	// isFromCache is set if any of their checks had it.
	isFromCache bool
}

// scrubProgress is the state of the scrub for one release.
type scrubProgress struct {
	// throttled cycles through the files, and unthrottled visits each once.
	throttled, unthrottled scrubCursor
	// exempted visits each file once for exemptedSince, which is that of the release.
	exempted      scrubCursor
	exemptedSince int64
	// damagedCount is that of the release at the last search of other releases for its lost pieces.
	damagedCount int64
	// The stored manifest had manifestStatus when it was found intact, at manifestCheckTime.
	manifestStatus    fileStatus
	manifestCheckTime time.Time
}

// Scrub looks for damage in the files of the open releases until ctx is
// cancelled. It notices a changed, truncated or deleted file from its status, and bit
// rot by hashing bytesPerSecond. Damage is reported through TakeChanges. It also
// restores the "current" symlinks. It fails if the data directory was emptied or replaced.
func (s *Store) Scrub(ctx context.Context, bytesPerSecond int64) error {
	cursors := make(map[manifest.Digest]scrubProgress)
	ticker := time.NewTicker(scrubInterval)
	defer ticker.Stop()
	var budgetBytes int64
	stepBytes := bytesPerSecond * int64(scrubInterval/time.Second)
	for {
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return nil
		}
		if err := s.checkDirectory(); err != nil {
			return err
		}
		budgetBytes = min(budgetBytes, 0) + stepBytes
		exemptedBudgetBytes := exemptedRateFactor * min(stepBytes, math.MaxInt64/exemptedRateFactor)
		advanced := make(map[manifest.Digest]scrubProgress)
		for _, r := range s.listOpenReleases() {
			if !r.beginCall() {
				continue
			}
			progress := cursors[r.id]
			r.scrubManifest(&progress)
			r.removeReloadMarker()
			r.scrubStatuses(&progress.throttled)
			r.recheckUnreadableExtents(r.ctx)
			if bytesPerSecond > 0 {
				r.scrubAfterMount(ctx, &progress.unthrottled)
			}
			exemptedBudgetBytes -= r.scrubExemptedFiles(ctx, &progress, exemptedBudgetBytes)
			budgetBytes -= r.scrubContent(ctx, &progress.throttled, budgetBytes, minScrubAge)
			if damagedCount := r.GetDamagedPieceCount(); damagedCount != progress.damagedCount {
				progress.damagedCount = damagedCount
				r.FindReusablePieces(ctx)
			}
			advanced[r.id] = progress
			r.calls.Done()
		}
		cursors = advanced
		s.restoreSymlinks()
		s.createMetadataReserve()
		s.refreshSpaceReport(ctx)
		s.seals.writeLog()
	}
}

// scrubManifest rewrites a damaged manifest, while the process still has it in memory.
func (r *Release) scrubManifest(progress *scrubProgress) {
	l := r.committed.Load()
	if l == nil {
		return
	}
	status, _ := statFile(r.store.getDocumentPath(l))
	isDue := status != progress.manifestStatus || time.Since(progress.manifestCheckTime) >= minScrubAge
	if isDue && r.store.saveManifest(l) == nil { // The next step tries again.
		progress.manifestStatus, progress.manifestCheckTime = status, time.Now()
		_ = r.store.saveManifestCopy(l) // The next check tries again, and so does that of the closed release.
	}
}

func (r *Release) scrubStatuses(cursor *scrubCursor) {
	end := min(cursor.statFile+maxScrubStatCount, len(r.files))
	r.checkSeals(cursor.statFile, end)
	for file := cursor.statFile; file < end; file++ {
		if writtenSize := r.getWrittenSize(file); writtenSize > 0 && getStoredSize(r.getFilePath(file)) < writtenSize {
			r.invalidateFile(file)
		}
	}
	if cursor.statFile = end; end == len(r.files) {
		cursor.statFile = 0
		r.scrubDirectories()
	}
}

// scrubDirectories restores the empty directories of a sealed release, and the mode of every directory.
func (r *Release) scrubDirectories() {
	if !r.IsSealed() || r.committed.Load() == nil {
		return
	}
	// The next step tries again after any error.
	if r.store.isActivated(r.id) {
		r.createSpareFiles()
	}
	differences, _ := r.compareTree()
	for _, path := range differences.wrongModeDirectories {
		_ = r.store.disk.chmod(filepath.Join(r.directory, path), publicDirectoryMode)
	}
	if len(differences.missingDirectories) > 0 {
		r.prepareActivation()
	}
}

// getWrittenSize returns the end of the last written extent of a file that is not sealed.
func (r *Release) getWrittenSize(file int) int64 {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.files[file].isSealed || r.countFileExtents(r.written, file) == 0 {
		return 0
	}
	last, _ := r.written.PreviousSet(uint(r.fileStarts[file+1] - 1))
	return r.getExtentEnd(int(last))
}

// scrubAfterMount hashes, for one scrubInterval and without a budget, the files of an active release that were
// last verified in an earlier mount. The service has just loaded them.
func (r *Release) scrubAfterMount(ctx context.Context, cursor *scrubCursor) {
	ctx, cancel := context.WithTimeout(ctx, scrubInterval)
	defer cancel()
	for r.acceptsOldSeals.Load() && cursor.visitedFileCount < len(r.files) && r.IsSealed() && ctx.Err() == nil && r.ctx.Err() == nil {
		r.scrubContent(ctx, cursor, math.MaxInt64, earlierMountAge)
	}
}

// scrubExemptedFiles is scrubContent for the files of an active release that were not reread before the switch. It
// starts with the oldest seal, so that every file gets its turn although each release may be active only briefly.
func (r *Release) scrubExemptedFiles(ctx context.Context, progress *scrubProgress, budgetBytes int64) (readBytes int64) {
	r.mutex.Lock()
	since, cursor := r.exemptedSince, &progress.exempted
	r.mutex.Unlock()
	if since == 0 || !r.store.isActivated(r.id) {
		return 0
	}
	if progress.exemptedSince != since {
		progress.exemptedSince, *cursor = since, scrubCursor{hashFile: r.findOldestSeal()}
	}
	ctx, cancel := context.WithTimeout(ctx, scrubInterval)
	defer cancel()
	for readBytes < budgetBytes && cursor.visitedFileCount < len(r.files) && ctx.Err() == nil && r.ctx.Err() == nil {
		readBytes += r.scrubContent(ctx, cursor, budgetBytes-readBytes, r.store.seals.getAge(seal{verifiedAt: since}))
	}
	return readBytes
}

// findOldestSeal returns the file whose verification is the oldest.
func (r *Release) findOldestSeal() (oldestFile int) {
	oldestReading := int64(math.MaxInt64)
	for file := range r.files {
		if s, _, isIntact := r.findSeal(file); isIntact && s.verifiedAt < oldestReading {
			oldestFile, oldestReading = file, s.verifiedAt
		}
	}
	return oldestFile
}

// scrubContent hashes files that were last verified at least minAge ago, until
// budgetBytes is reached. It returns the number of bytes read.
func (r *Release) scrubContent(ctx context.Context, cursor *scrubCursor, budgetBytes int64, minAge time.Duration) (readBytes int64) {
	for range min(maxScrubStatCount, len(r.files)) {
		file := cursor.hashFile
		current, _, isIntact := r.findSeal(file)
		if current != cursor.startSeal {
			cursor.startSeal, cursor.hashedCount = current, 0
		}
		if cursor.hashedCount == 0 {
			cursor.startReading, cursor.isFromCache = r.store.seals.getReading(), false
		}
		if isIntact && r.store.seals.getAge(current) >= minAge {
			var buffer directio.Buffer
			for extents := r.getFileRun(file); isIntact && cursor.hashedCount < extents.getLength(); cursor.hashedCount++ {
				if readBytes >= budgetBytes || ctx.Err() != nil || r.ctx.Err() != nil {
					return readBytes
				}
				index := extents.first + cursor.hashedCount
				readBytes += r.getExtentSize(index)
				isIntact = false // After an error the next pass tries the file again.
				_ = r.store.handles.checkRun(r.layout, newSingleRun(index), &buffer, func(check extentCheck) {
					if errors.Is(check.err, syscall.EIO) {
						r.queueRecheck(r.getExtentPiece(index))
					} else {
						isIntact, cursor.isFromCache = r.applyCheck(check, current.status.inode), cursor.isFromCache || check.isFromCache
					}
				})
			}
			if isIntact && !cursor.isFromCache {
				r.store.seals.renew(current, cursor.startReading)
			} else if isIntact && !r.store.seals.isFresh(current) {
				r.invalidateFile(file) // The sealer rewrites it.
			}
		}
		cursor.hashFile, cursor.hashedCount = (file+1)%len(r.files), 0
		cursor.visitedFileCount++
	}
	return readBytes
}
