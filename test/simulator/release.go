package simulator

import (
	"cmp"
	"slices"
	"time"

	"github.com/bits-and-blooms/bitset"

	"rackswarm/internal/core/swarm"
	"rackswarm/internal/format/chunking"
	"rackswarm/test/lab/scenario"
	"rackswarm/test/synthetic"
)

const (
	// manifestBytesPerPiece is a piece's hash and size.
	manifestBytesPerPiece = 36
	// fixDivisor selects the 2% of the pieces that a fix changes.
	fixDivisor = 50
	// segmentCount is the number of steps in which a streamed publication reveals its hashes.
	segmentCount = 32
)

// Wire sizes relative to the piece size, as measured on generated weights.
var (
	encodedRatios = map[string]float64{"bf16": 0.67, "fp16": 0.85, "fp32": 0.84}
	deltaRatios   = map[synthetic.Change]float64{
		synthetic.ChangeLight: 0.30, synthetic.ChangeHeavy: 0.49, synthetic.ChangeContinued: 0.55, synthetic.ChangeRetrained: 0.67,
		synthetic.ChangeCheckpoint: 0.08,
	}
)

// A content is a release's files, or its manifest as one piece.
type content struct {
	id         swarm.ContentID
	pieceCount int
	pieceBytes int
	knownCount int // pieces that the publisher has hashed

	encodedRatio float64
	deltaRatio   float64 // applies between servers that hold parent; zero without a delta form

	parent    *content // nil unless the release is derived
	unchanged *bitset.BitSet

	requests map[string]swarm.Request // by server; the others request every piece
}

type release struct {
	manifest, files *content
	subscribers     []string // patterns; nil for the default channel
}

func (s *simulation) getOrigin() *server { return s.servers[len(s.servers)-1] }

func (s *simulation) newContent(pieceCount, pieceBytes int) *content {
	s.contentCount++
	c := &content{id: swarm.ContentID(s.contentCount), pieceCount: pieceCount, pieceBytes: pieceBytes, knownCount: pieceCount, encodedRatio: 1}
	s.getOrigin().held[c.id] = bitset.New(uint(pieceCount)).SetAll()
	return c
}

// publishRelease publishes to the default channel, or to the channel of the release's name.
func (s *simulation) publishRelease(step scenario.Step) error {
	channel, isChannel := s.Channels[step.Release]
	sizeBytes := int64(float64(s.Release.Size) * cmp.Or(channel.SizeShare, 1))
	pieceBytes, err := chunking.SelectPieceSize(sizeBytes, int(s.Release.PieceSize))
	if err != nil {
		return err
	}
	pieceBytes *= s.options.PieceScale
	pieceCount := (int(sizeBytes) + pieceBytes - 1) / pieceBytes
	published := &release{
		manifest: s.newContent(1, pieceCount*s.options.PieceScale*manifestBytesPerPiece), files: s.newContent(pieceCount, pieceBytes), subscribers: channel.Subscribers,
	}
	published.files.encodedRatio = cmp.Or(encodedRatios[s.Release.Kind], 1)
	if derived, isDerived := s.Derived[step.Release]; isDerived {
		published.files.deriveFrom(s.releases[derived.Parent].files, synthetic.Change(derived.Change))
	}
	if !isChannel {
		s.current = slices.DeleteFunc(s.current, func(r *release) bool { return r == s.newest })
		s.newest = published
	}
	s.releases[step.Release], s.current = published, append(s.current, published)
	if !step.KeepsClock {
		s.resetClock()
	}
	if s.options.HashingDuration > 0 {
		s.streamHashes(published.files)
	}
	s.broadcastRecord()
	return nil
}

func (c *content) deriveFrom(parent *content, change synthetic.Change) {
	c.parent, c.deltaRatio, c.unchanged = parent, deltaRatios[change], bitset.New(uint(c.pieceCount))
	for piece := range c.pieceCount {
		isChanged := c.deltaRatio > 0 || (change == synthetic.ChangeFix && piece%fixDivisor == 0) ||
			(change == synthetic.ChangeShard && piece >= c.pieceCount-c.pieceCount/fixDivisor)
		c.unchanged.SetTo(uint(piece), !isChanged)
	}
}

// streamHashes makes the pieces of c known, and held by the origin, one segment at a time.
func (s *simulation) streamHashes(c *content) {
	c.knownCount = 0
	s.getOrigin().held[c.id].ClearAll()
	for index := 1; index <= segmentCount; index++ {
		s.runAfter(s.options.HashingDuration*time.Duration(index)/segmentCount, func() {
			c.knownCount = c.pieceCount * index / segmentCount
			s.broadcastRecord()
		})
	}
}
