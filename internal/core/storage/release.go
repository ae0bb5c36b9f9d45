package storage

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/bits-and-blooms/bitset"

	"rackswarm/internal/core/retention"
	"rackswarm/internal/format/manifest"
	"rackswarm/internal/support/sparse"
	"rackswarm/internal/support/wakeup"
)

// fileState is the progress of one file. Release.mutex guards all but openMutex.
type fileState struct {
	// openMutex serializes creating, replacing and opening the file for writing.
	openMutex sync.Mutex

	missingCount int32
	writeCount   int32 // writes in flight
	// generation changes whenever the stored file is found to differ from this state,
	// which voids the result of any write or verification in flight.
	generation uint32
	// unverifiedWriteCount counts the writes that failed or stored unverified bytes. A write
	// during which it changes may have been overwritten by one of them.
	unverifiedWriteCount uint32

	reserved       retention.Space // what it has yet to allocate
	isPlanned      bool            // as a file of its own; false while it may become a link, or has no known hash
	isSparse       bool            // not preallocated, since it shares blocks with another file
	isLinkRepaired bool            // it was opened for writing while it had several links
	// needsRelocation is set if an extent was found damaged again before its repair was verified.
	needsRelocation bool
	isSealed        bool
	isQueued        bool // in Release.sealQueue
	// content and verifiedAt are those of the seal while isSealed.
	content    contentKey
	verifiedAt int64
	exemption  exemption

	watch            *watch
	isWatchAttempted bool
}

// Release is an open release or draft, complete or not.
type Release struct {
	*layout

	store     *Store
	logger    *slog.Logger
	onChange  func()
	self      *sourceRelease // the release of the locations in its own files
	sizeBytes int64
	// committed is the layout of the manifest, which numbers the pieces unlike a draft. It is nil until a draft has one.
	committed atomic.Pointer[layout]

	ctx       context.Context // cancelled by Close
	cancel    context.CancelFunc
	calls     sync.WaitGroup // the workers, and the calls that change the disk
	closeOnce sync.Once
	isLoaded  atomic.Bool
	// acceptsOldSeals is set if the release was active already when it was opened. Hashing it
	// again would prevent no switch, so that is left to the scrub.
	acceptsOldSeals atomic.Bool
	// oldDamageCount is the result of GetOldDamageCount, and clearedDamageCount its value at ClearOldDamage.
	oldDamageCount, clearedDamageCount atomic.Int64

	copySignal, sealSignal    wakeup.Signal
	dirtySignal, urgentSignal wakeup.Signal
	recheckSignal             wakeup.Signal
	retrySignal               wakeup.Signal // ends the delay before a recovery

	writeLatency latencyTracker

	// Owned by the committer.
	retryDelay     time.Duration
	isIndexWritten bool // by the last commit

	// planMutex serializes the search for local pieces and for space, and guards sources.
	planMutex sync.Mutex
	sources   *sourceIndex // nil unless planning is in progress, as it is until a draft has all hashes

	mutex        sync.Mutex
	progress     chan struct{} // closed and replaced after each commit, seal pass or fault
	knownCount   int           // the leading pieces whose hashes are known; only planning changes it
	files        []fileState
	written      *bitset.BitSet // extents whose bytes are in their file
	durable      *bitset.BitSet // written extents that are synced
	missingBytes int64          // of extents that are not written
	durableBytes int64
	reusedBytes  int64 // of extents whose pieces were held when they were last planned
	damagedCount int64
	reserved     retention.Space // the sum over files
	// extentsAwaitingHashes are stored extents of unknown pieces. The layout has the hashes of their bytes.
	extentsAwaitingHashes *bitset.BitSet
	// resumedExtents were in the index when the release was opened.
	resumedExtents *bitset.BitSet
	// unreadableExtents were withdrawn after a read error, which may be temporary.
	unreadableExtents *bitset.BitSet

	// unverifiedRepairs are the extents that were found damaged since their file was last sealed.
	unverifiedRepairs bitset.BitSet
	// damagedPieces were once found damaged. Their other local copies may share that damage.
	damagedPieces bitset.BitSet
	// activeClones are the extents that were to be cloned from an active release, and so may need no reread.
	activeClones bitset.BitSet
	// clonableRepeats are the pieces with several extents that another release can supply as clones. Once one
	// extent is written, the others are cloned from it. Any other repetition is copied.
	clonableRepeats bitset.BitSet
	// suspectPieces await a recheck. The value counts the requests.
	suspectPieces map[int]int

	// checkedAt holds, by extent, the bootClock reading at which a watched file had the right bytes, or 0.
	checkedAt      *sparse.Array[int64]
	rehashTime     time.Time
	minVerifiedAt  int64 // rehashTime as a bootClock reading, or 0
	cancelSealPass context.CancelFunc
	// exemptedSince is the last minVerifiedAt from which a file was exempted, or 0. The scrub fulfils it after the switch.
	exemptedSince int64
	// switchChannels have prepared or attempted a switch to the release.
	switchChannels []string

	// A held piece is in piecesAtFirstExtent or has one of otherLocations.
	piecesAtFirstExtent bitset.BitSet
	otherLocations      *sparse.Array[location]
	extraCopyCounts     *sparse.Array[int32] // by piece: its written extents beyond one
	changed             bitset.BitSet        // pieces for TakeChanges

	links           map[int]sourceFile // the files that are about to become hard links
	deferredLinks   bitset.BitSet      // the unchanged files of a draft that has yet to reach the sharing threshold
	cachedSourceIDs []manifest.Digest  // the releases that planning may still take over
	// damagedSources holds, by the ID of another release, the extents that planning must not choose again.
	damagedSources map[manifest.Digest][]int
	copyQueue      copyQueue

	pending                *commitBatch
	isCommitting           bool
	uncommittedBytes       int64 // pending or in the running commit
	uncommittedHandleCount int

	sealQueue   []int
	checkQueue  []int32 // unchecked extents of watched files, to hash before their files are complete
	sealedCount int
	// isManifestUnsaved is set from the first call of SetManifest until one succeeds.
	isManifestUnsaved bool

	fault       error
	faultCount  int // the calls of recordFaultLocked
	failedWrite *failedWrite
	isSlow      bool
	// readFault is set while readFaultCount calls of checkExtentsWithRetries repeat a read.
	readFault      error
	readFaultCount int
}

// OpenRelease resumes or starts the release with the given ID and manifest, also if its directory
// was last open as a draft. It finds the pieces that other local releases can supply, takes over
// cached files, and deletes for space as the policy allows. It returns a *retention.SpaceError if the
// rest does not fit. The context bounds only the call itself. A release can be open once at a time.
//
// onChange, which may be nil, is called when GetFault, IsSealed or TakeChanges may have a
// new result. It must not block or call the store.
func (s *Store) OpenRelease(ctx context.Context, id manifest.Digest, m *manifest.Manifest, onChange func()) (*Release, error) {
	return s.openLayout(ctx, s.newManifestLayout(id, m), onChange)
}

func (s *Store) newManifestLayout(id manifest.Digest, m *manifest.Manifest) *layout {
	return newLayout(s.GetReleasePath(id), id, m.ComputeDigest(), m)
}

func (s *Store) openLayout(ctx context.Context, l *layout, onChange func()) (*Release, error) {
	r := newRelease(s, l, onChange)
	if err := s.registerRelease(ctx, r); err != nil {
		r.cancel()
		return nil, fmt.Errorf("open release %s: %w", l.id, err)
	}
	s.handles.evictAll() // Another release's idle files must not use up the descriptors.
	err := r.loadStoredExtents(ctx)
	if err == nil {
		r.loadOldDamage()
		r.isLoaded.Store(true)
		err = r.prepareDownload(ctx)
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("open release %s: %w", l.id, err), r.Close())
	}
	for _, run := range []func(){r.runCopier, r.runCommitter, r.runSealer, r.runRechecker} {
		r.calls.Go(run)
	}
	return r, nil
}

func newRelease(s *Store, l *layout, onChange func()) *Release {
	l.isOwned = true
	r := &Release{
		layout:                l,
		store:                 s,
		logger:                s.logger.With("release_id", l.id.String()),
		onChange:              onChange,
		self:                  &sourceRelease{layout: l},
		sizeBytes:             l.manifest.GetSizeBytes(),
		copySignal:            wakeup.NewSignal(),
		sealSignal:            wakeup.NewSignal(),
		dirtySignal:           wakeup.NewSignal(),
		urgentSignal:          wakeup.NewSignal(),
		retrySignal:           wakeup.NewSignal(),
		recheckSignal:         wakeup.NewSignal(),
		suspectPieces:         make(map[int]int),
		damagedSources:        make(map[manifest.Digest][]int),
		progress:              make(chan struct{}),
		files:                 make([]fileState, len(l.manifest.Files)),
		written:               l.newExtentSet(),
		durable:               l.newExtentSet(),
		extentsAwaitingHashes: l.newExtentSet(),
		unreadableExtents:     l.newExtentSet(),
		checkedAt:             sparse.NewArray[int64](l.getExtentCount()),
		missingBytes:          l.manifest.GetSizeBytes(),
		otherLocations:        sparse.NewArray[location](len(l.manifest.Pieces)),
		extraCopyCounts:       sparse.NewArray[int32](len(l.manifest.Pieces)),
		links:                 make(map[int]sourceFile),
		pending:               newCommitBatch(),
	}
	if onChange == nil {
		r.onChange = func() {}
	}
	if l.draft == nil {
		r.knownCount = len(l.manifest.Pieces)
	}
	r.ctx, r.cancel = context.WithCancel(context.Background())
	for index, file := range l.manifest.Files {
		r.files[index].missingCount = int32(len(file.Pieces))
	}
	return r
}

// prepareDownload plans the missing content, and creates what the release needs besides its files.
func (r *Release) prepareDownload(ctx context.Context) error {
	r.planMutex.Lock()
	defer r.planMutex.Unlock()
	if err := r.planAllFiles(ctx, manifest.Digest{}); err != nil {
		return err
	}
	if err := r.reserveSpace(ctx, r.listAllFiles()); err != nil {
		return err
	}
	r.TakeChanges() // No piece has been reported as held yet.
	// The index of a closed draft is valid only together with its saved hashes.
	if _, err := statFile(r.store.getHashesPath(r.id)); err == nil || r.draft != nil {
		r.writeIndex()
	}
	if r.draft != nil {
		r.store.createSpareSymlinks(r.id)
		return r.store.saveManifest(r.layout)
	}
	return r.bindManifest(r.layout)
}

// Close stops the release's goroutines and commits the pieces written so far. The files
// stay on disk with their verification, until they are deleted or taken over.
func (r *Release) Close() (err error) {
	r.closeOnce.Do(func() {
		r.replaceRunningExecutables()
		r.mutex.Lock()
		r.cancel()
		r.mutex.Unlock()
		r.calls.Wait()
		if r.isLoaded.Load() {
			err = r.commitPendingBatch()
		}
		if r.isLoaded.Load() && r.draft != nil && r.committed.Load() == nil {
			r.writeIndex()
		}
		r.sealUnfinishedFiles()
		r.store.handles.evictDirectory(r.directory)
		r.store.unregisterRelease(r, closedState{manifestDigest: r.getManifestDigest(), isComplete: r.isComplete(), isIndexExact: err == nil && r.isIndexWritten})
	})
	return err
}

// beginCall reports false if the release is closed. Otherwise Close waits for calls.Done.
func (r *Release) beginCall() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.ctx.Err() == nil {
		r.calls.Add(1)
	}
	return r.ctx.Err() == nil
}

// GetHeldPieces returns the pieces that ReadPiece can return: those in the release's files, and
// those that another local release supplies until they are copied.
func (r *Release) GetHeldPieces() *bitset.BitSet {
	held := bitset.New(uint(len(r.manifest.Pieces)))
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for piece := range r.manifest.Pieces {
		held.SetTo(uint(piece), r.isHeldLocked(piece))
	}
	return held
}

// resolvePieceLocked returns the piece under which a draft stores all pieces with the hash of piece.
func (r *Release) resolvePieceLocked(piece int) int {
	if r.draft != nil {
		return r.getExtentPiece(piece)
	}
	return piece
}

func (r *Release) isHeldLocked(piece int) bool {
	return r.getLocationLocked(r.resolvePieceLocked(piece)).isValid()
}

// TakeChanges returns, once, the pieces that became held without WritePiece or AddHashes, and
// those that were held and must be downloaded again. Of a draft's equal pieces it names the first.
func (r *Release) TakeChanges() (acquired, lost []int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for piece := range r.changed.EachSet() {
		if r.isHeldLocked(int(piece)) {
			acquired = append(acquired, int(piece))
		} else {
			lost = append(lost, int(piece))
		}
	}
	r.changed = bitset.BitSet{}
	return acquired, lost
}

// GetDurableBytes returns how many bytes of the release's files are verified and synced.
// It reaches the release's size.
func (r *Release) GetDurableBytes() int64 {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.durableBytes
}

func (r *Release) isComplete() bool {
	return r.committed.Load() != nil && r.GetDurableBytes() == r.sizeBytes
}

// getManifestDigest returns zero for a draft without a manifest.
func (r *Release) getManifestDigest() manifest.Digest {
	return cmp.Or(r.committed.Load(), r.layout).manifestDigest
}

// GetDamagedPieceCount returns how often a stored piece was found damaged or missing.
func (r *Release) GetDamagedPieceCount() int64 {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.damagedCount
}

func (r *Release) listAllFiles() []int { return listRange(0, len(r.files)) }

func listRange(first, end int) []int {
	return slices.AppendSeq(make([]int, 0, end-first), run{first, end}.listExtents())
}

func (r *Release) broadcastProgressLocked() {
	close(r.progress)
	r.progress = make(chan struct{})
}

// waitUntil blocks until condition, which is called with the mutex held, is true.
func (r *Release) waitUntil(ctx context.Context, condition func() bool) error {
	for r.ctx.Err() == nil {
		r.mutex.Lock()
		isTrue, progress := condition(), r.progress
		r.mutex.Unlock()
		if isTrue {
			return nil
		}
		select {
		case <-progress:
		case <-ctx.Done():
			return ctx.Err()
		case <-r.ctx.Done():
		}
	}
	return ErrClosed
}
