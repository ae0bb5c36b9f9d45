package agent

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/bits-and-blooms/bitset"

	"rackswarm/internal/core/storage"
	"rackswarm/internal/format/manifest"
	"rackswarm/internal/service/replica"
)

// reofferDelay is how long a piece of a rollback release is withdrawn after a failed read, which may be temporary.
const reofferDelay = 10 * time.Second

// readerIdleTimeout is how long the manifest of a rollback release stays in memory after its last use.
const readerIdleTimeout = 5 * time.Second

// retainedTrees presents a server's rollback releases to the swarm, so that peers can repair theirs.
type retainedTrees struct {
	store *storage.Store

	mutex sync.Mutex
	trees map[manifest.Digest]*retainedTree
}

// findTree implements replica.Config.FindRetained.
func (r *retainedTrees) findTree(manifestDigest manifest.Digest) replica.RetainedPieces {
	completeDigests := r.store.GetInventory().CompleteReleases
	r.mutex.Lock()
	maps.DeleteFunc(r.trees, func(digest manifest.Digest, tree *retainedTree) bool {
		return !slices.Contains(completeDigests, digest) || tree.isReofferDue()
	})
	tree := r.trees[manifestDigest]
	r.mutex.Unlock()
	if tree != nil {
		return tree
	}
	if !slices.Contains(completeDigests, manifestDigest) {
		return nil
	}
	tree = &retainedTree{store: r.store, manifestDigest: manifestDigest}
	reader, err := tree.openReader()
	if err != nil {
		return nil
	}
	tree.held = reader.GetHeldPieces()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.trees[manifestDigest] = tree
	return tree
}

// retainedTree implements replica.RetainedPieces.
type retainedTree struct {
	store          *storage.Store
	manifestDigest manifest.Digest

	readerMutex sync.Mutex      // held while the manifest is loaded
	reader      *storage.Reader // nil while the release is idle
	idleTimer   *time.Timer

	mutex        sync.Mutex
	held         *bitset.BitSet
	failureCount int64
	failureTime  time.Time // of the last failed read
}

// openReader loads the manifest, unless it was used within readerIdleTimeout.
func (t *retainedTree) openReader() (*storage.Reader, error) {
	t.readerMutex.Lock()
	defer t.readerMutex.Unlock()
	if t.reader != nil {
		t.idleTimer.Reset(readerIdleTimeout)
		return t.reader, nil
	}
	reader, err := t.store.OpenReader(t.manifestDigest)
	if err != nil {
		return nil, err
	}
	t.reader, t.idleTimer = reader.DeduplicatePieces(), time.AfterFunc(readerIdleTimeout, func() {
		t.readerMutex.Lock()
		defer t.readerMutex.Unlock()
		t.reader = nil
	})
	return t.reader, nil
}

func (t *retainedTree) ListEncodedCuts() (pieceSizes, extentPieces []int32) {
	if reader, err := t.openReader(); err == nil {
		return reader.GetManifest().ListEncodedCuts()
	}
	return nil, nil
}

func (t *retainedTree) ReadPiece(index int, buffer []byte) ([]byte, error) {
	var piece manifest.VerifiedPiece
	reader, err := t.openReader()
	if err == nil {
		piece, err = reader.ReadPiece(index, buffer)
	}
	if err != nil {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		if t.held.Clear(uint(index)); reader == nil {
			t.held.ClearAll()
		}
		t.failureCount, t.failureTime = t.failureCount+1, time.Now()
	}
	return piece.GetBytes(), err
}

func (t *retainedTree) GetHeldPieces() *bitset.BitSet {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.held.Clone()
}

func (t *retainedTree) GetChangeCount() int64 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.failureCount
}

func (t *retainedTree) isReofferDue() bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.failureCount > 0 && time.Since(t.failureTime) > reofferDelay
}
