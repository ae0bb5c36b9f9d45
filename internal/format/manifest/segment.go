package manifest

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"
)

// segmentContext separates the signatures of hash segments from all others.
const segmentContext = "rackswarm hash segment 1\x00"

// GetSegmentCount returns the number of hash segments.
func (d *Draft) GetSegmentCount() int { return len(d.segmentStarts) - 1 }

// GetKnownSegmentCount returns the number of leading segments that are added.
func (d *Draft) GetKnownSegmentCount() int {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.knownSegmentCount
}

// GetSegmentRange returns the half-open range of piece indexes that the segment at index covers.
func (d *Draft) GetSegmentRange(index int) (start, end int) {
	return d.segmentStarts[index], d.segmentStarts[index+1]
}

// GetSegmentSize returns the size in bytes of the segment at index: a signature, then the hashes.
func (d *Draft) GetSegmentSize(index int) int {
	start, end := d.GetSegmentRange(index)
	return ed25519.SignatureSize + (end-start)*sha256.Size
}

// SignSegment returns the segment at index, which holds hashes.
func (d *Draft) SignSegment(privateKey ed25519.PrivateKey, index int, hashes []Digest) []byte {
	encodedHashes := appendHashes(nil, hashes)
	return append(ed25519.Sign(privateKey, d.buildSignedMessage(index, encodedHashes)), encodedHashes...)
}

// AddSegment verifies segment and adds its hashes. Segments may arrive in any order,
// and a repeated one is ignored. If segment is not the signed one, the error wraps ErrHashMismatch.
func (d *Draft) AddSegment(index int, segment []byte) error {
	if index < 0 || index >= d.GetSegmentCount() {
		return fmt.Errorf("segment index %d is out of range for %d segments", index, d.GetSegmentCount())
	}
	if len(segment) != d.GetSegmentSize(index) {
		return fmt.Errorf("segment %d has %d bytes, expected %d: %w", index, len(segment), d.GetSegmentSize(index), ErrHashMismatch)
	}
	signature, encodedHashes := segment[:ed25519.SignatureSize], segment[ed25519.SignatureSize:]
	if !ed25519.Verify(d.publicKey, d.buildSignedMessage(index, encodedHashes), signature) {
		return fmt.Errorf("signature of segment %d: %w", index, ErrHashMismatch)
	}

	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.signatures[index] != nil {
		return nil
	}
	d.signatures[index] = bytes.Clone(signature)
	start, end := d.GetSegmentRange(index)
	for pieceIndex := max(start, d.knownPieceCount); pieceIndex < end; pieceIndex++ { // AdoptManifest may have supplied them.
		d.Layout.Pieces[pieceIndex].Hash = Digest(encodedHashes[(pieceIndex-start)*sha256.Size:])
	}
	for d.knownSegmentCount < len(d.signatures) && d.signatures[d.knownSegmentCount] != nil {
		d.knownSegmentCount++
	}
	d.extendKnownPiecesLocked(d.segmentStarts[d.knownSegmentCount])
	return nil
}

// AppendSegment appends the segment at index to buffer. It fails if the segment is not added.
func (d *Draft) AppendSegment(buffer []byte, index int) ([]byte, error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.signatures[index] == nil {
		return nil, fmt.Errorf("segment %d is not held", index)
	}
	start, end := d.GetSegmentRange(index)
	buffer = append(slices.Grow(buffer, d.GetSegmentSize(index)), d.signatures[index]...)
	for pieceIndex := start; pieceIndex < end; pieceIndex++ {
		buffer = append(buffer, d.Layout.Pieces[pieceIndex].Hash[:]...)
	}
	return buffer, nil
}

func (d *Draft) buildSignedMessage(index int, encodedHashes []byte) []byte {
	return slices.Concat([]byte(segmentContext), d.digest[:], binary.BigEndian.AppendUint32(nil, uint32(index)), encodedHashes)
}

func appendHashes(buffer []byte, hashes []Digest) []byte {
	buffer = slices.Grow(buffer, len(hashes)*sha256.Size)
	for index := range hashes {
		buffer = append(buffer, hashes[index][:]...)
	}
	return buffer
}
