package exchange

import (
	"slices"
	"sync"

	"github.com/bits-and-blooms/bitset"

	"rackswarm/internal/core/swarm"
)

// Content is a sequence of pieces in local storage. Its methods are called
// concurrently. ReadPiece and WritePiece may block, and may call any Exchange
// method but RemoveContent; GetPieceCount and GetPieceSize may do neither.
type Content interface {
	GetPieceCount() int
	GetPieceSize(index int) int
	// ReadPiece returns the verified piece, preferably in buffer, whose length
	// is GetPieceSize(index).
	ReadPiece(index int, buffer []byte) ([]byte, error)
	// WritePiece verifies and stores data, which it must not retain. An error
	// that matches manifest.ErrHashMismatch blames the peer; others are local.
	WritePiece(index int, data []byte) error
}

// sharedContent is a Content between AddContent and RemoveContent.
type sharedContent struct {
	Content

	id         swarm.ContentID
	pieceCount int
	sizeBytes  int64
	calls      sync.WaitGroup // ReadPiece and WritePiece calls in progress

	// Guarded by Exchange.mutex.
	writes    map[*fetch]struct{} // fetches whose piece is being written
	isRemoved bool
	requests  requestSelector
	responses map[string]*responseSelector // by peer
}

// AddContent starts sharing content, of which the pieces in held are servable.
// The identifier id must not be in use.
func (e *Exchange) AddContent(id swarm.ContentID, content Content, held *bitset.BitSet, isDownloading bool) {
	e.addContent(id, content, held, isDownloading, 0)
}

// AddDraft is AddContent for a content whose hashes are unknown. No piece is fetched until LearnHashes covers it.
func (e *Exchange) AddDraft(id swarm.ContentID, content Content, isDownloading bool) {
	e.addContent(id, content, bitset.New(uint(content.GetPieceCount())), isDownloading, content.GetPieceCount())
}

// LearnHashes reports that the first knownPieceCount pieces of the draft id can be verified.
// The caller has passed those that it holds to AddPieces, since its rack imports the others.
func (e *Exchange) LearnHashes(id swarm.ContentID, knownPieceCount int) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.contents[id] != nil {
		e.dispatchEvent(swarm.HashesLearned{Content: id, KnownPieceCount: knownPieceCount})
	}
}

func (e *Exchange) addContent(id swarm.ContentID, content Content, held *bitset.BitSet, isDownloading bool, unknownPieceCount int) {
	shared := &sharedContent{
		Content:    content,
		id:         id,
		pieceCount: content.GetPieceCount(),
		writes:     map[*fetch]struct{}{},
	}
	added := swarm.ContentAdded{Content: id, PieceCount: shared.pieceCount, Held: held.Clone(), IsDownloading: isDownloading, UnknownPieceCount: unknownPieceCount}
	for index := range shared.pieceCount {
		added.SizeBytes += int64(content.GetPieceSize(index))
	}
	shared.sizeBytes = added.SizeBytes

	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.contents[id], shared.requests = shared, e.newRequestSelector()
	e.describeBases(&added)
	e.dispatchEvent(added)
}

// RemoveContent stops sharing id. It returns once the Content is no longer called.
func (e *Exchange) RemoveContent(id swarm.ContentID) {
	e.mutex.Lock()
	content := e.contents[id]
	if content == nil {
		e.mutex.Unlock()
		return
	}
	delete(e.contents, id)
	content.isRemoved = true
	e.cache.evictMatching(func(key pieceKey) bool { return key.content == id })
	e.dispatchEvent(swarm.ContentRemoved{Content: id})
	e.mutex.Unlock()
	content.calls.Wait()
}

// SetDownloading suspends or resumes the download of id. Serving continues.
func (e *Exchange) SetDownloading(id swarm.ContentID, isDownloading bool) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.contents[id] != nil {
		e.dispatchEvent(swarm.DownloadingChanged{Content: id, IsDownloading: isDownloading})
	}
}

// AddPieces offers pieces of id that arrived outside the swarm.
func (e *Exchange) AddPieces(id swarm.ContentID, pieces []int) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.contents[id] != nil {
		e.dispatchEvent(swarm.PiecesAcquired{Content: id, Pieces: pieces})
	}
}

// WithdrawPieces stops offering pieces of id that local storage lost.
func (e *Exchange) WithdrawPieces(id swarm.ContentID, pieces []int) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	content := e.contents[id]
	if content == nil {
		return
	}
	e.cache.evictMatching(func(key pieceKey) bool { return key.content == id && slices.Contains(pieces, key.index) })
	// Storage may have lost a piece whose write has not been reported yet.
	for fetch := range content.writes {
		fetch.isWithdrawn = fetch.isWithdrawn || slices.Contains(pieces, fetch.Piece)
	}
	e.dispatchEvent(swarm.PiecesLost{Content: id, Pieces: pieces})
}
