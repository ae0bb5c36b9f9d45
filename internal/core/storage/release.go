package storage

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/bits-and-blooms/bitset"

	"rackswarm/internal/format/manifest"
	"rackswarm/internal/support/wakeup"
)

// fileState is the progress of one file. Release.mutex guards all but openMutex.
type fileState struct {
	// openMutex serializes creating, linking and opening the file for writing.
	openMutex sync.Mutex

	missingCount int32
	// generation changes whenever the stored file is found to differ from this state,
	// which voids the result of any write or verification in flight.
	generation  uint32
	isSealed    bool
	isQueued    bool // in Release.sealQueue
	isWatchUsed bool // a file is watched at most once
}

// Release is an open release, complete or not.
type Release struct {
	*layout
	store    *Store
	logger   *slog.Logger
	onChange func()

	ctx       context.Context // cancelled by Close
	cancel    context.CancelFunc
	workers   sync.WaitGroup
	closeOnce sync.Once

	copySignal, sealSignal, monitorSignal wakeup.Signal
	dirtySignal, urgentSignal             wakeup.Signal

	writeLatency latencyTracker

	mutex        sync.Mutex
	progress     chan struct{} // closed and replaced after each commit, seal pass or fault
	files        []fileState
	written      *bitset.BitSet // extents whose bytes are in their file
	durable      *bitset.BitSet // written extents that are synced
	missingBytes int64          // of extents that are not written
	durableBytes int64
	damagedCount int64

	pending          *commitBatch
	isCommitting     bool
	uncommittedBytes int64 // pending or in the running commit

	sealQueue   []int
	sealedCount int
	watcher     *watcher
	watched     map[int]*handle // by file; each holds a reference
	checked     *bitset.BitSet  // extents known to be correct since their file's watch began

	sources []source       // by piece; nil while there is nothing to copy from donors
	links   map[int]source // by file: an identical file to link instead of writing

	fault       error
	failedWrite *failedWrite
	isSlow      bool
	retryDelay  time.Duration
	lost        map[int]struct{} // pieces to report through TakeLostPieces
}

// OpenRelease resumes or starts the release with the given manifest, which must match
// digest. It finds the pieces that other local releases can supply, and returns a
// *SpaceError if the rest does not fit. The context bounds only the call itself. A
// release can be open once at a time. onChange is called when GetFault, IsSealed or
// TakeLostPieces may have a new result; it must not block or call the store.
func (s *Store) OpenRelease(ctx context.Context, digest manifest.Digest, m *manifest.Manifest, onChange func()) (*Release, error) {
	s.catalogMutex.Lock()
	defer s.catalogMutex.Unlock()
	if s.getOpenRelease(digest) != nil {
		return nil, fmt.Errorf("open release %s: already open", digest)
	}
	r := newRelease(s, newLayout(s.directory, digest, m), onChange)
	err := r.load(ctx)
	if retention := s.retention.Load(); retention != nil && errors.Is(err, ErrDiskFull) {
		r.cancel()
		r = newRelease(s, r.layout, onChange)
		if err = s.deleteAllBut(ctx, slices.Concat(retention.Keep, retention.Evictable, []manifest.Digest{digest}), true); err == nil {
			err = r.load(ctx)
		}
	}
	if err != nil {
		r.cancel()
		return nil, fmt.Errorf("open release %s: %w", digest, err)
	}
	s.mutex.Lock()
	s.releases[digest] = r
	s.mutex.Unlock()
	r.copySignal.Notify()
	for _, run := range []func(){r.runCopier, r.runCommitter, r.runSealer, r.runMonitor} {
		r.workers.Go(run)
	}
	return r, nil
}

func newRelease(s *Store, l *layout, onChange func()) *Release {
	r := &Release{
		layout:        l,
		store:         s,
		logger:        s.logger.With("release_digest", l.digest.String()),
		onChange:      onChange,
		copySignal:    wakeup.NewSignal(),
		sealSignal:    wakeup.NewSignal(),
		monitorSignal: wakeup.NewSignal(),
		dirtySignal:   wakeup.NewSignal(),
		urgentSignal:  wakeup.NewSignal(),
		progress:      make(chan struct{}),
		files:         make([]fileState, len(l.manifest.Files)),
		written:       l.newExtentSet(),
		durable:       l.newExtentSet(),
		checked:       l.newExtentSet(),
		missingBytes:  l.manifest.GetSizeBytes(),
		pending:       newCommitBatch(),
		watched:       make(map[int]*handle),
		links:         make(map[int]source),
		lost:          make(map[int]struct{}),
	}
	r.ctx, r.cancel = context.WithCancel(context.Background())
	for index, file := range l.manifest.Files {
		r.files[index].missingCount = int32(len(file.Pieces))
	}
	return r
}

// load fills in the state from the disk, before any worker runs.
func (r *Release) load(ctx context.Context) error {
	written, durable, err := r.store.scanRelease(ctx, r.layout)
	if err != nil {
		return err
	}
	// The previous process may have died before a sync, so the first commit covers
	// every file and directory that it left.
	for index := range written.EachSet() {
		r.markWrittenLocked(int(index))
		if durable.Test(index) {
			r.markDurableLocked(int(index))
		}
	}
	for file := range r.files {
		if r.countFileExtents(written, file) > 0 {
			r.markEntryDirtyLocked(file)
		}
		r.queueSealLocked(file)
	}
	if _, err := r.planReuse(ctx); err != nil {
		return err
	}
	if err := r.checkSpace(); err != nil {
		return err
	}
	if err := r.store.saveManifest(r.manifest.Marshal()); err != nil {
		return err
	}
	r.markPathDirtyLocked(r.store.getManifestPath(r.digest))
	return nil
}

// Close stops the release's goroutines and commits the pieces written so far. The
// files stay on disk until Collect removes them.
func (r *Release) Close() (err error) {
	r.closeOnce.Do(func() {
		r.cancel()
		r.workers.Wait()
		err = r.commit()
		r.stopWatching()
		r.store.handles.evictDirectory(r.directory)
		r.store.mutex.Lock()
		defer r.store.mutex.Unlock()
		delete(r.store.releases, r.digest)
	})
	return err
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

// GetDamagedPieceCount returns how often a stored piece was found damaged or missing.
func (r *Release) GetDamagedPieceCount() int64 {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.damagedCount
}

func (r *Release) isHeldLocked(piece int) bool {
	return r.locatePieceLocked(piece).layout != nil
}

// locatePieceLocked returns where piece can be read, or the zero source.
func (r *Release) locatePieceLocked(piece int) source {
	for index := range r.listPieceExtents(piece) {
		if r.written.Test(uint(index)) {
			return source{r.layout, index}
		}
	}
	if r.sources != nil {
		return r.sources[piece]
	}
	return source{}
}

func (r *Release) broadcastProgressLocked() {
	close(r.progress)
	r.progress = make(chan struct{})
}

// waitUntil blocks until condition, which is called with the mutex held, is true.
func (r *Release) waitUntil(ctx context.Context, condition func() bool) error {
	for {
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
			return ErrClosed
		}
	}
}
