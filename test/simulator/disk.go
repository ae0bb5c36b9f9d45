package simulator

import (
	"slices"
	"time"

	"github.com/bits-and-blooms/bitset"

	"rackswarm/internal/core/swarm"
)

// A content is a release's files, or its manifest as one piece.
type content struct {
	id         swarm.ContentID
	pieceCount int
	pieceBytes int

	parent    *content // nil unless the release is derived
	unchanged *bitset.BitSet
}

type release struct{ manifest, files *content }

// A disk holds the verified pieces of a server, and survives its process.
type disk struct {
	held        map[swarm.ContentID]*bitset.BitSet
	isFull      bool
	shared      []*content // added to the running node
	completedAt map[*content]time.Duration
}

func (s *server) eraseDisk() {
	s.held, s.completedAt = map[swarm.ContentID]*bitset.BitSet{}, map[*content]time.Duration{}
}

func (s *server) hasAllPieces(c *content) bool { return s.held[c.id] != nil && s.held[c.id].All() }

// applyRecord shares the newest release and nothing else, as an agent does: the
// manifest first, and the files once it has that.
func (s *server) applyRecord() {
	s.handleEvent(swarm.LimitsChanged{Limits: s.limits})
	s.updateDownloading()
	if s.newest == nil {
		return
	}
	expected := []*content{s.newest.manifest}
	if s.hasAllPieces(s.newest.manifest) {
		expected = append(expected, s.newest.files)
	}
	previous := s.shared
	s.shared = expected
	for _, c := range expected {
		if !slices.Contains(previous, c) {
			s.shareContent(c)
		}
	}
	for _, c := range previous {
		if !slices.Contains(expected, c) {
			s.handleEvent(swarm.ContentRemoved{Content: c.id})
		}
	}
}

func (s *server) shareContent(c *content) {
	if s.held[c.id] == nil {
		s.held[c.id] = bitset.New(uint(c.pieceCount))
		if c.parent != nil && s.held[c.parent.id] != nil {
			s.held[c.id] = s.held[c.parent.id].Intersection(c.unchanged)
		}
	}
	if s.misbehavior != "" && c == s.newest.files {
		s.held[c.id].SetAll()
	}
	s.recordCompletion(c)
	s.handleEvent(swarm.ContentAdded{
		Content: c.id, PieceCount: c.pieceCount, SizeBytes: int64(c.pieceCount) * int64(c.pieceBytes),
		Held: s.held[c.id].Clone(), IsDownloading: s.canDownload(),
	})
}

func (s *server) recordCompletion(c *content) {
	if s.hasAllPieces(c) && s.completedAt[c] == 0 {
		s.completedAt[c] = s.now
	}
}

func (s *server) findShared(id swarm.ContentID) *content {
	if index := slices.IndexFunc(s.shared, func(c *content) bool { return c.id == id }); index >= 0 {
		return s.shared[index]
	}
	return nil
}

func (s *server) readPiece(transfer swarm.Transfer) (outcome swarm.Outcome, payloadBytes int) {
	c := s.findShared(transfer.Content)
	switch {
	case c == nil || !s.held[c.id].Test(uint(transfer.Piece)) || s.misbehavior == misbehaviorFalseHoldings:
		return swarm.OutcomeMissing, 0
	case s.misbehavior == misbehaviorWrongBytes:
		return swarm.OutcomeCorrupt, c.pieceBytes
	default:
		return swarm.OutcomeStored, c.pieceBytes
	}
}

func (s *server) finishFetch(event swarm.FetchFinished) {
	delete(s.fetches, event.Transfer)
	c := s.findShared(event.Content)
	if event.Outcome == swarm.OutcomeStored {
		if c == nil || s.isFull {
			event.Outcome = swarm.OutcomeLocalError
		} else {
			s.held[c.id].Set(uint(event.Piece))
			s.recordCompletion(c)
		}
	}
	s.handleEvent(event)
	if c == s.newest.manifest && len(s.shared) == 1 {
		s.applyRecord()
	}
}

func (s *server) canDownload() bool { return !s.isFull && !s.isRolloutPaused }

func (s *server) updateDownloading() {
	for _, c := range s.shared {
		s.handleEvent(swarm.DownloadingChanged{Content: c.id, IsDownloading: s.canDownload()})
	}
}

func (s *server) setDiskFull(isFull bool) {
	s.isFull = isFull
	s.execute(s.updateDownloading)
}

// damagePieces withdraws a few random pieces, as a failed verification does.
func (s *server) damagePieces() {
	const damagedPieceCount = 4
	s.execute(func() {
		c := s.findShared(s.newest.files.id)
		if c == nil {
			return
		}
		lost := swarm.PiecesLost{Content: c.id}
		for range damagedPieceCount {
			piece := s.random.IntN(c.pieceCount)
			s.held[c.id].Clear(uint(piece))
			lost.Pieces = append(lost.Pieces, piece)
		}
		delete(s.completedAt, c)
		s.handleEvent(lost)
	})
}
