package manifest

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"
	"sync"

	"rackswarm/internal/format/manifest/manifestpb"
	"rackswarm/internal/support/sparse"
)

// MaxSegmentPieceCount limits the hashes in one hash segment, and so its size to 256 KiB.
const MaxSegmentPieceCount = 1 << 13

// Draft describes a release whose source is still being read. Its layout is fixed,
// and its hashes arrive in segments. The encoded draft holds the key that signs the
// segments, so a record that names the draft's digest authenticates every hash.
//
// A Draft is safe for concurrent use.
type Draft struct {
	// Layout has one piece per extent, numbered in file order. It is immutable, except that each hash is
	// written once. So only GetKnownPieces may be copied or hashed: of a later piece, read just the Size field.
	Layout *Manifest

	digest    Digest
	publicKey ed25519.PublicKey
	// segmentStarts holds the index of each segment's first piece, and then the piece count.
	segmentStarts []int

	mutex             sync.Mutex
	signatures        [][]byte             // by segment index; nil until the segment is added
	knownSegmentCount int                  // the number of leading segments that are added
	knownPieceCount   int                  // the number of leading pieces that have their hashes
	occurrences       *OccurrenceIndex     // of the known pieces; nil if none or all are known
	repeatDistances   *sparse.Array[int32] // as in Manifest
	hasRepeats        bool
	// sizeConflict is the error of two known pieces with one hash and different sizes.
	sizeConflict error
}

// MarshalDraft returns an encoded draft. layout has one piece per extent, whose hash is
// ignored, and segmentPieceCounts divides those pieces into hash segments.
func MarshalDraft(layout *Manifest, segmentPieceCounts []int, publicKey ed25519.PublicKey) []byte {
	message := &manifestpb.Draft{Layout: layout.buildMessage(), PublicKey: publicKey}
	for _, pieceCount := range segmentPieceCounts {
		message.SegmentPieceCounts = append(message.SegmentPieceCounts, uint32(pieceCount))
	}
	return marshalMessage(message)
}

// Marshal returns the encoded draft, as MarshalDraft made it.
func (d *Draft) Marshal() []byte {
	segmentPieceCounts := make([]int, d.GetSegmentCount())
	for index := range segmentPieceCounts {
		start, end := d.GetSegmentRange(index)
		segmentPieceCounts[index] = end - start
	}
	return MarshalDraft(d.Layout, segmentPieceCounts, d.publicKey)
}

// ParseDraft decodes and validates a draft. The result has no hashes yet.
func ParseDraft(encoded []byte) (*Draft, error) {
	draft, err := decodeDraft(encoded)
	if err != nil {
		return nil, fmt.Errorf("invalid draft: %w", err)
	}
	return draft, nil
}

func decodeDraft(encoded []byte) (*Draft, error) {
	var message manifestpb.Draft
	if err := mergeMessage(encoded, &message); err != nil {
		return nil, err
	}
	if len(message.ProtoReflect().GetUnknown()) > 0 {
		return nil, errors.New("unknown field")
	}
	if len(message.GetPublicKey()) != ed25519.PublicKeySize {
		return nil, fmt.Errorf("public key has %d bytes, expected %d", len(message.GetPublicKey()), ed25519.PublicKeySize)
	}
	layout, err := decodeLayout(message.GetLayout())
	if err != nil {
		return nil, err
	}
	segmentStarts, err := decodeSegmentStarts(message.GetSegmentPieceCounts(), len(layout.Pieces))
	if err != nil {
		return nil, err
	}
	return &Draft{
		Layout: layout, digest: ComputeDigest(encoded), publicKey: message.GetPublicKey(), segmentStarts: segmentStarts,
		repeatDistances: sparse.NewArray[int32](len(layout.Pieces)), signatures: make([][]byte, len(segmentStarts)-1),
	}, nil
}

func decodeLayout(message *manifestpb.Manifest) (*Manifest, error) {
	if message == nil || len(message.GetPieceHashes()) > 0 {
		return nil, errors.New("layout is absent or has hashes")
	}
	if err := CheckPieceCount(len(message.GetPieceSizes())); err != nil {
		return nil, err
	}
	layout, err := decodeMessage(message, make([]Piece, len(message.GetPieceSizes())))
	if err == nil {
		err = CheckPieceCount(layout.CountExtents())
	}
	if err != nil {
		return nil, err
	}
	var extentIndex int32
	sharedIndexes := getAscendingIndexes(layout.CountExtents())
	for fileIndex, file := range layout.Files {
		if len(file.Pieces) > 0 {
			layout.Files[fileIndex].Pieces = slices.Clip(sharedIndexes[extentIndex:][:len(file.Pieces)])
		}
		for _, pieceIndex := range file.Pieces {
			if pieceIndex != extentIndex {
				return nil, fmt.Errorf("extent %d has piece index %d, expected one piece per extent", extentIndex, pieceIndex)
			}
			extentIndex++
		}
	}
	return layout, layout.ValidateLayout()
}

// ascendingIndexes is the File.Pieces of every draft. Each element equals its index.
var ascendingIndexes struct {
	sync.Mutex

	values []int32
}

func getAscendingIndexes(count int) []int32 {
	ascendingIndexes.Lock()
	defer ascendingIndexes.Unlock()
	values := slices.Grow(ascendingIndexes.values, max(0, count-len(ascendingIndexes.values)))
	for len(values) < count {
		values = append(values, int32(len(values)))
	}
	ascendingIndexes.values = values
	return values[:count]
}

func decodeSegmentStarts(segmentPieceCounts []uint32, pieceCount int) ([]int, error) {
	starts := []int{0}
	for index, count := range segmentPieceCounts {
		if limit := min(MaxSegmentPieceCount, pieceCount-starts[index]); count < 1 || int(count) > limit {
			return nil, fmt.Errorf("segment %d has %d pieces, expected 1 to %d", index, count, limit)
		}
		starts = append(starts, starts[index]+int(count))
	}
	if covered := starts[len(starts)-1]; covered != pieceCount {
		return nil, fmt.Errorf("segments cover %d of %d pieces", covered, pieceCount)
	}
	return starts, nil
}

// GetDigest returns the hash of the encoded draft.
func (d *Draft) GetDigest() Digest { return d.digest }

// GetKnownPieces returns the longest prefix of Layout.Pieces whose hashes are known.
// The prefix only grows, and its elements never change.
func (d *Draft) GetKnownPieces() []Piece {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return slices.Clip(d.Layout.Pieces[:d.knownPieceCount])
}

// GetFirstOccurrence returns the lowest index of the known piece at index.
func (d *Draft) GetFirstOccurrence(index int) int { return index - int(d.repeatDistances.Get(index)) }

// extendKnownPiecesLocked requires that the pieces before end have their hashes.
func (d *Draft) extendKnownPiecesLocked(end int) {
	pieces := d.Layout.Pieces
	for ; d.knownPieceCount < end; d.knownPieceCount++ {
		if d.occurrences == nil {
			d.occurrences = d.Layout.newPieceIndex()
		}
		switch index, first := d.knownPieceCount, d.occurrences.AddOccurrence(d.knownPieceCount); {
		case pieces[first].Size != pieces[index].Size:
			d.sizeConflict = fmt.Errorf("pieces %d and %d have one hash, but %d and %d bytes", first, index, pieces[first].Size, pieces[index].Size)
		case first != index:
			d.repeatDistances.Set(index, int32(index-first))
			d.hasRepeats = true
		}
	}
	if d.knownPieceCount == len(pieces) {
		d.occurrences = nil
	}
}

// VerifyPiece is Manifest.VerifyPiece for a piece in the known prefix. For a later
// piece, the error does not wrap ErrHashMismatch.
func (d *Draft) VerifyPiece(index int, data []byte) (VerifiedPiece, error) {
	pieces := d.GetKnownPieces()
	if index < 0 || index >= len(pieces) {
		return VerifiedPiece{}, fmt.Errorf("piece index %d is out of range for %d known hashes", index, len(pieces))
	}
	return pieces[index].VerifyData(index, data)
}

// GetManifest returns the manifest that the draft has become, once every hash is known. It shares the draft's
// memory and piece indexes, so a repeated piece has several. Its encoding has the distinct pieces, in order of first occurrence.
func (d *Draft) GetManifest() (*Manifest, error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	result := *d.Layout
	if d.knownPieceCount < len(result.Pieces) {
		return nil, fmt.Errorf("draft has %d of %d hashes", d.knownPieceCount, len(result.Pieces))
	}
	if d.hasRepeats {
		result.repeatDistances = d.repeatDistances
	}
	return &result, d.sizeConflict
}

// Build returns the manifest of layout, which has one piece per extent, given the hash of each.
func Build(layout *Manifest, hashes []Digest) (*Manifest, error) {
	draft := &Draft{
		Layout:          &Manifest{Files: layout.Files, EmptyDirectories: layout.EmptyDirectories, Pieces: slices.Clone(layout.Pieces)},
		repeatDistances: sparse.NewArray[int32](len(layout.Pieces)),
	}
	hashes = hashes[:min(len(hashes), len(layout.Pieces))]
	for index, hash := range hashes {
		draft.Layout.Pieces[index].Hash = hash
	}
	draft.extendKnownPiecesLocked(len(hashes))
	built, err := draft.GetManifest()
	if err != nil {
		return nil, err
	}
	return built.DeduplicatePieces(), nil
}
