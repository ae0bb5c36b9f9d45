package chunking

import (
	"bytes"
	"context"
	"crypto"
	"encoding/hex"
	"errors"
	"fmt"
	"hash"
	"sync/atomic"
)

// ErrDigestMismatch reports content that differs from its ObjectDigest.
var ErrDigestMismatch = errors.New("the content does not match its digest")

// ObjectDigest is the digest that a source declares for an object.
type ObjectDigest struct {
	Algorithm crypto.Hash
	Sum       []byte
	// Prefix and Suffix are hashed before and after the object, as the header of a Git blob or of a tar member is.
	Prefix, Suffix []byte
}

// ParseObjectDigest returns the digest whose Sum is hexSum.
func ParseObjectDigest(algorithm crypto.Hash, hexSum string) (*ObjectDigest, error) {
	sum, err := hex.DecodeString(hexSum)
	if err != nil || len(sum) != algorithm.Size() {
		return nil, fmt.Errorf("%.130q is no %s digest, expected %d hexadecimal digits", hexSum, algorithm, 2*algorithm.Size())
	}
	return &ObjectDigest{Algorithm: algorithm, Sum: sum}, nil
}

// NewHasher returns the state before the first byte of the object.
func (d *ObjectDigest) NewHasher() hash.Hash {
	hasher := d.Algorithm.New()
	hasher.Write(d.Prefix)
	return hasher
}

// VerifyHasher returns ErrDigestMismatch unless exactly the object was written to hasher, which it consumes.
func (d *ObjectDigest) VerifyHasher(hasher hash.Hash) error {
	hasher.Write(d.Suffix)
	if actual := hasher.Sum(nil); !bytes.Equal(actual, d.Sum) {
		return fmt.Errorf("%w: its %s is %x, expected %x", ErrDigestMismatch, d.Algorithm, actual, d.Sum)
	}
	return nil
}

// fileDigest is the verification of one file's ObjectDigest.
type fileDigest struct {
	file        *sourceFile
	blocks      []*block
	hashedCount atomic.Int64 // the leading blocks that the hasher has consumed
	// segments hold blocks. They are nil unless hasLargeDigest is true.
	segments     []*segment
	claimedCount int // the leading segments that findUnclaimedSegment has skipped
}

// digestStep passes the hasher of a file from one of its blocks to the next, since they are read in any order.
type digestStep struct {
	digest *fileDigest
	// output is nil for the last block.
	input, output chan hash.Hash
	isRead        atomic.Bool
}

// hasLargeDigest reports whether the file has a digest, and is too large for the window to overlap that with several others.
func (s *Source) hasLargeDigest(fileIndex int) bool {
	file := &s.listing.files[fileIndex]
	return file.digest != nil && file.version.size > int64(s.windowSize/4)
}

// planDigestSteps sets the digestStep of each block whose file has a digest, and returns
// the digests for which hasLargeDigest is true. segments must have every block.
func (s *Source) planDigestSteps(segments []*segment) (largeFileDigests []*fileDigest) {
	var previous *digestStep
	for _, planned := range segments {
		for position, next := range planned.blocks {
			fileIndex := s.locations[next.start].fileIndex
			file := &s.listing.files[fileIndex]
			if file.digest == nil {
				continue
			}
			step := &digestStep{input: make(chan hash.Hash, 1)}
			if previous != nil && previous.digest.file == file {
				step.digest, previous.output = previous.digest, step.input
			} else {
				step.digest = &fileDigest{file: file}
				step.input <- file.digest.NewHasher()
			}
			step.digest.blocks, next.digestStep, previous = append(step.digest.blocks, next), step, step
			if position == 0 && s.hasLargeDigest(fileIndex) {
				if step.digest.segments = append(step.digest.segments, planned); len(step.digest.segments) == 1 {
					largeFileDigests = append(largeFileDigests, step.digest)
				}
			}
		}
	}
	return largeFileDigests
}

// hashData hashes the data of a block after that of the earlier ones, and verifies the file after the last.
func (s *digestStep) hashData(ctx context.Context, data []byte) error {
	s.isRead.Store(true)
	select {
	case <-ctx.Done():
		return context.Cause(ctx)
	case hasher := <-s.input:
		hasher.Write(data)
		s.digest.hashedCount.Add(1)
		if file := s.digest.file; s.output == nil {
			return file.explainError(file.digest.VerifyHasher(hasher))
		}
		s.output <- hasher
		return nil
	}
}
