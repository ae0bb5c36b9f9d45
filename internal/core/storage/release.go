package storage

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/bits-and-blooms/bitset"

	"rackswarm/internal/format/manifest"
	"rackswarm/internal/support/wakeup"
)

// fillMethod is how a file gets its content.
type fillMethod uint8

const (
	// fillUndecided applies while a draft's file may still turn out to equal a local file.
	fillUndecided fillMethod = iota
	fillByLink
	fillByWrite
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

	method   fillMethod
	isSparse bool // not preallocated, since it shares blocks with another file
	isSealed bool
	isQueued bool       // in Release.sealQueue
	content  contentKey // set while isSealed

	watch            *watch
	isWatchAttempted bool
	// inheritedAt is the oldest verification that Release.checked took from a seal, or 0.
	inheritedAt int64
}

// Release is an open release or draft, complete or not.
type Release struct {
	*layout

	store     *Store
	logger    *slog.Logger
	onChange  func()
	self      *sourceRelease // the release of the locations in its own files
	sizeBytes int64

	ctx       context.Context // cancelled by Close
	cancel    context.CancelFunc
	calls     sync.WaitGroup // the workers, and the calls that change the disk
	closeOnce sync.Once
	isLoaded  atomic.Bool
	// acceptsOldSeals is set if the release was active already when it was opened. Hashing it
	// again would prevent no switch, so that is left to the scrub.
	acceptsOldSeals atomic.Bool

	copySignal, sealSignal    wakeup.Signal
	dirtySignal, urgentSignal wakeup.Signal

	writeLatency latencyTracker

	// Owned by the committer.
	cachedRuns     cachedRuns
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
	presumed     *bitset.BitSet // stored extents of unknown pieces; the layout has the hashes of their bytes
	checked      *bitset.BitSet // written or presumed extents that are right unless their file's watch breaks
	missingBytes int64          // of extents that are not written
	durableBytes int64
	damagedCount int64

	locations     []location       // by piece: where it can be read. This is the set of held pieces.
	writtenCounts []int32          // by piece: its written extents
	lost          map[int]struct{} // pieces for TakeLostPieces

	links           map[int]sourceFile // by file with fillByLink
	duplicates      map[int][]int      // by file: the files to link to it once it is sealed
	reservedGarbage []manifest.Digest  // the garbage in sources, which Collect spares
	copyQueue       copyQueue

	pending                *commitBatch
	isCommitting           bool
	uncommittedBytes       int64 // pending or in the running commit
	uncommittedHandleCount int

	sealQueue   []int
	checkQueue  []int32 // unchecked extents of watched files, to hash before their files are complete
	sealedCount int

	fault       error
	failedWrite *failedWrite
	isSlow      bool
}

// OpenRelease resumes or starts the release with the given manifest, which must match
// digest. It finds the pieces that other local releases can supply, takes over the files of
// garbage, and deletes for space as the Retention allows. It returns a *SpaceError if the
// rest does not fit. The context bounds only the call itself. A release can be open once
// at a time.
//
// onChange, which may be nil, is called when GetFault, IsSealed or TakeLostPieces may have a
// new result. It must not block or call the store.
func (s *Store) OpenRelease(ctx context.Context, digest manifest.Digest, m *manifest.Manifest, onChange func()) (*Release, error) {
	return s.openLayout(ctx, newLayout(s.GetReleasePath(digest), digest, m), onChange)
}

func (s *Store) openLayout(ctx context.Context, l *layout, onChange func()) (*Release, error) {
	r := newRelease(s, l, onChange)
	if err := s.registerRelease(ctx, r); err != nil {
		r.cancel()
		return nil, fmt.Errorf("open release %s: %w", l.digest, err)
	}
	s.handles.evictAll() // Another release's idle files must not use up the descriptors.
	err := r.resume(ctx)
	if err == nil {
		r.isLoaded.Store(true)
		err = r.prepare(ctx)
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("open release %s: %w", l.digest, err), r.Close())
	}
	for _, run := range []func(){r.runCopier, r.runCommitter, r.runSealer} {
		r.calls.Go(run)
	}
	return r, nil
}

func newRelease(s *Store, l *layout, onChange func()) *Release {
	r := &Release{
		layout:        l,
		store:         s,
		logger:        s.logger.With("release_digest", l.digest.String()),
		onChange:      onChange,
		self:          &sourceRelease{layout: l},
		sizeBytes:     l.manifest.GetSizeBytes(),
		copySignal:    wakeup.NewSignal(),
		sealSignal:    wakeup.NewSignal(),
		dirtySignal:   wakeup.NewSignal(),
		urgentSignal:  wakeup.NewSignal(),
		progress:      make(chan struct{}),
		files:         make([]fileState, len(l.manifest.Files)),
		written:       l.newExtentSet(),
		durable:       l.newExtentSet(),
		presumed:      l.newExtentSet(),
		checked:       l.newExtentSet(),
		missingBytes:  l.manifest.GetSizeBytes(),
		locations:     make([]location, len(l.manifest.Pieces)),
		writtenCounts: make([]int32, len(l.manifest.Pieces)),
		lost:          make(map[int]struct{}),
		links:         make(map[int]sourceFile),
		duplicates:    make(map[int][]int),
		pending:       newCommitBatch(),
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

// prepare plans the missing content, and creates what the release needs besides its files.
func (r *Release) prepare(ctx context.Context) error {
	r.planMutex.Lock()
	defer r.planMutex.Unlock()
	if err := r.planAllFiles(ctx); err != nil {
		return err
	}
	if err := r.reserveSpace(ctx, r.listAllFiles(), Space{}); err != nil {
		return err
	}
	if err := r.store.saveManifest(r.layout); err != nil {
		return err
	}
	if r.draft == nil {
		r.prepareActivation()
	} else {
		r.writeIndex()
	}
	r.TakeLostPieces() // No piece has been reported as held yet.
	return nil
}

// Close stops the release's goroutines and commits the pieces written so far. The files
// stay on disk with their verification, until they are deleted or taken over.
func (r *Release) Close() (err error) {
	r.closeOnce.Do(func() {
		r.mutex.Lock()
		r.cancel()
		r.mutex.Unlock()
		r.calls.Wait()
		if r.isLoaded.Load() {
			err = r.commit()
		}
		if r.isLoaded.Load() && r.draft != nil {
			r.writeIndex()
		}
		r.sealUnfinishedFiles()
		r.store.handles.evictDirectory(r.directory)
		r.store.unregisterRelease(r, closedState{isComplete: r.isComplete(), isIndexExact: err == nil && r.isIndexWritten})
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
	held := bitset.New(uint(len(r.locations)))
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for piece, source := range r.locations {
		held.SetTo(uint(piece), source.isValid())
	}
	return held
}

// TakeLostPieces returns the pieces that were held and must be downloaded again. It
// returns each loss once.
func (r *Release) TakeLostPieces() []int {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	defer clear(r.lost)
	return slices.Sorted(maps.Keys(r.lost))
}

// GetDurableBytes returns how many bytes of the release's files are verified and synced.
// It reaches the release's size.
func (r *Release) GetDurableBytes() int64 {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.durableBytes
}

func (r *Release) isComplete() bool { return r.draft == nil && r.GetDurableBytes() == r.sizeBytes }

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
