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
	reader, err := r.store.OpenReader(manifestDigest)
	if err != nil {
		return nil
	}
	reader = reader.DeduplicatePieces()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.trees[manifestDigest] = &retainedTree{reader: reader, held: reader.GetHeldPieces()}
	return r.trees[manifestDigest]
}

// retainedTree implements replica.RetainedPieces.
type retainedTree struct {
	reader *storage.Reader

	mutex        sync.Mutex
	held         *bitset.BitSet
	failureCount int64
	failureTime  time.Time // of the last failed read
}

func (t *retainedTree) GetLayout() *manifest.Manifest { return t.reader.GetManifest() }

func (t *retainedTree) ReadPiece(index int, buffer []byte) ([]byte, error) {
	piece, err := t.reader.ReadPiece(index, buffer)
	if err != nil {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		t.held.Clear(uint(index))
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
