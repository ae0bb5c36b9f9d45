package delta

import (
	"context"
	"encoding/hex"
	"os"
	"path/filepath"
	"sync"
	"time"

	"rackswarm/internal/core/deltacoder"
	"rackswarm/internal/format/chunking/layout"
	"rackswarm/internal/format/deltamap"
	"rackswarm/internal/format/manifest"
	"rackswarm/internal/support/wakeup"
)

const (
	// Smaller files are not matched, so that a release of many files has a small index and map.
	minMatchedFileBytes = 16 << 10
	maxStoredIndexCount = 256
	// indexTimeout is how long a publication waits for a missing index before it matches by name alone.
	indexTimeout = 5 * time.Second
)

// indexer builds and stores the deltamap.Index of each release that an origin holds.
type indexer struct {
	config Config
	// store has the SHA-256 of each index, and then the index, under the digest of the manifest.
	store fileCache
	wake  wakeup.Signal

	mutex sync.Mutex
	jobs  map[manifest.Digest]*indexJob
}

type indexJob struct {
	isStarted bool
	done      chan struct{}
	encoded   []byte // set before done is closed, unless the job fails
}

func newIndexer(config Config) *indexer {
	return &indexer{
		config: config, store: fileCache{filepath.Join(config.StateDirectory, "tensor-indexes"), maxStoredIndexCount},
		wake: wakeup.NewSignal(), jobs: map[manifest.Digest]*indexJob{},
	}
}

// IndexRelease stores the index of a complete release in the background, so that a later publication need not wait for it.
func (s *Service) IndexRelease(digest manifest.Digest) { s.indexer.addJob(digest) }

func (x *indexer) addJob(digest manifest.Digest) *indexJob {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if x.jobs[digest] == nil {
		x.jobs[digest] = &indexJob{done: make(chan struct{})}
		x.wake.Notify()
	}
	return x.jobs[digest]
}

// run executes jobs until ctx ends.
func (x *indexer) run(ctx context.Context) {
	var workers sync.WaitGroup
	defer workers.Wait()
	for x.wake.Wait(ctx) {
		x.mutex.Lock()
		for digest, job := range x.jobs {
			if !job.isStarted {
				job.isStarted = true
				workers.Go(func() { x.runJob(ctx, digest, job) })
			}
		}
		x.mutex.Unlock()
	}
}

func (x *indexer) runJob(ctx context.Context, digest manifest.Digest, job *indexJob) {
	if job.encoded = x.loadIndex(digest); job.encoded == nil {
		var err error
		if job.encoded, err = x.buildIndex(ctx, digest); err != nil {
			x.config.Logger.Debug("tensor index is not stored", "release_digest", digest.String(), "error", err)
		}
	}
	x.mutex.Lock()
	defer x.mutex.Unlock()
	delete(x.jobs, digest)
	close(job.done)
}

// loadIndex returns nil unless an index of the current version is stored intact.
func (x *indexer) loadIndex(digest manifest.Digest) []byte {
	stored := x.store.loadFile(digest)
	if len(stored) < len(digest) || manifest.ComputeDigest(stored[len(digest):]) != manifest.Digest(stored) {
		return nil
	}
	if _, err := deltamap.ParseIndex(stored[len(digest):]); err != nil {
		return nil
	}
	return stored[len(digest):]
}

// buildIndex returns the encoded index even if storing it fails.
func (x *indexer) buildIndex(ctx context.Context, digest manifest.Digest) ([]byte, error) {
	release, tables, err := x.readTables(ctx, digest)
	if err != nil {
		return nil, err
	}
	index, err := deltamap.BuildIndex(ctx, tables, func(_ context.Context, fileIndex int, offset int64, data []byte) error {
		return release.ReadRange(fileIndex, offset, data)
	})
	if err != nil {
		return nil, err
	}
	encoded := index.Marshal()
	checksum := manifest.ComputeDigest(encoded)
	x.removeUnusedIndexes()
	return encoded, x.store.saveFile(digest, append(checksum[:], encoded...))
}

// removeUnusedIndexes removes the indexes of releases that the node no longer holds.
func (x *indexer) removeUnusedIndexes() {
	entries, _ := os.ReadDir(x.store.directory) // An index that stays costs only its space.
	for _, entry := range entries {
		if digest, _ := hex.DecodeString(entry.Name()); len(digest) == len(manifest.Digest{}) {
			if !x.config.HasRelease(manifest.Digest(digest)) {
				_ = os.Remove(x.store.getPath(manifest.Digest(digest)))
			}
		}
	}
}

func (x *indexer) readTables(ctx context.Context, digest manifest.Digest) (deltacoder.Base, []layout.Table, error) {
	release, err := x.config.OpenBase(digest)
	if err != nil {
		return release, nil, err
	}
	files := make([]layout.File, len(release.Manifest.Files))
	for index, file := range release.Manifest.Files {
		if file.Size >= minMatchedFileBytes || layout.MayLocateExternalTensors(file.Path) {
			files[index] = layout.File{Path: file.Path, Size: file.Size, Reader: fileReader{release, index}}
		}
	}
	tables, err := layout.ReadTables(ctx, files)
	return release, omitSmallFiles(tables), err
}

// omitSmallFiles returns a copy of tables in which those of files below minMatchedFileBytes are zero.
func omitSmallFiles(tables []layout.Table) []layout.Table {
	result := make([]layout.Table, len(tables))
	for index, table := range tables {
		if table.Size >= minMatchedFileBytes {
			result[index] = table
		}
	}
	return result
}

// getIndex returns the encoded index of a release. If that is damaged or slow to read, the index has no anchors.
func (x *indexer) getIndex(ctx context.Context, digest manifest.Digest) ([]byte, error) {
	job := x.addJob(digest)
	select {
	case <-job.done:
		if job.encoded != nil {
			return job.encoded, nil
		}
	case <-time.After(indexTimeout):
	case <-ctx.Done():
	}
	_, tables, err := x.readTables(ctx, digest)
	return (&deltamap.Index{Tables: tables}).Marshal(), err
}

// fileReader reads within one file of a release.
type fileReader struct {
	release   deltacoder.Base
	fileIndex int
}

func (r fileReader) ReadAt(data []byte, offset int64) (int, error) {
	if err := r.release.ReadRange(r.fileIndex, offset, data); err != nil {
		return 0, err
	}
	return len(data), nil
}
