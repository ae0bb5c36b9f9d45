package manifest

import (
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"sync"

	"rackswarm/internal/format/manifest/manifestpb"
)

// MaxSegmentPieceCount limits the hashes in one hash segment, and so its size to 256 KiB.
const MaxSegmentPieceCount = 1 << 13

// Draft describes a release whose source is still being read. Its layout is fixed,
// and its hashes arrive in segments. The encoded draft holds the key that signs the
// segments, so a record that names the draft's digest authenticates every hash.
//
// A Draft is safe for concurrent use.
type Draft struct {
	// Layout has one piece per extent, numbered in file order, and zero hashes. It is immutable.
	Layout *Manifest

	digest    Digest
	publicKey ed25519.PublicKey
	// segmentStarts holds the index of each segment's first piece, and then the piece count.
	segmentStarts []int

	mutex             sync.Mutex
	hashes            []Digest // by piece index; an element is written once
	signatures        [][]byte // by segment index; nil until the segment is added
	knownSegmentCount int      // the number of leading segments that are added
}

// MarshalDraft returns an encoded draft. layout has one piece per extent, whose hash is
// ignored, and segmentPieceCounts divides those pieces into hash segments.
func MarshalDraft(layout *Manifest, segmentPieceCounts []int, publicKey ed25519.PublicKey) []byte {
	message := &manifestpb.Draft{Layout: layout.buildMessage(), PublicKey: publicKey}
	message.Layout.PieceHashes = nil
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
	if err := unmarshalMessage(encoded, &message); err != nil {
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
		hashes: make([]Digest, len(layout.Pieces)), signatures: make([][]byte, len(segmentStarts)-1),
	}, nil
}

func decodeLayout(message *manifestpb.Manifest) (*Manifest, error) {
	if message == nil || len(message.GetPieceHashes()) > 0 {
		return nil, errors.New("layout is absent or has hashes")
	}
	if err := CheckPieceCount(len(message.GetPieceSizes())); err != nil {
		return nil, err
	}
	message.PieceHashes = make([]byte, len(message.GetPieceSizes())*sha256.Size)
	layout, err := decodeMessage(message)
	if err != nil {
		return nil, err
	}
	var extentIndex int32
	for _, file := range layout.Files {
		for _, pieceIndex := range file.Pieces {
			if pieceIndex != extentIndex {
				return nil, fmt.Errorf("extent %d has piece index %d, expected one piece per extent", extentIndex, pieceIndex)
			}
			extentIndex++
		}
	}
	return layout, layout.ValidateLayout()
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

// GetKnownHashes returns the hashes of the longest prefix of pieces whose segments are
// added. The prefix only grows, and its elements never change.
func (d *Draft) GetKnownHashes() []Digest {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return slices.Clip(d.hashes[:d.segmentStarts[d.knownSegmentCount]])
}

// VerifyPiece is Manifest.VerifyPiece for a piece in the known prefix. For a later
// piece, the error does not wrap ErrHashMismatch.
func (d *Draft) VerifyPiece(index int, data []byte) (VerifiedPiece, error) {
	hashes := d.GetKnownHashes()
	if index < 0 || index >= len(hashes) {
		return VerifiedPiece{}, fmt.Errorf("piece index %d is out of range for %d known hashes", index, len(hashes))
	}
	return verifyData(index, Piece{Hash: hashes[index], Size: d.Layout.Pieces[index].Size}, data)
}

// BuildManifest returns the manifest that the draft has become, once every segment is added.
func (d *Draft) BuildManifest() (*Manifest, error) { return Build(d.Layout, d.GetKnownHashes()) }

// Build returns the manifest of layout, which has one piece per extent, given the hash of each.
func Build(layout *Manifest, hashes []Digest) (*Manifest, error) {
	if len(hashes) < len(layout.Pieces) {
		return nil, fmt.Errorf("draft has %d of %d hashes", len(hashes), len(layout.Pieces))
	}
	result := &Manifest{Files: slices.Clone(layout.Files), EmptyDirectories: layout.EmptyDirectories}
	// The distinct pieces are numbered in order of first occurrence.
	indexByHash := make(map[Digest]int32, len(hashes))
	for fileIndex := range result.Files {
		file := &result.Files[fileIndex]
		file.Pieces = slices.Clone(file.Pieces)
		for position, extentIndex := range file.Pieces {
			hash := hashes[extentIndex]
			pieceIndex, isKnown := indexByHash[hash]
			if !isKnown {
				pieceIndex = int32(len(result.Pieces))
				indexByHash[hash] = pieceIndex
				result.Pieces = append(result.Pieces, Piece{Hash: hash, Size: layout.Pieces[extentIndex].Size})
			}
			file.Pieces[position] = pieceIndex
		}
	}
	return result, result.validateFilePieces()
}
