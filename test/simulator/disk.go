package simulator

import (
	"slices"
	"time"

	"github.com/bits-and-blooms/bitset"

	"rackswarm/internal/core/swarm"
	"rackswarm/test/lab/scenario"
)

// A disk holds the verified pieces of a server, and survives its process.
type disk struct {
	held        map[swarm.ContentID]*bitset.BitSet
	isFull      bool
	shared      []*content              // added to the running node
	knownCounts map[swarm.ContentID]int // as told to the running node
	completedAt map[*content]time.Duration
}

func (s *server) eraseDisk() {
	s.held, s.completedAt = map[swarm.ContentID]*bitset.BitSet{}, map[*content]time.Duration{}
}

func (s *server) hasAllPieces(c *content) bool { return s.held[c.id] != nil && s.held[c.id].All() }

func (s *server) hasRequestedPieces(c *content) bool {
	if requested := c.requests[s.Name].Pieces; requested != nil {
		return s.held[c.id].IsSuperSet(requested)
	}
	return s.hasAllPieces(c)
}

func (s *server) isSubscribed(r *release) bool {
	return r.subscribers == nil || s.IsOrigin || scenario.MatchName(r.subscribers, s.Name)
}

func (s *server) hasBase(c *content) bool { return c.deltaRatio > 0 && s.hasAllPieces(c.parent) }

// applyRecord shares the newest release of each subscribed channel and nothing else,
// as an agent does: the manifest first, and the files once it has that.
func (s *server) applyRecord() {
	s.handleEvent(swarm.LimitsChanged{Limits: s.limits})
	s.updateDownloading()
	var expected []*content
	for _, r := range s.current {
		if s.isSubscribed(r) {
			if expected = append(expected, r.manifest); s.hasAllPieces(r.manifest) {
				expected = append(expected, r.files)
			}
		}
	}
	previous := s.shared
	s.shared = expected
	for _, c := range expected {
		if !slices.Contains(previous, c) {
			s.shareContent(c)
		}
		s.learnHashes(c)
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
	}
	if s.misbehavior != "" && c.pieceCount > 1 {
		s.held[c.id].SetAll()
	}
	s.reusePieces(c, 0)
	s.knownCounts[c.id] = c.knownCount
	s.handleEvent(swarm.ContentAdded{
		Content: c.id, PieceCount: c.pieceCount, SizeBytes: int64(c.pieceCount) * int64(c.pieceBytes),
		Held: s.held[c.id].Clone(), IsDownloading: s.canDownload(), UnknownPieceCount: c.pieceCount - c.knownCount, BaseRank: s.getBaseRank(c),
		Request: c.requests[s.Name],
	})
}

// reusePieces stores and returns the known pieces, from firstPiece on, that need no
// download: those of the parent release, or on the origin those that are uploaded.
func (s *server) reusePieces(c *content, firstPiece int) (pieces []int) {
	for piece := firstPiece; piece < c.knownCount; piece++ {
		if s.IsOrigin || (c.parent != nil && c.unchanged.Test(uint(piece)) && s.held[c.parent.id] != nil && s.held[c.parent.id].Test(uint(piece))) {
			s.held[c.id].Set(uint(piece))
			pieces = append(pieces, piece)
		}
	}
	s.recordCompletion(c)
	return pieces
}

func (s *server) learnHashes(c *content) {
	if previousCount := s.knownCounts[c.id]; previousCount < c.knownCount {
		s.knownCounts[c.id] = c.knownCount
		s.handleEvent(swarm.PiecesAcquired{Content: c.id, Pieces: s.reusePieces(c, previousCount)})
		s.handleEvent(swarm.HashesLearned{Content: c.id, KnownPieceCount: c.knownCount})
	}
}

func (s *server) recordCompletion(c *content) {
	if s.hasRequestedPieces(c) && s.completedAt[c] == 0 {
		s.completedAt[c] = s.now
	}
}

func (s *server) findShared(id swarm.ContentID) *content {
	if index := slices.IndexFunc(s.shared, func(c *content) bool { return c.id == id }); index >= 0 {
		return s.shared[index]
	}
	return nil
}

func (s *server) readPiece(transfer swarm.Transfer, receiverHasBase bool) (outcome swarm.Outcome, payloadBytes int) {
	c := s.findShared(transfer.Content)
	switch {
	case c == nil || !s.held[c.id].Test(uint(transfer.Piece)) || s.misbehavior == misbehaviorFalseHoldings:
		return swarm.OutcomeMissing, 0
	case s.misbehavior == misbehaviorWrongBytes:
		return swarm.OutcomeCorrupt, c.pieceBytes
	case s.hasBase(c) && receiverHasBase:
		return swarm.OutcomeStored, int(c.deltaRatio * float64(c.pieceBytes))
	default:
		return swarm.OutcomeStored, int(c.encodedRatio * float64(c.pieceBytes))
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
	if event.Outcome == swarm.OutcomeStored && slices.ContainsFunc(s.current, func(r *release) bool { return r.manifest == c }) {
		s.applyRecord()
	}
}

func (s *server) canDownload() bool { return !s.IsOrigin && !s.isFull && !s.isRolloutPaused }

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

func (s *server) getBaseRank(c *content) int {
	if s.hasBase(c) {
		return 1
	}
	return 0
}
